package offer

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/rtc/transport"
)

// mixedOffer sends a layer for each payload type: 96 is VP8, 98 is H.264, and 100 is VP9.
func mixedOffer(types ...uint8) string {
	line := dial.Line{Send: true, RIDTypes: types, Extensions: []string{dial.MidURI, dial.RIDURI}, Formats: []dial.Format{
		{Name: "VP8", PayloadType: 96, RTX: 97}, {Name: "H264", Parameters: "packetization-mode=1", PayloadType: 98, RTX: 99}, {Name: "VP9", PayloadType: 100},
	}}
	for i := range types {
		line.RIDs = append(line.RIDs, fmt.Sprint("r", i))
	}
	return dial.NewLocal(testkit.Must(transport.NewIdentity())).Offer([]dial.Line{line})
}

func TestLayersInSeveralCodecsHaveTheCommonestFirst(t *testing.T) {
	sender := testkit.Must(ParseSender(mixedOffer(96, 98, 96, 98, 96)))
	video := sender.Video
	if !slices.Equal(video.RIDs, []string{"r1", "r3", "r0", "r2", "r4"}) || video.Codecs() != media.CodecsOf(media.H264, media.VP8) || sender.OtherVideo != nil {
		t.Errorf("the slots are %v, in %v", video.RIDs, video.Codecs())
	}
	if video.LayersIn(media.H264) != 2 || video.Layer(2).Codec != media.VP8 || video.With(97).PayloadType != 96 || video.With(100) != nil {
		t.Errorf("the layers' formats are mixed up: %+v", video)
	}
	answer := sender.Answer(transport.Local{})
	for _, want := range []string{"a=rid:r0 recv pt=96\r\na=rid:r1 recv pt=98\r\n", "a=simulcast:recv r0;r1;r2;r3;r4\r\n", "SAVPF 98 99 96 97\r\n"} {
		if !strings.Contains(answer, want) {
			t.Errorf("the answer lacks %q:\n%s", want, answer)
		}
	}
}

func TestLaddersThatCannotBeCarriedAreRefused(t *testing.T) {
	for _, c := range []struct {
		types []uint8
		want  signal.Reason
	}{
		{[]uint8{96, 96, 96, 96, 98}, signal.BadOffer},
		{[]uint8{96, 96, 96, 98, 98, 98, 98}, signal.BadOffer},
		{[]uint8{98, 100}, signal.UnsupportedCodec},
	} {
		if _, err := ParseSender(mixedOffer(c.types...)); err == nil || signal.AsRefusal(err).Reason != c.want {
			t.Errorf("layers of the types %v: %v", c.types, err)
		}
	}
}
