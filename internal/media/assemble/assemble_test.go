package assemble

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
)

const (
	patience  = 500 * time.Millisecond
	tail      = 50 * time.Millisecond
	frameTime = 20 * time.Millisecond
)

// A keyframe is its parameter sets and two slices of two fragments each. A delta is one such slice.
var (
	keyPayloads   = [][]byte{{0x78, 0, 1, 0x67, 0, 1, 0x68}, {0x7c, 0x85, 0x88}, {0x7c, 0x45, 1}, {0x7c, 0x85, 0x42}, {0x7c, 0x45, 2}}
	deltaPayloads = [][]byte{{0x5c, 0x81, 0x9a}, {0x5c, 0x41, 3}}
)

// bench feeds an assembler in virtual time. A frame's timestamp is its number.
type bench struct {
	*Assembler
	t         *testing.T
	now       mono.Time
	next      uint16
	frames    uint32
	sent      map[uint16]rtp.Packet
	asked     []uint16
	delivered []uint32
	keys      map[uint32]bool
}

func newBench(t *testing.T, first uint16) *bench {
	b := &bench{t: t, now: mono.Start, next: first, sent: map[uint16]rtp.Packet{}, keys: map[uint32]bool{}}
	b.Assembler = New(Config{Codec: media.H264, Patience: patience, Tail: tail, Deliver: b.check})
	return b
}

// check fails unless the frame is whole and follows its reference.
func (b *bench) check(_ mono.Time, f *Frame) {
	want, last := deltaPayloads, int64(-1)
	if b.keys[f.Timestamp] {
		want = keyPayloads
	}
	if len(b.delivered) > 0 {
		last = int64(b.delivered[len(b.delivered)-1])
	}
	if f.Key != b.keys[f.Timestamp] || !slices.EqualFunc(f.Payloads, want, bytes.Equal) {
		b.t.Fatalf("frame %d is damaged: %+v", f.Timestamp, f)
	}
	if step := int64(f.Timestamp) - last; step < 1 || step > 1 && !f.Key {
		b.t.Fatalf("frame %d follows frame %d", f.Timestamp, last)
	}
	b.delivered = append(b.delivered, f.Timestamp)
}

func (b *bench) cut(key bool) (packets []rtp.Packet) {
	payloads := deltaPayloads
	if b.keys[b.frames] = key; key {
		payloads = keyPayloads
	}
	for i, payload := range payloads {
		p := rtp.Packet{Header: rtp.Header{SequenceNumber: b.next, Timestamp: b.frames, Marker: i == len(payloads)-1}, Payload: payload}
		b.sent[b.next], packets = p, append(packets, p)
		b.next++
	}
	b.frames++
	return packets
}

// send sends a frame without the packets at the given places, and waits for the next one's turn.
func (b *bench) send(key bool, lost ...int) {
	for i, p := range b.cut(key) {
		if !slices.Contains(lost, i) {
			b.Push(b.now, &p.Header, p.Payload)
		}
	}
	b.wait(frameTime)
}

func (b *bench) wait(d time.Duration) {
	for end := b.now.Add(d); b.now < end; {
		b.now = b.now.Add(pollEvery)
		b.asked, _ = b.Poll(b.now, b.asked)
	}
}

func (b *bench) repair(number uint16) {
	if p, ok := b.sent[number]; ok {
		b.PushRTX(b.now, &p.Header, append(binary.BigEndian.AppendUint16(nil, number), p.Payload...))
	}
}

func (b *bench) answer() {
	for _, number := range b.asked {
		b.repair(number)
	}
	b.asked = nil
}

func (b *bench) want(frames ...uint32) {
	b.t.Helper()
	if !slices.Equal(b.delivered, frames) {
		b.t.Fatalf("delivered frames %v, want %v", b.delivered, frames)
	}
}

