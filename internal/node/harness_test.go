package node

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/client"
	"spillway.example/spillway/internal/base/host"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/control/revocation"
	"spillway.example/spillway/internal/control/secret"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/internal/rtc/transport"
	"spillway.example/spillway/internal/sim/virtual"
	"spillway.example/spillway/lab/link"
	"spillway.example/spillway/lab/senders"
)

const (
	anyPort = "127.0.0.1:0"
	// ample bounds every wait. The tests here are of outcomes, not of speed.
	ample = 20 * time.Second
)

func TestMain(m *testing.M) { virtual.Main(m) }

// cluster is some nodes in this process, which share a secret file. The secret is their own,
// since nodes go on calling a port that was closed, and another test's node may be given it.
//
// Make one inside virtual.Test. In real time any node may be stalled at any moment, and nearly any answer may be true.
type cluster struct {
	*testing.T
	secret      string
	secretFile  string
	stateHome   string // if it is set, nodes have state directories by default, as real ones do
	nodes       []*Node
	host        host.Host
	revocations revocation.Shortcuts
	log         slog.Handler // of the nodes that start next; nil discards
	patient     bool         // its senders and viewers ask again after a passing refusal
}

func newCluster(t *testing.T) *cluster {
	c := &cluster{T: t, host: virtual.Host(), secret: secret.Generate(), secretFile: filepath.Join(t.TempDir(), "key")}
	c.write(c.secretFile, c.secret)
	return c
}

// newRealCluster is for a test that needs the real machine.
func newRealCluster(t *testing.T) *cluster {
	c := newCluster(t)
	c.patient = true
	return c
}

func (c *cluster) write(path, text string) {
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		c.Fatal(err)
	}
}

func localConfig(name, roles string) Config {
	return Config{
		Name: name, Role: strings.Split(roles, ","), Shards: 1,
		HTTP: anyPort, Admin: anyPort, Media: anyPort, Gossip: anyPort, Link: anyPort,
	}
}

// start returns a node that may not be ready.
func (c *cluster) start(config Config) *Node {
	c.Helper()
	machine := Machine{Host: c.host, StateHome: c.stateHome, Revocations: c.revocations, WebhookDir: func(name string) (string, error) { return filepath.Join(filepath.Dir(c.secretFile), name), nil }}
	if simulated := virtual.Machine(); simulated != nil {
		config.Gossip = fixPort(config.Gossip)
		machine.Gossip = testkit.Must(simulated.Gossip(netip.MustParseAddrPort(config.Gossip).Port()))
	}
	n, err := machine.Start(config, testkit.Must(secret.Load(c.secretFile)), slog.New(cmp.Or(c.log, slog.DiscardHandler)))
	if err != nil {
		c.Fatal(err)
	}
	c.Cleanup(n.Close)
	return n
}

// fixPort chooses a free port of the simulated machine, if the address leaves that open.
func fixPort(address string) string {
	if address != anyPort {
		return address
	}
	socket := virtual.Machine().Open(0, nil)
	defer socket.Close()
	return socket.Addr().String()
}

// add returns a node that is ready, and known to all the others.
func (c *cluster) add(name, roles string, changes ...func(*Config)) *Node {
	c.Helper()
	config := localConfig(name, roles)
	if len(c.nodes) > 0 {
		config.Join = []string{c.nodes[0].fleet.Addr()}
	}
	for _, change := range changes {
		change(&config)
	}
	added := c.start(config)
	c.nodes = append(c.nodes, added)
	for _, n := range c.nodes {
		c.eventually(n.plan.Name+" knows "+name, func() bool { return len(n.fleet.View().Alive) == len(c.nodes) })
	}
	c.eventually(name+" is ready", func() bool { return added.state() == status.Ready })
	return added
}

func (c *cluster) eventually(what string, condition func() bool) {
	c.Helper()
	for deadline := time.Now().Add(ample); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.Fatalf("it never came about that %s", what)
		}
	}
}

func (c *cluster) token(action token.Action, broadcast string) string {
	return testkit.Must(token.Sign(testkit.Must(secret.Load(c.secretFile)), token.Scope{Action: action, Broadcast: broadcast}, time.Now().Add(time.Hour)))
}

