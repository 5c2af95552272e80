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
		hints := Store{Keeper: true}
		game := media.StreamID{Broadcast: "cup", Stream: "game"}
		hints.Merge(CopyOf(game, Message{Serial: 7, Text: "1:0"}), false)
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
				hints.Merge(step.heard, false)
			}
			if offered := len(hints.Offers()); offered != step.offered {
				t.Errorf("when %s, %d hints are offered", step.name, offered)
			}
		}
	})
}

func TestAHintIsDroppedOnceAnOriginHasALaterMessage(t *testing.T) {
	hints := Store{Keeper: true}
	stream := media.StreamID{Broadcast: "cup", Stream: "game"}
	hints.Merge(CopyOf(stream, Message{Serial: 1, Text: "1:0"}), false)
	if hints.Lacked(stream, 1); len(hints.Lacked(stream, 0)) != 1 {
		t.Error("the latest is not offered to an origin that has restarted")
	}
	if hints.Lacked(stream, 2); len(hints.Lacked(stream, 0)) > 0 {
		t.Error("an older one is")
	}
}

func TestAnOriginAsksForAMessageThatItLacksInTheMiddleOfAFullLog(t *testing.T) {
	var whole, holed Store
	stream := media.StreamID{Broadcast: "cup", Stream: "game"}
	for serial := uint64(1); serial <= 3*KeysKept; serial++ {
		posted := CopyOf(stream, Message{Serial: serial})
		if whole.Merge(posted, false); serial != 3*KeysKept-1 {
			holed.Merge(posted, false)
		}
	}
	offer := whole.Offers()[0]
	offer.Messages = whole.Lacked(stream, holed.Merge(offer, false))
	if holed.Merge(offer, false) != 3*KeysKept || !holed.Log(stream).Has(3*KeysKept-1) {
		t.Error("the gap stays")
	}
}
