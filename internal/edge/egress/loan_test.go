package egress

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/cache"
	"spillway.example/spillway/internal/media"
)

// lending is a cache that lends its memory, and a sender of ten frames a second. Each frame is full of its number.
type lending struct {
	store   cache.Store
	resting bool
	frames  int
	used    map[*byte]int // how many frames each piece of memory has held
}

func newLending() *lending {
	l := &lending{resting: true, used: map[*byte]int{}}
	l.store.Reuse(func(mono.Time) bool { return l.resting })
	l.store.Begin(media.StreamID{})
	return l
}

// play adds so many seconds of frames, and returns the last.
func (l *lending) play(seconds int) (f *media.Frame) {
	const packets, size = 3, 1000
	for range 10 * seconds {
		l.frames++
		at := time.Duration(l.frames) * time.Second / 10
		f = &media.Frame{Codec: media.H264, Position: media.Ticks(at), Key: l.frames%10 == 1, Loan: l.store.Lend(packets * size)}
		memory := (*f.Loan.Memory)[:packets*size]
		copy(memory, bytes.Repeat([]byte{byte(l.frames)}, len(memory)))
		f.Payloads = slices.Collect(slices.Chunk(memory, size))
		l.used[&memory[0]]++
		l.store.Frame(mono.Start.Add(at), media.StreamID{}, f)
	}
	return f
}

func intact(f *media.Frame, number int) bool {
	return bytes.Count(slices.Concat(f.Payloads...), []byte{byte(number)}) == f.Size()
}

func TestACacheUsesItsFramesMemoryAgain(t *testing.T) {
	l := newLending()
	if l.play(100); len(l.used) > l.frames/2 { // the race detector has pools drop a quarter
		t.Errorf("%d frames took %d pieces of memory", l.frames, len(l.used))
	}
}

func TestNoMemoryIsUsedAgainWhileAReaderStalls(t *testing.T) {
	l := newLending()
	f := l.play(1)
	l.resting = false
	if l.play(20); !intact(f, 10) || len(l.used) != l.frames {
		t.Errorf("%d frames took %d pieces of memory", l.frames, len(l.used))
	}
}

func TestAFrameInHandOutlastsTheCache(t *testing.T) {
	for _, begunAfter := range []int{0, 10} { // a reader that stalls in a tick may begin a frame that has been recalled meanwhile
		var b Batch
		var w wire
		l, track := newLending(), NewVideoTrack(withRTX)
		f := l.play(1)
		l.resting = false
		l.play(begunAfter)
		track.Begin(f, 9000)
		b.Take(&track, 1)
		b.Send(&w, new(Account))
		l.resting = true
		l.play(20)
		b.Take(&track, Unlimited)
		l.play(20)
		b.Send(&w, new(Account))
		var sent [][]byte
		for _, p := range w.parse(t) {
			sent = append(sent, p.Payload)
		}
		if got := (&media.Frame{Payloads: sent}); got.Size() != f.Size() || !intact(got, 10) {
			t.Errorf("begun after %d s, the frame was sent as %v", begunAfter, sent)
		}
	}
}

func TestAFrameThatWasHeldAndSentIsUsedAgainAndNoLongerRepaired(t *testing.T) {
	var b Batch
	l, track := newLending(), NewVideoTrack(withRTX)
	f := l.play(1)
	track.Begin(f, 9000)
	b.Take(&track, 1)
	b.Take(&track, Unlimited)
	last, _ := track.Tail()
	if l.play(3); !b.Repair(&track, last) || !intact(f, 10) {
		t.Error("a frame that has only just left the cache cannot be repaired")
	}
	if l.play(20); b.Repair(&track, last) || f.Loan.Kept() {
		t.Errorf("a recalled frame is repaired, or else kept: %t", f.Loan.Kept())
	}
}