// publish starts a thin stream of the broadcast "cup", and waits until every edge has it.
func (c *cluster) publish(door *Node, stream string, audio link.Rate) *senders.Sender {
	c.Helper()
	return c.publishAt(door, "", stream, audio)
}

// publishAt is publish with a first choice of origin.
func (c *cluster) publishAt(door *Node, origin, stream string, audio link.Rate) *senders.Sender {
	c.Helper()
	ctx, cancel := context.WithTimeout(c.Context(), ample)
	defer cancel()
	sender, err := senders.Start(ctx,
		senders.Options{Doors: []string{door.self.URL}, Broadcast: "cup", Token: c.token(token.Publish, "cup"), Wait: c.patient},
		senders.Config{
			Stream: stream, Origin: origin, FrameRate: 15, Audio: audio, Layers: []senders.Layer{{Rate: 200 * link.Kbit}},
			Keyframes: senders.Keyframes{Every: time.Second},
		})
	if err != nil {
		c.Fatal(err)
	}
	c.Cleanup(sender.Close)
	for _, n := range c.nodes {
		if n.edge != nil {
			c.eventually(n.plan.Name+" has "+stream, func() bool {
				return n.edge.Live(media.StreamID{Broadcast: "cup", Stream: stream}) != nil
			})
		}
	}
	return sender
}

// watch returns a viewer that is getting frames.
func (c *cluster) watch(door *Node, path string) *client.Viewer {
	c.Helper()
	ctx, cancel := context.WithTimeout(c.Context(), ample)
	defer cancel()
	viewer, err := client.Watch(ctx, door.self.URL+path, client.WatchOptions{Token: c.token(token.Watch, "cup"), Wait: c.patient})
	if err != nil {
		c.Fatal(err)
	}
	c.Cleanup(viewer.Close)
	c.play(viewer, 0)
	return viewer
}

// play reads frames until one comes after the given time.
func (c *cluster) play(viewer *client.Viewer, d time.Duration) {
	c.Helper()
	ctx, cancel := context.WithTimeout(c.Context(), d+ample)
	defer cancel()
	for until := time.Now().Add(d); ; {
		if _, err := viewer.Next(ctx); err != nil {
			c.Fatalf("no frame: %v", err)
		}
		if time.Now().After(until) {
			return
		}
	}
}

type response struct {
	status int
	header http.Header
	body   string
	reason signal.Reason
}

// do makes a request. The headers are names and values in turn.
func (c *cluster) do(method, url, body string, headers ...string) response {
	c.Helper()
	request := testkit.Must(http.NewRequestWithContext(c.Context(), method, url, strings.NewReader(body)))
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	request.Host = request.Header.Get("Host")
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		c.Fatal(err)
	}
	defer reply.Body.Close()
	r := response{status: reply.StatusCode, header: reply.Header, body: string(testkit.Must(io.ReadAll(reply.Body)))}
	var problem signal.Problem
	if reply.Header.Get("Content-Type") == "application/problem+json" && json.Unmarshal([]byte(r.body), &problem) == nil {
		r.reason = problem.Reason
	}
	return r
}

// expect fails the test unless the response has the status and the reason.
func (c *cluster) expect(r response, status int, reason signal.Reason) response {
	c.Helper()
	if r.status != status || r.reason != reason {
		c.Fatalf("got %d %.200s, want %d %s", r.status, r.body, status, reason)
	}
	return r
}

var (
	viewerIdentity = testkit.Must(transport.NewIdentity())
	viewerLines    = slices.Repeat([]dial.Line{{
		Formats: []dial.Format{{Name: "H264", Parameters: "packetization-mode=1;profile-level-id=42e01f", PayloadType: 96}},
	}}, 2)
	// viewerOffer has two video lines, and belongs to a viewer that never connects.
	viewerOffer = dial.NewLocal(viewerIdentity).Offer(viewerLines)
)

// offer posts viewerOffer with a good token.
func (c *cluster) offer(door *Node, path string) response {
	c.Helper()
	return c.do(http.MethodPost, door.self.URL+path, viewerOffer,
		"Content-Type", "application/sdp", "Authorization", "Bearer "+c.token(token.Watch, token.AnyBroadcast))
}

func (n *Node) adminURL() string { return fmt.Sprintf("http://127.0.0.1:%d", n.plan.admin.Port()) }
