package treesim

import (
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/cache"
	"spillway.example/spillway/internal/media"
)

const (
	edgePatience   = 1250 * time.Millisecond // unfed for this long, an edge goes silent
	viewerPatience = 600 * time.Millisecond  // with a silent edge
)

// tally is what arrived since it was last reset.
type tally struct {
	arrivedAt mono.Time     // the last frame
	missed    int           // frames passed over
	stall     time.Duration // the longest wait for a frame
	lag       time.Duration // the most that one was behind live
}

// decoder checks a sequence of frames against the truth in their payloads.
type decoder struct {
	last  truth
	key   *media.Frame // the latest
	track media.TrackID
	at    media.Position
	tally
}

func (d *decoder) decode(w *world, who string, frame *media.Frame, stamp media.Position) {
	fail := func(what string) {
		w.requireSafety(false, "%s got %s: track %d, %+v after %+v", who, what, frame.Track, truthOf(frame.Payloads[0]), d.last)
	}
	t := truthOf(frame.Payloads[0])
	for i, payload := range frame.Payloads {
		if truthOf(payload) != (truth{t.capturedAt, t.number, uint16(i), uint16(len(frame.Payloads))}) {
			fail("a damaged frame")
		}
	}
	switch {
	case t.number <= d.last.number:
		fail("a frame again, or out of order")
	case stamp <= d.at:
		fail("a timestamp that does not rise")
	case !frame.Key && (t.number != d.last.number+1 || frame.Track != d.track || d.arrivedAt == 0):
		fail("a delta without its chain")
	}
	if frame.Key {
		d.key = frame
	}
	if d.arrivedAt != 0 {
		d.missed += int(t.number-d.last.number) - 1
		d.stall, d.lag = max(d.stall, w.now.Sub(d.arrivedAt)), max(d.lag, w.now.Sub(t.capturedAt))
	}
	d.last, d.track, d.at, d.arrivedAt = t, frame.Track, stamp, w.now
}

// sink checks each track that an edge receives, and fills the edge's real cache.
type sink struct {
	cache.Store
	host    *host
	streams map[media.StreamID]*[media.Tracks]decoder
}

func newSink(h *host) *sink {
	return &sink{host: h, streams: map[media.StreamID]*[media.Tracks]decoder{}}
}

func (s *sink) tracks(id media.StreamID) *[media.Tracks]decoder {
	if s.streams[id] == nil {
		s.streams[id] = new([media.Tracks]decoder)
	}
	return s.streams[id]
}

func (s *sink) Frame(now mono.Time, id media.StreamID, frame *media.Frame) {
	if s.Publication(id) == nil {
		s.host.world.requireSafety(false, "%s got a frame outside any publication", s.host.Name)
	}
	s.tracks(id)[frame.Track].decode(s.host.world, s.host.Name, frame, frame.Position)
	s.Store.Frame(now, id, frame)
}

// End lets a stream that was dropped for want of viewers start again at any keyframe.
func (s *sink) End(id media.StreamID) {
	if s.Store.End(id); !slices.Contains(s.host.wanted, id) {
		delete(s.streams, id)
	}
}

// viewer reads one stream through a real cursor, changes layer at random, and moves when its edge falls silent.
type viewer struct {
	decoder
	world   *world
	stream  media.StreamID
	edge    *host
	sink    *sink
	cursor  cache.Cursor
	layer   int
	heardAt mono.Time
	moves   int
	stock   bool // it does not name what it has seen
	absent  bool // it is backing off, and asks nobody
}

// addViewers gives every edge a viewer of every stream.
func (w *world) addViewers() {
	for _, edge := range w.edges {
		for _, s := range w.senders {
			v := &viewer{world: w, stream: s.stream}
			v.join(edge)
			w.viewers = append(w.viewers, v)
		}
	}
	w.every(50*time.Millisecond, func() {
		for _, v := range w.viewers {
			v.watch()
		}
	})
}

func (h *host) serving() bool { return h.running() && h.world.now.Sub(h.node.FedAt()) < edgePatience }

