package h265

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"spillway.example/spillway/internal/media/codec/codectest"
	"spillway.example/spillway/internal/media/codec/rbsp"
)

// drawer writes random syntax, such as encoders other than x265 may.
type drawer struct {
	rbsp.Writer
	*rand.Rand
}

func (d *drawer) flag() bool {
	set := d.Uint32N(2)
	d.Bits(set, 1)
	return set == 1
}

func (d *drawer) pictureSet() []byte {
	d.Writer = rbsp.Writer{}
	d.Bits(typePPS<<9|1, 16)
	d.Unsigned(0, 0)
	d.Bits(d.Uint32(), 2)
	d.Bits(d.Uint32N(3), 3)
	d.Bits(d.Uint32(), 2)
	d.Unsigned(1, 0, 3)
	if d.Bits(d.Uint32(), 2); d.flag() {
		d.Unsigned(1)
	}
	d.Unsigned(1, 2)
	d.Bits(d.Uint32(), 4)
	if tiles, _ := d.flag(), d.flag(); tiles {
		if d.Unsigned(2, 1); !d.flag() {
			d.Unsigned(5, 6, 4)
		}
		d.flag()
	}
	if d.flag(); d.flag() {
		if d.flag(); !d.flag() {
			d.Unsigned(1, 2)
		}
	}
	d.Bits(d.Uint32N(2), 2)
	d.Unsigned(0)
	d.flag()
	d.Bits(0, 1)
	return d.Unit()
}

// intraSlice draws the same slice for every type and order, given the same seed. It reports whether that names long-term references.
func intraSlice(seed uint64, kind, order uint32, first bool, s *Sequence, set pictureSet) (unit []byte, longTerm bool) {
	d := drawer{Rand: rand.New(rand.NewPCG(seed, 1))}
	d.Bits(kind<<9|1, 16)
	if d.Bits(map[bool]uint32{true: 1}[first], 1); isKey(byte(kind)) {
		d.Bits(0, 1)
	}
	d.Unsigned(0)
	dependent := !first && set.dependentSlices && d.flag()
	if !first {
		d.Bits(1<<d.UintN(9), 9)
	}
	if !dependent {
		d.Bits(0, set.extraBits)
		if d.Unsigned(2); set.outputFlag {
			d.flag()
		}
		if own := d.Rand; !isIDR(byte(kind)) {
			d.Rand = rand.New(rand.NewPCG(seed, 2))
			d.Bits(order, 8)
			longTerm = d.references(s)
			d.Rand = own
		}
		d.filters(s, set)
	}
	if set.entryPoints {
		d.Unsigned(2, 30)
		d.Bits(0, 2*31)
	}
	if set.headerExtension {
		d.Unsigned(3)
		d.Bits(1, 24)
	}
	return append(d.Unit(), 0, 0, 3, 1, 0xaa), longTerm
}

func (d *drawer) references(s *Sequence) (longTerm bool) {
	sets := len(s.referenceSets)
	switch listed := sets > 0 && d.flag(); {
	case listed:
		d.Bits(d.Uint32N(uint32(sets)), indexBits(sets))
	case sets > 0 && d.flag():
		back := d.IntN(sets)
		d.Unsigned(uint32(back))
		d.Bits(1, 1)
		d.Unsigned(0)
		for range s.referenceSets[sets-1-back] {
			d.Bits(0b01, 2)
		}
		d.Bits(0, 2)
	default:
		if sets == 0 {
			d.Bits(0, 1)
		}
		d.Unsigned(1, 0, 2)
		d.Bits(0, 1)
	}
	if longTerm = s.longTerm && d.IntN(2) == 0; longTerm {
		d.Unsigned(1, 1)
		d.Bits(0b1_0, 2)
		d.Bits(0x55<<1, 9)
		d.Bits(1, 1)
		d.Unsigned(1)
	} else if s.longTerm {
		d.Unsigned(0, 0)
	}
	if s.temporalVectors {
		d.flag()
	}
	return longTerm
}

func (d *drawer) filters(s *Sequence, set pictureSet) {
	filtered, deblocks := false, !set.noDeblocking
	if s.sampleOffsets {
		luma, chroma := d.flag(), d.flag()
		filtered = luma || chroma
	}
	if d.Unsigned(d.Uint32N(9)); set.chromaOffsets {
		d.Unsigned(1, 2)
	}
	if set.overridesDeblocking && d.flag() {
		if deblocks = !d.flag(); deblocks {
			d.Unsigned(3, 0)
		}
	}
	if set.filtersAcross && (filtered || deblocks) {
		d.flag()
	}
}

// ffmpeg vouches for the drawn headers, since it refuses one that does not end in its padding.
func TestAGroupIsClosedWhateverItsHeadersHold(t *testing.T) {
	const typeTrailing, typeCRA = 1, 21
	video := split(codectest.Pictures("x265-slices")[0])[1]
	var drawn []byte
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		sps, _ := drawSequence(random)
		pps := (&drawer{Rand: random}).pictureSet()
		sequence, _ := ReadSequence(sps)
		set, _ := readPictureSet(pps)
		picture := func(kind, order uint32) (units [][]byte, longTerm bool) {
			first, longTerm := intraSlice(seed, kind, order, true, &sequence, set)
			later, _ := intraSlice(seed, kind, order, false, &sequence, set)
			return [][]byte{first, later}, longTerm
		}
		g, at := group{sequence: sequence, sets: map[uint32]pictureSet{0: set}}, 1+random.Uint32N(255)
		key, _ := picture(typeCRA, at)
		next, longTerm := picture(typeTrailing, (at+1)%256)
		for _, unit := range slices.Concat([][]byte{video, sps, pps}, key, next) {
			drawn = slices.Concat(drawn, startCode, unit)
		}
		want, _ := picture(typeIDR, 0)
		if _, err := g.take(key); err != nil || !slices.EqualFunc(key, want, bytes.Equal) {
			t.Fatalf("with seed %d, the keyframe is % x and not % x: %v", seed, key, want, err)
		}
		want, _ = picture(typeTrailing, 1)
		if back, err := g.take(next); back || errors.Is(err, ErrOpenGroup) != longTerm || !longTerm && !slices.EqualFunc(next, want, bytes.Equal) {
			t.Fatalf("with seed %d, the next picture is % x and not % x: %v", seed, next, want, err)
		}
	}
	if _, err := exec.LookPath("ffmpeg"); err != nil {
		t.Skip(err)
	}
	reader := exec.Command("ffmpeg", strings.Fields("-nostats -f hevc -i - -c copy -copyinkf -bsf:v trace_headers -xerror -f null -")...)
	reader.Stdin = bytes.NewReader(drawn)
	if trace, err := reader.CombinedOutput(); err != nil || bytes.Count(trace, []byte("Slice Segment Header")) != 4*500 {
		t.Errorf("ffmpeg reads %d of the headers: %v\n%s", bytes.Count(trace, []byte("Slice Segment Header")), err, trace[max(0, len(trace)-2000):])
	}
}
