package timed

import (
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
)

func TestAHintIsOfferedFromWhenItsOriginFallsSilentUntilItsStreamIsLongOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mono.Restart()
		var hints Hints
		game := media.StreamID{Broadcast: "cup", Stream: "game"}
		hints.MergeMessages(CopyOf(game, Message{Serial: 7, Text: "1:0"}))
		for _, step := range []struct {
			name    string
			heard   Copy
			lasts   time.Duration
			offered int
		}{
			{"an origin has it", Copy{Stream: game, Sending: true, Latest: 7}, 2 * Life, 0},
			{"the origin on air has an older one", Copy{Stream: game, Sending: true, Latest: 6}, time.Second, 1},
			{"no origin has it", Copy{Stream: game}, SharedLife - time.Second, 1},
			{"the stream is over", Copy{Stream: game}, time.Second, 0},
			{"the next stream has begun", Copy{Stream: game, Sending: true}, time.Second, 0},
		} {
			for range step.lasts / time.Second {
				time.Sleep(time.Second)
				hints.MergeMessages(step.heard)
			}
			if offered := len(hints.SharedMessages()); offered != step.offered {
				t.Errorf("when %s, %d hints are offered", step.name, offered)
			}
		}
	})
}

func TestAHintIsDroppedOnceAnOriginHasALaterMessage(t *testing.T) {
	var hints Hints
	stream := media.StreamID{Broadcast: "cup", Stream: "game"}
	hints.MergeMessages(CopyOf(stream, Message{Serial: 1, Text: "1:0"}))
	if hints.MessagesAfter(stream, 1); len(hints.MessagesAfter(stream, 0)) != 1 {
		t.Error("the latest is not offered to an origin that has restarted")
	}
	if hints.MessagesAfter(stream, 2); len(hints.MessagesAfter(stream, 0)) > 0 {
		t.Error("an older one is")
	}
}
