package edge

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/rtp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/edge/sender"
	"spillway.example/spillway/internal/rtc/offer"
	"spillway.example/spillway/internal/sim/virtual"
)

func TestADrainTellsEveryoneHoweverLittleTimeEachHas(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		const viewers, within = 2000, time.Second // six times what the usual gap allows
		r := newRig(t, viewers)
		offered := testkit.Must(offer.ParseViewer(dial.NewLocal(identity).Offer([]dial.Line{h264Line})))
		var all []*viewer
		for range viewers {
			v := newViewer(r.Edge, request("", "game"), offered)
			v.begin(sender.Arrival{At: mono.Now().Add(time.Minute)}, nil)
			if err := r.roster.seat(v, viewers, func() error { return v.open(offered.Remote) }); err != nil {
				t.Fatal(err)
			}
			all = append(all, v)
		}
		ctx, cancel := context.WithTimeout(t.Context(), within)
		defer cancel()
		_ = r.Drain(ctx) // nobody has connected, so nobody leaves
		var told atomic.Int64
		for _, v := range all {
			v.session.Do(func(mono.Time) {
				if v.Departing() {
					told.Add(1)
				}
			})
		}
		testkit.Eventually(t, patience, "all have been told", func() bool { return told.Load() == viewers })
	})
}

// joinAndHandOver seats a viewer of some streams, of which only game is on the air, and has the control loop hand it over at the given time.
func (r *rig) joinAndHandOver(t *testing.T, at mono.Time, streams ...string) *testViewer {
	local := dial.NewLocal(identity)
	grant := testkit.Must(r.Watch(request(local.Offer(slices.Repeat([]dial.Line{h264Line}, len(streams))), streams...)))
	g := connect(t, local, grant)
	g.await(t, 2)
	if !r.roster.find(grant.Session).handOver(at) {
		t.Fatal("it cannot be handed over")
	}
	return g
}

func TestAViewerIsHandedOverWhileItsMainStreamIsOffTheAir(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		r := newRig(t, 2)
		g := r.joinAndHandOver(t, mono.Now().Add(patience), "off", "game")
		testkit.Eventually(t, patience, "the hint comes", func() bool {
			r.play(false)
			return slices.ContainsFunc(g.seen().packets, func(p rtp.Packet) bool { return len(p.CSRC) == 1 })
		})
		testkit.Eventually(t, patience, "it is counted once", func() bool { return r.Stats().HandedOver == 1 })
	})
}

func TestAHandOverThatNoPictureCarriedInTimeIsForgotten(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		r := newRig(t, 2)
		g := r.joinAndHandOver(t, mono.Now().Add(-handOverWithin), "game")
		for frames := 2; frames < 6; frames++ {
			r.play(false)
			g.await(t, 2*frames)
		}
		if r.Stats().HandedOver > 0 {
			t.Error("it leaves, though the room elsewhere may be gone")
		}
		if v := r.roster.all()[0]; !v.handOver(mono.Now()) || v.handOver(mono.Now()) {
			t.Error("it is not handed over anew, or twice")
		}
	})
}
