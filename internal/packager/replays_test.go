package packager

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/frontdoor"
	"spillway.example/spillway/internal/control/secret"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
	"spillway.example/spillway/internal/packager/hlstest"
	"spillway.example/spillway/internal/packager/recording"
)

func TestADeltaUpdateIsTheEndOfTheReplayAsItGrows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, id := slog.New(slog.DiscardHandler), media.StreamID{Broadcast: "cup", Stream: "game"}
		p := &Packager{tree: fedTree{}, streams: map[media.StreamID]*stream{}, keys: keys{ring: testkit.Must(secret.Parse(secret.Generate()))}, archive: newArchive(log)}
		p.recorder = testkit.Must(recording.Open(t.TempDir(), log))
		defer p.recorder.Close()
		get := func(query string) (text string, files []string) {
			w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/recorded-video0.m3u8?"+query, nil)
			testkit.Must(0, p.ServePlaylist(w, r, frontdoor.PlaylistRequest{Stream: id, Name: r.URL.Path[1:], Query: r.URL.Query()}))
			return w.Body.String(), regexp.MustCompile(`(?m)^[^#].*m4s$`).FindAllString(w.Body.String(), -1)
		}
		const start, step = 1_800_000_000 * media.Second, 30 * media.Second
		sender, listed := hlstest.Sender{Publication: media.Publication{Name: 1}, FrameRate: 5, Group: 2 * time.Second, Height: 90}, 0
		for at := start; at < start+4*step; at += step {
			for _, frame := range sender.Frames(at, at+step) {
				p.add(id, frame, hls.Time(frame.Position))
			}
			synctest.Wait()
			whole, all := get("")
			delta, last := get("_HLS_skip=YES")
			skipped := 0
			if found := regexp.MustCompile(`(?s)VERSION:9\n.*#EXT-X-SKIP:SKIPPED-SEGMENTS=(\d+)\n#EXT-X-MAP`).FindStringSubmatch(delta); found != nil {
				skipped = testkit.Must(strconv.Atoi(found[1]))
			}
			if len(all) <= listed || !strings.Contains(whole, "CAN-SKIP-UNTIL=36.0\n") || len(last) != min(len(all), 18) || !slices.Equal(all[skipped:], last) {
				t.Fatalf("after %d entries, the replay is\n%s\nand its delta update\n%s", listed, whole, delta)
			}
			listed = len(all)
		}
		if text, files := get("_HLS_skip=YES&to=" + hls.Time(start+2*step).Format(time.RFC3339)); len(files) < 30 || !strings.HasSuffix(text, hls.EndTag) {
			t.Errorf("a replay that has ended is not whole:\n%s", text)
		}
	})
}

func TestKeptReplaysAreBoundedAndOfOneStateOfARecording(t *testing.T) {
	kept, before, after := newReplays(), new(recording.Recording), new(recording.Recording)
	text := make([]byte, replayBytes/10)
	for i := range 100 {
		kept.put(fmt.Sprint(i%30), before, text)
		kept.put("popular", before, text)
	}
	if kept.texts.Len() != 9 || kept.get("popular", before) == nil || kept.get("popular", after) != nil || kept.get("10", before) != nil {
		t.Errorf("it keeps %q", kept.texts.Keys())
	}
}
