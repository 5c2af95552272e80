package treesim

import (
	"flag"
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/cascade/topology"
	"spillway.example/spillway/lab/link"
)

var schedules = flag.Int("schedules", 2000, "how many random schedules of faults to run")

const (
	faultsFor = 6 * time.Second
	// recovery allows for a redial, a sender that must publish twice, and one window of the gate.
	recovery = 5 * time.Second
)

// harsh is the worst link that must lose no frame.
var harsh = link.Settings{Loss: 0.06, Burst: 4, Reorder: 0.05, Duplicate: 0.02, Jitter: 5 * time.Millisecond}

// TestRandomFaults checks every frame at every edge and viewer, and every request at every
// sender, while faults overlap at random. Once they have ended, all must play again.
func TestRandomFaults(t *testing.T) {
	eachSeed(t, *schedules, func(w *world) { w.randomSchedule(w.fewRelays, w.randomFault) })
}

// TestRandomFaultsAmongBranches does so where relays feed relays, and disagree about which of them should.
func TestRandomFaultsAmongBranches(t *testing.T) {
	eachSeed(t, *schedules/20, func(w *world) { w.randomSchedule(w.manyRelays, w.branchFault) })
}

// TestRandomLossOfMemory dwells on wrong clocks and cold nodes, where only viewers know what came before.
func TestRandomLossOfMemory(t *testing.T) {
	eachSeed(t, *schedules/8, func(w *world) { w.randomSchedule(w.fewRelays, w.forgetfulFault) })
}

func TestSeedRepeatsItsRun(t *testing.T) {
	eachSeed(t, 20, func(w *world) {
		again := newWorld(w.seed)
		for _, w := range []*world{w, again} {
			if w.seed%2 == 0 {
				w.randomSchedule(w.manyRelays, w.branchFault)
			} else {
				w.randomSchedule(w.fewRelays, w.randomFault)
			}
		}
		w.require(w.posted == again.posted, "one run had %d events and the other %d", w.posted, again.posted)
	})
}

func (w *world) fewRelays() shape {
	return shape{origins: 2, relays: w.random.IntN(4), edges: 2, zones: 1 + w.random.IntN(2)}
}

func (w *world) manyRelays() shape {
	return shape{origins: 2, relays: trunks + 2 + w.random.IntN(5), edges: 4, zones: 1 + w.random.IntN(3)}
}

func (w *world) randomSchedule(fleet func() shape, fault func() (heal func())) {
	longest := pick(w, []time.Duration{2 * time.Millisecond, 40 * time.Millisecond, 150 * time.Millisecond})
	w.delay = func(a, b *host) time.Duration {
		if a.Zone == b.Zone {
			return longest / 8
		}
		return longest / 2
	}
	w.build(fleet())
	if w.random.IntN(3) == 0 {
		w.origins[0].skew = w.upTo(20*time.Minute) - 10*time.Minute
	}
	for range 1 + w.random.IntN(4)/3 {
		e := thin
		e.interval, e.keyInterval = 200*time.Millisecond, pick(w, []time.Duration{time.Second, 2 * time.Second, time.Hour})
		e.deaf = e.keyInterval < time.Hour && w.random.IntN(3) == 0
		e.stagger = w.upTo(700 * time.Millisecond)
		w.addSender(e)
	}
	w.run(w.upTo(2*time.Second) + 100*time.Millisecond)
	w.addViewers()
	w.requireNoFalseDenial()

	var healed time.Duration
	for range 1 + w.random.IntN(8) {
		from, length := w.upTo(faultsFor), w.upTo(pick(w, []time.Duration{time.Second, 3 * time.Second, 3 * time.Second, 6 * time.Second}))
		if w.random.IntN(50) == 0 {
			length += 10 * time.Second
		}
		w.after(from, func() { w.after(length, fault()) })
		healed = max(healed, from+length)
	}
	w.run(healed + recovery)

	w.requireFlow(time.Second, 400*time.Millisecond)
	for _, edge := range w.edges {
		w.require(edge.node.Ready(w.now), "%s is not ready", edge.Name)
	}
	for _, v := range w.viewers {
		w.require(w.now.Sub(v.arrivedAt) < time.Second, "a viewer of %s on %s has no picture", v.stream, v.edge.Name)
	}
	w.requireEndsToBeKnown()
}

