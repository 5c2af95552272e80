package codec

import (
	"bytes"
	"slices"
	"testing"

	"spillway.example/spillway/internal/media"
)

// deltaHeads are the first bytes of a delta frame.
var deltaHeads = map[media.Codec][]byte{media.H264: {0, 0, 0, 1, 0x41, 0x9a}, media.VP8: {0x01}}

func TestRecutIsEvenAndKeepsEveryByte(t *testing.T) {
	for c, head := range deltaHeads {
		for size := 1; size < 40_000; size += 1 + size/50 {
			data := slices.Clone(head)
			for i := range size {
				data = append(data, byte(1+i%255))
			}
			format := FormatOf(c)
			frame, err := NewRecutter(c, nil).Recut(format.Pack(data, 1450))
			if err != nil || frame.Key || frame.Codec != c || !format.Begins(frame.Payloads[0]) {
				t.Fatalf("%v, %d bytes: %+v, %v", c, size, frame, err)
			}
			if got, err := format.Unpack(nil, frame.Payloads); err != nil || !bytes.Equal(got, data) {
				t.Fatalf("%v, %d bytes: the frame changed (%v)", c, size, err)
			}
			checkEven(t, frame.Payloads)
		}
	}
}

func checkEven(t *testing.T, payloads [][]byte) {
	t.Helper()
	count, size := len(payloads), len(payloads[0])
	for _, p := range payloads[:count-1] {
		if len(p) != size {
			t.Fatalf("payloads of %d and %d bytes in one frame", size, len(p))
		}
	}
	if short := size - len(payloads[count-1]); size > media.MaxPayload || short < 0 || short >= count {
		t.Fatalf("%d payloads of %d bytes, the last %d shorter", count, size, short)
	}
}

func TestVP8LosesItsPictureIDs(t *testing.T) {
	key := []byte{0x10, 0, 0, 0x9d, 0x01, 0x2a, 0x00, 0x05, 0xd0, 0x02, 0xaa}
	extensions := []byte{0xe0, 0x81, 0x23, 0x07, 0x20} // picture id, TL0PICIDX and temporal layer
	payloads := [][]byte{slices.Concat([]byte{0x90}, extensions, key[:4]), slices.Concat([]byte{0x80}, extensions, key[4:])}
	format := FormatOf(media.VP8)
	if !format.BeginsKey(payloads[0]) || format.Begins(payloads[1]) || format.IsKey(payloads[1:]) {
		t.Error("wrong classification")
	}
	frame, err := NewRecutter(media.VP8, nil).Recut(payloads)
	if err != nil || !frame.Key || frame.Width != 1280 || frame.Height != 720 {
		t.Fatalf("got %+v, %v", frame, err)
	}
	if want := append([]byte{0x10}, key...); len(frame.Payloads) != 1 || !bytes.Equal(frame.Payloads[0], want) {
		t.Errorf("got %x, want %x", frame.Payloads, want)
	}
}

func FuzzFormats(f *testing.F) {
	f.Add([]byte{0x10, 0x10, 0, 0, 0x9d, 0x01, 0x2a}, []byte{0, 1, 1, 1, 1})
	f.Add([]byte{0x78, 0, 2, 0x41, 0x9a}, []byte{0x7c, 0x81})
	f.Add(bytes.Repeat([]byte{0xfc}, media.MaxPayload+1), []byte{})
	f.Fuzz(func(t *testing.T, a, b []byte) {
		for _, c := range []media.Codec{media.H264, media.VP8, media.Opus, media.AV1, media.H265} {
			format := FormatOf(c)
			format.Begins(a)
			format.BeginsKey(a)
			format.Pack(a, 8)
			for _, payloads := range [][][]byte{{a}, {a, b}} {
				key := format.IsKey(payloads)
				frame, err := NewRecutter(c, nil).Recut(payloads)
				if err != nil || frame == nil {
					continue
				}
				if key && !frame.Key || slices.ContainsFunc(frame.Payloads, func(p []byte) bool { return len(p) > media.MaxPayload }) {
					t.Errorf("%v: got %+v from a frame with key = %v", c, frame, key)
				}
			}
		}
	})
}
