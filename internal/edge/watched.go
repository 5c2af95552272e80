package edge

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"spillway.example/spillway/internal/control/affinity"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge/backup"
	"spillway.example/spillway/internal/edge/overload"
	"spillway.example/spillway/internal/edge/sender"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/rtc/transport"
)

// Watched lists the streams that the edge needs: those of its viewers, and of the sessions that it backs up. It also lists its larger audiences.
func (e *Edge) Watched() (streams []media.StreamID, audiences []affinity.Audience) {
	capacity := e.capacity()
	for id, count := range e.roster.audiences() {
		streams = append(streams, id)
		if size := affinity.Size(count) * affinity.OneEdge / affinity.Size(capacity); size >= affinity.LeastCounted {
			audiences = append(audiences, affinity.Audience{Stream: id, Size: size})
		}
	}
	e.backedUp.mu.Lock()
	defer e.backedUp.mu.Unlock()
	return slices.AppendSeq(streams, maps.Keys(e.backedUp.sessions)), audiences
}

// capacity returns how many viewers the edge holds: its seats, unless it is near a lower limit of its processor or its path.
func (e *Edge) capacity() int {
	room, viewers := e.control.decided().Newcomers, e.roster.len()
	if lasting := room.Limit == signal.Processor || room.Limit == signal.Bitrate || room.Limit == signal.Packets; lasting && viewers >= room.Viewers/2 {
		return max(min(e.seats, room.Viewers), viewers, 1)
	}
	return max(e.seats, 1)
}

// streamCounts counts the backed-up sessions that need each stream. Its zero value is empty.
type streamCounts struct {
	price sender.AtomicRate // of an average one
	stock atomic.Int64      // the sessions whose clients may never ask again

	mu       sync.Mutex
	all      int
	sessions map[media.StreamID]int
	parts    map[part]int
}

// heldStreams keeps one backed-up session's streams at the edge.
type heldStreams struct {
	edge      *Edge
	stock     int64 // one if its client may never ask again
	broadcast string
	offered   int // how many lines its offer has

	mu      sync.Mutex
	lines   []part
	dropped []int
	parts   []part // of the other lines; nil once they are released
}

func (e *Edge) holdStreams(d *backup.Description) *heldStreams {
	parts := make([]part, len(d.Streams))
	for i, stream := range d.Streams {
		parts[i] = part{media.StreamID{Broadcast: d.Broadcast, Stream: stream}, i < len(parts)-d.NoVideo, i < len(parts)-d.NoAudio}
	}
	e.hold(parts)
	held := &heldStreams{edge: e, broadcast: d.Broadcast, offered: len(parts), lines: parts, parts: parts}
	if d.Stagger >= backup.NeverAsks {
		held.stock = 1
	}
	e.backedUp.stock.Add(held.stock)
	return held
}

func (e *Edge) hold(parts []part) {
	for _, id := range e.backedUp.add(parts, 1) {
		e.Subscribe(id)
	}
}

// set takes the streams of the lines beyond the offer's, and holds those of all lines that are not dropped.
func (h *heldStreams) set(added []string, dropped []int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	known := len(h.lines) - h.offered
	if h.parts == nil || len(added) < known || len(added) == known && slices.Equal(dropped, h.dropped) { // lines only grow in number, so fewer are old news
		return
	}
	for _, stream := range added[known:] {
		h.lines = append(h.lines, part{media.StreamID{Broadcast: h.broadcast, Stream: stream}, true, true})
	}
	before := h.parts
	h.parts, h.dropped = []part{}, dropped
	for i, p := range h.lines {
		if !slices.Contains(dropped, i) {
			h.parts = append(h.parts, p)
		}
	}
	h.edge.hold(h.parts)
	h.edge.backedUp.add(before, -1)
}

func (h *heldStreams) allLines() []part {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.lines
}

// release may be called more than once.
func (h *heldStreams) release() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.parts != nil {
		h.edge.backedUp.add(h.parts, -1)
		h.edge.backedUp.stock.Add(-h.stock)
		h.parts = nil
	}
}

// add changes the counts of a session's streams, and returns those that had none.
func (c *streamCounts) add(parts []part, sessions int) (added []media.StreamID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.all += sessions; c.sessions == nil {
		c.sessions, c.parts = map[media.StreamID]int{}, map[part]int{}
	}
	for _, p := range parts {
		if c.sessions[p.stream] == 0 {
			added = append(added, p.stream)
		}
		addCount(c.sessions, p.stream, sessions)
		addCount(c.parts, p, sessions)
	}
	return added
}

func addCount[K comparable](counts map[K]int, key K, more int) {
	if counts[key] += more; counts[key] == 0 {
		delete(counts, key)
	}
}

// reprice follows the streams' bitrates.
func (c *streamCounts) reprice(priceOf func(part) overload.Rate) {
	c.mu.Lock()
	parts, all := maps.Clone(c.parts), max(c.all, 1)
	c.mu.Unlock()
	var sum tally // whose result does not depend on the map's order
	for p, sessions := range parts {
		sum.replace(new(overload.Rate), priceOf(p).Times(float64(sessions)))
	}
	c.price.Store(sum.sum().Times(1 / float64(all)))
}

// releasingWatcher lets go of a standby's streams when it closes.
type releasingWatcher struct {
	transport.StandbyWatcher
	release func()
}

func (w releasingWatcher) Closed() {
	w.release()
	w.StandbyWatcher.Closed()
}
