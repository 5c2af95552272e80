package treesim

import (
	"bytes"
	"cmp"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/election"
	"spillway.example/spillway/internal/cascade/hop"
	"spillway.example/spillway/internal/cascade/topology"
	"spillway.example/spillway/internal/cascade/tree"
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/control/affinity"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/internal/origin/permit"
	"spillway.example/spillway/lab/link"
)

const (
	srtpOverhead = 28
	// socketRoom is what a paused node's socket keeps: 208 kB of full datagrams, as the kernel counts them.
	socketRoom = 90
	// A handshake is six flights, each sent again until it gets through.
	handshakeFlights = 6
	flightRetry      = 150 * time.Millisecond
)

// host is a machine that runs one node. It is that node's network.
type host struct {
	topology.Peer
	world  *world
	skew   time.Duration // of its wall clock
	load   signal.Load
	uplink *link.Model // shared by all that it sends; nil is unlimited
	twin   *host       // the other role in its process, if there is one
	doubts []*host     // those that its gossip has lost

	estranged bool // it has never met one of the voters
	seatless  bool // it is a packager, and not an edge

	node      tree.Node        // nil while it is down
	sink      *sink            // an edge's
	wanted    []media.StreamID // an edge's, as it was last told
	audiences []affinity.Audience
	permits   *permit.Peer
	ends      map[hop.LinkID]*end
	paused    bool
	backlog   []func()
	dropped   bool // its socket has overflowed in this pause
	room      int  // of its socket; socketRoom if zero
	tickAt    mono.Time
	busyUntil mono.Time  // what it sends leaves no sooner
	processor *processor // nil if its work takes no time
}

// path is the network between a child and a parent.
type path struct{ up, down link.Model }

// end is one node's end of a link.
type end struct {
	id   hop.LinkID
	host *host
	out  *link.Model
	far  *end
}

func (w *world) path(child, parent *host) *path {
	key := [2]*host{child, parent}
	if w.paths[key] == nil {
		settings, seed := link.Settings{Delay: w.delay(child, parent)}, w.random.Uint64()
		w.paths[key] = &path{link.NewModel(settings, link.Up, seed), link.NewModel(settings, link.Down, seed)}
	}
	return w.paths[key]
}

// start boots the node, cold. It kills one that is running.
func (h *host) start() {
	w := h.world
	h.kill()
	h.ends, h.sink = map[hop.LinkID]*end{}, newSink(h)
	var timing election.Timing
	if w.randomElections {
		timing = election.RandomTiming(w.random)
		w.log(h.Name).Info("drawn", "election", timing)
	}
	node := tree.New(tree.Config{
		Election: timing, AlwaysSelective: w.selective, MaxStreams: w.maxStreams, MaxRecords: w.maxRecords, StreamsPerTrunk: w.streamsPerTrunk,
		Self: h.Peer, Network: h, Sink: h.sink, Seatless: h.seatless, BothRelays: w.bothRelays,
		Random: rand.New(rand.NewPCG(w.random.Uint64(), 0)), Log: w.log(h.Name),
	})
	h.node = node
	h.startVoting()
	var list func()
	list = func() {
		if h.node == node {
			h.do(func() {
				h.askRivals()
				h.listWatched()
				node.SetPeers(w.now, h.view())
			})
			w.after(500*time.Millisecond, list)
		}
	}
	list()
}

// view returns what membership tells this node.
func (h *host) view() []topology.Peer {
	peers := slices.Clone(h.world.listed)
	for i := range peers {
		peers[i].Absent = slices.Contains(h.doubts, h.world.hostByName[peers[i].Name])
	}
	return peers
}

func (h *host) kill() {
	h.node, h.ends, h.paused, h.backlog, h.tickAt = nil, nil, false, nil, mono.Never
}

// process returns the roles that share the host's fate.
func (h *host) process() []*host {
	if h.twin == nil {
		return []*host{h}
	}
	return []*host{h, h.twin}
}

func (h *host) asEdge() *tree.Edge     { return h.node.(*tree.Edge) }
func (h *host) asOrigin() *tree.Origin { return h.node.(*tree.Origin) }

func (h *host) running() bool { return h.node != nil && !h.paused }

