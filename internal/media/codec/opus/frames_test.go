package opus

import (
	"bytes"
	"slices"
	"testing"
)

func TestALargePacketIsSeparatedIntoItsFrames(t *testing.T) {
	const toc = 0xfc // 20 ms of stereo
	a, b, c := bytes.Repeat([]byte{1}, 600), bytes.Repeat([]byte{2}, 600), bytes.Repeat([]byte{3}, 100)
	for name, test := range map[string]struct{ packet, frames [][]byte }{
		"two equal":         {[][]byte{{toc | 1}, a, b}, [][]byte{a, b}},
		"two unequal":       {[][]byte{{toc | 2, 252, 87}, a, c}, [][]byte{a, c}},
		"three equal":       {[][]byte{{toc | 3, 3}, a, b, a}, [][]byte{a, b, a}},
		"three, and padded": {[][]byte{{toc | 3, 0xc3, 255, 6, 100, 0}, c, b, make([]byte, 260)}, [][]byte{c, {}, b}},
		"one, and padded":   {[][]byte{{toc | 3, 0x41, 200}, a, make([]byte, 200)}, [][]byte{a}},
	} {
		packet := slices.Concat(test.packet...)
		same := func(part, frame []byte) bool { return part[0] == toc && bytes.Equal(part[1:], frame) }
		if parts := Fit(packet, 650); !slices.EqualFunc(parts, test.frames, same) || Samples(packet) != 960*len(parts) {
			t.Errorf("%s: %d samples in %d parts", name, Samples(packet), len(parts))
		}
		if parts := Fit(packet, len(packet)); len(parts) != 1 || !bytes.Equal(parts[0], packet) {
			t.Errorf("%s: a packet that fits was changed", name)
		}
	}
}

func FuzzFit(f *testing.F) {
	for _, packet := range []string{"", "\x03", "\x01abc", "\x02\xff\xff", "\x03\x00a", "\x03\xc2\xff", "\x03\x83\x01\x01abc"} {
		f.Add([]byte(packet))
	}
	f.Fuzz(func(t *testing.T, packet []byte) {
		samples := 0
		for _, part := range Fit(packet, 0) {
			samples += Samples(part)
		}
		if samples != Samples(packet) {
			t.Errorf("%d samples became %d", Samples(packet), samples)
		}
	})
}
