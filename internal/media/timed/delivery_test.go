package timed

import (
	"math/rand/v2"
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
func (a *airing) group(seconds int, onAir bool) (messages int) {
	for i := range seconds {
		a.now, a.position = a.now.Add(time.Second), a.position+media.Second
		frame := &media.Frame{Codec: media.H264, Key: i == 0, Deaf: true, Position: a.position}
		if a.Write(a.now, frame, asSEI{}, a.stream.Log()); frame.Key {
			messages = len(frame.Payloads)
		}
		for range 3 {
			a.stream.NoteDelivered(a.Delivered(onAir, a.position))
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
		a.group(600, false)
		var got []int
		for range c.want {
			got = append(got, a.group(c.group, true))
		}
		if !slices.Equal(got, c.want) || len(a.stream.Log().Owed()) > 1 {
			t.Errorf("with groups of %d s and a trail of %v, the keyframes have %v messages, and %d stay owed", c.group, c.trail, got, len(a.stream.Log().Owed()))
		}
	}
}

// The viewer loses all frames from some moment, and goes on at the first keyframe after a gap. A sender that is not deaf makes one when it is asked.
func TestAViewerThatLosesFramesGetsEveryMessageAndKeyframesRepeatNoOlderOne(t *testing.T) {
	const tick = 100 * time.Millisecond
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		group, every, lost, gap := 1+random.IntN(300), 1+random.IntN(20), 400+random.IntN(300), random.IntN(int(treeDelay/tick))
		deaf, asked, pause := random.IntN(2) == 0, lost+gap+random.IntN(int(keyframeWait/tick)), time.Duration(random.IntN(2))*time.Minute
		a, reader, posted, shown, waits := newAiring(0), Reader{}, uint64(0), 0, false
		for i := range 1500 {
			if a.now, a.position = a.now.Add(tick), a.position+media.Second/10; i == lost+gap/2 {
				a.now = a.now.Add(pause)
			}
			if i%every == 0 && i < 1000 {
				posted++
				a.stream.Add(Entry{Message: Message{Serial: posted}})
			}
			frame := &media.Frame{Codec: media.H264, Key: i%group == 0 || !deaf && i == asked, Deaf: deaf, Position: a.position}
			a.Write(a.now, frame, asSEI{}, a.stream.Log())
			a.stream.NoteDelivered(a.Delivered(true, a.position))
			if needed := 1 + (group+int((treeDelay+pauseAfter)/tick))/every; len(frame.Payloads) > needed || i > 1400 && len(frame.Payloads) > 1 {
				t.Fatalf("seed %d: frame %d has %d messages", seed, i, len(frame.Payloads))
			}
			// The pause is a part of the gap, as far as viewers can use it.
			if waits = i == lost || waits && (i < lost+gap-int(min(pause, pauseAfter)/tick) || !frame.Key); !waits {
				shown += len(reader.Read(func(yield func(int, []byte) bool) {
					for _, unit := range frame.Payloads {
						yield(SEIType, unit[3:len(unit)-1])
					}
				}))
			}
		}
		if shown != int(posted) {
			t.Errorf("seed %d: %d of %d messages were shown", seed, shown, posted)
		}
	}
}

func TestAKeyframeAfterAStallRepeatsWhatTheLateFramesCarried(t *testing.T) {
	for _, stall := range []time.Duration{0, 400 * time.Millisecond, time.Minute} {
		a := newAiring(1)
		a.group(20, true)
		a.group(20, true)
		for serial := range uint64(3) {
			a.stream.Add(Entry{Message: Message{Serial: serial + 2}})
		}
		a.now = a.now.Add(stall)
		a.group(2, true)
		if got := a.group(2, true); got != 3 {
			t.Errorf("after a stall of %v, the second keyframe has %d messages", stall, got)
		}
	}
}

func TestMessagesStayOwedWhileTheirFramesAreHeldBack(t *testing.T) {
	a := newAiring(MaxUnsent)
	for range 100 {
		a.now, a.position = a.now.Add(time.Second), a.position+media.Second
		a.Write(a.now, &media.Frame{Codec: media.H264, Key: true, Position: a.position}, asSEI{}, a.stream.Log())
		a.stream.NoteDelivered(a.Delivered(true, 0))
	}
	if owed := len(a.stream.Log().Owed()); owed != MaxUnsent {
		t.Errorf("%d messages are owed", owed)
	}
	if a.group(2, true); len(a.stream.Log()) != KeysKept {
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
