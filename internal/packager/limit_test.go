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
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/frontdoor"
	"spillway.example/spillway/internal/media"
)

func TestALimitCountsTheLayersOfACodecThatHLSDoesNotCarry(t *testing.T) {
	if testkit.ExpectFailure(t, "the lowest layer's token is offered the largest picture") {
		return
	}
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
		if err == nil && strings.Contains(w.Body.String(), "x360") {
			t.Error("the lowest layer's token is offered the largest picture")
		}
	})
}
