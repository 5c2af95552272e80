package packager

import (
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/frontdoor"
	"spillway.example/spillway/internal/control/secret"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/cmaf"
	"spillway.example/spillway/internal/packager/hls"
	"spillway.example/spillway/internal/packager/hlstest"
)

func TestVideoWithACommentaryHasNoHoleAtAShortBreak(t *testing.T) {
	const start, ms = 1_800_000_000 * media.Second, media.Second / 1000
	game, commentary := media.StreamID{Broadcast: "cup", Stream: "game"}, media.StreamID{Broadcast: "cup", Stream: "game.es"}
	for _, pause := range [][2]media.Position{{6500 * ms, 6900 * ms}, {7800 * ms, 8100*ms + 4}, {7300 * ms, 9200*ms + 8}} {
		p := &Packager{tree: fedTree{}, streams: map[media.StreamID]*stream{}, keys: keys{ring: testkit.Must(secret.Parse(secret.Generate()))}}
		first := hlstest.Sender{Publication: media.Publication{Name: 1}, FrameRate: 25, Group: 2 * time.Second, Height: 90}
		second := first
		second.Publication = media.Publication{Name: 2, Ordinal: 1}
		for _, frame := range slices.Concat(first.Frames(start, start+pause[0]), second.Frames(start+pause[1], start+11_900*ms)) {
			p.add(game, frame, hls.Time(frame.Position))
		}
		for _, frame := range first.Frames(start, start+11_900*ms) {
			if frame.Track == media.Audio {
				p.add(commentary, frame, hls.Time(frame.Position))
			}
		}
		get := func(address string) []byte {
			w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/"+address, nil)
			if signature, name := path.Split(r.URL.Path[1:]); signature != "" {
				testkit.Must(0, p.ServeFile(w, r, game, strings.TrimSuffix(signature, "/"), name))
			} else {
				testkit.Must(0, p.ServePlaylist(w, r, frontdoor.PlaylistRequest{Stream: game, Name: name, Query: r.URL.Query()}))
			}
			return w.Body.Bytes()
		}
		files := map[string][]byte{}
		for _, segment := range hlstest.Parse(string(get(hlstest.Address(string(get("index.m3u8")), "video0.m3u8")))).Segments {
			if segment.URI != "" && !segment.Gap {
				files["segments"] = append(files["segments"], get(segment.URI)...)
			}
			for _, part := range segment.Parts {
				files["parts"] = append(files["parts"], get(part.URI)...)
			}
		}
		for _, kind := range []string{"segments", "parts"} {
			pictures := testkit.Must(cmaf.AnyVideo.Samples(files[kind], start+pause[0]-40*ms, start+pause[1]+ms))
			if len(pictures) != 2 {
				t.Fatalf("the %s have %d pictures around the break %v", kind, len(pictures), pause)
			}
			if hole := pictures[1].Position - pictures[0].End(); hole > 0 || hole < -ms {
				t.Errorf("the %s have a hole of %v at the break %v", kind, hole.Duration(), pause)
			}
		}
	}
}

func TestOnlyAPagesScriptGetsPlaylistsWithoutDiscontinuities(t *testing.T) {
	const start = 1_800_000_000 * media.Second
	game := media.StreamID{Broadcast: "cup", Stream: "game"}
	p := &Packager{tree: fedTree{}, streams: map[media.StreamID]*stream{}, keys: keys{ring: testkit.Must(secret.Parse(secret.Generate()))}}
	for _, frame := range (hlstest.Sender{Publication: media.Publication{Name: 1}, FrameRate: 25, Group: 2 * time.Second, Height: 90}).Frames(start, start+7*media.Second) {
		p.add(game, frame, hls.Time(frame.Position))
	}
	for header, scripted := range map[string]bool{"Sec-Fetch-Dest: empty": true, "Origin: http://example.com": true, "User-Agent: Lavf": false} {
		w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/index.m3u8", nil)
		name, value, _ := strings.Cut(header, ": ")
		r.Header.Set(name, value)
		testkit.Must(0, p.ServePlaylist(w, r, frontdoor.PlaylistRequest{Stream: game, Name: "index.m3u8", Query: r.URL.Query()}))
		if address := hlstest.Address(w.Body.String(), "opus.m3u8"); strings.Contains(address, "continuous=1&hold=1") != scripted {
			t.Errorf("with %s, the index has %q", header, address)
		}
	}
}
