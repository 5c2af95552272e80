package edge

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/edge/source"
	"spillway.example/spillway/internal/sim/virtual"
)

func TestAStreamWhoseFramesStopIsOffAirAndFreezesNobody(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		r.join(t)
		if !r.OnAir(game) {
			t.Error("it is off air from the start")
		}
		time.Sleep(source.OffAirAfter)
		if stats := r.Stats(); r.OnAir(game) || r.Live(game) == nil || stats.Viewers != 1 || stats.Frozen != 0 {
			t.Errorf("on air: %v, with %+v", r.OnAir(game), stats)
		}
	})
}

func TestTheViewersOfAnEdgeThatSendsNothingAreFrozen(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		r.join(t)
		r.unfed.Store(true)
		time.Sleep(frozenAfter + planEvery)
		if stats := r.Stats(); stats.Frozen != 1 {
			t.Errorf("%+v", stats)
		}
	})
}
