package synth

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"
)

var sent = time.UnixMicro(1_800_000_000_123_456)

func newVideo(t testing.TB, height, sliceCount int) *Video {
	v, err := NewVideo(VideoConfig{Stream: "game", Layer: 2, Height: height, Slices: sliceCount})
	if err != nil {
		t.Fatal(err)
	}
	return v
}

// shot asks for a frame of a 30 fps stream with a keyframe, 8 times a delta, every 2 s.
func shot(frame uint32, deltaBytes int) Shot {
	s := Shot{Frame: frame, Publication: 3, Bytes: deltaBytes, At: time.Duration(frame) * time.Second / 30, Sent: sent}
	if s.Key = frame%60 == 0; s.Key {
		s.Bytes *= 8
	}
	return s
}

func fragments(units [][]byte, size int) (payloads [][]byte) {
	for _, unit := range units {
		first := len(payloads)
		for part := range slices.Chunk(unit[1:], size) {
			payloads = append(payloads, append([]byte{unit[0]&^nalTypeMask | nalFragment, unit[0] & nalTypeMask}, part...))
		}
		payloads[first][1] |= fragmentStart
		payloads[len(payloads)-1][1] |= fragmentEnd
	}
	return payloads
}

func aggregate(units ...[]byte) []byte {
	payload := []byte{nalAggregate}
	for _, unit := range units {
		payload = append(binary.BigEndian.AppendUint16(payload, uint16(len(unit))), unit...)
	}
	return payload
}

func read(r *Reader, payloads [][]byte) (Truth, error) {
	for _, payload := range payloads {
		r.Add(payload)
	}
	return r.Finish()
}

func TestTheTruthSurvivesAnyCut(t *testing.T) {
	var r Reader
	for _, size := range []int{150, 600, 5000} {
		v := newVideo(t, 180, 3)
		sps, pps := v.ParameterSets()
		for frame := uint32(0); frame < 130; frame += 2 {
			units, want := v.Encode(shot(frame, size))
			if want.Key != (frame%60 == 0) || !want.Key && want.Reference != frame-2 || want.Layer != 2 || want.Stream != TagOf("game") {
				t.Fatalf("frame %d says %+v", frame, want)
			}
			sets := aggregate(sps, pps)
			for i, payloads := range [][][]byte{
				units, fragments(units, 7), fragments(units, 1150), {aggregate(units...)},
				append([][]byte{{nalDelimiter, 0x10}, sets, sets}, units...), fragments(append([][]byte{sps, pps}, units...), 5),
			} {
				if got, err := read(&r, payloads); got != want || err != nil {
					t.Fatalf("size %d, cut %d: got %+v, %v; want %+v", size, i, got, err, want)
				}
			}
		}
	}
}

func TestEveryDamageIsNoticed(t *testing.T) {
	v := newVideo(t, 180, 2)
	var r Reader
	units, _ := v.Encode(shot(0, 700))
	payloads := fragments(units, 400)
	for i, payload := range payloads {
		wrong := map[string][][]byte{
			"lost":     slices.Delete(slices.Clone(payloads), i, i+1),
			"repeated": slices.Insert(slices.Clone(payloads), i, payload),
		}
		if i > 0 {
			wrong["swapped"] = slices.Replace(slices.Clone(payloads), i-1, i+1, payload, payloads[i-1])
		}
		for how, frame := range wrong {
			if _, err := read(&r, frame); err == nil {
				t.Errorf("payload %d was %s unnoticed", i, how)
			}
		}
		for bit := 16; bit < 8*len(payload); bit++ {
			payload[bit/8] ^= 1 << (bit % 8)
			if _, err := read(&r, payloads); err == nil {
				t.Errorf("bit %d of payload %d flipped unnoticed", bit, i)
			}
			payload[bit/8] ^= 1 << (bit % 8)
		}
	}
	if _, err := read(&r, payloads[1:]); !errors.Is(err, ErrNoTruth) {
		t.Errorf("a frame without its beginning: %v", err)
	}
}

