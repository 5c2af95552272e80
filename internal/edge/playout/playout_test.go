package playout

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

const ms = time.Millisecond

var near = Conditions{Live: true, Lateness: 10 * ms, RoundTrip: 10 * ms, Tick: 4 * ms}

type sitting struct {
	*testing.T
	Controller
	now mono.Time
}

func sit(t *testing.T, fixed time.Duration) *sitting { return &sitting{t, New(fixed), mono.Start} }

// watch returns the delay after some time, and fails if it ever changes by a whole frame at once.
func (s *sitting) watch(length time.Duration, seen Conditions) time.Duration {
	for end := s.now.Add(length); s.now < end; s.now = s.now.Add(150 * ms) {
		was := s.Delay()
		if is, changed := s.Update(s.now, seen); changed != (is != was) || was.Least != 0 && (is.Least-was.Least).Abs() > 33*ms {
			s.Errorf("it went from %v to %v, and changed is %v", was, is, changed)
		}
	}
	return s.Delay().Least
}

func TestTheDelayFollowsTheLinkAndTheEdge(t *testing.T) {
	for name, c := range map[string]struct {
		change      func(*Conditions)
		least, most time.Duration
	}{
		"near":             {func(*Conditions) {}, 50 * ms, 70 * ms},
		"100 ms away":      {func(c *Conditions) { c.RoundTrip = 100 * ms }, 140 * ms, 160 * ms},
		"far":              {func(c *Conditions) { c.RoundTrip = 300 * ms }, 200 * ms, 200 * ms},
		"a busy edge":      {func(c *Conditions) { c.Tick = 54 * ms }, 150 * ms, 170 * ms},
		"slow keyframes":   {func(c *Conditions) { c.Lateness = 120 * ms }, 160 * ms, 180 * ms},
		"a stray loss":     {func(c *Conditions) { c.Loss = 0.001 }, 100 * ms, 120 * ms},
		"lossy":            {func(c *Conditions) { c.Loss = 0.02 }, 200 * ms, 200 * ms},
		"lossy and far":    {func(c *Conditions) { c.Loss, c.RoundTrip, c.RepairLateness = 0.02, 300*ms, 320*ms }, 400 * ms, 400 * ms},
		"repaired in time": {func(c *Conditions) { c.Loss, c.RoundTrip, c.RepairLateness = 0.02, 150*ms, 170*ms }, 200 * ms, 200 * ms},
		"no feedback":      {func(c *Conditions) { c.RoundTrip = 0 }, 200 * ms, 200 * ms},
		"never caught up":  {func(c *Conditions) { c.Live = false }, 200 * ms, 200 * ms},
	} {
		seen := near
		c.change(&seen)
		if got := sit(t, 0).watch(6*time.Second, seen); got < c.least || got > c.most {
			t.Errorf("%s: %v, want %v to %v", name, got, c.least, c.most)
		}
	}
}

func TestTheDelayRisesQuicklyAndOutlastsAGroup(t *testing.T) {
	s, late := sit(t, 0), near
	late.Lateness = 150 * ms
	calm := s.watch(time.Minute, near)
	s.watch(ms, late)
	if soon, later, atLast := s.watch(time.Second, near), s.watch(3*time.Second, near), s.watch(time.Minute, near); soon != safeDelay || later != safeDelay || atLast != calm {
		t.Errorf("after one late frame it went from %v to %v, %v and %v", calm, soon, later, atLast)
	}
}

func TestALinkThatKeepsChangingIsPausedForAFifthOfAPercent(t *testing.T) {
	s, lossy, paused := sit(t, 0), near, time.Duration(0)
	lossy.Loss = 0.05
	for range 120 {
		low := s.watch(25*time.Second, near)
		paused += s.watch(5*time.Second, lossy) - low
	}
	if paused > s.now.Sub(mono.Start)/500+safeDelay {
		t.Errorf("rises paused the video for %v in an hour", paused)
	}
}

func TestAFixedDelayNeverChanges(t *testing.T) {
	s := sit(t, 300*ms)
	s.Inherit()
	if s.watch(time.Minute, near); s.Delay() != (Delay{300 * ms, 300 * ms}) {
		t.Error(s.Delay())
	}
}

func TestAMigratedViewerIsAskedNothingUntilItsLinkIsMeasured(t *testing.T) {
	s := sit(t, 0)
	s.Inherit()
	if first, then := s.watch(2*time.Second, near), s.watch(time.Second, near); first != 0 || then == 0 || then > 70*ms {
		t.Errorf("it was asked for %v and then for %v", first, then)
	}
}
