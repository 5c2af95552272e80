package frontdoor

import (
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/control/signal"
)

func TestATrailIsADurationWithAUnit(t *testing.T) {
	for query, want := range map[string]signal.Trail{
		"priority=1":              {},
		"trail=0":                 {Stated: true},
		"priority=1&trail=1.5s":   {Stated: true, Length: 1500 * time.Millisecond},
		"trail=+800ms&priority=2": {Stated: true, Length: 800 * time.Millisecond},
		"trail=10m":               {Stated: true, Length: signal.MaxTrail},
	} {
		if rank, err := parseRank(query); err != nil || rank.Trail != want {
			t.Errorf("%s: got %+v, %v; want %+v", query, rank.Trail, err, want)
		}
	}
	for _, query := range []string{"trail", "trail=", "trail=2", "trail=-1s", "trail=11m", "trail=1,5s", "trail=1s&trail=2s"} {
		if _, err := parseRank(query); err == nil || !strings.Contains(err.Error(), "such as 800ms") {
			t.Errorf("%s: got %v, want a refusal with an example", query, err)
		}
	}
}
