//go:build audit

package audit

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/pion/webrtc/v4"
)

var plain = habits{stream: "game", layers: 1, keyEvery: 2 * time.Second}

// ask posts a viewer's offer that never connects.
func ask(url, token string) reply {
	peer := stack{}.newReceiver(1, 1)
	defer peer.Close()
	return call(firstFrameLimit, http.MethodPost, url, token, sdpType, offerOf(peer))
}

func (f *fleet) publishPlain() *sender {
	s := f.publish(plain, "")
	time.Sleep(time.Second)
	return s
}

// shown returns the frames of the viewer's first line.
func (v *viewer) shown() (frames []frame) {
	v.locked(func() {
		for _, s := range v.sessions {
			frames = append(frames, s.lines[0].frames...)
		}
	})
	return frames
}

// watchUntilShown returns a viewer's first session, once it has a picture.
func (f *fleet) watchUntilShown(s *sender, edge string) (v *viewer, first *session) {
	f.t.Helper()
	v = f.watch(viewerSpec{senders: []*sender{s}, layers: []int{0}, edge: edge, ticket: true})
	if !within(firstFrameLimit, func() bool { return len(v.shown()) > 0 }) {
		f.t.Fatal("no first frame in time")
	}
	v.locked(func() { first = v.sessions[0] })
	return v, first
}

func expectRefusal(t *testing.T, what string, got reply, status int, reason string) {
	t.Helper()
	waitingHelps := status == http.StatusConflict || status == http.StatusServiceUnavailable
	_, noRetry := strconv.Atoi(got.header.Get("Retry-After"))
	if got.status != status || got.reason() != reason || got.header.Get("Content-Type") != "application/problem+json" || waitingHelps != (noRetry == nil) {
		t.Errorf("%s: got %v %v, want %d %s", what, got, got.header, status, reason)
	}
}

func TestEveryNodeIsAFrontDoor(t *testing.T) {
	t.Parallel()
	f := startFleet(t, "--origins 2 --relays 2 --edges 3")
	s := f.publish(plain, "origin-2")
	time.Sleep(time.Second)
	if s.currentOrigin() != "origin-2" {
		t.Error("origin= was not followed")
	}
	for _, n := range f.Nodes {
		whep, whip := n.HTTP+"/whep/cup/game", n.HTTP+"/whip/cup/game"
		expectRefusal(t, "no token", ask(whep, ""), 401, "unauthorized")
		expectRefusal(t, "a forged token", ask(whep, f.ViewToken[:len(f.ViewToken)-6]+"AAAAAA"), 401, "unauthorized")
		expectRefusal(t, "publishing with no token", ask(whip, ""), 401, "unauthorized")
		expectRefusal(t, "publishing as a viewer", ask(whip, f.ViewToken), 403, "forbidden")
		expectRefusal(t, "another stream", ask(whep+"2", f.ViewToken), 409, "not-live")
		expectRefusal(t, "another broadcast", ask(n.HTTP+"/whep/other?streams=game", f.ViewToken), 409, "not-live")
		expectRefusal(t, "a bad layer", ask(whep+"?layer=x", f.ViewToken), 400, "bad-request")
		expectRefusal(t, "a bad cursor", ask(whep+"?after=-1", f.ViewToken), 400, "bad-request")
		expectRefusal(t, "a bad offer", call(patience, http.MethodPost, whep, f.ViewToken, sdpType, "hello"), 400, "bad-offer")
		expectRefusal(t, "a bad sender", call(patience, http.MethodPost, whip, f.PublishToken, sdpType, "v=0\r\n"), 400, "bad-offer")
		expectRefusal(t, "another type", call(patience, http.MethodPost, whep, f.ViewToken, "text/plain", "v=0"), 415, "unsupported-type")
		for query, edge := range map[string]string{"edge=edge-2": "edge-2", "edge=edge-3&layer=9": "edge-3", "edge=nowhere": "edge-"} {
			got := ask(whep+"?"+query, f.ViewToken)
			if got.status != http.StatusCreated || got.header.Get("Content-Type") != sdpType || !strings.HasPrefix(got.header.Get("Spillway-Edge"), edge) {
				t.Fatalf("%s at %s: %v %v", query, n.Name, got, got.header)
			}
			session := f.Nodes[0].HTTP + got.header.Get("Location")
			if got := call(patience, http.MethodDelete, session, f.ViewToken, "", ""); got.status != http.StatusOK {
				t.Errorf("DELETE: %v", got)
			}
		}
		for _, url := range []string{n.HTTP + "/watch/cup", n.Admin + "/", n.Admin + "/healthz", n.Admin + "/metrics", n.Admin + "/debug/pprof/"} {
			if got := get(url); got.status != http.StatusOK {
				t.Errorf("%s: %v", url, got)
			}
		}
		if get(n.HTTP+"/metrics").status == http.StatusOK || get(n.HTTP+"/debug/pprof/").status == http.StatusOK {
			t.Errorf("%s shows admin pages at its front door", n.Name)
		}
	}
}

