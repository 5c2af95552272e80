// Package field reproduces, against real processes, faults that users of other servers have met.
//
// Tests that harm no node share one fleet, each under a broadcast of its own.
package field

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"

	"spillway.example/spillway/internal/base/testkit"
	_ "spillway.example/spillway/internal/node" // so that a change to the server runs these tests again
	"spillway.example/spillway/internal/ops/launch"
	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/lab/audience"
	"spillway.example/spillway/lab/check"
	"spillway.example/spillway/lab/link"
	"spillway.example/spillway/lab/senders"
)

// The promises.
const (
	requestGap = 2 * time.Second
	firstFrame = 3 * time.Second
	longStall  = 3 * time.Second
	resume     = 5 * time.Second
	recovery   = 10 * time.Second // of a woken edge
)

// freeze is the longest that a clean viewer's picture stands still.
const freeze = time.Second

// patience bounds waits for which nothing is promised.
const patience = 20 * time.Second

// testsPerCore is how many tests run at once. They mostly wait, but the links run in this process:
// on full cores a link delivers late, and is no longer the one that its test describes.
const testsPerCore = 4

var (
	binary string
	shared *launch.Fleet
)

func TestMain(m *testing.M) {
	_ = flag.Set("test.parallel", strconv.Itoa(testsPerCore*runtime.GOMAXPROCS(0)))
	if err := run(m); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func run(m *testing.M) error {
	scratch, err := os.MkdirTemp("", "spillway-field")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	if binary, err = launch.Build(context.Background(), scratch); err != nil {
		return err
	}
	if shared, err = startFleet(launch.Config{Origins: 1, Relays: 1, Edges: 1, Seats: 200}); err != nil {
		return err
	}
	defer shared.Close()
	m.Run()
	return nil
}

// startFleet starts a fleet, after any adjustments to its plan.
func startFleet(config launch.Config, adjustments ...func(*launch.Fleet)) (*launch.Fleet, error) {
	config.Binary = binary
	fleet, err := launch.Plan(config)
	if err != nil {
		return nil, err
	}
	for _, adjust := range adjustments {
		adjust(fleet)
	}
	ctx, cancel := context.WithTimeout(context.Background(), 2*patience)
	defer cancel()
	if err := fleet.Start(ctx); err != nil {
		fleet.Close()
		return nil, err
	}
	return fleet, nil
}

// stage is one test's broadcast.
type stage struct {
	*testing.T
	fleet     *launch.Fleet
	door      string
	broadcast string
}

// onShared begins a parallel test on the shared fleet.
func onShared(t *testing.T) stage {
	testkit.Slow(t)
	t.Parallel()
	return newStage(t, shared)
}

// onOwn begins a parallel test on a fleet that it may harm.
func onOwn(t *testing.T, config launch.Config, adjustments ...func(*launch.Fleet)) stage {
	testkit.Slow(t)
	t.Parallel()
	config.Log = t.Output()
	fleet, err := startFleet(config, adjustments...)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(fleet.Close)
	return newStage(t, fleet)
}

func newStage(t *testing.T, fleet *launch.Fleet) stage {
	name := strings.ToLower(strings.NewReplacer("/", "-", "_", "-").Replace(t.Name()))
	return stage{t, fleet, fleet.Nodes[0].HTTP, name[max(0, len(name)-60):]}
}

func (s stage) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

// publish starts a sender that is written as in a scenario file. Its stream is "game" unless it says otherwise.
func (s stage) publish(settings string) *senders.Sender {
	s.Helper()
	config := senders.Config{Stream: "game"}
	decoder := yaml.NewDecoder(strings.NewReader("{" + settings + "}"))
	decoder.KnownFields(true)
	s.must(decoder.Decode(&config))
	sender, err := senders.Start(s.Context(), senders.Options{Doors: []string{s.door}, Broadcast: s.broadcast, Token: s.fleet.PublishToken}, config)
	s.must(err)
	s.Cleanup(func() {
		sender.Close()
		last := map[int]time.Duration{}
		for _, request := range sender.Record().Requests {
			if before, asked := last[request.Layer]; asked && request.At-before < requestGap {
				s.Errorf("layer %d was asked for keyframes %v apart", request.Layer, request.At-before)
			}
			last[request.Layer] = request.At
		}
	})
	return sender
}

// behind returns the stage as seen from behind a link.
func (s stage) behind(settings string) (stage, *link.Front) {
	s.Helper()
	parsed, err := link.Parse(settings)
	s.must(err)
	front, err := link.ListenFront(link.FrontConfig{Server: s.door, Settings: parsed, Seed: 1})
	s.must(err)
	s.Cleanup(front.Close)
	s.door = front.URL()
	return s, front
}

// crowd returns an empty audience of the lab's viewers, and their judge.
func (s stage) crowd() (*audience.Audience, *check.Audience) {
	s.Helper()
	judge := check.NewAudience(time.Now())
	crowd, err := audience.Start(audience.Config{Judge: judge, Workers: 1})
	s.must(err)
	s.Cleanup(crowd.Close)
	return crowd, judge
}

// seat adds a viewer of the game to a crowd.
func (s stage) seat(crowd *audience.Audience, spec audience.Spec) {
	s.Helper()
	spec.Streams = []check.Want{{Stream: "game"}}
	spec.URL, spec.Token = audience.Endpoint(s.door, s.broadcast, spec.Streams, ""), s.fleet.ViewToken
	_, err := crowd.Add(spec)
	s.must(err)
}

// await fails the test unless the condition comes to hold in time.
func (s stage) await(what string, limit time.Duration, holds func() bool) {
	s.Helper()
	for deadline := time.Now().Add(limit); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.Fatalf("waited %v in vain for %s", limit, what)
		}
	}
}

func (s stage) request(method, url, body string, headers ...string) (code int, header http.Header, content string) {
	s.Helper()
	request, err := http.NewRequestWithContext(s.Context(), method, url, strings.NewReader(body))
	s.must(err)
	for _, line := range headers {
		name, value, _ := strings.Cut(line, ": ")
		request.Header.Set(name, value)
	}
	reply, err := http.DefaultClient.Do(request)
	s.must(err)
	defer reply.Body.Close()
	read, err := io.ReadAll(reply.Body)
	s.must(err)
	return reply.StatusCode, reply.Header, string(read)
}

func (s stage) get(url string, headers ...string) string {
	s.Helper()
	_, _, content := s.request(http.MethodGet, url, "", headers...)
	return content
}

func (s stage) viewToken() string { return "Authorization: Bearer " + s.fleet.ViewToken }

// view returns what the operator sees.
func (s stage) view() (fleet status.Fleet) {
	s.Helper()
	s.must(json.Unmarshal([]byte(s.get(s.fleet.Nodes[0].Admin+"/fleet.json")), &fleet))
	return fleet
}

// awaitWarning waits until the operator is told something about the broadcast's sender.
func (s stage) awaitWarning(text string, limit time.Duration) {
	s.Helper()
	s.await("a warning with "+text, limit, func() bool {
		return slices.ContainsFunc(s.view().Senders, func(sender status.Sender) bool {
			return sender.Broadcast == s.broadcast && strings.Contains(strings.Join(sender.Warnings, "\n"), text)
		})
	})
}
