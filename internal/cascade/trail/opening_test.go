package trail

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
)

func TestAReplayIsKnownByAnyLayerThatOpensAlike(t *testing.T) {
	key := func(track media.TrackID, bytes ...byte) *media.Frame {
		return &media.Frame{Track: track, Codec: media.VP8, Key: true, Payloads: [][]byte{bytes}}
	}
	var first Sampler
	var aired Aired
	for group := range byte(10) {
		for track := range media.TrackID(2) {
			aired.Add(mono.Start.Add(time.Duration(group)*2*time.Second), media.Position(group)*2*media.Second, first.Digest(key(track, byte(track), group)), time.Minute)
		}
	}
	for group, want := range []bool{true, false} { // the second is a connection that joins late, and trails
		var next Sampler
		next.Digest(key(0, 9, 9))
		next.Digest(key(1, 1, byte(group)))
		if next.Opening == first.Opening || aired.OpenedLike(&next, mono.Start) != want {
			t.Errorf("a sender that opens with group %d is a replay: %v", group, !want)
		}
	}
}

func TestAReplayOfAudioAloneIsKnownByItsFirstSample(t *testing.T) {
	const frames, apart = 500, 20 * time.Millisecond
	sound := func(i int) *media.Frame {
		return &media.Frame{Track: media.Audio, Key: true, Alone: true, Payloads: [][]byte{{1, byte(i), byte(i >> 8)}}}
	}
	var first Sampler
	var aired Aired
	for i := range frames {
		if digest := first.Digest(sound(i)); digest != 0 {
			aired.Add(mono.Start.Add(time.Duration(i)*apart), media.Ticks(time.Duration(i)*apart), digest, time.Minute)
		}
	}
	for from, want := range map[int]bool{0: true, frames / 2: false} { // the second joins late, and trails
		var next Sampler
		for i := from; i < frames; i++ {
			next.Digest(sound(i))
		}
		if aired.OpenedLike(&next, mono.Start) != want {
			t.Errorf("a sender that opens with frame %d is a replay: %v", from, !want)
		}
	}
}
