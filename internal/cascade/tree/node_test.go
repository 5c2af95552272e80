package tree

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/catalog"
	"spillway.example/spillway/internal/cascade/election"
	"spillway.example/spillway/internal/cascade/feed"
	"spillway.example/spillway/internal/cascade/health"
	"spillway.example/spillway/internal/cascade/hop"
	"spillway.example/spillway/internal/cascade/splice"
	"spillway.example/spillway/internal/cascade/topology"
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/control/protocol"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
)

// These tests face one node. Package treesim has those of whole fleets.

var game = media.StreamID{Broadcast: "cup", Stream: "game"}

// bench is a node, and all that it has sent and logged.
type bench struct {
	Node
	core   *core
	origin *Origin // the same, if it is one
	links  hop.LinkID
	sent   [][]byte
	logged strings.Builder
}

func (b *bench) Dial(topology.Peer) hop.LinkID                 { b.links++; return b.links }
func (b *bench) Send(_ hop.LinkID, message []byte)             { b.sent = append(b.sent, bytes.Clone(message)) }
func (b *bench) Close(hop.LinkID)                              {}
func (b *bench) Begin(media.StreamID)                          {}
func (b *bench) End(media.StreamID)                            {}
func (b *bench) Frame(mono.Time, media.StreamID, *media.Frame) {}

func (b *bench) SetLossy(hop.LinkID, bool) {}

func (b *bench) Push(_ hop.LinkID, messages [][]byte) { b.sent = append(b.sent, messages...) }

// newBench returns a node whose link 1 leads to an origin, unless it is one, and whose link 2 leads to a child.
func newBench(tier topology.Tier) *bench { return namedBench(tier.String(), tier) }

func namedBench(name string, tier topology.Tier) *bench {
	b := new(bench)
	b.Node = New(Config{
		Self: topology.Peer{Name: name, Tier: tier}, Network: b, Sink: b,
		Random: rand.New(rand.NewPCG(1, 1)), Log: slog.New(slog.NewTextHandler(&b.logged, nil)),
	})
	switch node := b.Node.(type) {
	case *Origin:
		b.core, b.origin = &node.core, node
	case *Relay:
		b.core = &node.core
	case *Edge:
		b.core = &node.core
	}
	b.SetPeers(mono.Start, []topology.Peer{{Name: "origin", Tier: topology.Origin}})
	b.Tick(mono.Start)
	b.Connected(mono.Start, 1)
	b.Connected(mono.Start, 2)
	b.sent = nil
	return b
}

// publish makes a sender's first offer.
func (b *bench) publish(now mono.Time, stream media.StreamID) (*election.Sender, error) {
	return b.origin.Publish(now, time.Time{}, stream, signal.Rank{}, signal.Past{})
}

// start begins a publication at position media.Second, without a sender or an election.
func (b *bench) start(now mono.Time) *feed.Feed {
	span := catalog.Span{Epoch: wire.Epoch{Number: 1, Origin: "origin", Publication: 7}, StartedAt: now, FrameAt: now}
	return b.core.feeds.Begin(now, b.core.feeds.Catalog.Of(game), span, splice.Source{}, splice.Joint{Start: media.Second})
}

// bid returns the bid of the origin's only sender.
func (b *bench) bid(now mono.Time) (bid wire.Bid) {
	for _, claim := range b.origin.senders.Claims(now) {
		bid = claim.Bid
	}
	return bid
}

func encode(message wire.Message) (data []byte) {
	new(wire.Encoder).Encode(message, func(encoded []byte) { data = encoded })
	return data
}

