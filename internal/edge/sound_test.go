package edge

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge/overload"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/sim/virtual"
)

func TestSoundAloneIsHeard(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		const opusType = 111
		opus := dial.Line{Audio: true, Formats: []dial.Format{{Name: "opus", PayloadType: opusType}}}
		radio := media.StreamID{Broadcast: game.Broadcast, Stream: "radio"}
		r := newRig(t, 10)
		r.Begin(radio)
		play := func() {
			r.play(true)
			for _, id := range []media.StreamID{game, radio} {
				r.Frame(mono.Now(), id, &media.Frame{
					Track: media.Audio, Codec: media.Opus, Key: true, Alone: id == radio, Position: r.position, Payloads: [][]byte{[]byte(id.Stream)},
				})
			}
		}
		play()
		if _, err := r.Watch(request(dial.NewLocal(identity).Offer([]dial.Line{h264Line}), "radio")); err == nil || signal.AsRefusal(err).Reason != signal.BadOffer {
			t.Errorf("an offer that could get nothing: %v", err)
		}
		mover := request(dial.NewLocal(identity).Offer([]dial.Line{h264Line}), "radio")
		mover.Moved = true
		if _, err := r.Watch(mover); err != nil {
			t.Errorf("a mover that waits for the picture to come back: %v", err)
		}
		for name, c := range map[string]struct {
			stream string
			lines  []dial.Line
		}{
			"a viewer of sound alone":   {"radio", []dial.Line{h264Line, opus}},
			"a listener to it":          {"radio", []dial.Line{opus}},
			"a listener to a full feed": {"game", []dial.Line{opus}},
		} {
			g := r.seatWith(t, nil, c.stream, c.lines...)
			testkit.Eventually(t, patience, name+" has sound and heartbeats", func() bool {
				play()
				seen := g.seen()
				return len(seen.packets) >= 10 && seen.reports > 0
			})
			for _, p := range g.seen().packets {
				if p.PayloadType != opusType || string(p.Payload) != c.stream {
					t.Fatalf("%s got %v", name, p)
				}
			}
		}
	})
}

func TestAViewerThatIsSentNothingDoesNotUpsetTheOthersPace(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		radio := media.StreamID{Broadcast: game.Broadcast, Stream: "radio"}
		r := newRig(t, 10)
		r.Begin(radio)
		r.Frame(mono.Now(), radio, &media.Frame{Track: media.Audio, Codec: media.Opus, Key: true, Alone: true, Payloads: [][]byte{[]byte("sound")}})
		mover := request(dial.NewLocal(identity).Offer([]dial.Line{h264Line}), "radio")
		mover.Moved = true
		testkit.Must(r.Watch(mover))
		time.Sleep(3 * overload.Interval)
		if tick := r.control.decided().Tick; tick <= 0 || tick > overload.LongestTick {
			t.Errorf("viewers are served every %v", tick)
		}
	})
}