func TestRepairAcrossTheWrap(t *testing.T) {
	b := newBench(t, 65530)
	b.send(true)
	b.send(false, 0, 1)
	b.send(false)
	if !slices.Equal(b.asked, []uint16{65535, 0}) || b.NeedsKey() {
		t.Fatalf("asked for %v, needs a key: %v", b.asked, b.NeedsKey())
	}
	b.answer()
	b.want(0, 1, 2)
	if report, _ := b.Report(b.now, 7); report.TotalLost != 2 || report.FractionLost != 2*256/9 || report.LastSequenceNumber != 1<<16+2 {
		t.Errorf("report %+v", report)
	}
}

func TestLostFirstPacketsAreAskedFor(t *testing.T) {
	for _, lost := range [][]int{{0}, {0, 1, 2}, {0, 1, 2, 3, 4}} {
		b := newBench(t, 3)
		b.send(true, lost...)
		b.send(false)
		b.answer()
		b.want(0, 1)
		if stats := b.Stats(); stats.Lost != 0 {
			t.Errorf("numbers that never existed count as lost: %+v", stats)
		}
	}
}

func TestAnAwaitedStartIsNotAskedForButIsTakenLate(t *testing.T) {
	b := newBench(t, 3)
	b.config.AwaitStart = true
	b.send(true, 0, 1, 2)
	b.send(false)
	if b.wait(2 * patience); len(b.asked) > 0 || !b.NeedsKey() {
		t.Fatalf("asked for %v, needs a key: %v", b.asked, b.NeedsKey())
	}
	b.repair(3)
	b.wait(patience / 2) // now it knows of the two that follow
	b.answer()
	b.want(0, 1)
}

func TestAStartThatIsLostAfterAJumpIsAwaitedToo(t *testing.T) {
	for _, resent := range []bool{true, false} {
		b := newBench(t, 60_000)
		b.config.AwaitStart = true
		b.send(true)
		b.next += 9000
		start := b.next
		b.send(true, 0, 1)
		b.send(false)
		if b.wait(2 * patience); len(b.asked) > 0 || !b.NeedsKey() {
			t.Fatalf("asked for %v, needs a key: %v", b.asked, b.NeedsKey())
		}
		if !resent {
			b.send(true)
			b.want(0, 3)
			continue
		}
		b.repair(start)
		b.wait(patience / 2)
		b.answer()
		b.want(0, 1, 2)
	}
}

func TestLostLastPacketIsAskedFor(t *testing.T) {
	b := newBench(t, 0)
	b.send(true, 4)
	b.wait(tail)
	b.answer()
	b.want(0)
}

func TestSlowLastPacketIsNotGivenUp(t *testing.T) {
	b := newBench(t, 0)
	b.send(true, 4)
	b.wait(4 * patience)
	if len(b.asked) != maxTailRequests {
		t.Errorf("asked %d times", len(b.asked))
	}
	b.repair(4)
	b.want(0)
}

func TestPartialKeyframeIsSkipped(t *testing.T) {
	for _, lost := range [][]int{{0}, {1}, {1, 2}, {0, 1, 2}, {3, 4}} {
		b := newBench(t, 0)
		b.send(true)
		b.send(true, lost...)
		b.send(false)
		b.wait(patience)
		if !b.NeedsKey() {
			t.Errorf("without %v: no keyframe is needed", lost)
		}
		b.send(true)
		b.want(0, 3)
	}
}

func TestKeyframeDoesNotWaitForUselessHoles(t *testing.T) {
	b := newBench(t, 0)
	b.send(true)
	b.send(false, 0)
	b.wait(patience)
	b.send(false, 0)
	b.send(true)
	b.want(0, 3)
}

func TestPersistenceEndsWhenAKeyframeIsHeldUp(t *testing.T) {
	b := newBench(t, 0)
	b.config.Persistence = 4 * patience
	b.send(true)
	b.send(false, 0)
	b.wait(2 * patience)
	b.answer()
	b.want(0, 1)
	b.send(false, 0)
	b.wait(2 * patience)
	b.send(true)
	b.want(0, 1, 3)
}

