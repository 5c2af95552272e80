package sender

import (
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/rtc/gcm"
	"spillway.example/spillway/internal/rtc/offer"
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

// recording is a writer that keeps its packets.
type recording struct {
	nowhere
	packets []rtp.Packet
}

func (r *recording) WriteRTP(packets []gcm.Packet) {
	for _, p := range packets {
		var parsed rtp.Packet
		if err := parsed.Unmarshal(p.AppendPlain(nil)); err != nil {
			panic(err)
		}
		r.packets = append(r.packets, parsed)
	}
}

// Chromium hands a repair of a frame that has one packet to the page as that frame again.
func TestExercisingRTXRepeatsNoMedia(t *testing.T) {
	for _, extensions := range [][]string{nil, {dial.TransportCCURI}} {
		e, wire := newEdge(), new(recording)
		line := dial.Line{Formats: h264Line.Formats, Extensions: extensions}
		v := newSender(e, request("game", "cam"), testkit.Must(offer.ParseViewer(dial.NewLocal(identity).Offer([]dial.Line{line, line}))))
		for i := range v.streams {
			e.Begin(v.streams[i].id)
			e.Frame(mono.Start, v.streams[i].id, &media.Frame{Codec: media.H264, Key: true, Position: 1, Payloads: [][]byte{{1}}})
		}
		v.shard, v.link, v.repairs.budget = new(Shard), fastLink(), mostRepairs
		v.Follow()
		for round := range 3 {
			wire.packets = nil
			now := mono.Start.Add(time.Second + time.Duration(round)*50*time.Millisecond)
			if round == 1 && !v.ExerciseSSRCs(now) {
				t.Fatal("the SSRCs cannot be exercised")
			}
			v.gather(now)
			v.send(now, wire)
			if want := []int{2, 2, 0}[round]; len(wire.packets) != want {
				t.Fatalf("round %d has %d packets, want %d", round, len(wire.packets), want)
			}
			for i, p := range wire.packets {
				if round == 1 && (p.SSRC != v.streams[i].video.RTXSSRC || len(p.Payload) > 0 || !p.Padding) {
					t.Errorf("stream %d got %v, want only padding on its RTX SSRC", i, p)
				}
			}
		}
	}
}
