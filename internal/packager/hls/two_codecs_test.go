package hls

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
)

func TestAStreamInVP8AndAV1IsToldWhyItHasNoHLS(t *testing.T) {
	p, frame := newPackager(""), videoOf(sent(1, 2*time.Second, 0, 1))[0]
	frame.Codec, frame.Codecs = media.VP8, media.CodecsOf(media.VP8, media.AV1)
	if p.Add(frame); !strings.Contains(fmt.Sprint(p.unsupported), "VP8 and AV1") {
		t.Errorf("the reason is %v", p.unsupported)
	}
}

func TestAPackagerGetsTheAV1OfAStreamInVP8AndAV1(t *testing.T) {
	frame := media.Frame{Track: 1, Codec: media.AV1, Codecs: media.CodecsOf(media.VP8, media.AV1)}
	if !testkit.ExpectFailure(t, "only the VP8") && !frame.InFirstLadder() {
		t.Error("a packager is sent only the VP8")
	}
}
