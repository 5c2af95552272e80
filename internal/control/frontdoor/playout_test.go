package frontdoor

import (
	"net/url"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
)

func TestAPlayoutDelayIsADurationWithinItsLimits(t *testing.T) {
	const refused = -1
	for value, want := range map[string]time.Duration{
		"10ms": 10 * time.Millisecond, "+0.3s": 300 * time.Millisecond, "2s": 2 * time.Second,
		"": refused, "0": refused, "300": refused, "9ms": refused, "2001ms": refused, "NaNms": refused, "1s&playout-delay=2s": refused,
	} {
		got, err := parsePlayoutDelay(testkit.Must(url.ParseQuery("playout-delay=" + value)))
		if (err != nil) != (want == refused) || got != max(want, 0) {
			t.Errorf("%q gives %v, %v", value, got, err)
		}
	}
}
