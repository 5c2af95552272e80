//go:build e2e && linux

package hls

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"image/jpeg"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"spillway.example/spillway/client"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/ops/audience"
	"spillway.example/spillway/internal/ops/launch"
	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/internal/ops/webhook"
	"spillway.example/spillway/lab/link"
	"spillway.example/spillway/lab/senders"
)

// backEnd is where the example listens, in the test's own network.
const backEnd = "http://127.0.0.1:3000"

// ask makes a request of the example, such as "GET /events", and returns the status and the body.
func ask(t *testing.T, request, body string) (int, []byte) {
	t.Helper()
	method, path, _ := strings.Cut(request, " ")
	response, err := http.DefaultClient.Do(testkit.Must(http.NewRequestWithContext(t.Context(), method, backEnd+path, strings.NewReader(body))))
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	return response.StatusCode, testkit.Must(io.ReadAll(response.Body))
}

// answer is ask for a request that must succeed.
func answer[Answer any](t *testing.T, request, body string) (answer Answer) {
	t.Helper()
	if code, text := ask(t, request, body); code != http.StatusOK || json.Unmarshal(text, &answer) != nil {
		t.Fatalf("%s gets %d %s", request, code, text)
	}
	return answer
}

type listOf[Item any] struct {
	Items     []Item
	Unreached []string
}

type eventPage struct {
	Streams listOf[status.Stream]
	Quality status.Quality
	Log     []webhook.Payload
}

// screen is a customer's player.
type screen struct {
	*client.Viewer
	frames atomic.Int64
	ended  atomic.Pointer[error]
}

func watch(t *testing.T, url, token string) *screen {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	s := &screen{Viewer: testkit.Must(client.Watch(ctx, url, client.WatchOptions{Token: token, Wait: true}))}
	t.Cleanup(s.Close)
	go func() {
		for {
			if _, err := s.Next(t.Context()); err != nil {
				s.ended.Store(&err)
				return
			}
			s.frames.Add(1)
		}
	}()
	s.plays(t)
	return s
}

func (s *screen) plays(t *testing.T) {
	t.Helper()
	before := s.frames.Load()
	testkit.Eventually(t, patience, "a screen plays", func() bool { return s.frames.Load() > before+100 })
}

func (s *screen) isTold(t *testing.T, reason signal.Reason) {
	t.Helper()
	if testkit.Eventually(t, patience, "a screen ends", func() bool { return s.ended.Load() != nil }); !strings.Contains(fmt.Sprint(*s.ended.Load()), string(reason)) {
		t.Errorf("a screen is told %v, and not %s", *s.ended.Load(), reason)
	}
}

func startBackEnd(t *testing.T, fleet *launch.Fleet) {
	var admins []string
	for _, name := range []string{"edge-1", "origin-2", "edge-2"} { // the first two will be killed
		admins = append(admins, fleet.Node(name).Admin)
	}
	server := exec.Command("node", "../../examples/backend/server.js")
	server.Env = append(os.Environ(), "ADMINS="+strings.Join(admins, ","), "KEY_FILE="+filepath.Join(t.TempDir(), "key"),
		"WEBHOOK_KEY="+strings.TrimSpace(string(run(t, binary, "webhook-key", "--secret-file", fleet.SecretFile))))
	server.Stderr, server.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	runtime.LockOSThread() // that signal comes when the thread ends
	testkit.Must(0, server.Start())
	t.Cleanup(func() { _, _ = server.Process.Kill(), server.Wait() })
	testkit.Eventually(t, patience, "the back end listens", func() bool { code, _ := get(backEnd + "/jwks.json"); return code == http.StatusOK })
}

