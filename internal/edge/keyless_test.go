package edge

import (
	"slices"
	"testing"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/sim/virtual"
)

func TestANewcomerWhoCanHaveNoPictureIsToldWhy(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		r := newRig(t, 10)
		want := func(reason signal.Reason, when string) {
			t.Helper()
			var got signal.Reason
			if _, err := r.Watch(request(dial.NewLocal(identity).Offer([]dial.Line{h264Line}), "game")); err != nil {
				got = signal.AsRefusal(err).Reason
			}
			if got != reason {
				t.Errorf("%s, it is told %q and not %q", when, got, reason)
			}
		}
		outgrow := func(deaf bool) {
			for range 3000 {
				r.position += media.Second / 60
				r.Frame(mono.Now(), game, &media.Frame{Codec: media.H264, Deaf: deaf, Position: r.position, Payloads: [][]byte{{1}}})
			}
		}
		outgrow(false)
		want("", "if the group has outgrown the cache and the sender obeys")
		outgrow(true)
		want(signal.Unavailable, "if the sender ignores requests")
		r.play(true)
		want("", "after the next keyframe")

		r.Begin(game)
		want(signal.Unavailable, "if the edge has had no keyframe")
		both := request(dial.NewLocal(identity).Offer([]dial.Line{h264Line, h264Line}), "game", "cam1")
		other := media.StreamID{Broadcast: game.Broadcast, Stream: "cam1"}
		r.Begin(other)
		r.Frame(mono.Now(), other, &media.Frame{Codec: media.H264, Key: true, Position: 1, Payloads: [][]byte{{1}}})
		if grant := testkit.Must(r.Watch(both)); len(grant.NotLive) > 0 {
			t.Errorf("%v is called not live", grant.NotLive)
		}
	})
}

func TestAViewerOfSeveralStreamsIsToldWhyOneHasNoPicture(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		r := newRig(t, 10)
		for range 3000 {
			r.position += media.Second / 60
			r.Frame(mono.Now(), game, &media.Frame{Codec: media.H264, Deaf: true, Position: r.position, Payloads: [][]byte{{1}}})
		}
		other := media.StreamID{Broadcast: game.Broadcast, Stream: "cam1"}
		r.Begin(other)
		r.Frame(mono.Now(), other, &media.Frame{Codec: media.H264, Key: true, Position: 1, Payloads: [][]byte{{1}}})

		grant := testkit.Must(r.Watch(request(dial.NewLocal(identity).Offer([]dial.Line{h264Line, h264Line}), "game", "cam1")))
		if len(grant.NotLive) > 0 {
			t.Fatalf("%v is called not live", grant.NotLive)
		}
		if !slices.Equal(grant.Keyless, []string{"game"}) {
			t.Errorf("game alone is dark, and the grant names %v", grant.Keyless)
		}
	})
}

func TestAViewerWithoutSoundIsToldToWaitForAPictureThatHasNotBegun(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		r := newRig(t, 10)
		r.Begin(game)
		r.Frame(mono.Now(), game, &media.Frame{Track: media.Audio, Codec: media.Opus, Key: true, Alone: true, Layers: 1, Position: r.position + 1, Payloads: [][]byte{{1}}})
		_, err := r.Watch(request(dial.NewLocal(identity).Offer([]dial.Line{h264Line}), "game"))
		if err == nil || signal.AsRefusal(err).Reason != signal.Unavailable {
			t.Errorf("it is told %v", err)
		}
	})
}
