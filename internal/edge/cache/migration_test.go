package cache

import (
	"fmt"
	"testing"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
)

// A viewer gets a new sender's audio before its video, and one that only listens may never get the video.
func TestAHandOverRepeatsNoAudioWhileTheLastVideoIsOfAnEarlierSender(t *testing.T) {
	// A position loses a different amount in a 48 kHz timestamp at each of these offsets.
	for offset := media.Position(0); offset < 30; offset += 2 {
		t.Run(fmt.Sprint(offset), func(t *testing.T) {
			s := newShow(t, aligned(50)...)
			w := s.join(nil)
			s.run(20, w)
			s.End(game)
			s.Begin(game)
			speak := func() {
				s.now, s.frame = s.now.Add(frameTime), s.frame+1
				position := firstPosition + offset + media.Position(s.frame)*media.Ticks(frameTime)
				s.Frame(s.now, game, &media.Frame{Track: media.Audio, Codec: media.Opus, Key: true, Position: position})
			}
			audio := NewAudioCursor(w.Cursor)
			var last *media.Frame
			for range 10 {
				speak()
				w.Follow()
				last, _ = audio.Next()
			}

			backup := MigratedCursor(s.now.Add(frameTime/2), &s.Store, game, w.Place(&audio), true)
			audio = NewAudioCursor(&backup)
			speak()
			speak()
			key := firstPosition + 8 + media.Position(s.frame+1)*media.Ticks(frameTime) // exactly on a 48 kHz tick
			s.Frame(s.now, game, &media.Frame{Codec: media.H264, Key: true, Position: key})
			backup.Follow()
			backup.Next(s.now)
			if next, _ := audio.Next(); next == nil {
				t.Fatal("the backup sends no audio")
			} else if instant(next) != instant(last)+1 {
				t.Fatalf("audio frame %d follows frame %d", instant(next), instant(last))
			}
		})
	}
}

func TestATickThatStallsTakesNoFrameFromBeyondItsLease(t *testing.T) {
	s := newShow(t, aligned(50)...)
	w := s.join(nil)
	s.run(20, w)
	audio := NewAudioCursor(w.Cursor)
	audio.Next()
	lastTaken := func() (picture, sound int) {
		for f, _ := w.Next(s.now); f != nil; f, _ = w.Next(s.now) {
			picture = instant(f)
		}
		for f, _ := audio.Next(); f != nil; f, _ = audio.Next() {
			sound = instant(f)
		}
		return picture, sound
	}
	w.SetLeaseEnd(s.now.Add(3 * frameTime))
	s.run(5)
	if picture, sound := lastTaken(); picture != 21 || sound != 21 {
		t.Errorf("within its lease it takes the video up to frame %d, and the audio up to %d", picture, sound)
	}
	w.SetLeaseEnd(mono.Never)
	if picture, sound := lastTaken(); picture != 24 || sound != 24 {
		t.Errorf("under the next lease it takes the video up to frame %d, and the audio up to %d", picture, sound)
	}
}
