package edge

import (
	"slices"
	"testing"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/sim/virtual"
)

// watchBoth asks for "game" and "cam", as a client that moves by itself.
func (r *rig) watchBoth(t testing.TB, partial bool) (*testViewer, signal.Grant, error) {
	local := dial.NewLocal(identity)
	local.Overlaps = true
	asked := request(local.Offer([]dial.Line{h264Line, h264Line}), "game", "cam")
	asked.Partial = partial
	grant, err := r.Watch(asked)
	if err != nil {
		return nil, grant, err
	}
	return connect(t, local, grant), grant, nil
}

// handedOver plays until each viewer has had ten more frames, and returns those that have been told to move.
func (r *rig) handedOver(t testing.TB, viewers ...*testViewer) []*testViewer {
	t.Helper()
	for range 10 {
		for _, g := range viewers {
			before := len(g.seen().packets)
			r.play(false)
			g.await(t, before+1)
		}
	}
	return slices.DeleteFunc(slices.Clone(viewers), func(g *testViewer) bool {
		packets := g.seen().packets
		return len(packets[len(packets)-1].CSRC) == 0
	})
}

func TestAViewerKeepsTheStreamsThatArriveUntilAnotherEdgeHasASeat(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		r := newRig(t, 3)
		var viewers []*testViewer
		for range 3 {
			g, _, err := r.watchBoth(t, false)
			if err != nil {
				t.Fatal(err)
			}
			viewers = append(viewers, g)
		}
		r.lacked.Store("cam")
		if told := r.handedOver(t, viewers...); len(told) != 0 {
			t.Fatalf("%d are told to move with nowhere to go", len(told))
		}
		r.SetMoverRoomElsewhere(2)
		var told []*testViewer
		testkit.Eventually(t, patience, "two are told to move", func() bool { told = r.handedOver(t, viewers...); return len(told) >= 2 })
		if told = r.handedOver(t, viewers...); len(told) != 2 {
			t.Fatalf("%d are told to move to two seats", len(told))
		}
		for _, v := range r.roster.all() {
			v.session.Close()
		}
		testkit.Eventually(t, patience, "nobody is counted as moving", func() bool { return r.seekers.count.Load() == 0 })
	})
}

func TestAnEdgeWithSomeOfTheStreamsSeatsAViewerOnlyAsALastResort(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		r := newRig(t, 3)
		r.lacked.Store("cam")
		r.SetMoverRoomElsewhere(3)
		r.play(false)
		if _, _, err := r.watchBoth(t, false); err == nil || !signal.AsRefusal(err).Partial {
			t.Fatalf("it is told %v", err)
		}
		g, grant, err := r.watchBoth(t, true)
		if err != nil || !slices.Equal(grant.Keyless, []string{"cam"}) {
			t.Fatalf("it is told %v, and to wait for %v", err, grant.Keyless)
		}
		if len(r.handedOver(t, g)) != 0 {
			t.Error("it is sent straight back to look for more")
		}

		r.lacked.Store("game")
		if _, _, err := r.watchBoth(t, true); err == nil || signal.AsRefusal(err).Partial {
			t.Errorf("one who would get nothing is told %v", err)
		}
	})
}
