package packager

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/packager/hlstest"
)

// Over plain HTTP, Chromium sends no header that begins with Sec- to another machine.
func TestChromiumsOwnPlayerBeginsAtAKeyframeWithoutHTTPS(t *testing.T) {
	join := func(header http.Header) {
		began := time.Unix(1_800_000_000, 0)
		whole := slices.DeleteFunc(joinLive(t, began, 15*time.Second, "", header).Segments, func(s hlstest.Segment) bool { return s.URI == "" })
		if into := whole[len(whole)-3].Time.Sub(began) % (10 * time.Second); into != 0 {
			t.Errorf("it would begin %v after a keyframe", into)
		}
	}
	join(http.Header{"Sec-Fetch-Dest": {"video"}, "Sec-Ch-Ua-Mobile": {"?0"}})
	if !testkit.ExpectFailure(t, `it would begin [\d.]+s after a keyframe`) {
		join(http.Header{"User-Agent": {"Mozilla/5.0 (X11; Linux x86_64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/156.0.0.0 Safari/537.36"}})
	}
}
