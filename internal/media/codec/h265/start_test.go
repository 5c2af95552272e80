package h265

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/codec/codectest"
)

// The clip's second keyframe is a CRA picture. A decoder that has been near it holds pictures with the same order counts.
func TestADecoderCanBeSentToAnOpenGroupFromAnyPicture(t *testing.T) {
	const key = 32
	frames, want := recut("x265-slices"), codectest.Hashes(t, media.H265, codectest.Pictures("x265-slices"))
	for _, before := range []int{key - 1, key, key + 1, key + 2, key + 4, len(frames)} {
		if got := decode(t, slices.Concat(frames[:before], frames[key:])...); !slices.Equal(got, slices.Concat(want[:before], want[key:])) {
			t.Errorf("a decoder shows other pictures if it has had %d before", before)
		}
	}
}

func TestClosingAGroupLeavesTheSendersBytesAlone(t *testing.T) {
	r := NewRecutter(nil)
	for _, picture := range codectest.Pictures("x265-slices") {
		var payloads [][]byte // one unit in each, so that nothing is copied on the way in
		for _, unit := range split(picture) {
			payloads = append(payloads, bytes.Clone(unit))
		}
		testkit.Must(r.Recut(payloads))
		if !slices.EqualFunc(payloads, split(picture), bytes.Equal) {
			t.Fatal("the payloads have changed")
		}
	}
}

func TestAnOriginLeavesAGatewaysKeyframeAsItIs(t *testing.T) {
	key := recut("x265-slices")[32]
	if again := testkit.Must(NewRecutter(nil).Recut(key.Payloads)); !again.Key || !slices.EqualFunc(again.Payloads, key.Payloads, bytes.Equal) {
		t.Errorf("it becomes %+v", again)
	}
}

func TestPicturesOutOfOrderAreFoundWhateverTheirTimestamps(t *testing.T) {
	r := NewRecutter(nil)
	for i, picture := range codectest.Pictures("x265-reordered") {
		r.Begin(uint32(3000*i), 0)
		if _, err := r.Recut(Format{}.Pack(picture, media.MaxPayload)); errors.Is(err, ErrReordered) != (i >= 2) {
			t.Errorf("picture %d gives %v", i, err)
		}
	}
}

func TestALossIsNotTakenForPicturesOutOfOrder(t *testing.T) {
	r, pictures := NewRecutter(nil), codectest.Pictures("x265-slices")
	for _, step := range []struct{ picture, missing int }{{0, 0}, {20, 1}, {21, 0}, {3, 1}, {4, 0}} { // as if the count had wrapped
		r.Begin(0, step.missing)
		if _, err := r.Recut(Format{}.Pack(pictures[step.picture], media.MaxPayload)); err != nil {
			t.Errorf("picture %d gives %v", step.picture, err)
		}
	}
}

// Each of these settings changes what a slice's header holds, or what its parameter sets do.
func TestAClosedGroupShowsTheSamePictures(t *testing.T) {
	for _, settings := range []string{
		"wpp=0:sao=0:temporal-mvp=0:no-deblock=1",
		"wpp=1:pools=2:ctu=16:slices=3:deblock=2,-2:cbqpoffs=3:weightp=1:ref=4",
		"log2-max-poc-lsb=4:scaling-list=default:opt-qp-pps=1:opt-ref-list-length-pps=1:hrd=1:vbv-maxrate=200:vbv-bufsize=200:hash=1",
		"log2-max-poc-lsb=16:lossless=1:tskip=1",
	} {
		const group = 13
		clip := codectest.EncodeH265(t, 3*group, "keyint=13:min-keyint=13:"+settings)
		r, want := NewRecutter(nil), codectest.Hashes(t, media.H265, clip)
		var frames []*media.Frame
		for i, picture := range clip {
			frames = append(frames, testkit.Must(r.Recut(Format{}.Pack(picture, media.MaxPayload))))
			sent, _, _ := leadingSlice(Format{}.Pack(picture, media.MaxPayload)...)
			if kind, _, _ := leadingSlice(frames[i].Payloads...); isIDR(kind) != (i%group == 0) || isIDR(sent) != (i == 0) {
				t.Errorf("with %s, picture %d had the type %d, and has %d", settings, i, sent, kind)
			}
		}
		if got := decode(t, slices.Concat(frames, frames[2*group:])...); !slices.Equal(got, slices.Concat(want, want[2*group:])) {
			t.Errorf("with %s, a decoder shows other pictures", settings)
		}
	}
}
