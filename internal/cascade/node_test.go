package cascade

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/cascade/election"
	"spillway.example/spillway/internal/cascade/hop"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/internal/rtc/udp"
	"spillway.example/spillway/internal/sim/virtual"
)

var (
	game     = media.StreamID{Broadcast: "cup", Stream: "game"}
	loopback = netip.MustParseAddrPort("127.0.0.1:0")
)

// recorder is a sink that keeps what it is given.
type recorder struct {
	mu     sync.Mutex
	frames []*media.Frame
	ended  bool
}

func (r *recorder) Begin(media.StreamID) {}

func (r *recorder) Frame(_ mono.Time, _ media.StreamID, frame *media.Frame) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.frames = append(r.frames, frame)
}

func (r *recorder) End(media.StreamID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.ended = true
}

func (r *recorder) seen() (frames []*media.Frame, ended bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.frames), r.ended
}

func keysOf(secret string) Keys {
	return Keys{
		Current: func() []byte { return []byte("key") },
		Lookup: func(name []byte) ([]byte, error) {
			if string(name) != "key" {
				return nil, errors.New("unknown key")
			}
			return []byte(secret), nil
		},
	}
}

func (n *Node) peer() Peer { return Peer{Name: n.config.Name, Tier: n.config.Tier, Addr: n.Addr()} }

func TestMain(m *testing.M) { virtual.Main(m) }

// start runs a node under the given parents until the test ends.
func start(t testing.TB, config Config, parents ...*Node) *Node {
	t.Helper()
	var peers []Peer
	for _, p := range parents {
		peers = append(peers, p.peer())
	}
	if config.Parents == nil {
		config.Parents = func() []Peer { return peers }
	}
	config.Load = func() signal.Load { return signal.Load{Seats: 10, Viewers: 3} }
	config.Host, config.Log = cmp.Or(config.Host, virtual.Host()), slog.New(slog.DiscardHandler)
	if !config.Listen.IsValid() {
		config.Listen = loopback
	}
	if config.Keys.Lookup == nil {
		config.Keys = keysOf(t.Name()) // a child goes on dialling a closed port, which another test may be given
	}
	n, err := Start(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { n.Close() })
	return n
}

// patience is how long a condition may take on a busy machine.
const patience = 15 * time.Second

// source publishes one layer of numbered frames, of which the first is the only keyframe.
type source struct {
	*Publication
	sent []*media.Frame
}

func publish(t testing.TB, origin *Node) *source {
	t.Helper()
	p, err := origin.Publish(game, signal.Rank{})
	if err != nil {
		t.Fatal(err)
	}
	attend(t, p)
	return &source{Publication: p}
}

// attend polls a publication as its origin would, until the test ends.
func attend(t testing.TB, p *Publication) {
	var polling sync.WaitGroup
	t.Cleanup(polling.Wait)
	polling.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(5 * time.Millisecond) {
			p.Poll(election.Sending{})
		}
	})
}

func (s *source) send(frames int) {
	for range frames {
		i := len(s.sent)
		frame := &media.Frame{Codec: media.H264, Position: media.Position(i) * 1500, Key: i == 0}
		for j := range 1 + i%7 {
			frame.Payloads = append(frame.Payloads, bytes.Repeat([]byte{byte(i), byte(j)}, media.MaxPayload/2-j))
		}
		s.sent = append(s.sent, frame)
		s.Deliver(frame, mono.Now())
	}
}

// reaches waits for the sink to have all that was sent, and nothing else.
func (s *source) reaches(t *testing.T, sink *recorder) {
	t.Helper()
	testkit.Eventually(t, patience, "every frame has arrived", func() bool { frames, _ := sink.seen(); return len(frames) >= len(s.sent) })
	frames, _ := sink.seen()
	if !slices.EqualFunc(frames, s.sent, func(a, b *media.Frame) bool {
		return a.Position == b.Position && a.Key == b.Key && slices.EqualFunc(a.Payloads, b.Payloads, bytes.Equal)
	}) {
		t.Fatal("the sink's frames differ from those sent")
	}
}

