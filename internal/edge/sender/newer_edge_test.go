package sender

import (
	"slices"
	"testing"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/rtc/offer"
)

func TestASessionNeedsANewerEdgeUnlessItPlaysAFirstLadderThatOlderOnesKnow(t *testing.T) {
	offered := *trialOffer
	offered.Video = slices.Clone(offered.Video)
	offered.Video[0].Formats, offered.Video[0].Newer = []offer.Format{{Codec: media.VP8}}, []offer.Format{{Codec: media.AV1}}
	for codecs, want := range map[media.Codecs]bool{
		media.CodecsOf(media.VP8): false, media.CodecsOf(media.VP8, media.AV1): false, media.CodecsOf(media.AV1): true, media.CodecsOf(media.H264, media.VP8): true,
	} {
		e := newEdge()
		e.Begin(game)
		e.Frame(mono.Start, game, &media.Frame{Codec: codecs.First(), Codecs: codecs, Key: true, Position: 1, Payloads: [][]byte{{1}}})
		if got := newSender(e, request("game"), &offered).NeedsNewerEdge(); got != want {
			t.Errorf("for a stream in %v: %t", codecs, got)
		}
	}
}