// Pion's own defaults: lines that both send and receive, sound first, and no candidates in the offer.
func TestAnOfferWithNoCareTaken(t *testing.T) {
	t.Parallel()
	f := startFleet(t, "--origins 1 --relays 0 --edges 1")
	f.publishPlain()
	peer := stack{}.newPeer()
	defer peer.Close()
	must(peer.AddTransceiverFromKind(webrtc.RTPCodecTypeAudio))
	must(peer.AddTransceiverFromKind(webrtc.RTPCodecTypeVideo))
	var playing atomic.Bool
	peer.OnTrack(func(track *webrtc.TrackRemote, _ *webrtc.RTPReceiver) {
		playing.Store(track.Codec().MimeType == h264.MimeType)
	})
	offer := must(peer.CreateOffer(nil))
	check(peer.SetLocalDescription(offer))
	answer := call(firstFrameLimit, http.MethodPost, f.Nodes[0].HTTP+"/whep/cup/game", f.ViewToken, sdpType, offer.SDP)
	if err := accept(peer, answer); err != nil || !within(firstFrameLimit, playing.Load) {
		t.Errorf("no picture after %v: %v", answer, err)
	}
}

func TestSeats(t *testing.T) {
	t.Parallel()
	const seats = 4
	f := startFleet(t, "--origins 1 --relays 0 --edges 2", "SPILLWAY_SEATS="+strconv.Itoa(seats))
	s := f.publishPlain()
	var viewers []*viewer
	var sessions []*session
	for range 2 * seats {
		v, first := f.watchUntilShown(s, "edge-1")
		viewers, sessions = append(viewers, v), append(sessions, first)
	}
	for i, n := range f.Nodes {
		whep := n.HTTP + "/whep/cup/game"
		expectRefusal(t, "a full fleet", ask(whep, f.ViewToken), 503, "full")
		expectRefusal(t, "a cursor is no ticket", ask(whep+"?after=1", f.ViewToken), 503, "full")
		viewers[i].leave()
		<-viewers[i].done
		viewers[i].goodbyes.Wait()
		time.Sleep(50 * time.Millisecond) // for the news to reach the other doors
		got := ask(whep, f.ViewToken)
		if got.status != http.StatusCreated {
			t.Fatalf("%s refuses a seat that has just been freed: %v", n.Name, got)
		}
		call(patience, http.MethodDelete, n.HTTP+got.header.Get("Location"), f.ViewToken, "", "")
		f.watchUntilShown(s, "")
	}
	whep := f.Nodes[0].HTTP + "/whep/cup/game"
	if got := ask(whep+"?ticket="+sessions[seats-1].ticket, f.ViewToken); got.header.Get("Spillway-Edge") != "edge-2" {
		t.Errorf("a mover from edge-1 got %v %v", got, got.header)
	}
	if !within(settling, func() bool { return f.withRole("edge")[1].viewers() == seats }) {
		t.Error("an offer that never connects keeps its seat")
	}
	for _, v := range viewers {
		v.locked(func() {
			if len(v.attempts) != 1 {
				t.Errorf("a viewer was refused or evicted: %v", v.attempts)
			}
		})
	}
}

