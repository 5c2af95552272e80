package edge

import (
	"testing"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/sim/virtual"
)

func TestAViewerWithSomeOfItsStreamsIsHandedOverAsSoonAsASeatComesFree(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		r := newRig(t, 3)
		r.lacked.Store("cam")
		r.play(false)
		g, _, err := r.watchBoth(t, true)
		if err != nil {
			t.Fatal(err)
		}
		if len(r.handedOver(t, g)) != 0 {
			t.Fatal("it is told to move with nowhere to go")
		}
		r.SetMoverRoomElsewhere(1)
		testkit.Eventually(t, patience, "it is told to move", func() bool { return len(r.handedOver(t, g)) == 1 })
	})
}
