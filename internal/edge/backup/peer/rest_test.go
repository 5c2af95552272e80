package peer

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup/budget"
	"spillway.example/spillway/internal/edge/backup/message"
	"spillway.example/spillway/internal/edge/lease"
)

// called is a peer that is called again as soon as it may be.
type called struct {
	Peer
	now     mono.Time
	process lease.Process
}

func newCalled(abroad bool, roundTrip time.Duration) *called {
	c := &called{Peer: Peer{Abroad: abroad}, now: mono.Start, process: 1}
	c.answerFor(time.Second, roundTrip)
	return c
}

func (c *called) answerFor(d, roundTrip time.Duration) {
	for until := c.now.Add(d); c.now < until; c.now = c.now.Add(max(roundTrip, lease.RenewInterval)) {
		c.Answered(c.now, roundTrip, 0, &message.Reply{Process: c.process, Extends: true, Condition: message.Condition{Willing: true}})
	}
}

// rest fails an old pact, and returns how long the next must wait.
func (c *called) rest(roundTrip time.Duration) time.Duration {
	began := c.now
	for c.LostPact(c.now, mono.Start.Add(-time.Hour)); !c.MayBackUp() && c.now.Sub(began) < time.Hour; {
		c.answerFor(1, roundTrip)
	}
	return c.now.Sub(began)
}

func TestAFailedPactRestsForLongerEachTime(t *testing.T) {
	for _, abroad := range []bool{false, true} {
		c := newCalled(abroad, 20*time.Millisecond)
		first := c.rest(20 * time.Millisecond)
		last := first
		for range budget.RestDoublings + 1 {
			next := c.rest(20 * time.Millisecond)
			if next < last*3/2 {
				t.Errorf("abroad is %v: a rest of %v follows one of %v", abroad, next, last)
			}
			last = next
		}
		if next := c.rest(20 * time.Millisecond); next != last {
			t.Errorf("the rest grows beyond %v, to %v", last, next)
		}
		if c.process++; c.rest(20*time.Millisecond) > first {
			t.Error("a new process rests for its predecessor's failures")
		}
		c.rest(20 * time.Millisecond)
		if c.answerFor(budget.RestMemory, 20*time.Millisecond); c.rest(20*time.Millisecond) > first {
			t.Error("old failures still count")
		}
	}
}

func TestAFailedPactReopensOnlyAfterPromptCalls(t *testing.T) {
	for _, abroad := range []bool{false, true} {
		c := newCalled(abroad, time.Millisecond)
		if rest := c.rest(400 * time.Millisecond); rest < time.Hour || !c.Fit() {
			t.Errorf("abroad is %v: with late calls the pact reopens after %v, and Fit is %v", abroad, rest, c.Fit())
		}
		if c.answerFor(time.Second, time.Millisecond); !c.MayBackUp() {
			t.Errorf("abroad is %v: it does not reopen after prompt calls", abroad)
		}
	}
}

func TestALongerRouteIsNoQueue(t *testing.T) {
	c := newCalled(true, 20*time.Millisecond)
	if rest := c.rest(200 * time.Millisecond); rest < budget.RouteMemory || rest > 2*budget.RouteMemory+time.Second || c.Queued() != 0 {
		t.Errorf("the pact reopens after %v, and calls seem to wait for %v", rest, c.Queued())
	}
}

func TestAnOutageIsOneLateCall(t *testing.T) {
	c := newCalled(false, time.Millisecond)
	for range 5 {
		c.Failed(c.now, false)
	}
	if c.answerFor(1, 400*time.Millisecond); c.LateSince(mono.Start) {
		t.Error("its calls seem late")
	}
}

func TestOneLateCallOrTheCallersOwnStallIsNoRisk(t *testing.T) {
	c := newCalled(false, time.Millisecond)
	for range 5 {
		c.Answered(c.now, 400*time.Millisecond, 390*time.Millisecond, &message.Reply{Process: c.process})
	}
	if c.answerFor(1, 400*time.Millisecond); c.LateSince(mono.Start) {
		t.Error("its calls seem late")
	}
	if c.answerFor(1, 400*time.Millisecond); !c.LateSince(mono.Start) || c.LateSince(c.now) {
		t.Error("two late calls should count, and only for a time")
	}
}