func (h *host) wake() {
	if !h.paused {
		return
	}
	for _, input := range h.backlog {
		input()
	}
	if h.dropped {
		h.node.NoteDrops(h.world.now)
	}
	h.paused, h.dropped, h.backlog, h.tickAt = false, false, nil, mono.Never
	h.tick()
}

// do gives the node an input, which waits in its socket if it is paused.
func (h *host) do(input func()) {
	switch {
	case h.running():
		input()
		h.tick()
	case h.paused && len(h.backlog) < cmp.Or(h.room, socketRoom):
		h.backlog = append(h.backlog, input)
	case h.paused:
		h.dropped = true
	}
}

func (h *host) tick() {
	if h.processor != nil {
		return // its next step does that
	}
	if h.Tier == topology.Edge {
		h.asEdge().SetLoad(h.load)
	}
	next := h.node.Tick(h.world.now)
	if next >= h.tickAt {
		return
	}
	h.tickAt = next
	h.world.at(next, func() {
		if h.tickAt == next && h.running() {
			h.tickAt = mono.Never
			h.tick()
		}
	})
}

func (h *host) wallClock() time.Time {
	return time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC).Add(h.world.now.Sub(mono.Start) + h.skew)
}

// feeder returns the parent that the node feeds from, or nil.
func (h *host) feeder() *host { return h.parentIn(status.Active) }

func (h *host) parentIn(state status.LinkState) *host {
	for _, l := range h.node.Stats(h.world.now).Parents {
		if l.State == state {
			return h.world.hostByName[l.Name]
		}
	}
	return nil
}

func (h *host) counters() hop.Counters { return h.node.Stats(h.world.now).Counters }

func (h *host) Dial(peer topology.Peer) hop.LinkID {
	w := h.world
	parent := w.hostByName[peer.Name]
	p := w.path(h, parent)
	w.lastLink++
	near := &end{id: w.lastLink, host: h, out: &p.up}
	near.far = &end{id: w.lastLink, host: parent, out: &p.down, far: near}
	h.ends[near.id] = near
	w.handshake(near, 1)
	return near.id
}

func (h *host) SetLossy(hop.LinkID, bool) {}

func (h *host) Push(link hop.LinkID, messages [][]byte) {
	for _, message := range messages {
		h.Send(link, message)
	}
}

// handshake sends one flight, for as long as the child still wants the link.
func (w *world) handshake(child *end, flight int) {
	from := child
	if flight%2 == 0 {
		from = child.far
	}
	to, arrived := from.far, false
	var send func()
	send = func() {
		if arrived || !child.open() || flight > 1 && !child.far.open() {
			return
		}
		w.after(flightRetry, send)
		if !from.host.running() {
			return
		}
		from.carry(100, func() {
			if arrived || flight > 1 && !to.open() {
				return
			}
			arrived, to.host.ends[to.id] = true, to
			if flight >= handshakeFlights-1 {
				to.host.node.Connected(w.now, to.id)
			}
			if flight < handshakeFlights {
				w.handshake(child, flight+1)
			}
		})
	}
	send()
}

func (e *end) open() bool { return e.host.ends[e.id] == e }

// carry takes a datagram to the far end. A repeat is passed on, though SRTP would drop it.
func (e *end) carry(size int, arrive func()) {
	w := e.host.world
	if e.host.uplink == nil {
		e.travel(size, arrive)
	} else if at, copies := e.host.uplink.Send(w.now, size); copies > 0 {
		w.at(at, func() { e.travel(size, arrive) })
	}
}

func (e *end) travel(size int, arrive func()) {
	w := e.host.world
	e.host.spend(size)
	at, copies := e.out.Send(max(w.now, e.host.busyUntil), size)
	for range copies {
		w.at(at, func() { e.far.host.receive(datagram{size, arrive}) })
	}
}

func (h *host) Send(id hop.LinkID, message []byte) {
	if len(message) > wire.MaxMessage {
		h.world.require(false, "%s sent a message of %d bytes", h.Name, len(message))
	}
	if *digests {
		h.world.digest = crc32.Update(h.world.digest^uint32(h.world.now)^uint32(id), crc32.IEEETable, message)
	}
	far, message := h.ends[id].far, bytes.Clone(message)
	far.far.carry(len(message)+srtpOverhead, func() {
		if far.open() {
			far.host.node.Receive(h.world.now, id, message)
		}
	})
}

func (h *host) Close(id hop.LinkID) { delete(h.ends, id) }
