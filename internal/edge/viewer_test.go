package edge

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/bwe"
	"spillway.example/spillway/internal/edge/egress"
	"spillway.example/spillway/internal/rtc/offer"
)

func TestAViewerThatGoesBeforeItsFirstReportLosesItsSeatLikeAnyOther(t *testing.T) {
	sent := mono.Start.Add(time.Second)
	for name, c := range map[string]struct {
		transportCC uint8
		heard       mono.Time
		after, want time.Duration
	}{
		"at the limit":                 {transportCC: 3, after: unansweredLimit + time.Second, want: unansweredLimit + time.Second},
		"but no sooner":                {transportCC: 3, after: unansweredLimit},
		"not if it checks its consent": {transportCC: 3, heard: sent.Add(5 * time.Second), after: unansweredLimit + time.Second},
		"nor if it offered no reports": {after: 2 * unansweredLimit},
	} {
		v := viewer{edge: new(Edge), liveness: liveness{unanswered: sent}, streams: []stream{{video: egress.NewVideoTrack(offer.Line{TransportCC: c.transportCC})}}}
		if got := v.ignoredFor(sent.Add(c.after), c.heard); got != c.want {
			t.Errorf("%s: ignored for %v, want %v", name, got, c.want)
		}
	}
}

// fastLink returns a link that is taken to be fast, for want of feedback.
func fastLink() *bwe.Link {
	link := bwe.NewLink(mono.Start, 1, false)
	link.Sent(mono.Start, 0, 0, 1)
	link.Allowance(mono.Start.Add(time.Second))
	return link
}

func TestAViewerThatJoinsJustBeforeItsEdgeIsCutOffMovesWithTheRest(t *testing.T) {
	sent := mono.Start.Add(time.Minute)
	now := sent.Add(time.Second)
	for name, c := range map[string]struct {
		othersLost    int
		watched, want time.Duration
	}{
		"nobody is heard":           {lostInARow, 500 * time.Millisecond, time.Second},
		"the others are":            {0, 500 * time.Millisecond, 0},
		"it has never sent reports": {lostInARow, 2 * regularWithin, 0},
	} {
		v := viewer{edge: new(Edge), liveness: liveness{unanswered: sent}, streams: []stream{{video: egress.NewVideoTrack(offer.Line{TransportCC: 3})}}}
		v.demand.open(sent.Add(-c.watched), false, false)
		for range c.othersLost {
			v.edge.reach.lose(now)
		}
		if got := v.ignoredFor(now, 0); got != c.want {
			t.Errorf("%s: ignored for %v, want %v", name, got, c.want)
		}
	}
}