func TestVersionMismatchIsNamedOnBothSides(t *testing.T) {
	parent, child := newBench(topology.Origin), newBench(topology.Relay)
	later := wire.Encoder{Protocol: protocol.NewAgreement(protocol.Range{Oldest: 90, Newest: 91})}
	later.Encode(&wire.Hello{Name: "newcomer"}, func(data []byte) { parent.Receive(mono.Start, 2, data) })
	child.Receive(mono.Start, 1, parent.sent[0])
	reason := fmt.Sprintf("speaks versions 90-91 and the other %v", protocol.ThisRelease())
	for log, peer := range map[string]string{parent.logged.String(): "child=newcomer", child.logged.String(): "parent=origin"} {
		if !strings.Contains(log, reason) || !strings.Contains(log, peer) {
			t.Errorf("the log lacks the reason or %s: %s", peer, log)
		}
	}
	if child.Tick(mono.Start.Add(time.Second)); child.links != 1 {
		t.Error("the child dialled again at once")
	}
}

// A parent checks for itself, so that not even a stale address can close a loop.
func TestOfTwoRelaysOnlyOneFeedsTheOther(t *testing.T) {
	feeds := func(parent, child string) int {
		relay := namedBench(parent, topology.Relay)
		relay.Receive(mono.Start, 2, relay.hello(wire.Hello{Name: child, Tier: uint8(topology.Relay)}))
		return len(relay.Stats(mono.Start).Children)
	}
	if links := feeds("a", "b") + feeds("b", "a") + feeds("a", "a"); links != 1 {
		t.Errorf("%d links were accepted", links)
	}
}

func TestSendersAreLimited(t *testing.T) {
	origin := newBench(topology.Origin)
	key := func() *media.Frame { return &media.Frame{Codec: media.H264, Key: true, Payloads: [][]byte{{1}}} }
	now := mono.Start
	origin.Receive(now, 2, origin.hello(wire.Hello{Name: "edge", Tier: uint8(topology.Edge)}))
	for range time.Second / hop.BeatInterval { // an origin puts nothing on air until a child has told it what is
		now = now.Add(hop.BeatInterval)
		origin.Receive(now, 2, encode(&wire.Report{Clock: now, Fed: true}))
		origin.Tick(now)
	}
	var last *election.Sender
	for i := range election.MaxSenders {
		last, _ = origin.publish(now, media.StreamID{Stream: fmt.Sprint(i)})
		last.Name(fmt.Sprint("session-", i))
		last.Deliver(now, time.Now(), key(), now)
	}
	stream := media.StreamID{Stream: fmt.Sprint(election.MaxSenders - 1)}
	position := func() media.Position { return origin.core.feeds.Of(origin.core.feeds.Catalog.Find(stream)).Position }
	began := position()
	_, err := origin.publish(now, game)
	if refusal, ok := errors.AsType[*signal.Refusal](err); !ok || refusal.Reason != signal.Full {
		t.Fatalf("one sender too many got %v", err)
	}
	now = now.Add(time.Millisecond)
	again, err := origin.origin.Publish(now, time.Time{}, stream, signal.Rank{}, signal.Past{Session: fmt.Sprint("session-", election.MaxSenders-1)})
	if err != nil || last.Superseded() {
		t.Fatalf("a sender that came back got %v; its old publication is superseded too early: %v", err, last.Superseded())
	}
	again.Deliver(now, time.Unix(0, 0), key(), now) // by a clock that has gone back
	if !again.Airing() || !last.Superseded() || again.Superseded() {
		t.Fatal("the new publication did not take over")
	}
	if position() <= began {
		t.Errorf("its timeline starts at %v, and the old one had reached %v", position(), began)
	}
}

func TestCacheIsBounded(t *testing.T) {
	for name, c := range map[string]struct{ bytesPerSecond, limit int }{
		"by time when the group is too long": {1 << 20, 4 << 20},
		"by size when the stream is too fat": {16 << 20, feed.MaxLogBytes},
	} {
		t.Run(name, func(t *testing.T) {
			origin := newBench(topology.Origin)
			f := origin.start(mono.Start)
			frame := media.Frame{Key: true, Position: media.Second}
			for range c.bytesPerSecond / 10 / media.MaxPayload {
				frame.Payloads = append(frame.Payloads, make([]byte, media.MaxPayload))
			}
			now := mono.Start
			for range 140 {
				origin.core.feeds.Append(now, now, f, &frame)
				origin.Tick(now)
				now, frame.Position, frame.Key = now.Add(time.Second/10), frame.Position+media.Second/10, false
			}
			if cached := origin.Streams()[0].CachedBytes; cached > c.limit || cached < c.limit/2 {
				t.Errorf("%d bytes are cached", cached)
			}
		})
	}
}

