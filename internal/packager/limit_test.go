package packager

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/frontdoor"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
)

func TestALimitCountsTheLayersOfACodecThatHLSDoesNotCarry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newApplesPlayer(t, iPhone)
		a.send(4, 360, 2*time.Second, "")
		for i, height := range []uint16{90, 180, 360} {
			a.packager.Frame(mono.Now(), applesStream, &media.Frame{
				Track: media.TrackID(media.MaxLayers + i), Codec: media.AV1, Codecs: media.CodecsOf(media.H264, media.AV1), Key: true, Layers: 3,
				Width: height * 16 / 9, Height: height, Position: a.sent, Publication: media.Publication{Name: 1},
			})
		}
		a.send(6, 360, 2*time.Second, "")
		w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/index.m3u8", nil)
		err := a.packager.ServePlaylist(w, r, frontdoor.PlaylistRequest{Stream: applesStream, Name: "index.m3u8", Query: url.Values{}, Layers: 1})
		if err == nil || signal.AsRefusal(err).Reason != signal.UnsupportedCodec {
			t.Errorf("the lowest layer's token gets %v and %q", err, w.Body)
		}
		if index := a.get("index.m3u8"); !strings.Contains(index, "x360") {
			t.Errorf("a token without a limit gets %q", index)
		}
		a.packager.streams[applesStream].update(func(state *hls.Stream) { state.End(mono.Now()) })
		if recorded := a.packager.streams[applesStream].closed; len(recorded) == 0 || recorded[0].Others[media.MaxLayers] != 160*90 {
			t.Error("the recorder is not told of the other codec's sizes")
		}
	})
}

// A gateway's H.264 follows the HEVC beside it, so for a moment it is the larger.
func TestAnotherCodecThatShrinksFirstDoesNotOutrankThePackagedOne(t *testing.T) {
	var dropped otherCodecs
	frame := &media.Frame{Codec: media.H265, Key: true, Publication: media.Publication{Name: 1}}
	for _, height := range []uint16{720, 360} {
		frame.Width, frame.Height = height/9*16, height
		dropped.note(applesStream, frame)
		if dropped.of(applesStream, frame).Bars([]media.Rung{{Pixels: 1280 * 720}}, 1) {
			t.Errorf("beside %d lines, the lowest layer's token is barred", height)
		}
	}
}
