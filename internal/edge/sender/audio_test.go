package sender

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/edge/bwe"
	"spillway.example/spillway/internal/edge/egress"
	"spillway.example/spillway/internal/edge/liveness"
	"spillway.example/spillway/internal/edge/overload"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/rtc/offer"
	"spillway.example/spillway/lab/link"
)

var redLine = dial.Line{Audio: true, Formats: []dial.Format{{Name: "opus", PayloadType: 111}, {Name: "red", PayloadType: 63, Parameters: "111/111"}}}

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
			r.edge.shared.Decided().PathShort, r.edge.spare.Newcomers = c.pathShort, overload.Rate{Bits: c.spareBits, Packets: 1e6}
		})
		if got := r.v.streams[0].sound.track.Redundancy(); got != c.want || r.edge.booked.Bits < float64(got)*70e3 {
			t.Errorf("%s: %d copies, want %d; %.0f bit/s are booked", name, got, c.want, r.edge.booked.Bits)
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

func TestSoundThatNeedsNoFeedbackIsNotUnanswered(t *testing.T) {
	e := newEdge()
	e.Begin(game)
	opus := dial.Line{Audio: true, Formats: []dial.Format{{Name: "opus", PayloadType: 111}}}
	v := newSender(e, request("game"), testkit.Must(offer.ParseViewer(dial.NewLocal(identity).Offer([]dial.Line{h264Line, opus}))))
	v.shard, v.link, v.acks.Count = new(Shard), bwe.NewLink(mono.Start, 1, true), 10
	e.Frame(mono.Start, game, &media.Frame{Track: media.Audio, Codec: media.Opus, Key: true, Position: media.Second, Payloads: [][]byte{{1}}})
	v.Follow()
	v.gather(mono.Start)
	p := &lastHeard{heard: mono.Start.Add(-ms)}
	if v.send(mono.Start, p); v.progress.sent == 0 {
		t.Fatal("nothing was sent")
	}
	if ignored := v.acks.IgnoredFor(mono.Start.Add(4*time.Second), liveness.Peer{Heard: p.heard, Numbered: true}, new(liveness.Reach)); ignored != 0 {
		t.Errorf("it counts as having ignored media for %v", ignored)
	}
}

// lastHeard is an outlet whose viewer has been silent since some time.
type lastHeard struct {
	nowhere
	heard mono.Time
}

func (p *lastHeard) Heard() mono.Time { return p.heard }
