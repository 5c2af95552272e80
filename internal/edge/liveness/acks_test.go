package liveness

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

func TestAViewerThatReportsSeldomIsWaitedForLonger(t *testing.T) {
	for gap, want := range map[time.Duration]time.Duration{50 * time.Millisecond: 1200 * time.Millisecond, 250 * time.Millisecond: 5 * time.Second} {
		now := mono.Start
		var acks Acks
		for range 40 {
			now = now.Add(gap)
			acks.Note(now, false)
		}
		usual := acks.Patience()
		acks.Note(now.Add(time.Minute), false)
		if usual.Round(100*time.Millisecond) != want || acks.Patience() > usual*3/2 {
			t.Errorf("with reports %v apart it waits %v, and %v after a lull", gap, usual, acks.Patience())
		}
	}
}

func TestAViewerThatGoesBeforeItsFirstReportLosesItsSeatLikeAnyOther(t *testing.T) {
	sent := mono.Start.Add(time.Second)
	for name, c := range map[string]struct {
		numbered    bool
		heard       mono.Time
		after, want time.Duration
	}{
		"at the limit":                 {numbered: true, after: UnansweredLimit + time.Second, want: UnansweredLimit + time.Second},
		"but no sooner":                {numbered: true, after: UnansweredLimit},
		"not if it checks its consent": {numbered: true, heard: sent.Add(5 * time.Second), after: UnansweredLimit + time.Second},
		"nor if it offered no reports": {after: 2 * UnansweredLimit},
	} {
		acks := Acks{Unanswered: sent}
		if got := acks.IgnoredFor(sent.Add(c.after), Peer{Heard: c.heard, Numbered: c.numbered}, new(Reach)); got != c.want {
			t.Errorf("%s: ignored for %v, want %v", name, got, c.want)
		}
	}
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
		"it has never sent reports": {lostInARow, 2 * RegularWithin, 0},
	} {
		acks, reach := Acks{Unanswered: sent}, new(Reach)
		for range c.othersLost {
			reach.Lose(now)
		}
		if got := acks.IgnoredFor(now, Peer{Came: sent.Add(-c.watched), Numbered: true}, reach); got != c.want {
			t.Errorf("%s: ignored for %v, want %v", name, got, c.want)
		}
	}
}
