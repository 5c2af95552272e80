package treesim

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/lab/link"
)

// The ranks of one encoder's two connections, the preferred one first.
var pairings = [][2]signal.Rank{
	{{Priority: 2, StandsBy: true}, {Priority: 1, StandsBy: true}},
	{{}, {Priority: -1, StandsBy: true}},
	{{StandsBy: true}, {StandsBy: true}},
}

// connect gives one encoder a connection of each rank, each to an origin of its own.
func (w *world) connect(e encoding, ranks ...signal.Rank) (connections []*sender) {
	clock := w.addSender(e)
	clock.dialAt, clock.silent = mono.Never, true
	for i, rank := range ranks {
		s := clock.addStandby(w.origins[i%len(w.origins)], rank.Priority, true)
		s.rank, connections = rank, append(connections, s)
	}
	return connections
}

// TestRandomFaultsOfOneEncodersConnections has two connections carry the same pictures, so that any step back shows.
func TestRandomFaultsOfOneEncodersConnections(t *testing.T) {
	eachSeed(t, *schedules/8, (*world).connectionFaults)
}

func (w *world) connectionFaults() {
	w.delay = everywhere(pick(w, []time.Duration{2 * time.Millisecond, 40 * time.Millisecond, 150 * time.Millisecond}))
	if w.random.IntN(2) == 0 {
		machines := 2 + w.random.IntN(2)
		w.build(shape{origins: machines, edges: machines})
		w.combine()
	} else {
		w.build(shape{origins: 2, relays: w.random.IntN(3), edges: 3})
	}
	if w.random.IntN(3) == 0 {
		pick(w, w.origins).skew = w.upTo(8*time.Second) - 4*time.Second
	}
	e := pick(w, []encoding{stockEncoder, browser, thin})
	if e.deaf {
		e.keyInterval = pick(w, []time.Duration{500 * time.Millisecond, time.Second, 2 * time.Second})
	}
	ranks := pick(w, pairings)
	connections := w.connect(e, ranks[:]...)
	for _, s := range connections {
		s.stock, s.dialAt = w.random.IntN(2) == 0, w.now.Add(w.upTo(3*time.Second))
	}
	pick(w, connections).lag = w.upTo(240 * time.Millisecond)
	pick(w, connections).delay = w.upTo(300*time.Millisecond) * time.Duration(w.random.IntN(2))
	w.run(w.upTo(5*time.Second) + 100*time.Millisecond)
	w.addViewers()
	if w.random.IntN(2) == 0 {
		w.askAlways()
	}

	var healed time.Duration
	for range 1 + w.random.IntN(6) {
		from, length := w.upTo(2*faultsFor), w.upTo(pick(w, []time.Duration{time.Second, 3 * time.Second, 6 * time.Second}))
		w.after(from, func() { w.after(length, w.connectionFault(connections, length)) })
		healed = max(healed, from+length)
	}
	w.run(healed)
	if e.keyInterval > recovery { // only a request brings a keyframe
		w.awaitLapses()
	}
	w.run(3 * recovery)

	w.requireFlow(2*time.Second, 400*time.Millisecond)
	if ranks[0].Priority > ranks[1].Priority {
		w.requireStates(connections[0], connections[1])
	}
	for _, v := range w.viewers {
		w.require(w.now.Sub(v.arrivedAt) < time.Second, "a viewer on %s has no picture", v.edge.Name)
	}
}

// connectionFault begins a fault of the given length, and returns what ends it.
func (w *world) connectionFault(connections []*sender, length time.Duration) (heal func()) {
	s, h, log := pick(w, connections), pick(w, w.hosts), w.log("fault")
	each := func(do func(*host)) {
		for _, role := range h.process() {
			do(role)
		}
	}
	switch w.random.IntN(9) {
	case 0:
		log.Info("kill", "node", h.Name)
		each((*host).kill)
		return func() {
			each((*host).start)
			for _, s := range connections {
				if s.session != nil && s.session.origin.node != s.session.node {
					s.leave(false)
				}
			}
		}
	case 1:
		log.Info("pause", "node", h.Name)
		each(func(h *host) { h.paused = h.node != nil })
		return func() { each((*host).wake) }
	case 2:
		cut := pick(w, []link.Direction{link.Up, link.Down, link.Both})
		log.Info("isolate", "node", h.Name, "direction", cut)
		each(func(h *host) { w.impairAll(h, link.Settings{Cut: cut}) })
		return func() { each(func(h *host) { w.impairAll(h, link.Settings{}) }) }
	case 3:
		return w.partition()
	case 4:
		return w.delayOneWay(h)
	case 5:
		log.Info("fall silent", "priority", s.rank.Priority)
		s.silent = true
		return func() { s.silent = false }
	case 6:
		log.Info("lose packets", "node", h.Name)
		each(func(h *host) { w.impairAll(h, harsh) })
		return func() { each(func(h *host) { w.impairAll(h, link.Settings{}) }) }
	default:
		log.Info("hang up", "priority", s.rank.Priority)
		s.leave(w.random.IntN(2) == 0)
		s.dialAt = w.now.Add(length * time.Duration(w.random.IntN(2)))
		return func() {}
	}
}

// delayOneWay puts a queue on one way of each link to a node's parents or children, which round trips cannot tell from the other.
func (w *world) delayOneWay(h *host) (heal func()) {
	queue, up := w.upTo(420*time.Millisecond), w.random.IntN(2) == 0
	w.log("fault").Info("delay", "node", h.Name, "by", queue, "up", up)
	for _, other := range w.hosts {
		child, parent := h, other
		if child.Tier < parent.Tier {
			child, parent = parent, child
		}
		if child.Tier == parent.Tier || child.twin == parent {
			continue
		}
		way := &w.path(child, parent).down
		if up {
			way = &w.path(child, parent).up
		}
		way.Set(link.Settings{Delay: w.delay(child, parent) + queue})
	}
	return func() { w.impairAll(h, link.Settings{}) }
}