func TestMemoryIsBounded(t *testing.T) {
	origin := newBench(topology.Origin)
	origin.start(mono.Start)
	origin.Receive(mono.Start, 2, origin.hello(wire.Hello{Tier: uint8(topology.Relay)}))
	for i := range 3 * catalog.MaxRecords {
		heard := wire.Heard{Stream: media.StreamID{Stream: fmt.Sprint(i)}, Position: 1}
		origin.Receive(mono.Start.Add(time.Duration(i)), 2, encode(&wire.Report{Heard: []wire.Heard{heard}}))
	}
	if kept := len(origin.core.feeds.Catalog.Records()); kept != catalog.MaxRecords || origin.core.feeds.Catalog.Find(game) == nil {
		t.Errorf("%d streams are remembered; the live one: %v", kept, origin.core.feeds.Catalog.Find(game) != nil)
	}
}

// FuzzReceive checks that no messages from a parent or a child can crash or hang a node, or make it send nonsense.
func FuzzReceive(f *testing.F) {
	offer := wire.Offer{Heard: wire.Heard{Stream: game, Epoch: wire.Epoch{Number: 1, Publication: 7}}, Oldest: 1, Seed: 1, End: 3}
	chunks := wire.Cut(7, 1, &media.Frame{Key: true, Position: media.Second, Payloads: [][]byte{{1}, {2}}})
	beat := encode(&wire.Beat{Echo: mono.Start, Offers: []wire.Offer{offer}})
	report := encode(&wire.Report{Active: true, KeyframeRequests: []wire.KeyframeRequest{{Publication: 7, From: 3}}, Heard: []wire.Heard{offer.Heard}})
	request := encode(&wire.Request{Publication: 7, Ranges: []wire.Range{{From: 1, To: 9}}})
	f.Add(beat, chunks[0].Encoded(), chunks[1].Encoded(), beat, report)
	f.Add(beat, chunks[1].Encoded(), chunks[0].Encoded(), report, request)
	f.Fuzz(func(t *testing.T, a, b, c, d, e []byte) {
		for _, tier := range []topology.Tier{topology.Relay, topology.Edge} {
			node, now := newBench(tier), mono.Start
			node.Receive(now, 2, node.hello(wire.Hello{Tier: uint8(topology.Edge)}))
			for _, data := range [][]byte{a, b, c, d, e} {
				node.Receive(now, 1, data)
				node.Receive(now, 2, data)
				now = node.Tick(now)
			}
			for _, data := range node.sent {
				if _, err := wire.Parse(data); err != nil {
					t.Fatalf("the %s sent %x: %v", tier, data, err)
				}
			}
		}
	})
}

// attend has children speak to the node until the given time.
func (b *bench) attend(until time.Duration, children map[hop.LinkID]string) (now mono.Time) {
	for now = b.core.clock.tickedAt; now < mono.Start.Add(until); {
		now = now.Add(hop.BeatInterval)
		for link, name := range children {
			b.Receive(now, link, b.hello(wire.Hello{Name: name, Tier: uint8(topology.Edge), Clock: now}))
			b.Receive(now, link, encode(&wire.Report{Clock: now, Active: true}))
		}
		b.Tick(now)
	}
	return now
}

// A child that hears of chunks before they come asks for them all, if they are 10 ms late.
func TestChunksGoBeforeTheBeatThatCountsThem(t *testing.T) {
	origin := newBench(topology.Origin)
	f := origin.start(mono.Start)
	now := origin.attend(time.Second, map[hop.LinkID]string{2: "edge"})
	origin.core.feeds.Append(now, now, f, &media.Frame{Codec: media.H264, Key: true, Position: media.Second, Payloads: [][]byte{{1}}})
	origin.sent = nil
	origin.Tick(now.Add(hop.BeatInterval))
	first, _ := wire.Parse(origin.sent[0])
	if _, isChunk := first.(*wire.Chunk); !isChunk || len(origin.sent) != 2 {
		t.Errorf("the first of %d messages is %T", len(origin.sent), first)
	}
}