func TestARestartedFleetNeedsNoState(t *testing.T) {
	t.Parallel()
	f := startFleet(t, "--origins 1 --relays 1 --edges 1")
	s := f.publishPlain()
	v, _ := f.watchUntilShown(s, "")
	for _, n := range f.Nodes {
		n.signal(syscall.SIGKILL)
	}
	time.Sleep(time.Second)
	for _, n := range f.Nodes {
		if !n.gone() || get(n.Admin+"/healthz").status != 0 {
			t.Fatalf("%s is still there", n.Name)
		}
	}
	for _, n := range f.Nodes {
		f.restart(n)
	}
	before := v.shown()
	s.restart(0, "")
	if !within(resumeLimit, func() bool { return len(v.shown()) > len(before) }) {
		t.Fatal("the picture did not come back")
	}
	if last, next := before[len(before)-1], v.shown()[len(before)]; !next.key() || int32(next.Timestamp-last.Timestamp) <= 0 {
		t.Errorf("%+v followed %+v", next, last)
	}
}

func TestSignalsEndEveryNode(t *testing.T) {
	t.Parallel()
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGINT} {
		f := startFleet(t, "--origins 2 --relays 2 --edges 3")
		f.watchUntilShown(f.publishPlain(), "edge-1")
		f.withRole("edge")[1].signal(syscall.SIGSTOP)
		f.withRole("relay")[0].signal(syscall.SIGKILL)
		asked := now()
		if err := f.stop(signal); err != nil || now()-asked > resumeLimit {
			t.Errorf("%v: up ended after %v with %v", signal, now()-asked, err)
		}
		if slices.ContainsFunc(f.Nodes, func(n *node) bool { return !n.gone() }) {
			t.Errorf("%v: a node outlived up", signal)
		}
	}
}

func TestTheSecret(t *testing.T) {
	t.Parallel()
	const secret = "a secret of sufficient length"
	environment := "SPILLWAY_SECRET=" + secret
	f := startFleet(t, "--origins 1 --relays 0 --edges 1", environment)
	f.publishPlain()
	for _, n := range f.Nodes {
		if strings.Contains(strings.Join(n.Argv, " "), secret) {
			t.Error("the secret is in argv")
		}
	}
	sign := func(arguments ...string) string {
		command := exec.Command(*binary, append([]string{"token"}, arguments...)...)
		command.Env = []string{environment}
		return strings.TrimSpace(string(must(command.Output())))
	}
	whep := f.Nodes[0].HTTP + "/whep/cup/game"
	if got := ask(whep, sign("--broadcast", "cup")); got.status != http.StatusCreated {
		t.Errorf("with a signed token: %v", got)
	}
	expectRefusal(t, "another broadcast's token", ask(whep, sign("--broadcast", "other")), 403, "forbidden")

	lone := exec.CommandContext(t.Context(), *binary, "node", "--role", "edge", "--http", "127.0.0.1:0", "--media", "127.0.0.1:0",
		"--gossip", "127.0.0.1:0", "--link", "127.0.0.1:0", "--admin", "127.0.0.1:0")
	lone.Env = []string{}
	if output, err := lone.CombinedOutput(); err == nil || !strings.Contains(string(output), "secret") {
		t.Errorf("without a secret a node said %q, %v", output, err)
	}
}

func TestTheCommandsPublishAndWatch(t *testing.T) {
	t.Parallel()
	f := startFleet(t, "--origins 1 --relays 0 --edges 1")
	door := f.Nodes[0].HTTP
	publish := exec.Command(*binary, "publish", door+"/whip/cup/game", "--layers", "100kbit", "--duration", "5s")
	publish.Env = append(os.Environ(), "SPILLWAY_TOKEN="+f.PublishToken)
	check(publish.Start())
	for _, arguments := range [][]string{
		{"watch", door + "/whep/cup/game", "--token", f.ViewToken, "--wait", "--duration", "2s"},
		{"status", "--admin", f.Nodes[0].Admin},
	} {
		if output, err := exec.Command(*binary, arguments...).CombinedOutput(); err != nil || len(output) == 0 {
			t.Errorf("%s: %v: %s", arguments[0], err, output)
		}
	}
	if err := publish.Wait(); err != nil {
		t.Error("publish:", err)
	}
	for _, arguments := range [][]string{
		{"watch", door + "/whep/cup/game"},
		{"up", "--edges", "0"},
		{"up", "--state", filepath.Join(t.TempDir(), "missing", "state.json")},
		{"node", "--role", "other"},
	} {
		if output, err := exec.Command(*binary, arguments...).CombinedOutput(); err == nil || len(output) == 0 {
			t.Errorf("%v did not fail with a reason: %s", arguments, output)
		}
	}
}
