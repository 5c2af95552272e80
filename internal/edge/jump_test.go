package edge

import (
	"testing"
	"time"

	"github.com/pion/rtcp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/sim/virtual"
)

func TestAMigrationsJumpDoesNotCountAsLoss(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		g := r.join(t)
		v := r.roster.all()[0]
		v.session.Do(func(mono.Time) { v.streams[0].jumpUnreported = true })
		ours := uint32(g.packets[0].SequenceNumber)
		for i, highest := range []uint32{ours - 9000, ours, ours} {
			g.say(&rtcp.ReceiverReport{Reports: []rtcp.ReceptionReport{{SSRC: g.source.SSRC, FractionLost: 250, LastSequenceNumber: highest}}})
			time.Sleep(50 * time.Millisecond)
			if counted := v.receiver.troubledAt.Load() != 0; counted != (i == 2) {
				t.Fatalf("report %d counts as loss: %v", i+1, counted)
			}
		}
	})
}