func TestAnAnnouncementCountsNoChunkThatFollowsIt(t *testing.T) {
	origin := newBench(topology.Origin)
	now := origin.attend(time.Second, map[hop.LinkID]string{2: "edge"})
	f := origin.start(now)
	origin.core.feeds.Append(now, now, f, &media.Frame{Codec: media.H264, Key: true, Position: media.Second, Payloads: [][]byte{{1}, {2}}})
	origin.sent = nil
	origin.Tick(now)

	edge := newBench(topology.Edge)
	announcement, _ := wire.Parse(origin.sent[0])
	announcement.(*wire.Beat).Echo = mono.Start
	edge.Receive(mono.Start, 1, encode(announcement))
	edge.Tick(mono.Start)
	late := mono.Start.Add(2 * hop.ReorderWait)
	edge.Tick(late)
	for _, chunk := range origin.sent[1:] {
		edge.Receive(late, 1, chunk)
	}
	if got := edge.core.port.Counters; got.RepairsAsked != 0 || got.ChunksReceived != 2 {
		t.Errorf("the edge asked for %d chunks, and got %d", got.RepairsAsked, got.ChunksReceived)
	}
}

func TestCopiesOfARequestAreAnsweredOnce(t *testing.T) {
	origin := newBench(topology.Origin)
	f := origin.start(mono.Start)
	now := origin.attend(time.Second, map[hop.LinkID]string{2: "edge"})
	origin.core.feeds.Append(now, now, f, &media.Frame{Codec: media.H264, Key: true, Position: media.Second, Payloads: [][]byte{{1}}})
	request := encode(&wire.Request{Publication: f.ID, Ranges: []wire.Range{{From: feed.FirstChunk, To: feed.FirstChunk + 1}}})
	for _, at := range []mono.Time{now, now.Add(2 * hop.ReorderWait)} { // the soonest that a child asks again
		origin.sent = nil
		for range 8 {
			origin.Receive(at, 2, request)
		}
		if len(origin.sent) != 1 {
			t.Errorf("%d answers", len(origin.sent))
		}
	}
}

// besideAnEdge returns an origin that has had two children for a second, and the edge in its own process.
func besideAnEdge() (origin *bench, now mono.Time, own map[hop.LinkID]string) {
	origin = newBench(topology.Origin)
	origin.SetPeers(mono.Start, []topology.Peer{{Name: "rival", Tier: topology.Origin}})
	origin.Connected(mono.Start, 3)
	origin.Connected(mono.Start, 4)
	now = origin.attend(time.Second, map[hop.LinkID]string{2: origin.core.self.Name, 3: "edge-1", 4: "edge-2"})
	return origin, now, map[hop.LinkID]string{2: origin.core.self.Name}
}

func TestAPauseDoesNotMakeAnOriginForgetThatItIsCutOff(t *testing.T) {
	for pausedAt := time.Second + 2*hop.Pause; pausedAt < 5*time.Second; pausedAt += hop.Pause {
		origin, _, own := besideAnEdge()
		woke := origin.attend(pausedAt, own).Add(2 * hop.Pause)
		knew, fedAt := !origin.Ready(origin.core.clock.tickedAt), origin.FedAt()
		if origin.Tick(woke); knew && origin.FedAt() != fedAt {
			t.Errorf("paused at %v, it tells its edge that it is fed", pausedAt)
		}
		if now := origin.attend(woke.Sub(mono.Start)+health.CutOffAfter+hop.BeatInterval, own); origin.Ready(now) {
			t.Errorf("paused at %v, it takes itself for ready", pausedAt)
		}
	}
}

