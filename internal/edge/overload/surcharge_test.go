package overload

import (
	"math"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

func TestARunOfSmallPacketsCountsForLittleMoreThanItsTrueBits(t *testing.T) {
	var (
		h         history
		f         Feedback
		charged   Rate
		surcharge float64
	)
	now := mono.Start
	// send returns the share of the last slot's charge that counts.
	send := func(d time.Duration, surchargeShare float64) float64 {
		const each = 1e5
		for range d / slotSpan {
			now, charged.Bits, surcharge = now.Add(slotSpan), charged.Bits+each, surcharge+surchargeShare*each
			h.record(now, []*Feedback{f.Advance(now, charged, 0, surcharge)})
		}
		return h.slot(h.present-1).sent.Bits / each
	}
	if counts := send(4*group, 0.2); math.Abs(counts-1) > 0.01 {
		t.Errorf("%.2f of steady media with small audio packets counts", counts)
	}
	if counts := send(group, 0.8); math.Abs(counts-0.25) > 0.01 {
		t.Errorf("%.2f of a group of heartbeats counts, want 0.25", counts)
	}
}
