package wire

import (
	"reflect"
	"testing"

	"spillway.example/spillway/internal/control/framing"
	"spillway.example/spillway/internal/media"
)

// asProtocol5 reads as much of a chunk as decides what a node of that protocol does with it.
func asProtocol5(data []byte) (track media.TrackID, first bool) {
	var skipped int64
	c := framing.Consuming(data[1:])
	framing.Number(&c, &skipped)
	framing.Number(&c, &skipped)
	c.Flags(&first)
	framing.Number(&c, &track)
	return track, first
}

func TestOlderEdgesBeginNoFrameOutsideTheFirstLadder(t *testing.T) {
	both := media.CodecsOf(media.H264, media.VP8)
	for _, c := range []struct {
		frame media.Frame
		track media.TrackID
		plays bool
	}{
		{media.Frame{Track: 2, Codec: media.VP8, Middle: true, Reach: 4}, 2, true},
		{media.Frame{Track: media.Audio, Codec: media.Opus, Key: true}, 3, true},
		{media.Frame{Track: 0, Codec: media.H264, Codecs: both, Key: true}, 0, true},
		{media.Frame{Track: 1, Codec: media.VP8, Codecs: both, Key: true}, 3, false},
		{media.Frame{Track: 3, Codec: media.VP8, Codecs: both, Reach: media.MaxReach}, 3, false},
		{media.Frame{Track: 5, Codec: media.VP8, Codecs: both, Disposable: true}, 3, false},
	} {
		whole := c.frame
		whole.Payloads = [][]byte{{1, 2}, {3}}
		for i, chunk := range Cut(7, 1, &whole) {
			if track, first := asProtocol5(chunk.Encoded()); track != c.track || first != (c.plays && i == 0) {
				t.Errorf("chunk %d of %+v reads as track %d, first: %v", i, c.frame, track, first)
			}
			read, err := ParseChunk(chunk.Encoded())
			if err != nil || read.First != (i == 0) || !reflect.DeepEqual(*read.Frame(), c.frame) || !reflect.DeepEqual(read.Payload, whole.Payloads[i]) {
				t.Errorf("chunk %d of %+v came as %+v, %v", i, c.frame, read, err)
			}
		}
	}
}

func TestEverySlotHasItsKeyAndItsRequests(t *testing.T) {
	want := &Report{OnAir: []OnAir{{Heard: heard}}}
	for track := range media.TrackID(media.Tracks) {
		*want.OnAir[0].Keys.Of(track) = Key{Position: media.Position(track), Digest: 1 + int64(track)}
		if track != media.Audio {
			want.KeyframeRequests = append(want.KeyframeRequests, KeyframeRequest{Publication: 7, Layer: track})
		}
	}
	if got, err := Parse(encode(want)[0]); err != nil || !reflect.DeepEqual(got, want) || want.OnAir[0].Keys[audioTrack].Position != media.Position(media.Audio) {
		t.Errorf("got %+v, %v; want %+v", got, err, want)
	}
}
