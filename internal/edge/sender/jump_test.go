package sender

import (
	"testing"

	"github.com/pion/rtcp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
)

func TestAMigrationsJumpDoesNotCountAsLoss(t *testing.T) {
	v := savers(1)[0]
	v.streams[0].jumpUnreported = true
	video := &v.streams[0].video
	ours := uint32(video.OpeningPacket())
	for i, highest := range []uint32{ours - 9000, ours, ours} {
		report := rtcp.ReceiverReport{Reports: []rtcp.ReceptionReport{{SSRC: video.SSRC, FractionLost: 250, LastSequenceNumber: highest}}}
		v.feedback(mono.Start, new(path), report.Header(), testkit.Must(report.Marshal()))
		if counted := v.Sample(true).Troubled != 0; counted != (i == 2) {
			t.Fatalf("report %d counts as loss: %v", i+1, counted)
		}
	}
}
