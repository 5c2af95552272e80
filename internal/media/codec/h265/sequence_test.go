package h265

import (
	"math/rand/v2"
	"slices"
	"testing"

	library "github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/codec/codectest"
	"spillway.example/spillway/internal/media/codec/rbsp"
)

func TestAHarmlessRewriteChangesNoPicture(t *testing.T) {
	for seed := range uint64(6) {
		clip := codectest.Pictures([]string{"x265-slices", "x265-10-bit"}[seed%2])
		r := NewRecutter(nil)
		var frames []*media.Frame
		for i, picture := range codectest.RewriteH265(clip, seed) {
			frame, err := r.Recut(Format{}.Pack(picture, media.MaxPayload))
			if err != nil || frame == nil || frame.Key && (frame.Width != 160 || frame.Height != 96) {
				t.Fatalf("with seed %d, picture %d gives %+v and %v", seed, i, frame, err)
			}
			frames = append(frames, frame)
		}
		if !slices.Equal(decode(t, frames...), codectest.Hashes(t, media.H265, clip)) {
			t.Errorf("seed %d gives other pictures", seed)
		}
	}
}

func TestASendersOwnPacketsMayCarryDolbyVision(t *testing.T) {
	for _, size := range []int{20, 3000} {
		metadata := append([]byte{typeDolbyVision << 1, 1}, slices.Repeat([]byte{0x55}, size)...)
		units := split(codectest.Pictures("x265-slices")[0])
		want, payloads := testkit.Must(NewRecutter(nil).Recut(pack(units, media.MaxPayload))), pack(append(units, metadata), media.MaxPayload)
		if frame, err := NewRecutter(nil).Recut(payloads); err != nil || frame.Size() != want.Size() || !(Format{}).Plausible(payloads[len(payloads)-1]) {
			t.Errorf("with %d bytes of it, a keyframe gives %v", size, err)
		}
	}
}

// drawSequence writes an SPS of 1920x1080 fields with PQ, whose optional syntax is random. It reports whether that has long-term references.
func drawSequence(random *rand.Rand) (unit []byte, longTerm bool) {
	var w rbsp.Writer
	flag := func() bool {
		set := random.Uint32N(2)
		w.Bits(set, 1)
		return set == 1
	}
	for _, b := range []uint32{typeSPS << 1, 1, 1, 1, 0x60, 0, 0, 0, 0x90, 0, 0, 0, 0, 0, 120} {
		w.Bits(b, 8)
	}
	w.Unsigned(0, chroma420, 1920, 1088)
	w.Bits(1, 1)
	w.Unsigned(0, 0, 0, 4, 2, 2, 4) // the crop, 10 bits, and 8 for the order
	flag()
	w.Unsigned(8, 0, 0, 0, 3, 0, 3, 0, 0)
	if scales := flag(); scales && flag() {
		for size, lists := range []int{6, 6, 6, 2} {
			for range lists {
				if w.Bits(uint32(size%2), 1); size%2 == 0 {
					w.Unsigned(0)
				} else {
					w.Unsigned(slices.Repeat([]uint32{random.Uint32N(2)}, 64+size/2)...)
				}
			}
		}
	}
	if w.Bits(random.Uint32(), 2); flag() {
		w.Bits(0x77, 8)
		w.Unsigned(0, 1)
		flag()
	}
	sets, pictures := random.IntN(8), uint32(0)
	w.Unsigned(uint32(sets))
	for i := range sets {
		if i > 0 && flag() { // the set before and its own picture, each one further back, without the last
			w.Bits(1, 1)
			w.Unsigned(0)
			w.Bits(1<<pictures-1, int(pictures))
			w.Bits(0, 2)
			continue
		}
		pictures = random.Uint32N(5)
		w.Unsigned(pictures, 0)
		for range pictures {
			w.Unsigned(random.Uint32N(4))
			flag()
		}
	}
	if longTerm = flag(); longTerm {
		w.Unsigned(2)
		w.Bits(random.Uint32(), 2*9)
	}
	flag()
	w.Bits(0b1_1_1, 3)
	w.Bits(255, 8)
	w.Bits(4<<16|3, 32)
	w.Bits(0b0_1_1010_1, 7)
	w.Bits(0x091009, 24)
	w.Bits(0b0_0_1_1_0_0_0_0, 8)
	return w.Unit(), longTerm
}

func TestTheEndOfAnSPSIsReadWhateverComesBefore(t *testing.T) {
	for seed := range uint64(200) {
		unit, longTerm := drawSequence(rand.New(rand.NewPCG(seed, 0)))
		if s, ok := ReadSequence(unit); !ok || s.Width != 1920 || s.Height != 1080 || s.SARWidth != 4 || s.SARHeight != 3 || s.Transfer != 16 || !s.Fields {
			t.Errorf("seed %d gives %+v, %v", seed, s, ok)
		}
		var theirs library.SPS
		if err := theirs.Unmarshal(unit); !longTerm && (err != nil || !theirs.VUI.FieldSeqFlag || theirs.VUI.SarWidth != 4) {
			t.Errorf("another reader does not agree on seed %d: %v", seed, err)
		}
		if outline := Outline(unit); theirs.Unmarshal(outline) != nil || len(outline) != len(unit) || theirs.Height() != 1080 || theirs.BitDepthLumaMinus8 != 2 {
			t.Errorf("seed %d has the outline % x", seed, outline)
		}
	}
}

func FuzzSequence(f *testing.F) {
	for seed := range uint64(4) {
		unit, _ := drawSequence(rand.New(rand.NewPCG(seed, 0)))
		f.Add(unit)
	}
	f.Fuzz(func(t *testing.T, unit []byte) {
		if outline := Outline(unit); len(outline) != len(unit) {
			t.Errorf("the outline has %d bytes", len(outline))
		}
	})
}