func TestThreeTiers(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		origin := start(t, Config{Name: "origin", Tier: Origin})
		relay := start(t, Config{Name: "relay", Tier: Relay}, origin)
		s := publish(t, origin)
		s.send(100)
		testkit.Eventually(t, patience, "the relay has the stream", func() bool { return len(relay.Streams()) == 1 })

		var sink recorder
		edge := start(t, Config{Name: "edge", Tier: Edge, Sink: &sink}, relay)
		testkit.Eventually(t, patience, "the edge is ready", edge.Ready)
		if frames, _ := sink.seen(); len(frames) != 100 {
			t.Fatalf("the edge was ready with %d of the group's 100 frames", len(frames))
		}
		s.send(100)
		s.reaches(t, &sink)

		wanted := func() uint8 { return s.Poll(election.Sending{}).Wanted }
		sendKeyframe := func(layer media.TrackID) {
			frame := &media.Frame{Track: layer, Codec: media.H264, Position: media.Position(len(s.sent)) * 1500, Key: true, Payloads: [][]byte{{1}}}
			s.sent = append(s.sent, frame)
			s.Deliver(frame, mono.Now())
		}
		for layer := media.TrackID(1); layer < media.VideoTracks; layer++ {
			sendKeyframe(layer) // a layer is wanted until it has had one
		}
		s.reaches(t, &sink)
		if mask := wanted(); mask != 0 {
			t.Fatalf("layers %b are wanted before anyone has asked", mask)
		}
		for layer := range media.TrackID(media.VideoTracks) {
			edge.RequestKeyframe(game, layer)
			testkit.Eventually(t, patience, "the want of that layer alone reaches the origin", func() bool { return wanted() == 1<<layer })
			sendKeyframe(layer)
			s.reaches(t, &sink)
			testkit.Eventually(t, patience, "its keyframe ends the want", func() bool { return wanted() == 0 })
		}
		testkit.Eventually(t, patience, "the origin knows the edge's load", func() bool {
			edges := origin.Edges()
			return len(edges) == 1 && edges[0].Name == "edge" && edges[0].Viewers == 3
		})
		s.End()
		testkit.Eventually(t, patience, "the stream ends", func() bool { _, ended := sink.seen(); return ended })
	})
}

// Fed by the first origin alone, the edge would be ready and tell viewers that the other's streams are not live.
func TestAColdNodeIsNotReadyByAListThatIsStillComingIn(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		idle, busy := start(t, Config{Name: "idle", Tier: Origin}), start(t, Config{Name: "busy", Tier: Origin})
		s := publish(t, busy)
		s.send(10)
		var sink recorder
		var joined atomic.Bool
		edge := start(t, Config{
			Name: "edge", Tier: Edge, Sink: &sink, Standing: func() Standing { return Standing{Joining: !joined.Load()} },
			Parents: func() []Peer {
				if joined.Load() {
					return []Peer{busy.peer(), idle.peer()}
				}
				return []Peer{idle.peer()}
			},
		})
		testkit.Eventually(t, patience, "the first origin answers", func() bool {
			return slices.ContainsFunc(edge.Stats().Parents, func(l hop.Stats) bool { return l.State == status.Active })
		})
		if edge.FedAt() != 0 || edge.Doubt(game) == nil {
			t.Error("the edge takes one origin for the fleet")
		}
		joined.Store(true)
		s.reaches(t, &sink)
	})
}