func TestPaddingAndMissingMarkers(t *testing.T) {
	b := newBench(t, 0)
	for _, p := range b.cut(true) {
		p.Marker = false
		b.Push(b.now, &p.Header, p.Payload)
	}
	b.Push(b.now, &rtp.Header{SequenceNumber: b.next, Timestamp: 99, Marker: true}, nil)
	b.PushRTX(b.now, &rtp.Header{}, nil)
	b.next++
	b.send(false)
	b.want(0, 1)
}

func TestJumpInNumbersRestartsAtAKeyframe(t *testing.T) {
	for _, jump := range []uint16{1100, 3200, 20_000} {
		b := newBench(t, 0)
		b.send(true)
		b.next += jump
		b.send(false)
		b.send(true)
		b.want(0, 2)
		if len(b.asked) > 0 {
			t.Errorf("after a jump of %d it asked for %d packets", jump, len(b.asked))
		}
	}
}

func TestAudioGoesOnAfterALoss(t *testing.T) {
	var got []uint32
	a := New(Config{Codec: media.Opus, Patience: patience, Deliver: func(_ mono.Time, f *Frame) { got = append(got, f.Timestamp) }})
	for _, n := range []uint16{1, 3, 2, 6, 7} {
		a.Push(mono.Start, &rtp.Header{SequenceNumber: n, Timestamp: uint32(n)}, []byte{0xfc})
	}
	a.Poll(mono.Start.Add(patience), nil)
	if !slices.Equal(got, []uint32{1, 2, 3, 6, 7}) {
		t.Errorf("got %v", got)
	}
}

// Every delivery is checked by the bench. With repair, none may be missing either.
func TestRandomLinks(t *testing.T) {
	const frames = 1000
	for seed := range uint64(60) {
		random, repairs := rand.New(rand.NewPCG(seed, 0)), seed%2 == 0
		b := newBench(t, uint16(random.Uint32()))
		for i := range frames {
			packets := b.cut(i%25 == 0)
			random.Shuffle(len(packets), func(i, j int) { packets[i], packets[j] = packets[j], packets[i] })
			for _, p := range packets {
				for range []int{0, 2, 1}[min(2, random.IntN(30))] {
					b.Push(b.now, &p.Header, p.Payload)
				}
			}
			b.wait(frameTime)
			if b.asked = slices.DeleteFunc(b.asked, func(uint16) bool { return !repairs || random.IntN(10) == 0 }); repairs {
				b.answer()
			}
		}
		b.send(false)
		b.wait(patience / 2)
		b.answer()
		if got := len(b.delivered); repairs && got != frames+1 || got < frames/4 {
			t.Errorf("seed %d: %d frames delivered", seed, got)
		}
	}
}

func TestRequestsKeepTheirPaceWhenMostAreLost(t *testing.T) {
	const roundTrip = 40 * time.Millisecond
	b, random := newBench(t, 1), rand.New(rand.NewPCG(1, 1))
	b.send(true)
	var slowest time.Duration
	for range 300 {
		b.send(true, 1)
		for began := b.now; b.now.Sub(began) < patience; b.wait(pollEvery) {
			if len(b.asked) > 0 && random.Float64() < 0.3 {
				b.wait(roundTrip)
				b.answer()
				break
			}
			b.asked = nil
		}
		slowest = max(slowest, b.requests.retry())
	}
	if slowest > 4*roundTrip {
		t.Errorf("requests came to be %v apart", slowest)
	}
}

func TestPacketsThatWereOnlyOvertakenDoNotMultiplyRequests(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	b, random := newBench(t, 1), rand.New(rand.NewPCG(1, 1))
	b.send(true)
	losses, requests := 0, 0
	for range 1000 {
		b.asked = nil
		late := b.next + 1
		if b.send(true, 1); random.Float64() < 0.3 {
			p := b.sent[late]
			b.Push(b.now, &p.Header, p.Payload)
			continue
		}
		b.wait(roundTrip - 10*time.Millisecond)
		losses, requests = losses+1, requests+len(b.asked)
		b.answer()
	}
	t.Logf("%d requests for %d losses", requests, losses)
	if requests > 2*losses {
		t.Error("that is over two each")
	}
}
