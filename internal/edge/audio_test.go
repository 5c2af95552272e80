package edge

import (
	"testing"
	"time"

	"github.com/pion/rtcp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/edge/bwe"
	"spillway.example/spillway/internal/edge/egress"
	"spillway.example/spillway/internal/edge/overload"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/rtc/offer"
	"spillway.example/spillway/internal/sim/virtual"
	"spillway.example/spillway/lab/link"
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

func (r *rig) repairs() (count uint64) {
	for i := range r.shards {
		count += r.shards[i].repairs.Load()
	}
	return count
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
		if got, most := r.repairs(), uint64((firstRepairs+250*repairEarned)/repairCost); got < most/2 || got > most {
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
			packets, bits := g.seen().packets, r.roster.all()[0].demand.sending.load().Bits
			if got := packets[len(packets)-1].PayloadType; got != phase.payloadType || bits < phase.least || bits > phase.most {
				t.Errorf("%+v: payload type %d, and %.0f bit/s are counted", phase, got, bits)
			}
		}
	})
}

func TestAudioIsCopiedOnlyIfTheLinkLosesItAndThereIsRoom(t *testing.T) {
	lossy := link.Settings{Delay: 20 * ms, Loss: 0.05}
	for name, c := range map[string]struct {
		link      link.Settings
		pathShort bool
		spareBits float64
		want      int
	}{
		"with room":          {lossy, false, 1e9, 2},
		"a little loss":      {link.Settings{Delay: 20 * ms, Loss: 0.001}, false, 1e9, 0},
		"a snug link":        {link.Settings{Delay: 20 * ms, Loss: 0.05, Rate: 720 * link.Kbit}, false, 1e9, 0},
		"the path is short":  {lossy, true, 1e9, 0},
		"the path is booked": {lossy, false, 50e3, 0},
	} {
		s := sitting{cameras: []camera{{fps: 30, rates: []int{500e3}, sound: 96e3}}, link: c.link, length: 15 * time.Second, browser: true}
		r := s.play(1, func(r *theatre) {
			r.edge.control.decided().PathShort, r.edge.ledger.spare.Newcomers = c.pathShort, overload.Rate{Bits: c.spareBits, Packets: 1e6}
		})
		if got := r.v.streams[0].sound.track.Redundancy(); got != c.want || r.edge.ledger.booked.Bits < float64(got)*70e3 {
			t.Errorf("%s: %d copies, want %d; %.0f bit/s are booked", name, got, c.want, r.edge.ledger.booked.Bits)
		}
	}
}

func TestAListenersDuplicatesOutlastTheLossThatTheyHide(t *testing.T) {
	r := sitting{cameras: []camera{{fps: 1, sound: 64e3}}, link: clearLink, length: 5 * time.Second}.play(1, nil)
	audio := &r.v.streams[0].sound.track
	r.v.streams[0].listening, *audio = true, egress.NewAudioTrack(offer.Line{}, true)
	r.v.link = bwe.NewLink(r.now, 1, false)
	r.v.link.ReportedLoss(r.now, 13)
	for _, step := range []struct {
		after time.Duration
		want  int
	}{{0, 2}, {time.Minute, 2}, {blindHold, 0}} {
		if r.v.planRedundancy(r.now.Add(step.after)); audio.Redundancy() != step.want {
			t.Errorf("after %v: %d copies, want %d", step.after, audio.Redundancy(), step.want)
		}
	}
}
