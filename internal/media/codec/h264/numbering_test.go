package h264

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"testing"

	"spillway.example/spillway/internal/base/testkit"
)

// written returns a unit with the given bits, among which spaces are ignored.
func written(header byte, format string, args ...any) []byte {
	unit, bits := []byte{header}, strings.ReplaceAll(fmt.Sprintf(format, args...), " ", "")+"10000000"
	for ; len(bits) >= 8; bits = bits[8:] {
		unit = append(unit, byte(testkit.Must(strconv.ParseUint(bits[:8], 2, 8))))
	}
	return unit
}

// handmade returns the sets of a CAVLC stream with 8 bits of frame_num. Its frames, or its fields if it is interlaced, have two macroblocks.
func handmade(gapsAllowed int, interlaced bool) [][]byte {
	coding := map[bool]string{false: "1", true: "0 0"}[interlaced]
	return [][]byte{
		written(0x67, "%024b 1 00101 011 010 %d 010 1 %s 1 0 0", 0x4d401e, gapsAllowed, coding),
		written(0x68, "1 1 0 0 1 1 1 0 00 1 1 1 0 0 0"),
	}
}

const flatMacroblock = " 00100 1 1 1" // I_16x16 with no coefficients

// numbered returns a recutter that has had a keyframe.
func numbered(t *testing.T, gapsAllowed int) *Recutter {
	r := NewRecutter(handmade(gapsAllowed, false))
	mustRecut(t, r, sent(written(0x65, "1 011 1 00000000 1 00 1"+flatMacroblock+flatMacroblock)))
	return r
}

// skipped returns a reference picture whose macroblocks are all skipped. A negative number gives it memory management operation 5.
func skipped(number int) [][]byte {
	marking := "0"
	if number < 0 {
		number, marking = -number, "1 00110 1"
	}
	return sent(written(0x41, "1 1 1 %08b 0 0 %s 1 011", number, marking))
}

func TestFrameNumStartsAgainAfterAReset(t *testing.T) {
	for name, test := range map[string]struct {
		numbers []int
		want    error // of the last
	}{
		"in a long group":           {[]int{1, 2, 3, 4, -5, 1, 2}, nil},
		"again and again":           {[]int{1, 2, 3, 4, -5, -1, -1, 1, -2, 1, 2}, nil},
		"at once":                   {[]int{-1, 1, 2, 3, 4, 5}, nil},
		"with no reset":             {[]int{1, 2, 3, 4, 5, 1}, errMissingPicture},
		"without the next picture":  {[]int{1, 2, 3, 4, -5, 2}, errMissingPicture},
		"without as many as before": {[]int{1, 2, 3, 4, -5, 1, -2, 3}, errMissingPicture},
		"that was only noise":       {[]int{1, 2, 3, 4, -5, 6, 7}, nil},
	} {
		r, last := numbered(t, 0), len(test.numbers)-1
		for _, number := range test.numbers[:last] {
			mustRecut(t, r, skipped(number))
		}
		if _, err := r.Recut(skipped(test.numbers[last])); !errors.Is(err, test.want) {
			t.Errorf("%s: got %v, want %v", name, err, test.want)
		}
	}
}

func TestFillerAfterTheMarkerCastsNoDoubtOnAnAllowedGap(t *testing.T) {
	r := numbered(t, 1)
	for n := range 10 {
		r.Begin(uint32(3000*(n+1)), 0)
		mustRecut(t, r, skipped(1+3*n))
		if frame, err := r.Recut(sent([]byte{typeFiller, 0xff, stopBit})); frame != nil || err != nil {
			t.Fatalf("filler gives %v, %v", frame, err)
		}
	}
}

func TestEachFieldOfAFrameMustBeWhole(t *testing.T) {
	top := written(0x65, "1 011 1 00000000 1 0 1 00 1"+flatMacroblock+flatMacroblock)
	left, right := written(0x41, "1 1 1 00000000 1 1 0 0 0 1 010"), written(0x41, "010 1 1 00000000 1 1 0 0 0 1 010")
	for i, test := range []struct {
		slices [][]byte
		want   Verdict
	}{
		{[][]byte{top}, Whole}, {[][]byte{left, right}, Whole}, {[][]byte{top, left, right}, Whole},
		{[][]byte{top, left}, Short}, {[][]byte{top, right}, Short}, {[][]byte{top, left[:3]}, Unreadable},
	} {
		if got := verdictOn(NewRecutter(handmade(0, true)), sent(test.slices...)); got != test.want {
			t.Errorf("case %d has verdict %d, want %d", i, got, test.want)
		}
	}
}
