package frontdoor

import (
	"net/http"
	"os"
	"strings"
	"testing"

	"spillway.example/spillway/internal/base/testkit"
)

func TestOnlyADrawnIDNamesASendersSource(t *testing.T) {
	read := func(name string, changes ...string) string {
		return strings.NewReplacer(changes...).Replace(string(testkit.Must(os.ReadFile("../../rtc/offer/testdata/" + name + ".sdp"))))
	}
	page := http.Header{"User-Agent": {"Mozilla/5.0 (X11; Linux x86_64)"}, "Origin": {"https://studio.example"}}
	obs := http.Header{"User-Agent": {"Mozilla/5.0 (OBS-Studio/32.0.1; Windows x86_64; en-US)"}}
	const chromium, studio = "chromium-simulcast-sender", "obs-style-sender"
	for name, c := range map[string]struct {
		header        http.Header
		first, second string
		same          bool
	}{
		// A track that a page receives has the id that its sender gave it, in every browser that receives it.
		"two pages pass on one remote track": {page, read(chromium), read(chromium, "2201753640", "77", "c5fd9482", "00000000"), false},
		"a page changes its camera":          {page, read(chromium), read(chromium, "d2ad8e1f", "00000000"), false},
		"a device has a browser's offer":     {http.Header{}, read(chromium), read(chromium), false},
		"OBS reconnects":                     {obs, read(studio, "ssrc:100", "ssrc:317332894"), read(studio, "ssrc:100", "ssrc:317332894", "studio", "other"), true},
		"another OBS connects":               {obs, read(studio, "ssrc:100", "ssrc:317332894"), read(studio, "ssrc:100", "ssrc:127593080"), false},
		"two have one constant SSRC":         {obs, read(studio), read(studio), false},
		"two ffmpegs are given equal ones":   {http.Header{"User-Agent": {"Lavf/62.3.100"}}, read("ffmpeg-sender"), read("ffmpeg-sender"), false},
	} {
		r := &http.Request{Header: c.header}
		if first, second := sourceOf(r, c.first), sourceOf(r, c.second); (first != "" && first == second) != c.same {
			t.Errorf("%s: the sources are %q and %q", name, first, second)
		}
	}
}
