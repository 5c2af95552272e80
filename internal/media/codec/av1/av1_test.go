package av1

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/pion/rtp/codecs"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/codec/codectest"
)

var clips = map[string]struct{ disposable int }{"svt-rtc": {24}, "svt-reordered": {12}, "aom-tiles": {0}}

// recut passes a clip through Pion's packetizer and a Recutter.
func recut(t *testing.T, clip string, limit uint16) (frames []*media.Frame) {
	var r Recutter
	for i, unit := range codectest.Pictures(clip) {
		frame, err := r.Recut(new(codecs.AV1Payloader).Payload(limit, unit))
		if err != nil {
			t.Fatalf("frame %d of %s: %v", i, clip, err)
		}
		if got := testkit.Must(Format{}.Unpack(nil, frame.Payloads)); !bytes.Equal(got, unit) {
			t.Fatalf("frame %d of %s has changed", i, clip)
		}
		frames = append(frames, frame)
	}
	return frames
}

func TestRealEncodersFramesPassUnchangedAndAreMarked(t *testing.T) {
	for clip, want := range clips {
		for _, limit := range []uint16{20, 1200} {
			frames, disposable := recut(t, clip, limit), 0
			for i, frame := range frames {
				if frame.Key != (i%32 == 0) || (Format{}).IsKey(frame.Payloads) != frame.Key || frame.Key && (frame.Width != 160 || frame.Height != 96) {
					t.Errorf("frame %d of %s is %+v", i, clip, frame)
				}
				if frame.Disposable {
					disposable++
				}
			}
			if len(frames) != 48 || disposable != want.disposable {
				t.Errorf("%s has %d frames, and %d are disposable", clip, len(frames), disposable)
			}
		}
	}
}

func TestADecoderShowsTheSamePicturesWithoutTheDisposableOnesAndWithUserData(t *testing.T) {
	hashes := func(stream []byte) []string { return codectest.HashesOfFile(t, "obu", stream) }
	for clip := range clips {
		var thinned []byte
		var want []string
		all := hashes(bytes.Join(codectest.Pictures(clip), nil))
		for i, frame := range recut(t, clip, 1200) {
			if !frame.Disposable {
				thinned, want = testkit.Must(Format{}.Unpack(thinned, withUserData(frame.Payloads, [][]byte{[]byte("goal")}))), append(want, all[i])
			}
		}
		if !slices.Equal(hashes(thinned), want) {
			t.Errorf("%s decodes to other pictures", clip)
		}
	}
}

func TestAFrameThatLacksAnythingIsRefused(t *testing.T) {
	for clip := range clips {
		key := Format{}.Pack(codectest.Pictures(clip)[0], 100)
		for _, payloads := range [][][]byte{key[:len(key)-1], key[1:], Format{}.Pack(codectest.Pictures(clip)[1], 100)} {
			if frame, err := new(Recutter).Recut(payloads); err == nil {
				t.Errorf("%s gives %+v", clip, frame)
			}
		}
	}
	var r Recutter
	units := codectest.Pictures("svt-reordered")
	testkit.Must(r.Recut(Format{}.Pack(units[0], 100)))
	hidden := testkit.Must(split(units[1]))
	if _, err := r.Recut(pack(hidden[:len(hidden)-1], 100)); !errors.Is(err, errIncomplete) {
		t.Errorf("hidden pictures without the shown one give %v", err)
	}
	tiles := testkit.Must(split(codectest.Pictures("aom-tiles")[0]))
	if _, err := r.Recut(pack(tiles[:2], 100)); len(tiles) != 4 || !errors.Is(err, errIncomplete) {
		t.Errorf("a picture without its tiles, of %d OBUs, gives %v", len(tiles), err)
	}
}

func TestPayloadsAreEvenAndOnlyTheLastEndsWithAnOBU(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		var obus []obu
		for range 1 + random.IntN(5) {
			obus = append(obus, obu{[]byte{typeTileGroup << 3}, bytes.Repeat([]byte{7}, 1+random.IntN(1<<random.IntN(14)))})
		}
		payloads := pack(obus, media.MaxPayload)
		var theirs codecs.AV1Depacketizer
		var unit []byte
		for i, payload := range payloads {
			last := i == len(payloads)-1
			if len(payload) > media.MaxPayload || payload[0]&unfinishedBit == 0 != last || !last && len(payloads[0])-len(payload) > 8 {
				t.Fatalf("payload %d of %d has %d bytes and the header %08b", i, len(payloads), len(payload), payload[0])
			}
			unit = append(unit, testkit.Must(theirs.Unmarshal(payload))...)
		}
		if !bytes.Equal(unit, appendSized(nil, obus...)) {
			t.Fatal("Pion reads other OBUs")
		}
	}
}

func FuzzRecut(f *testing.F) {
	for clip := range clips {
		units := codectest.Pictures(clip)
		f.Add(pack(testkit.Must(split(units[0])), 1<<13)[0], pack(testkit.Must(split(units[2])), 1<<13)[0])
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var r Recutter
		for range (Format{}).SEI(first) {
		}
		for _, payloads := range [][][]byte{{first}, {second}, {first, second}} {
			_, _ = Format{}.IsKey(payloads), Format{}.Plausible(payloads[0])
			if frame, _ := r.Recut(payloads); frame != nil {
				if _, err := gather(frame.Payloads); err != nil || (Format{}).IsKey(frame.Payloads) != frame.Key {
					t.Errorf("its own payloads give %v", err)
				}
			}
		}
	})
}

func withUserData(payloads, data [][]byte) [][]byte {
	frame := &media.Frame{Payloads: payloads}
	Format{}.AddUserData(frame, data)
	return frame.Payloads
}

func TestAPictureThatLacksEitherGroupOfTilesIsRefused(t *testing.T) {
	var r Recutter
	for i, unit := range codectest.Pictures("aom-tiles") {
		obus := testkit.Must(split(unit))
		for at := len(obus) - 2; at < len(obus); at++ {
			twin := r
			if _, err := twin.Recut(pack(slices.Delete(slices.Clone(obus), at, at+1), media.MaxPayload)); obus[at].kind() != typeTileGroup || !errors.Is(err, errIncomplete) {
				t.Fatalf("frame %d without its OBU %d gives %v", i, at, err)
			}
		}
		testkit.Must(r.Recut(pack(obus, media.MaxPayload)))
	}
}
