package codectest

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"spillway.example/spillway/internal/media/codec/rbsp"
)

// RewriteH265 returns the pictures of a clip with one sub-layer, in another form that decodes to the same.
// It declares more sub-layers, some with their own profile or level, and adds units of unspecified types.
func RewriteH265(pictures [][]byte, seed uint64) (rewritten [][]byte) {
	const typeVPS, typeSPS, firstUnspecified, unspecifiedTypes = 32, 33, 48, 16
	random, startCode := rand.New(rand.NewPCG(seed, 0)), []byte{0, 0, 0, 1}
	own := make([]int, 1+random.IntN(6)) // for each lower sub-layer, whether it states its profile and its level
	for i := range own {
		own[i] = random.IntN(4)
	}
	for _, picture := range pictures {
		var out []byte
		for _, unit := range bytes.Split(picture, startCode[1:])[1:] {
			switch unit = bytes.TrimRight(unit, "\x00"); unit[0] >> 1 {
			case typeVPS:
				unit = withSubLayers(unit, 28, 48, own, func(string) int { return 0 })
			case typeSPS:
				unit = withSubLayers(unit, 20, 24, own, orderingAt)
			}
			out = append(append(out, startCode...), unit...)
		}
		for range random.IntN(3) {
			out = append(append(out, startCode...), byte(firstUnspecified+random.IntN(unspecifiedTypes))<<1, 1)
			out = append(out, bytes.Repeat([]byte{0x55}, 1+random.IntN(2000))...)
		}
		rewritten = append(rewritten, out)
	}
	return rewritten
}

// withSubLayers rewrites a VPS or an SPS (H.265, 7.3.2.1 to 7.3.3), given the bits at which it counts its sub-layers and states its profile.
func withSubLayers(unit []byte, countAt, generalAt int, own []int, orderingAt func(rest string) int) []byte {
	const profileBits, generalBits, slots = 88, 96, 8
	var bits, flags, stated string
	for _, b := range h264.EmulationPreventionRemove(unit) {
		bits += fmt.Sprintf("%08b", b)
	}
	general, rest := bits[generalAt:][:generalBits], bits[generalAt+generalBits:strings.LastIndex(bits, "1")]
	for _, has := range own {
		flags += fmt.Sprintf("%02b", has)
		stated += general[:has/2*profileBits] + general[profileBits:][:has%2*(generalBits-profileBits)]
	}
	at := orderingAt(rest) // of the flag that would give each sub-layer its own sizes of buffers
	var w rbsp.Writer
	for _, bit := range bits[:countAt] + fmt.Sprintf("%03b", len(own)) + bits[countAt+3:generalAt] + general +
		flags + strings.Repeat("00", slots-len(own)) + stated + rest[:at] + "0" + rest[at+1:] {
		w.Bits(uint32(bit-'0'), 1)
	}
	return w.Unit()
}

// orderingAt finds sps_sub_layer_ordering_info_present_flag in the bits that follow the profiles of an SPS in 4:2:0.
func orderingAt(rest string) (at int) {
	skip := func(codes int) {
		for range codes {
			at += 2*strings.Index(rest[at:], "1") + 1
		}
	}
	skip(4)
	if at++; rest[at-1] == '1' {
		skip(4)
	}
	skip(3)
	return at
}
