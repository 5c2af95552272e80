package edge

import (
	"math"
	"testing"
	"time"

	"github.com/pion/rtcp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/sim/virtual"
)

var redLine = dial.Line{Audio: true, Formats: []dial.Format{{Name: "opus", PayloadType: 111}, {Name: "red", PayloadType: 63, Parameters: "111/111"}}}

// speak plays 128 kbit/s of audio for a while.
func (r *rig) speak(length time.Duration) {
	for range length / (20 * time.Millisecond) {
		r.position += media.Second / 50
		r.Frame(mono.Now(), game, &media.Frame{Track: media.Audio, Codec: media.Opus, Key: true, Position: r.position, Payloads: [][]byte{make([]byte, 320)}})
		time.Sleep(20 * time.Millisecond)
	}
}

func TestRequestsForAudioAreAnsweredWithinTheViewersBudget(t *testing.T) {
	testkit.Slow(t)
	virtual.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		g := r.seatWith(t, nil, "game", redLine)
		r.speak(time.Second)
		for range 200 {
			packets := g.seen().packets
			last := packets[len(packets)-1]
			g.say(&rtcp.TransportLayerNack{MediaSSRC: last.SSRC, Nacks: []rtcp.NackPair{{PacketID: last.SequenceNumber - 16, LostPackets: 0xffff}}})
			r.speak(20 * time.Millisecond)
		}
		if got, most := r.Stats().Repairs, uint64(math.Floor(firstRepairs+250*repairsPerPacket)); got < most/2 || got > most {
			t.Errorf("%d packets were sent again, want nearly %d", got, most)
		}
	})
}

func TestAListenerThatReportsLossGetsREDAndItsBitsAreCounted(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		g := r.seatWith(t, nil, "game", redLine)
		r.speak(time.Second)
		for _, phase := range []struct {
			fractionLost, payloadType uint8
			seconds                   int
			least, most               float64
		}{{0, 111, 3, 128e3, 260e3}, {13, 63, 2, 3 * 128e3, 500e3}, {0, 111, 22, 128e3, 260e3}} {
			for range phase.seconds {
				g.say(&rtcp.ReceiverReport{Reports: []rtcp.ReceptionReport{{SSRC: g.source.SSRC, FractionLost: phase.fractionLost}}})
				r.speak(time.Second)
			}
			packets, bits := g.seen().packets, r.roster.all()[0].sample().Sending.Bits
			if got := packets[len(packets)-1].PayloadType; got != phase.payloadType || bits < phase.least || bits > phase.most {
				t.Errorf("%+v: payload type %d, and %.0f bit/s are counted", phase, got, bits)
			}
		}
	})
}
