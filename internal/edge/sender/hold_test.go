package sender

import (
	"errors"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge/bwe"
	"spillway.example/spillway/internal/edge/overload"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/rtc/offer"
)

var errNoRoom = signal.RefuseFull(signal.Bitrate, "no room")

// viewerOfAFullEdge watches game, at an edge that also has cam of the same bitrate, and no room for a line until it is given some.
func viewerOfAFullEdge() (tx *Sender, room *error) {
	e, asked := newEdge(), request("game")
	room, asked.Open = new(error(errNoRoom)), true
	e.shared.RoomForLine = func(overload.Rate) error { return *room }
	for _, id := range []media.StreamID{game, {Broadcast: game.Broadcast, Stream: "cam"}} {
		e.Begin(id)
		for n := range 30 {
			frame := &media.Frame{Codec: media.VP8, Key: n%20 == 0, Position: 1 + media.Position(n)*media.Second/10, Payloads: [][]byte{make([]byte, 1000)}}
			e.Frame(mono.Start.Add(time.Duration(n)*100*time.Millisecond), id, frame)
		}
	}
	tx = newSender(e, asked, &offer.Viewer{Video: trialOffer.Video})
	tx.shard, tx.link = new(Shard), bwe.NewLink(mono.Start, 1, true)
	tx.Open(Arrival{At: mono.Start}, 0)
	return tx, room
}

func TestALineWithoutRoomIsRefusedAloneAndOpensOnceThereIsSome(t *testing.T) {
	tx, room := viewerOfAFullEdge()
	price, choice := tx.Price(), signal.Choice{Serial: 1, Streams: []string{"game", "cam"}, Height: []int{360}}
	for try := range 2 {
		if _, err := tx.Choose(choice); !errors.Is(err, errNoRoom) || !tx.streams[1].paused || tx.streams[0].height != 360 || tx.Price() != price {
			t.Errorf("try %d gave %v, and the price went from %v to %v", try, err, price, tx.Price())
		}
	}
	*room = nil
	if !tx.Plan(mono.Start.Add(3*time.Second), Limits{}).Repriced {
		t.Error("the edge is not told that the room is taken")
	}
	if _, err := tx.Choose(choice); err != nil || tx.streams[1].paused || tx.Price().Bits < 1.9*price.Bits {
		t.Errorf("with room it gave %v, and the price went from %v to %v", err, price, tx.Price())
	}
}

func TestAMoversHeldLineLetsTheOtherMoversGoFirst(t *testing.T) {
	mover := func(roomy bool) *Sender {
		tx, room := viewerOfAFullEdge()
		_, _ = tx.Choose(signal.Choice{Streams: []string{"game", "cam"}})
		if state := tx.Snapshot(NoCut, Limits{}, 0); state.Streams[0].Held || !state.Late[0].Held {
			t.Errorf("its backup is told %+v", state)
		}
		*room, tx.arrival = nil, Arrival{At: mono.Now(), Moved: true}
		tx.shared.CouldDouble = func(overload.Rate) bool { return roomy }
		return tx
	}
	for roomy, wait := range map[bool]time.Duration{false: moversFirstFor, true: moversRush} {
		tx := mover(roomy)
		for _, after := range []time.Duration{0, wait - time.Millisecond, wait} {
			tx.openHeld(tx.arrival.At.Add(after))
			if waits := after < wait; tx.streams[1].paused != waits || (tx.holds.refusal != nil) != waits {
				t.Errorf("after %v of %v its hold is %d, and it is told %v", after, wait, tx.streams[1].hold, tx.holds.refusal)
			}
		}
	}
	tx := mover(false)
	if _, err := tx.Choose(signal.Choice{Drop: []bool{true, false}}); err != nil || tx.streams[1].paused {
		t.Errorf("dropping the first stream for it gave %v", err)
	}
}

func TestALineTakesTheRoomOfOneThatIsDroppedForIt(t *testing.T) {
	tx, _ := viewerOfAFullEdge()
	if _, err := tx.Choose(signal.Choice{Streams: []string{"game", "cam"}, Drop: []bool{true, false}}); err != nil || tx.streams[1].paused {
		t.Errorf("changing streams gave %v", err)
	}
	if _, err := tx.Choose(signal.Choice{Drop: []bool{false}}); !errors.Is(err, errNoRoom) || !tx.streams[0].paused {
		t.Errorf("taking the first back as well gave %v", err)
	}
}

func TestVideoThatIsShownAgainDoesNotWaitForGoodAtAnOverbookedEdge(t *testing.T) {
	tx, _ := viewerOfAFullEdge()
	tx.shared.BookStart = func(overload.Rate) bool { return false }
	testkit.Must(tx.Choose(signal.Choice{Pause: []bool{true}}))
	testkit.Must(tx.Choose(signal.Choice{Pause: []bool{false}}))
	var waited time.Duration
	for ; tx.streams[0].paused && waited < time.Minute; waited += planEvery {
		tx.Plan(mono.Start.Add(3*time.Second+waited), Limits{})
	}
	if waited < time.Second || waited > 2*time.Second {
		t.Errorf("it waited for %v", waited)
	}
}
