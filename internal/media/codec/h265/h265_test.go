package h265

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/pion/rtp/codecs"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/codec/codectest"
)

const sizeOfMostPayloads = 300

// recut passes a clip through Pion's packetizer and a Recutter, with rising timestamps.
// Those are wrong for B-frames, so the Recutter is kept from judging the order of a clip that has some.
func recut(clip string) (frames []*media.Frame) {
	r := NewRecutter(nil)
	for i, picture := range codectest.Pictures(clip) {
		r.Begin(uint32(i), 0)
		if clip == "x265-reordered" {
			r.group.unbroken = false
		}
		frames = append(frames, testkit.Must(r.Recut(new(codecs.H265Payloader).Payload(sizeOfMostPayloads, picture))))
	}
	return frames
}

func decode(t *testing.T, frames ...*media.Frame) []string {
	var pictures [][]byte
	for _, frame := range frames {
		pictures = append(pictures, testkit.Must(Format{}.Unpack(nil, frame.Payloads)))
	}
	return codectest.Hashes(t, media.H265, pictures)
}

// The first clip's second keyframe is a CRA picture, as in an open group.
func TestADecoderCanBeginOrLeapAtEveryKeyframe(t *testing.T) {
	for _, clip := range []string{"x265-slices", "x265-10-bit"} {
		frames, want := recut(clip), codectest.Hashes(t, media.H265, codectest.Pictures(clip))
		for i, frame := range frames {
			if key := i%32 == 0; frame.Key != key || (Format{}).IsKey(frame.Payloads) != key || frame.Disposable || key && (!frame.Preamble || frame.Width != 160 || frame.Height != 96) {
				t.Errorf("frame %d of %s is %+v", i, clip, frame)
			}
		}
		for _, before := range []int{0, 5, 32} {
			if got := decode(t, slices.Concat(frames[:before], frames[32:])...); !slices.Equal(got, slices.Concat(want[:before], want[32:])) {
				t.Errorf("%s has other pictures after %d frames of its first group", clip, before)
			}
		}
	}
}

func TestADecoderFollowsAChangeOfLayersAtAnOpenGroup(t *testing.T) {
	from, to := recut("x265-10-bit"), recut("x265-slices")
	if got := decode(t, slices.Concat(from[:20], to[32:])...); len(got) != 36 || !slices.Equal(got[20:], decode(t, to[32:]...)) {
		t.Errorf("it shows %d pictures, and not the new layer's", len(got))
	}
}

// Only B-frames give x265 such pictures.
func TestTheOtherPicturesAreTheSameWithoutTheDisposableOnes(t *testing.T) {
	frames := recut("x265-reordered")
	all, kept := decode(t, frames...), slices.DeleteFunc(frames, func(f *media.Frame) bool { return f.Disposable })
	got := decode(t, kept...)
	if len(kept) != 26 || len(got) != len(kept) || slices.ContainsFunc(got, func(hash string) bool { return !slices.Contains(all, hash) }) {
		t.Errorf("%d frames are kept, and give %d pictures that are not all the encoder's", len(kept), len(got))
	}
}

func TestPicturesOutOfOrderEndTheTrack(t *testing.T) {
	r, pictures := NewRecutter(nil), codectest.Pictures("x265-reordered")
	for _, step := range []struct {
		picture int
		shown   uint32
		want    error
	}{{0, 0, nil}, {1, 2, nil}, {2, 1, ErrReordered}, {32, 32, ErrReordered}} {
		r.Begin(step.shown, 0)
		if _, err := r.Recut(Format{}.Pack(pictures[step.picture], media.MaxPayload)); !errors.Is(err, step.want) {
			t.Errorf("picture %d gives %v", step.picture, err)
		}
	}
}

func TestAKeyframeGetsTheSetsUnlessALossMayHaveReplacedThem(t *testing.T) {
	units := split(codectest.Pictures("x265-slices")[0])[1:]
	whole, bare := pack(units, media.MaxPayload), pack(units[3:], media.MaxPayload)
	for _, signalled := range []bool{false, true} {
		r := NewRecutter(units[:3])
		if !signalled {
			testkit.Must(r.Recut(whole))
		}
		if frame, err := r.Recut(bare); err != nil || !slices.EqualFunc(testkit.Must(gather(frame.Payloads)), units, bytes.Equal) {
			t.Errorf("a keyframe does not get its sets: %v", err)
		}
		r.Begin(1, 1)
		if _, err := r.Recut(bare); (err == nil) != signalled {
			t.Errorf("after a loss, a keyframe without sets gives %v", err)
		}
	}
}

func TestAFrameWithoutItsFirstSliceOrAFragmentIsRefused(t *testing.T) {
	pictures := codectest.Pictures("x265-slices")
	units, payloads := split(pictures[1]), Format{}.Pack(pictures[1], 50)
	for name, bad := range map[string][][]byte{
		"first slice": pack(units[2:], 50), "last fragment": payloads[:len(payloads)-1], "end": pack(slices.Concat(units, units), 50),
	} {
		r := NewRecutter(nil)
		testkit.Must(r.Recut(Format{}.Pack(pictures[0], 50)))
		if _, err := r.Recut(bad); err == nil {
			t.Errorf("a frame passes without its %s", name)
		}
	}
}

func FuzzRecutter(f *testing.F) {
	for _, clip := range []string{"x265-slices", "x265-reordered"} {
		pictures := codectest.Pictures(clip)
		f.Add(pictures[0][:200], pictures[2][:40], Format{}.Pack(pictures[0], 200)[0])
	}
	f.Fuzz(func(t *testing.T, key, delta, payload []byte) {
		r, format := NewRecutter([][]byte{payload}), Format{}
		_ = format.Plausible(payload) && format.HasPicture(payload) && format.BeginsLaterSlice(payload)
		for range format.SEI(delta) {
			continue
		}
		for _, payloads := range [][][]byte{format.Pack(key, 40), {payload}, format.Pack(delta, 40)} {
			frame, _ := r.Recut(payloads)
			if frame == nil {
				continue
			}
			_, err := format.Unpack(nil, frame.Payloads)
			if err != nil || format.IsKey(frame.Payloads) != frame.Key || slices.ContainsFunc(frame.Payloads, func(p []byte) bool { return len(p) > media.MaxPayload }) {
				t.Errorf("got %+v, which reads with %v", frame, err)
			}
		}
	})
}