func TestFramesAddUpToWhatWasAsked(t *testing.T) {
	for _, c := range []struct{ height, bytes int }{{90, 150}, {180, 330}, {180, 1100}, {360, 5000}, {720, 37_500}} {
		v := newVideo(t, c.height, 1)
		asked, got := 0, 0
		for frame := range uint32(300) {
			units, truth := v.Encode(shot(frame, c.bytes))
			asked, got = asked+shot(frame, c.bytes).Bytes, got+truth.Length
			for _, unit := range units {
				if bytes.Contains(unit, []byte{0, 0, 0}) || bytes.Contains(unit, []byte{0, 0, 1}) {
					t.Fatalf("%+v: frame %d holds a start code", c, frame)
				}
			}
		}
		if got < asked*99/100 || got > asked*101/100 {
			t.Errorf("%+v: wrote %d bytes for %d", c, got, asked)
		}
	}
}

// The tests need no decoder because the streams below are pinned. After changing the encoder, check
// what `spillway-lab send --dump` writes with `ffmpeg -xerror -err_detect explode`, then pin them again.
func TestTheBitstreamIsTheOneThatDecodersAccepted(t *testing.T) {
	sum := sha256.New()
	for _, c := range []struct{ height, slices, bytes int }{{90, 1, 150}, {360, 4, 5000}} {
		v := newVideo(t, c.height, c.slices)
		sps, pps := v.ParameterSets()
		sum.Write(slices.Concat(sps, pps))
		for frame := range uint32(70) {
			units, _ := v.Encode(shot(frame, c.bytes))
			sum.Write(slices.Concat(units...))
		}
	}
	if got := fmt.Sprintf("%x", sum.Sum(nil)[:8]); got != "11988597ff04463f" {
		t.Errorf("the bitstream has changed: %s", got)
	}
}

func TestAudio(t *testing.T) {
	var r Reader
	for size := 1; size < 1100; size++ {
		packet := AppendAudio(nil, Truth{Stream: TagOf("game"), Frame: 9, Sent: sent}, size)
		got, err := r.Audio(packet)
		if err != nil || !got.Audio || got.Frame != 9 || !got.Sent.Equal(sent) || got.Length != max(size, truthBytes+6) {
			t.Fatalf("size %d: got %+v, %v", size, got, err)
		}
		// Strip the padding as RFC 6716 section 3.2.5 says.
		frame := packet[2:]
		for more := true; more; {
			more = frame[0] == 255
			frame = frame[1 : len(frame)-int(min(frame[0], 254))]
		}
		if !bytes.Equal(frame, opusSilence) {
			t.Fatalf("size %d: a decoder would get %x", size, frame)
		}
	}
}

func FuzzReader(f *testing.F) {
	units, _ := newVideo(f, 90, 1).Encode(shot(0, 20))
	f.Add(units[0], units[1])
	f.Add(aggregate(units...), fragments(units, 50)[0])
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var r Reader
		if truth, err := read(&r, [][]byte{first, second}); err == nil && truth.Length > len(first)+len(second) {
			t.Errorf("verified %d bytes that never came", truth.Length)
		}
		if _, err := read(&r, units); err != nil {
			t.Errorf("the next frame suffered: %v", err)
		}
	})
}

func BenchmarkEncode(b *testing.B) {
	v := newVideo(b, 720, 1)
	b.ReportAllocs()
	for frame := uint32(0); b.Loop(); frame++ {
		v.Encode(shot(frame, 22_400))
	}
}

func BenchmarkRead(b *testing.B) {
	units, truth := newVideo(b, 720, 1).Encode(shot(0, 1500))
	payloads := fragments(units, 1150)
	b.SetBytes(int64(truth.Length))
	b.ReportAllocs()
	var r Reader
	for b.Loop() {
		if _, err := read(&r, payloads); err != nil {
			b.Fatal(err)
		}
	}
}
