package frontdoor

import (
	"net/url"
	"strings"
	"testing"

	"spillway.example/spillway/internal/base/testkit"
)

func TestOnlyMarkersExactVouchesForMarkers(t *testing.T) {
	for query, want := range map[string]bool{"": false, "priority=1": false, "markers=exact": true, "markers=exact&markers=exact": true} {
		if exact, err := parseMarkers(testkit.Must(url.ParseQuery(query))); err != nil || exact != want {
			t.Errorf("%s: got %v, %v", query, exact, err)
		}
	}
	for _, query := range []string{"markers", "markers=", "markers=no", "markers=exact&markers=no"} {
		if _, err := parseMarkers(testkit.Must(url.ParseQuery(query))); err == nil || !strings.Contains(err.Error(), "write markers=exact") {
			t.Errorf("%s: got %v, want a refusal that says what to write", query, err)
		}
	}
}
