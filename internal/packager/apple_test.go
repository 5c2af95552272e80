package packager

import (
	"compress/gzip"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/frontdoor"
	"spillway.example/spillway/internal/control/secret"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hlstest"
)

const (
	iPhone    = "AppleCoreMedia/1.0.0.22A3354 (iPhone; U; CPU OS 18_0 like Mac OS X; en_us)"
	oldIPhone = "AppleCoreMedia/1.0.0.19H12 (iPhone; U; CPU OS 15_7 like Mac OS X; en_us)"
	appleNoon = 1_800_000_000 * media.Second
)

// applesPlayer asks a packager as Apple's player does, and holds every playlist to Apple's rules.
type applesPlayer struct {
	*testing.T
	packager *Packager
	agent    string
	sent     media.Position
}

func newApplesPlayer(t *testing.T, agent string) *applesPlayer {
	return &applesPlayer{t, &Packager{tree: fedTree{}, streams: map[media.StreamID]*stream{}, keys: keys{ring: testkit.Must(secret.Parse(secret.Generate()))}}, agent, appleNoon}
}

var applesStream = media.StreamID{Broadcast: "cup", Stream: "game"}

// send has one publication go on for some seconds, with an SEI unit before each picture.
func (a *applesPlayer) send(seconds, height int, group time.Duration, sei string) {
	from := a.sent
	a.sent += media.Position(seconds) * media.Second
	for _, frame := range (hlstest.Sender{Publication: media.Publication{Name: 1}, FrameRate: 25, Group: group, Height: height}).Frames(from, a.sent) {
		if sei != "" && frame.Track != media.Audio {
			frame.Payloads = slices.Insert(frame.Payloads, 0, []byte(sei))
		}
		a.packager.add(applesStream, frame, time.Unix(int64(frame.Position/media.Second), 0))
	}
}

func (a *applesPlayer) get(address string) string {
	a.Helper()
	w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/"+address, nil)
	r.Header = http.Header{"User-Agent": {a.agent}, "Accept-Encoding": {"gzip"}}
	testkit.Must(0, a.packager.ServePlaylist(w, r, frontdoor.PlaylistRequest{Stream: applesStream, Name: r.URL.Path[1:], Query: r.URL.Query()}))
	if w.Header().Get("Content-Encoding") != "gzip" || !slices.Contains(w.Header().Values("Vary"), "Accept-Encoding") {
		a.Fatalf("rule 10.1: %s comes with %v", address, w.Header())
	}
	text := string(testkit.Must(io.ReadAll(testkit.Must(gzip.NewReader(w.Body)))))
	for _, err := range []error{hlstest.IndexBreach(text), hlstest.Parse(text).Breach()} {
		if err != nil {
			a.Fatal(err)
		}
	}
	return text
}

func addressIn(index, name string) string {
	return regexp.MustCompile(name + `\.m3u8[^"\n]*`).FindString(index)
}

func TestTheIndexDeclaresWhatTheSenderSends(t *testing.T) {
	const captions = "\x06\x04\x11\xb5\x00\x31GA94\x03\x42\xff\xfc\x94\x2c\xfd\x1d\x2c\xff\x80" // a control code each for CC1 and CC4
	synctest.Test(t, func(t *testing.T) {
		a := newApplesPlayer(t, iPhone)
		a.send(10, 90, 2*time.Second, captions)
		index := a.get("index.m3u8")
		if !strings.Contains(index, "#EXT-X-INDEPENDENT-SEGMENTS\n") || !strings.Contains(index, "FRAME-RATE=25.000") ||
			!slices.Equal(regexp.MustCompile(`INSTREAM-ID="\w+"`).FindAllString(index, -1), []string{`INSTREAM-ID="CC1"`, `INSTREAM-ID="CC4"`}) {
			t.Error(index)
		}
		for _, group := range []time.Duration{2200 * time.Millisecond, 5 * time.Second} {
			a = newApplesPlayer(t, iPhone)
			if a.send(10, 90, group, ""); regexp.MustCompile("INDEPENDENT|CAPTIONS").MatchString(a.get("index.m3u8")) {
				t.Errorf("with keyframes %v apart and no captions: %s", group, a.get("index.m3u8"))
			}
		}
	})
}

func TestAReportHasTheAddressThatTheIndexGives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for agent, token := range map[string]string{iPhone: "&token={$token}", oldIPhone: "", "Lavf": ""} {
			a := newApplesPlayer(t, agent)
			a.send(10, 90, 2*time.Second, "")
			index := a.get("index.m3u8?token=SECRET")
			text := a.get(addressIn(index, "video0") + "&_HLS_msn=0&_HLS_part=0")
			want := strings.Replace(addressIn(index, "opus"), "&token=SECRET", token, 1)
			if !slices.Equal(hlstest.Parse(text).Reports, []string{want}) || strings.Contains(text, "SECRET") || strings.Contains(text, `QUERYPARAM="token"`) != (token != "") {
				t.Errorf("%s should be sent to %s, by a playlist without its token:\n%s", agent, want, text)
			}
		}
	})
}

func TestASenderThatChangesItsSizeKeepsOneMap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newApplesPlayer(t, iPhone)
		if a.send(6, 90, 2*time.Second, ""); !strings.Contains(a.get("index.m3u8"), `CODECS="avc1.`) {
			t.Error("a steady sender does not get avc1")
		}
		a.send(6, 180, 2*time.Second, "")
		index, judge := a.get("index.m3u8"), hlstest.NewJudge(t)
		fetch := func(uri string) []byte {
			w := httptest.NewRecorder()
			shown, name, _ := strings.Cut(uri, "/")
			testkit.Must(0, a.packager.ServeFile(w, httptest.NewRequest(http.MethodGet, "/", nil), applesStream, shown, name))
			return w.Body.Bytes()
		}
		for _, height := range []int{270, 90, 360} {
			a.send(14, height, 2*time.Second, "")
			playlist := hlstest.Parse(a.get(addressIn(index, "video0")))
			judge.Check("", playlist, fetch)
			if init := string(fetch(playlist.Segments[0].Map)); !strings.Contains(index, `CODECS="avc3.`) || !strings.Contains(init, "avc3") {
				t.Fatalf("the index is\n%s\nand the map is %q", index, init)
			}
		}
	})
}