func TestOriginBesideAnEdgeNoticesThatItIsCutOff(t *testing.T) {
	origin, cutAt, own := besideAnEdge()
	if now := origin.attend(3*time.Second, own); origin.Ready(now) || origin.FedAt().Sub(cutAt) > hop.Pause {
		t.Errorf("2 s after the cut: ready %v, and fed for %v of them", origin.Ready(now), origin.FedAt().Sub(cutAt))
	}
	if now := origin.attend(5*time.Second, own); origin.Ready(now) {
		t.Error("it is ready again, though no sender has come back")
	}
	p, err := origin.publish(mono.Start, game)
	if now := origin.attend(6*time.Second, own); err != nil || !origin.Ready(now) {
		t.Fatalf("what may be the last node alive does not serve a sender that comes back: %v", err)
	}
	p.End(mono.Start.Add(6 * time.Second))
	if now := origin.attend(7*time.Second, own); origin.Ready(now) {
		t.Error("it stays ready once the sender has left")
	}
}

func TestPublicationKnowsOfAPauseBeforeAndAfterTheNodeDoes(t *testing.T) {
	origin := newBench(topology.Origin)
	p, _ := origin.publish(mono.Start, game)
	woke := mono.Start.Add(time.Second)
	before := p.Paused(woke)
	if origin.Tick(woke); before != time.Second || p.Paused(woke) != time.Second {
		t.Errorf("a pause of 1 s was reported as %v and %v", before, p.Paused(woke))
	}
}

func TestChildrenThatSayGoodbyeTogetherAreNoSignOfACut(t *testing.T) {
	origin, now, own := besideAnEdge()
	origin.Receive(now, 3, encode(&wire.Goodbye{}))
	origin.Receive(now, 4, encode(&wire.Goodbye{}))
	if now := origin.attend(3*time.Second, own); !origin.Ready(now) {
		t.Error("it takes itself for cut off")
	}
}

func TestASenderThatLostItsFirstKeyframeIsAsked(t *testing.T) {
	for _, askable := range []bool{true, false} {
		origin := newBench(topology.Origin)
		p, _ := origin.publish(mono.Start, game)
		origin.Receive(mono.Start, 2, origin.hello(wire.Hello{Name: "edge", Tier: uint8(topology.Edge)}))
		var orders election.Orders
		now := mono.Start
		for range 3 * time.Second / hop.BeatInterval {
			now = now.Add(hop.BeatInterval)
			origin.Receive(now, 2, encode(&wire.Report{Clock: now, Fed: true, OnAir: []wire.OnAir{{Heard: wire.Heard{Stream: game}, Bid: origin.bid(now)}}}))
			origin.Tick(now)
			orders = p.Poll(now, time.Now(), election.Sending{HeardAt: now, Askable: askable})
		}
		if orders.Wanted == 0 || !orders.MayAsk {
			t.Errorf("askable %v: its orders are %+v", askable, orders)
		}
	}
}

// hello is a child's greeting to this node.
func (b *bench) hello(from wire.Hello) []byte {
	from.Parent, from.ParentTier = b.core.self.Name, uint8(b.core.self.Tier)
	return encode(&from)
}

// It would take the turn at asking from a sender whose keyframe can go on air.
func TestASenderThatIsBehindMakesNoBid(t *testing.T) {
	for _, behind := range []bool{false, true} {
		origin, now := newBench(topology.Origin), mono.Start
		p, _ := origin.publish(now, game)
		origin.Receive(now, 2, origin.hello(wire.Hello{Name: "edge", Tier: uint8(topology.Edge)}))
		for range 3 * time.Second / hop.BeatInterval {
			now = now.Add(hop.BeatInterval)
			origin.Receive(now, 2, encode(&wire.Report{Clock: now, Fed: true}))
			origin.Tick(now)
			p.Poll(now, time.Now(), election.Sending{HeardAt: now, Askable: true, Behind: behind})
		}
		if bids := origin.bid(now).Session != 0; bids == behind {
			t.Errorf("behind: %t; it bids: %t", behind, bids)
		}
	}
}
