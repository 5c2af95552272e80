package timed

import (
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
)

// airing is a sender with one frame a second, all of which leave its origin while it is on air.
type airing struct {
	Writer
	stream   Stream
	now      mono.Time
	position media.Position
}

func newAiring(messages uint64) *airing {
	a := &airing{now: mono.Time(time.Hour)}
	for serial := range messages {
		a.stream.Add(Entry{Message: Message{Serial: serial + 1}})
	}
	return a
}

// group writes a keyframe and so many seconds of frames, and returns how many messages the keyframe has.
func (a *airing) group(seconds int, onAir, mayBegin bool) (messages int) {
	for i := range seconds {
		a.now, a.position = a.now.Add(time.Second), a.position+media.Second
		frame := &media.Frame{Codec: media.H264, Key: i == 0, Deaf: true, Position: a.position}
		if a.Write(a.now, frame, asSEI{}, a.stream.Log(), mayBegin); frame.Key {
			messages = len(frame.Payloads)
		}
		for range 3 {
			a.stream.NoteDelivered(a.Delivered(a.now, onAir, a.position))
		}
	}
	return messages
}

func TestEveryKeyframeAtWhichViewersMayEnterHasTheOwedMessages(t *testing.T) {
	for _, c := range []struct {
		group int
		trail time.Duration
		want  []int
	}{{2, 0, []int{3, 3, 3, 3, 1}}, {2, 4 * time.Second, []int{3, 3, 3, 3, 3, 3, 1}}, {60, 0, []int{3, 3, 1}}} {
		a := newAiring(3)
		a.Trail = c.trail
		a.group(600, false, true)
		var got []int
		for i := range c.want {
			got = append(got, a.group(c.group, true, i == 0))
		}
		if !slices.Equal(got, c.want) || len(a.stream.Log().Owed()) > 1 {
			t.Errorf("with groups of %d s and a trail of %v, the keyframes have %v messages, and %d stay owed", c.group, c.trail, got, len(a.stream.Log().Owed()))
		}
	}
}

func TestAKeyframeAfterAStallRepeatsWhatTheLateFramesCarried(t *testing.T) {
	for stall, want := range map[time.Duration]int{0: 1, 400 * time.Millisecond: 3, time.Minute: 3} {
		a := newAiring(1)
		a.group(20, true, true)
		a.group(20, true, false)
		for serial := range uint64(3) {
			a.stream.Add(Entry{Message: Message{Serial: serial + 2}})
		}
		a.now = a.now.Add(stall)
		a.group(2, true, false)
		if got := a.group(2, true, false); got != want {
			t.Errorf("after a stall of %v, the second keyframe has %d messages", stall, got)
		}
	}
}

func TestMessagesStayOwedWhileTheirFramesAreHeldBack(t *testing.T) {
	a := newAiring(MaxUnsent)
	for range 100 {
		a.now, a.position = a.now.Add(time.Second), a.position+media.Second
		a.Write(a.now, &media.Frame{Codec: media.H264, Key: true, Position: a.position}, asSEI{}, a.stream.Log(), false)
		a.stream.NoteDelivered(a.Delivered(a.now, true, 0))
	}
	if owed := len(a.stream.Log().Owed()); owed != MaxUnsent {
		t.Errorf("%d messages are owed", owed)
	}
	if a.group(2, true, false); len(a.stream.Log()) != KeysKept {
		t.Errorf("%d delivered messages are kept", len(a.stream.Log()))
	}
}

func TestAReaderShowsARepeatOnceAndAnotherPostAgain(t *testing.T) {
	var r Reader
	const second = uint64(time.Second / time.Microsecond)
	for i, step := range []struct {
		message Message
		shown   bool
	}{
		{Message{Serial: 100 * second, Text: "goal", Key: 1}, true},
		{Message{Serial: 101 * second, Text: "goal"}, true},
		{Message{Serial: 102 * second, Text: "goal"}, true},
		{Message{Serial: 103 * second, Text: "goal", Key: 1}, false},
		{Message{Serial: 104 * second, Text: "goal", Key: 2}, true},
		{Message{Serial: 105 * second, Text: "1:0", Key: 2}, true},
		{Message{Serial: 200 * second, Text: "goal", Key: 1}, true},
	} {
		texts := r.Read(func(yield func(int, []byte) bool) {
			for _, unit := range step.message.units() {
				yield(SEIType, unit[3:len(unit)-1])
			}
		})
		if shown := len(texts) > 0; shown != step.shown {
			t.Errorf("message %d gives %q", i, texts)
		}
	}
}

type asSEI struct{}

func (asSEI) AddUserData(frame *media.Frame, data [][]byte) { InsertSEI(frame, []byte{seiUnit}, data) }
