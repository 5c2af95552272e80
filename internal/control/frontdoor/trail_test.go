package frontdoor

import (
	"net/url"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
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

func TestSightingsAreReadForEachStream(t *testing.T) {
	parse := func(query string) ([]signal.Subscription, error) {
		values, _ := url.ParseQuery("streams=a,b&" + query)
		return parseSubscriptions("cup", "", values)
	}
	got, err := parse("seen=11:9000:40,&heard=,13:960:0")
	if err != nil || got[0].Seen != (media.Sighting{Name: 11, Timestamp: 9000, Age: 40 * time.Millisecond}) || *got[0].After != 9000 ||
		got[1].Heard != (media.Sighting{Name: 13, Timestamp: 960}) || got[1].After != nil || got[0].Heard.Name != 0 {
		t.Errorf("got %+v, %v", got, err)
	}
	for _, query := range []string{"seen=11:9000:40", "seen=11:9000,", "seen=11:playing,", "heard=11:9000:playing,", "seen=12:9000:40,", "heard=11:9000:-1,", "heard=11:x:1:2,", "seen=11:4294967296:0,"} {
		if _, err := parse(query); err == nil {
			t.Errorf("%s was accepted", query)
		}
	}
}