func TestEdgeOutlivesEveryRelay(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		origin := start(t, Config{Name: "origin", Tier: Origin})
		parents := []*Node{origin}
		for i := range 2 {
			parents = append(parents, start(t, Config{Name: fmt.Sprint("relay-", i), Tier: Relay}, origin))
		}
		var sink recorder
		start(t, Config{Name: "edge", Tier: Edge, Sink: &sink}, parents...)
		s := publish(t, origin)
		for _, relay := range parents[1:] {
			s.send(50)
			s.reaches(t, &sink)
			relay.Close()
		}
		s.send(50)
		s.reaches(t, &sink)
	})
}

func TestRestartAtTheSameAddress(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		origin := start(t, Config{Name: "origin", Tier: Origin})
		edge := start(t, Config{Name: "edge", Tier: Edge, Sink: new(recorder)}, origin)
		testkit.Eventually(t, patience, "the edge is ready", edge.Ready)
		edge.Close()
		origin.Close()

		origin = start(t, Config{Name: "origin", Tier: Origin, Listen: origin.Addr()})
		var sink recorder
		start(t, Config{Name: "edge", Tier: Edge, Sink: &sink, Listen: edge.Addr()}, origin)
		s := publish(t, origin)
		s.send(10)
		s.reaches(t, &sink)
	})
}

func TestWrongSecretGetsNothing(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		origin := start(t, Config{Name: "origin", Tier: Origin})
		s := publish(t, origin)
		s.send(10)
		var denied, allowed recorder
		stranger := start(t, Config{Name: "stranger", Tier: Edge, Sink: &denied, Keys: keysOf("a guess")}, origin)
		start(t, Config{Name: "edge", Tier: Edge, Sink: &allowed}, origin)
		s.reaches(t, &allowed)
		time.Sleep(500 * time.Millisecond)

		if frames, _ := denied.seen(); len(frames) > 0 || stranger.Ready() {
			t.Errorf("the stranger got %d frames; ready: %v", len(frames), stranger.Ready())
		}
		for _, child := range origin.Stats().Children {
			if child.Name != "edge" {
				t.Errorf("the origin took %q as a child", child.Name)
			}
		}
	})
}

func TestAnEdgeIsFedWhileShardsPumpItAndAfterTheyStop(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		origin, sink := start(t, Config{Name: "origin", Tier: Origin}), &recorder{}
		edge := start(t, Config{Name: "edge", Tier: Edge, Sink: sink}, origin)
		s := publish(t, origin)
		pumping, stop := context.WithCancel(t.Context())
		var shards sync.WaitGroup
		for range 3 {
			shards.Go(func() {
				for ; pumping.Err() == nil; time.Sleep(time.Millisecond) {
					edge.Pump()
				}
			})
		}
		for range 20 {
			s.send(10)
			s.reaches(t, sink)
		}
		stop()
		shards.Wait()
		s.send(10)
		s.reaches(t, sink)
	})
}

func TestPumpDoesNothingWhileAnotherHasTheTurn(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		edge := start(t, Config{Name: "edge", Tier: Edge, Sink: &recorder{}})
		edge.locked(func(mono.Time) {
			edge.socket.WriteTo([]byte("stray"), udp.Path{Peer: edge.Addr()})
			time.Sleep(2 * pumpEvery)
			if edge.Pump(); edge.socket.Read(func(udp.Path, []byte) {}) != 1 {
				t.Error("it has read the socket")
			}
		})
	})
}

// It needs a real socket: a simulated one never returns a short batch while more is waiting.
func TestOneStepTakesManyDatagramsThatCameSingly(t *testing.T) {
	t.Parallel()
	edge := start(t, Config{Name: "edge", Tier: Edge, Sink: &recorder{}})
	edge.locked(func(now mono.Time) {
		for range udp.ReadBatch {
			edge.socket.WriteTo([]byte("stray"), udp.Path{Peer: edge.Addr()})
		}
		time.Sleep(20 * time.Millisecond) // not every system's loopback delivers at once
		edge.step(now, false)
		if left := edge.socket.Read(func(udp.Path, []byte) {}); left > 0 {
			t.Errorf("%d datagrams or more are left", left)
		}
	})
}
