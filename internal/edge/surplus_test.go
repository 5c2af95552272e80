package edge

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/pressure"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/sim/virtual"
)

func TestALateShardPassesOverASurplusViewerUntilItIsOnTime(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		for _, surplus := range []bool{false, true} {
			r := newRig(t, 1)
			r.Close() // ends the control loop, so that the test decides who is surplus
			r.stop = make(chan struct{})
			g := r.join(t)
			v := r.roster.all()[0]
			v.sender.SetSurplus(surplus)

			frames, served := 1, false
			testkit.Eventually(t, patience, "a tick is late", func() bool {
				frames++
				late := make(chan bool, 1)
				v.session.Do(func(stalledAt mono.Time) {
					r.play(false)
					time.Sleep(pressure.OverdueLag + pressure.LateLag)
					// The shard ticks before it opens its mail again.
					v.session.Do(func(mono.Time) {
						sentAt, _ := v.sender.SentAt()
						served = sentAt > stalledAt
						late <- v.conn.Late() > pressure.OverdueLag
					})
				})
				select {
				case wasLate := <-late:
					return wasLate
				case <-time.After(patience):
					t.Fatal("the session has ended")
					return false
				}
			})
			if served == surplus {
				t.Errorf("surplus: %v; served in a late tick: %v", surplus, served)
			}
			g.await(t, 2*frames)
		}
	})
}

func TestTheControllersChoicesReachTheViewers(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		r.Close() // ends the control loop, so that the test takes its place
		r.stop = make(chan struct{})
		r.join(t)
		r.sampleViewers(mono.Now())
		r.control.sample.Viewers[0].Steps, r.control.sample.Viewers[0].Surplus = 1, true
		r.carryOut(r.control.controller.Idle(1))
		if tx := &r.roster.all()[0].sender; tx.Lowered() != 1 || !tx.Surplus() {
			t.Errorf("the viewer is lowered by %d, and surplus: %v", tx.Lowered(), tx.Surplus())
		}
	})
}
