//go:build e2e && linux

package migration

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/pion/webrtc/v4"

	"spillway.example/spillway/internal/base/testkit"
)

// record is when a client had each kind of event: "video", "audio", "answered", or a state of its connection.
type record struct {
	mu     sync.Mutex
	events map[string][]time.Time

	restartsICE bool // if the client is a browser, it does so once it has connected, and reports media only afterwards
}

func (r *record) add(at time.Time, event string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.events[event] = append(r.events[event], at)
}

// read takes lines of Unix milliseconds and an event.
func (r *record) read(from io.Reader) {
	for lines := bufio.NewScanner(from); lines.Scan(); {
		var at int64
		var event string
		if _, err := fmt.Sscan(lines.Text(), &at, &event); err == nil {
			r.add(time.UnixMilli(at), event)
		}
	}
}

func (r *record) times(event string) []time.Time {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.SortedFunc(slices.Values(r.events[event]), time.Time.Compare)
}

func (r *record) longestGap(event string, from, to time.Time) (longest time.Duration) {
	for _, at := range r.times(event) {
		if at.After(from) && at.Before(to) {
			longest, from = max(longest, at.Sub(from)), at
		}
	}
	return max(longest, to.Sub(from)).Round(time.Millisecond)
}

// explain tells a loss from a decoder that had no processor. Only browsers report what it needs.
func (r *record) explain(from, to time.Time) string {
	text := fmt.Sprint("the longest gap in the video's packets was ", r.longestGap("packets", from, to))
	for _, request := range []string{"nack", "pli"} {
		for _, at := range r.times(request) {
			if at.After(from) && at.Before(to) {
				text += fmt.Sprintf(", %s at %v", request, at.Sub(from).Round(time.Millisecond))
			}
		}
	}
	return text
}

// clients each watch a URL until the test ends.
var clients = map[string]func(t *testing.T, url string, r *record){
	"Chromium": func(t *testing.T, url string, r *record) {
		// The sandbox cannot start as root or in most containers, and the page is our own.
		start(t, exec.Command("chromium", "--headless", "--no-sandbox", "--disable-gpu", "--no-first-run", "--disable-background-networking",
			"--remote-debugging-port=0", "--autoplay-policy=no-user-gesture-required", "--user-data-dir="+t.TempDir(), servePage(t, url, r)))
	},
	"Firefox": func(t *testing.T, url string, r *record) {
		const preferences = `user_pref("media.autoplay.default", 0); user_pref("network.dns.disabled", true);
			user_pref("browser.aboutwelcome.enabled", false); user_pref("datareporting.policy.dataSubmissionEnabled", false);`
		profile := t.TempDir()
		if err := os.WriteFile(filepath.Join(profile, "user.js"), []byte(preferences), 0o600); err != nil {
			t.Fatal(err)
		}
		cmd := exec.Command("firefox-esr", "--headless", "--no-remote", "--profile", profile, servePage(t, url, r))
		cmd.Env = append(os.Environ(), "HOME="+profile)
		start(t, cmd)
	},
	"GStreamer": func(t *testing.T, url string, r *record) { follow(t, exec.Command("./webrtcbin.py", url), r) },
	"libdatachannel": func(t *testing.T, url string, r *record) {
		follow(t, exec.Command("node", "libdatachannel.js", url), r)
	},
	"Pion": watchWithPion,
}

func follow(t *testing.T, cmd *exec.Cmd, r *record) {
	go r.read(testkit.Must(cmd.StdoutPipe()))
	start(t, cmd)
}

func servePage(t *testing.T, url string, r *record) string {
	mux := http.NewServeMux()
	mux.HandleFunc("POST /events", func(_ http.ResponseWriter, request *http.Request) { r.read(request.Body) })
	mux.HandleFunc("GET /", func(w http.ResponseWriter, request *http.Request) { http.ServeFile(w, request, "page.html") })
	server := &httptest.Server{Listener: testkit.Must(net.Listen("tcp", viewerAddress+":0")), Config: &http.Server{Handler: mux}}
	server.Start()
	t.Cleanup(server.Close)
	if r.restartsICE {
		return server.URL + "/?restart#" + url
	}
	return server.URL + "/#" + url
}

// watchWithPion has no decoder, so a packet with the marker bit stands for a frame.
func watchWithPion(t *testing.T, url string, r *record) {
	connection := testkit.Must(webrtc.NewPeerConnection(webrtc.Configuration{}))
	t.Cleanup(func() { connection.Close() })
	for _, kind := range []webrtc.RTPCodecType{webrtc.RTPCodecTypeVideo, webrtc.RTPCodecTypeAudio} {
		testkit.Must(connection.AddTransceiverFromKind(kind, webrtc.RTPTransceiverInit{Direction: webrtc.RTPTransceiverDirectionRecvonly}))
	}
	connection.OnConnectionStateChange(func(state webrtc.PeerConnectionState) { r.add(time.Now(), state.String()) })
	connection.OnTrack(func(track *webrtc.TrackRemote, _ *webrtc.RTPReceiver) {
		for packet, _, err := track.ReadRTP(); err == nil; packet, _, err = track.ReadRTP() {
			if packet.Marker || track.Kind() == webrtc.RTPCodecTypeAudio {
				r.add(time.Now(), track.Kind().String())
			}
		}
	})
	offer := testkit.Must(connection.CreateOffer(nil))
	if err := connection.SetLocalDescription(offer); err != nil {
		t.Fatal(err)
	}
	response, err := http.Post(url, "application/sdp", strings.NewReader(offer.SDP))
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	answer := string(testkit.Must(io.ReadAll(response.Body)))
	r.add(time.Now(), "answered")
	if err := connection.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeAnswer, SDP: answer}); err != nil {
		t.Fatal(err, answer)
	}
}
