package overload

import (
	"math"
	"testing"
)

func TestAPathIsHeldThatOverflowsAtTheSameRateAfterOnlyItsBitsHaveRisen(t *testing.T) {
	const at = 1_000_000
	for name, c := range map[string]struct {
		served Rate
		held   bool
	}{
		"the same rate": {Rate{19.5e6, 3150}, true},
		"a wider path":  {Rate{26e6, 3150}, false},
	} {
		s := shaper{past: past{left: Rate{19.6e6, 3700}}}
		if s.overflowed(at, c.served, Rate{27.9e6, 3200}); s.holds(at) != c.held {
			t.Errorf("%s: it is held for %v", name, s.hold)
		}
	}
}

func TestBurstsMakeWayForARushWhereOnlyTheBitsAreStated(t *testing.T) {
	c, need := Controller{Stated: Stated{Bitrate: 20e6}}, Rate{10e6, 2400}
	c.path.best[0] = Rate{20e6, 4200}
	s := &Sample{Viewers: make([]Viewer, 4*leastViewers), Offers: 8 * leastOffers}
	if packets := c.packetsInARush(s, need); !math.IsInf(packets, 1) {
		t.Errorf("without requests, bursts keep to %.0f packets a second", packets)
	}
	for _, want := range []struct{ requests, rush, backlog float64 }{
		{800, 3400, 3400},
		{3000, rushGain * need.Packets, leastGain * need.Packets},
	} {
		c.path.requests.latest, c.path.requests.held = Rate{Packets: want.requests}, Rate{Packets: want.requests}
		s.Offers, s.Queued = 8*leastOffers, 0
		if packets := c.packetsInARush(s, need); packets != want.rush {
			t.Errorf("beside %.0f packets of requests they keep to %.0f, want %.0f", want.requests, packets, want.rush)
		}
		s.Offers, s.Queued = 0, lingering
		if packets := c.packetsInARush(s, need); packets != want.backlog {
			t.Errorf("beside %.0f packets of requests the backlog leaves at %.0f, want %.0f", want.requests, packets, want.backlog)
		}
	}
	if s.Queued = 0; !math.IsInf(c.packetsInARush(s, need), 1) {
		t.Error("bursts are still paced after that")
	}
}