func (h *host) serves(stream media.StreamID) bool {
	if !h.serving() || h.asEdge().Side(h.world.now).Misses(stream) {
		return false
	}
	since, lacked := h.asEdge().Lacks(h.world.now)[stream]
	return !lacked || h.world.now.Sub(since) < edgePatience
}

func (v *viewer) join(edge *host) {
	var after *uint32
	if v.arrivedAt != 0 {
		after = new(uint32(v.at))
	}
	edge.do(func() { edge.asEdge().Subscribe(v.world.now, v.stream) })
	v.edge, v.sink, v.heardAt = edge, edge.sink, v.world.now
	v.cursor = cache.NewCursor(v.world.now, &v.sink.Store, v.stream, after)
	if after != nil && !v.stock {
		v.cursor.Recall(media.Sighting{Name: v.key.Publication.Name, Timestamp: *after, Age: v.world.now.Sub(v.arrivedAt)}, media.Sighting{})
	}
}

func (v *viewer) watch() {
	w := v.world
	if !v.edge.serves(v.stream) || v.edge.sink != v.sink {
		if other := pick(w, w.edges); w.now.Sub(v.heardAt) > viewerPatience && !v.absent && other.serves(v.stream) {
			w.log("viewer").Info("moving", "stream", v.stream, "from", v.edge.Name, "to", other.Name)
			v.moves++
			v.join(other)
		}
		return
	}
	v.heardAt = w.now
	v.cursor.Follow()
	publication := v.cursor.Publication()
	if publication == nil || len(publication.Layers()) == 0 {
		return
	}
	if w.random.IntN(40) == 0 {
		v.layer = w.random.IntN(media.MaxLayers)
	}
	layers := publication.Layers()
	v.cursor.Aim(layers[min(v.layer, len(layers)-1)])
	for frame, stamp := v.cursor.Next(w.now); frame != nil; frame, stamp = v.cursor.Next(w.now) {
		v.decode(w, "a viewer on "+v.edge.Name, frame, stamp)
	}
	if layer := v.cursor.KeyframeRequest(w.now); layer != nil {
		v.edge.do(func() { v.edge.asEdge().RequestKeyframe(w.now, v.stream, layer.Slot()) })
	}
}

// decoders visits the video tracks of the running edges.
func (w *world) decoders(visit func(*decoder)) {
	for _, edge := range w.edges {
		for _, s := range w.senders {
			for layer := 0; layer < s.layers && edge.running(); layer++ {
				visit(&edge.sink.tracks(s.stream)[layer])
			}
		}
	}
}

// measure lets time pass, and returns the worst that any edge saw of any layer meanwhile.
func (w *world) measure(d time.Duration) (worst tally) {
	w.decoders(func(d *decoder) { d.tally = tally{arrivedAt: d.arrivedAt} })
	w.run(d)
	w.decoders(func(d *decoder) {
		worst.missed += d.missed
		worst.stall = max(worst.stall, d.stall, w.now.Sub(d.arrivedAt))
		worst.lag = max(worst.lag, d.lag)
	})
	w.log("measured").Info("worst", "missed", worst.missed, "stall", worst.stall, "lag", worst.lag)
	return worst
}

// requireFlow lets time pass, in which no edge may miss a frame or wait longer for one than stall.
func (w *world) requireFlow(d, stall time.Duration) {
	got := w.measure(d)
	w.require(got.missed == 0 && got.stall <= stall, "%d frames were missed; the longest stall was %v", got.missed, got.stall)
}

// requireFed fails the run if from now on a running edge is ever unfed, or lacks a stream, for longer than limit.
func (w *world) requireFed(limit time.Duration) {
	w.every(20*time.Millisecond, func() {
		for _, edge := range w.edges {
			if !edge.running() {
				continue
			}
			if w.now.Sub(edge.node.FedAt()) > limit {
				w.require(false, "%s has been unfed for over %v", edge.Name, limit)
			}
			for stream, since := range edge.asEdge().Lacks(w.now) {
				w.require(w.now.Sub(since) <= limit, "%s has lacked %s for over %v", edge.Name, stream, limit)
			}
		}
	})
}
