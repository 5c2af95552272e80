package origin

import (
	"testing"
	"time"

	"github.com/pion/rtp"
)

func TestASenderThatAnswersNoChecksGivesReceiptsByEcho(t *testing.T) {
	r := newRig(t, 360, 720)
	r.keyEvery, r.wanted, r.answersChecks = 1<<20, 1, false
	if r.run(10 * time.Second); len(r.requests) != 4 {
		t.Fatalf("it got %d requests in 10 s", len(r.requests))
	}
	r.lose = func(p *rtp.Packet) bool { return p.PayloadType == rtxType }
	if r.run(10 * time.Second); len(r.requests) != 5 {
		t.Fatalf("it got %d more requests while no echo came", len(r.requests)-4)
	}
	r.lose = func(*rtp.Packet) bool { return false }
	healedAt := r.now
	if r.run(4 * time.Second); len(r.requests) != 6 || r.requests[5].Sub(healedAt) < 2*time.Second {
		t.Fatalf("echoes came again at %v, and the requests left at %v", healedAt, r.requests)
	}
	r.wantComplete(0, 1)
}

// The answer to an earlier NACK says nothing of a request that was sent after it.
func TestAPacketThatHasBeenAskedForIsNoEcho(t *testing.T) {
	var e echo
	e.received(7, 65_534)
	e.nacked(65_535, 0) // the tail of a frame, which is only late
	for _, step := range []struct {
		number uint16
		usable bool
	}{{65_535, false}, {0, false}, {2, true}} {
		if e.received(7, step.number); e.usable != step.usable {
			t.Errorf("packet %d: usable is %v", step.number, e.usable)
		}
	}
	e.nacked(1)
	if e.received(7, 1); !e.usable || e.latest != 2 {
		t.Errorf("after a repair: %+v", e)
	}
	if e.nacked(2); e.usable {
		t.Error("the latest packet is usable after a NACK for it")
	}
}
