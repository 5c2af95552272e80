package sender

import (
	"testing"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/rtc/offer"
	"spillway.example/spillway/internal/rtc/transport"
)

func TestWhoIsKnownToDecodeTenBits(t *testing.T) {
	formats := []dial.Format{{Name: "AV1", PayloadType: 45}, {Name: "H265", PayloadType: 49, Parameters: "profile-id=1"}, {Name: "H265", PayloadType: 51, Parameters: "profile-id=2"}}
	browser, identity := []string{dial.PlayoutDelayURI}, testkit.Must(transport.NewIdentity())
	for name, c := range map[string]struct {
		line    dial.Line
		ours    bool
		shallow media.Codecs
	}{
		"a browser":              {dial.Line{Formats: formats[:2], Extensions: browser}, false, media.CodecsOf(media.AV1, media.H265)},
		"a browser with Main 10": {dial.Line{Formats: formats, Extensions: browser}, false, media.CodecsOf(media.AV1)},
		"another program":        {dial.Line{Formats: formats[:2]}, false, media.CodecsOf(media.H265)},
		"our Go client":          {dial.Line{Formats: formats[:2], Extensions: browser}, true, 0},
	} {
		local := dial.NewLocal(identity)
		local.Overlaps = c.ours
		if got := DecoderOf(testkit.Must(offer.ParseViewer(local.Offer([]dial.Line{c.line}))), 0).Shallow; got != c.shallow {
			t.Errorf("%s is taken to decode only 8 bits of %v", name, got)
		}
	}
}
