package cache

import (
	"testing"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/codec"
	"spillway.example/spillway/internal/media/codec/codectest"
)

func TestTenBitsGoOnlyToThoseWhoDecodeThemOrHaveNothingElse(t *testing.T) {
	both, h265 := media.CodecsOf(media.H264, media.H265), media.CodecsOf(media.H265)
	for _, c := range []struct {
		clip    string
		decoder Decoder
		want    media.Codec
	}{
		{"x265-10-bit", Decoder{Codecs: both, Shallow: h265, Switches: true}, media.H264},
		{"x265-10-bit", Decoder{Codecs: both, Shallow: h265}, media.H264},
		{"x265-10-bit", Decoder{Codecs: both, Switches: true}, media.H265},
		{"x265-10-bit", Decoder{Codecs: h265, Shallow: h265}, media.H265},
		{"x265-slices", Decoder{Codecs: both, Shallow: h265, Switches: true}, media.H265},
	} {
		var store Store
		store.Begin(game)
		for track, payloads := range [][][]byte{codec.FormatOf(media.H265).Pack(codectest.Pictures(c.clip)[0], media.MaxPayload), {{0x65, 0x88}}} {
			store.Frame(mono.Start, game, &media.Frame{
				Track: media.TrackID(track), Codec: []media.Codec{media.H265, media.H264}[track], Codecs: both, Key: true, Width: 160, Height: 96, Layers: 1, Payloads: payloads,
			})
		}
		cursor := NewCursor(mono.Start, &store, game, nil)
		cursor.SetDecoder(c.decoder)
		if cursor.Follow(); len(cursor.Layers()) != 1 || cursor.Layers()[0].Codec() != c.want {
			t.Errorf("of %s, %+v does not get %v", c.clip, c.decoder, c.want)
		}
	}
}
