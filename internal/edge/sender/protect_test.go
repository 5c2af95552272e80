package sender

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/pressure"
	"spillway.example/spillway/internal/media"
)

func TestOnlyFramesTooLateForARepairGoTwiceAndOnlyOnALossyLink(t *testing.T) {
	for name, c := range map[string]struct {
		delay         time.Duration // of two frames, on their way to the edge
		lag           time.Duration // of the tick in which the copies are due
		lossy, behind bool
		copies        uint64
	}{
		"late":                        {delay: 950 * ms, lossy: true, copies: 2},
		"with time for a repair":      {delay: 600 * ms, lossy: true},
		"so late that it has stalled": {delay: 1300 * ms, lossy: true},
		"on a link that loses none":   {delay: 950 * ms},
		"at an edge that is behind":   {delay: 950 * ms, lossy: true, behind: true},
		"in a tick that is late":      {delay: 950 * ms, lossy: true, lag: 150 * ms},
	} {
		v, _ := lateViewer()
		now := mono.Start.Add(1100*ms + c.delay)
		if c.behind {
			v.shared.Decided().Pressure = pressure.Late
		}
		if v.link = fastLink(); c.lossy {
			v.repairs.namedSince = now.Add(-time.Second)
		}
		for n := range media.Position(2) {
			v.shared.Source.Frame(now, game, &media.Frame{Codec: media.VP8, Position: 1 + (11+n)*media.Second/10, Payloads: [][]byte{{1}}})
		}
		for _, after := range []time.Duration{0, copyGap / 2, 2*copyGap + c.lag} {
			if sent := v.shard.repairs.Load(); sent > 0 {
				t.Errorf("%s: %d copies came right behind their originals", name, sent)
			}
			v.gather(now.Add(after))
			v.send(now.Add(after), new(nowhere))
		}
		if sent := v.shard.repairs.Load(); sent != c.copies {
			t.Errorf("%s: %d copies", name, sent)
		}
	}
}