// randomFault begins a fault, and returns what ends it.
func (w *world) randomFault() (heal func()) {
	h, s, log := pick(w, w.hosts), pick(w, w.senders), w.log("fault")
	if w.random.IntN(4) == 0 && s.session != nil {
		h = s.session.origin
	}
	restore := func() { w.impairAll(h, link.Settings{}) }
	switch w.random.IntN(11) {
	case 0:
		log.Info("kill", "node", h.Name)
		h.kill()
		return h.start
	case 1:
		log.Info("pause", "node", h.Name)
		h.paused = h.node != nil
		return h.wake
	case 2:
		cut := pick(w, []link.Direction{link.Up, link.Down, link.Both})
		log.Info("isolate", "node", h.Name, "direction", cut)
		w.impairAll(h, link.Settings{Cut: cut})
		return restore
	case 3:
		log.Info("lose packets", "node", h.Name)
		w.impairAll(h, harsh)
		return restore
	case 4:
		return w.partition()
	case 5:
		origin := pick(w, w.origins)
		origin.skew = w.upTo(20*time.Minute) - 10*time.Minute
		log.Info("step the clock", "node", origin.Name, "to", origin.skew)
		return func() { s.leave(false) }
	case 6:
		log.Info("restart", "sender", s.stream)
		s.leave(w.random.IntN(2) == 0)
		return func() {}
	case 7:
		log.Info("fall silent", "sender", s.stream)
		s.silent = true
		return func() { s.silent = false }
	case 8, 9:
		return w.stray(s)
	default:
		log.Info("block gossip")
		listed := w.listed
		w.listed = nil
		return func() { w.listed = append(w.listed, listed...) }
	}
}

// branchFault begins any fault, or one that changes which relays feed from the origins.
func (w *world) branchFault() (heal func()) {
	switch w.random.IntN(6) {
	case 0:
		w.log("fault").Info("views differ")
		w.confuse()
		return func() {
			for _, relay := range w.relays {
				relay.doubts = nil
			}
		}
	case 1:
		dead := w.someRelays()
		for _, relay := range dead {
			w.log("fault").Info("kill", "node", relay.Name)
			relay.kill()
		}
		return func() {
			for _, relay := range dead {
				relay.start()
			}
		}
	}
	return w.randomFault()
}

// forgetfulFault sends a sender astray, restarts an edge or most of the fleet, or cuts it in two.
func (w *world) forgetfulFault() (heal func()) {
	restart := func(h *host) {
		w.log("fault").Info("restart", "node", h.Name)
		h.start()
	}
	switch w.random.IntN(5) {
	case 0:
		restart(pick(w, w.edges))
	case 1:
		for _, h := range w.hosts {
			if w.random.IntN(5) > 0 {
				restart(h)
			}
		}
	case 2:
		return w.partition()
	default:
		return w.stray(pick(w, w.senders))
	}
	return func() {}
}

// confuse gives every relay its own idea of which others are alive.
func (w *world) confuse() {
	for _, relay := range w.relays {
		relay.doubts = w.someRelays()
	}
}

// someRelays draws about a third of the relays.
func (w *world) someRelays() []*host {
	return slices.DeleteFunc(slices.Clone(w.relays), func(*host) bool { return w.random.IntN(3) > 0 })
}

// stray sends a sender to a cold origin that has a wrong clock and is cut off, and soon on to any.
func (w *world) stray(s *sender) (heal func()) {
	origin := pick(w, w.origins)
	origin.skew = w.upTo(2*time.Second) - time.Second
	if w.random.IntN(2) == 0 {
		origin.skew *= 600
	}
	w.log("fault").Info("stray", "sender", s.stream, "node", origin.Name, "clock", origin.skew)
	w.impairAll(origin, link.Settings{Cut: link.Both})
	origin.start()
	s.prefer = origin
	s.leave(false)
	w.after(w.upTo(time.Second), func() {
		s.prefer = nil
		s.leave(false)
	})
	return func() { w.impairAll(origin, link.Settings{}) }
}

// partition cuts the links between two random sides.
func (w *world) partition() (heal func()) {
	var sides [2][]*host
	for _, h := range w.hosts {
		if h.twin != nil && h.Tier == topology.Edge {
			continue
		}
		side := w.random.IntN(2)
		sides[side] = append(sides[side], h.process()...)
		w.log("fault").Info("partition", "node", h.Name, "side", side)
	}
	set := func(settings link.Settings) {
		for _, a := range sides[0] {
			for _, b := range sides[1] {
				w.impair(a, b, settings)
				w.impair(b, a, settings)
			}
		}
	}
	set(link.Settings{Cut: link.Both})
	return func() { set(link.Settings{}) }
}