func TestTheExampleBackEndSellsRunsAndExplainsAnEventWhileAnEdgeAnOriginAndTheStoreAreKilled(t *testing.T) {
	if t.Parallel(); !testkit.OwnNetwork(t, storeEnvironment) {
		return
	}
	storeDir := t.TempDir()
	stopStore := startStore(t, storeDir)
	fleet := startFleet(t, launch.Config{Origins: 2, Relays: 1, Edges: 3, Packagers: 1, Seats: 10, Webhook: backEnd + "/webhooks"}, func(fleet *launch.Fleet) {
		for _, node := range fleet.Nodes {
			node.Argv = append(node.Argv, "--token-keys", backEnd+"/jwks.json", "--token-audience", "video")
		}
		fleet.Node("packager-1").Argv = append(fleet.Node("packager-1").Argv, "--record", "s3://recordings/events", "--record-only", "none")
		startBackEnd(t, fleet)
	})
	door := fleet.Node("relay-1").HTTP
	answer[status.Recording](t, "POST /events/cup/start", "")
	t.Cleanup(testkit.Must(senders.Start(t.Context(), senders.Options{Doors: []string{door}, Broadcast: "cup", Token: fleet.PublishToken, Wait: true}, senders.Config{
		Stream: "game", Audio: 32 * link.Kbit, Layers: []senders.Layer{{Rate: 100 * link.Kbit, Height: 90}, {Rate: 250 * link.Kbit, Height: 180}},
		Origin: "origin-1", Priority: new(2), Standbys: []senders.Standby{{Origin: "origin-2", Priority: 1}},
	})).Close)
	onAirAt := func(origin string, senders int) {
		t.Helper()
		testkit.Eventually(t, patience, origin+" is on air", func() bool {
			streams := answer[eventPage](t, "GET /events/cup", "").Streams.Items
			working := func(s status.Sender) bool {
				return s.State == signal.OnAir && s.Origin == origin || s.State == signal.StandingBy
			}
			return len(streams) == 1 && streams[0].Live && len(slices.DeleteFunc(streams[0].Senders, func(s status.Sender) bool { return !working(s) })) >= senders
		})
	}
	onAirAt("origin-1", 2)

	// It sells.
	ticket := func(account, plan string, seconds int) string {
		return answer[struct{ Token string }](t, "POST /events/cup/tickets", fmt.Sprintf(`{"account": %q, "plan": %q, "seconds": %d}`, account, plan, seconds)).Token
	}
	screensOf := func(account string) []audience.Session {
		return answer[listOf[audience.Session]](t, "GET /accounts/"+account+"/screens", "").Items
	}
	game, shared := door+"/whep/cup/game", ticket("bob", "basic", 3600)
	ann, trial, bob := watch(t, game+"?edge=edge-1", ticket("ann", "family", 3600)), watch(t, game+"?edge=edge-3", ticket("eve", "basic", 15)), watch(t, game+"?edge=edge-2", shared)
	bobsFriend := watch(t, game+"?edge=edge-2", shared)
	bob.isTold(t, signal.TooManyScreens)

	// It runs the event.
	_, picture := ask(t, "GET /events/cup/streams/game/picture", "")
	if decoded, err := jpeg.Decode(bytes.NewReader(picture)); err != nil || decoded.Bounds().Dy() != 180 {
		t.Errorf("the picture is %.100q: %v", picture, err)
	}
	if code, text := ask(t, "PUT /events/cup/streams/game/source", `{"priority": "first"}`); code != http.StatusBadRequest || !bytes.Contains(text, []byte("priority")) {
		t.Errorf("bad input gets %d %s", code, text)
	}
	answer[status.Choice](t, "PUT /events/cup/streams/game/source", `{"priority": 1}`)
	onAirAt("origin-2", 2)
	bills := []status.Usage{answer[status.Usage](t, "GET /events/cup/bill", "")}
	testkit.Eventually(t, patience, "a backup has ann's session", func() bool {
		return metric("spillway_viewers_covered", fleet.Node("edge-1")) == metric("spillway_viewers", fleet.Node("edge-1"))
	})
	kill(t, fleet.Node("edge-1"))
	ann.plays(t)
	stopStore()
	testkit.Eventually(t, patience, "the packager misses its store", func() bool { return metric("spillway_recording_failing", fleet.Node("packager-1")) == 1 })
	answer[status.Recording](t, "POST /events/cup/start", "") // an order needs no store, and is safe to repeat
	kill(t, fleet.Node("origin-2"))
	onAirAt("origin-1", 1)
	ann.plays(t)
	answer[status.Choice](t, "DELETE /events/cup/streams/game/source", "")
	trial.isTold(t, signal.TimeUp)
	testkit.Eventually(t, patience, "the basic plan has one screen, on the lowest layer", func() bool {
		screens := screensOf("bob")
		return len(screens) == 1 && screens[0].LayerSeconds[0] > 0 && screens[0].LayerSeconds[1] == 0
	})
	answer[struct{}](t, "DELETE /screens/"+screensOf("bob")[0].ID, "")
	bobsFriend.isTold(t, signal.ByOperator)
	testkit.Eventually(t, patience, "only ann is listed", func() bool {
		viewers := answer[listOf[audience.Session]](t, "GET /events/cup/viewers", "")
		return len(viewers.Items) == 1 && viewers.Items[0].Holder == "ann" && slices.Equal(viewers.Unreached, []string{"edge-1"})
	})
	if wanted := answer[map[string]int](t, "GET /edges-wanted", ""); wanted[""] < 2 {
		t.Errorf("it wants the edges %v", wanted)
	}

	// It ends, bills and explains it.
	answer[status.Recording](t, "POST /events/cup/finish", "")
	received := ann.Stats().Bytes + trial.Stats().Bytes + bob.Stats().Bytes + bobsFriend.Stats().Bytes
	ann.Close()
	startStore(t, storeDir)
	testkit.Must(0, fleet.Node("origin-2").Start())
	var ready webhook.Payload
	testkit.Eventually(t, 2*patience, "a webhook says that the recording is whole", func() bool {
		log := answer[eventPage](t, "GET /events/cup", "").Log
		if i := slices.IndexFunc(log, func(event webhook.Payload) bool { return event.Type == webhook.RecordingReady }); i >= 0 {
			ready = log[i]
		}
		return ready.Type != ""
	})
	if said := run(t, binary, "export", "--record", "s3://recordings/events", "cup/game", filepath.Join(t.TempDir(), "cup.mp4")); ready.Data.Recording.Seconds < 10 {
		t.Errorf("the recording is %+v, and export says %s", ready.Data.Recording, said)
	}
	bills = append(bills, answer[status.Usage](t, "GET /events/cup/bill", ""))
	if last := bills[1]; last.Bytes <= bills[0].Bytes || last.Sessions < 4 || last.Bytes < int64(received)*8/10 || last.Bytes > int64(received)*2 {
		t.Errorf("the viewers had %d bytes of payloads, and the bills are %+v", received, bills)
	}
	for account, want := range map[string]string{"ann": "edge-failed", "bob": "too-many-screens", "eve": "time-up"} {
		if _, history := ask(t, "GET /accounts/"+account+"/history", ""); !bytes.Contains(history, []byte(`"reason":"`+want+`"`)) {
			t.Errorf("the history of %s is %s", account, history)
		}
	}
}
