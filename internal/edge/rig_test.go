package edge

import (
	"bytes"
	"cmp"
	"log/slog"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/control/admission"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/rtc/transport"
	"spillway.example/spillway/internal/sim/virtual"
)

var (
	game     = media.StreamID{Broadcast: "cup", Stream: "game"}
	identity = testkit.Must(transport.NewIdentity())
	h264Line = dial.Line{
		Formats:    []dial.Format{{Name: "H264", Parameters: "packetization-mode=1;profile-level-id=42e01f", PayloadType: 102, RTX: 103}},
		Extensions: []string{dial.TransportCCURI},
	}
)

const ms = time.Millisecond

// The sender's own times and limits, as a viewer sees them.
const (
	firstRepairs, repairsPerPacket = 64, 0.35
	heartbeatAfter, lullAfter      = 150 * ms, 250 * ms
	secondOpinion, tailWait        = 150 * ms, 500 * ms
	frozenAfter, planEvery         = 1500 * ms, 150 * ms
)

// So many viewers in a row must be lost for an edge to doubt its reach, which it then does for so long.
const lostInARow, doubtFor = 5, 6 * time.Second

// patience is how long a condition may take on a busy machine.
const patience = 20 * time.Second

// rig is an edge, and the cascade above it.
type rig struct {
	lacked atomic.Value // the name of a stream that only other edges get
	*Edge
	unfed    atomic.Bool
	hunger   atomic.Int64 // how long ago it was fed, if it is not unfed
	cutAt    atomic.Int64 // when its feed stopped, if it has
	wanted   atomic.Int64
	position media.Position
}

func TestMain(m *testing.M) { virtual.Main(m) }

// newRig belongs inside virtual.Test: an edge acts on silences, and a stalled machine makes some.
func newRig(t testing.TB, seats int) *rig {
	endpoint := testkit.Must(transport.Listen(transport.Config{Addr: netip.MustParseAddrPort("127.0.0.1:0"), Shards: 2, Host: virtual.Host()}))
	r := &rig{Edge: New(Config{Endpoint: endpoint, Seats: seats, Joins: admission.NewQueue(virtual.Host(), func() bool { return false }), Log: slog.New(slog.DiscardHandler)})}
	t.Cleanup(func() { endpoint.Close(); r.Close() })
	r.Attach(r)
	r.Begin(game)
	r.play(true)
	return r
}

func (r *rig) RequestKeyframe(media.StreamID, media.TrackID) { r.wanted.Add(1) }

func (r *rig) LackedSince(id media.StreamID) (mono.Time, bool) {
	return mono.Now().Add(-time.Minute), r.lacked.Load() == id.Stream
}

func (r *rig) FedAt() mono.Time {
	if r.unfed.Load() {
		return 0
	}
	return cmp.Or(mono.Time(r.cutAt.Load()), mono.Now().Add(-time.Duration(r.hunger.Load())))
}

// play adds a frame of two packets, whose bytes say whether it is a keyframe.
func (r *rig) play(key bool) {
	payload := []byte("delta")
	if key {
		payload = []byte("key")
	}
	r.position += media.Second / 30
	r.Frame(mono.Now(), game, &media.Frame{Codec: media.H264, Key: key, Position: r.position, Payloads: [][]byte{payload, payload}})
}

// markConnected has the edge count every granted offer as connected.
func (r *rig) markConnected() {
	for _, v := range r.roster.all() {
		v.seating.connected.Store(true)
		r.roster.confirm(v)
	}
}

func request(offer string, streams ...string) signal.WatchRequest {
	request := signal.WatchRequest{Broadcast: game.Broadcast, Offer: offer}
	for _, stream := range streams {
		request.Streams = append(request.Streams, signal.Subscription{Stream: stream})
	}
	return request
}

// testViewer is a viewer that records the wire and says only what a test tells it to.
type testViewer struct {
	loop    *dial.Loop
	peer    *dial.Peer
	source  dial.Source
	packets []rtp.Packet
	reports int
	failure error
}

// join returns a viewer that has had the first keyframe.
func (r *rig) join(t testing.TB) *testViewer {
	g := r.seat(t, nil)
	g.await(t, 2)
	return g
}

// seat returns a viewer that wants what follows a timestamp, if one is given.
func (r *rig) seat(t testing.TB, after *uint32) *testViewer {
	return r.seatWith(t, after, "game", h264Line)
}

func (r *rig) seatWith(t testing.TB, after *uint32, stream string, lines ...dial.Line) *testViewer {
	local := dial.NewLocal(identity)
	asked := request(local.Offer(lines), stream)
	asked.Streams[0].After = after
	return connect(t, local, testkit.Must(r.Watch(asked)))
}

func connect(t testing.TB, local dial.Local, grant signal.Grant) *testViewer {
	answer := testkit.Must(dial.ParseAnswer(grant.Answer))
	g := &testViewer{source: answer.Lines[0].Source}
	g.loop = dial.NewLoop(func(now mono.Time) mono.Time { return g.peer.Tick(now) })
	g.loop.Do(func(now mono.Time) { g.peer = dial.NewPeer(now, local, answer, dial.Options{}, g.loop.Wire(g), g) })
	t.Cleanup(func() { g.loop.Do(func(mono.Time) { g.peer.Close() }) })
	return g
}

func (g *testViewer) Connected(mono.Time)           {}
func (g *testViewer) RTCP(mono.Time, []byte)        { g.reports++ }
func (g *testViewer) Failed(_ mono.Time, err error) { g.failure = err }

func (g *testViewer) RTP(_ mono.Time, header *rtp.Header, payload []byte) {
	g.packets = append(g.packets, rtp.Packet{Header: header.Clone(), Payload: bytes.Clone(payload)})
}

func (g *testViewer) Receive(now mono.Time, from transport.Candidate, datagram []byte) {
	g.peer.Receive(now, from, datagram)
}

// seen returns a snapshot of what has come.
func (g *testViewer) seen() (snapshot testViewer) {
	g.loop.Do(func(mono.Time) { snapshot = *g })
	return snapshot
}

func (g *testViewer) await(t testing.TB, packets int) []rtp.Packet {
	t.Helper()
	testkit.Eventually(t, patience, "the packets have come", func() bool { return len(g.seen().packets) >= packets })
	return g.seen().packets
}

func (g *testViewer) say(packets ...rtcp.Packet) { g.write(testkit.Must(rtcp.Marshal(packets))) }

func (g *testViewer) write(compound []byte) {
	g.loop.Do(func(mono.Time) { g.peer.WriteRTCP(compound) })
}

// acknowledge reports that some transport numbers have been received.
func acknowledge(first, count uint16) *rtcp.TransportLayerCC {
	feedback := &rtcp.TransportLayerCC{
		BaseSequenceNumber: first, PacketStatusCount: count,
		PacketChunks: []rtcp.PacketStatusChunk{&rtcp.RunLengthChunk{PacketStatusSymbol: rtcp.TypeTCCPacketReceivedSmallDelta, RunLength: count}},
	}
	for range count {
		feedback.RecvDeltas = append(feedback.RecvDeltas, &rtcp.RecvDelta{Type: rtcp.TypeTCCPacketReceivedSmallDelta})
	}
	feedback.Header = rtcp.Header{Type: rtcp.TypeTransportSpecificFeedback, Count: rtcp.FormatTCC, Length: uint16(feedback.MarshalSize()/4 - 1)}
	return feedback
}

func (r *rig) Subscribe(media.StreamID) {}
