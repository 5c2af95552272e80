package sim

import (
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"time"

	"spillway.example/spillway/internal/sim/simnet"
)

// fault is a time at which a node was not in service.
type fault struct {
	server      *server
	from, until time.Duration // until is forever while it lasts
	total       bool          // it left no node of its role in service
	pauses      bool          // the process stands still, and its machine goes on
	dropsMedia  bool          // on its way to viewers
}

const forever = 1000 * time.Hour

// reach is a set of peers, and ways to and from them.
type reach int

const (
	toViewers reach = 1 << iota
	fromViewers
	toNodes
	fromNodes

	viewers  = toViewers | fromViewers
	nodes    = toNodes | fromNodes
	everyone = viewers | nodes
)

func (w *world) isCut(from, to *simnet.Machine) bool {
	if a, b := w.side[from.Addr()], w.side[to.Addr()]; a != 0 && b != 0 && a != b {
		return true
	}
	if len(w.cutOff) == 0 {
		return false
	}
	out, in := toNodes, fromNodes
	if to.Addr().As4()[0] == clientNetwork {
		out = toViewers
	}
	if from.Addr().As4()[0] == clientNetwork {
		in = fromViewers
	}
	return w.cutOff[from]&out != 0 || w.cutOff[to]&in != 0
}

// fail notes that a fault begins, and returns the function that ends it.
func (w *world) fail(s *server, what string, undo func()) (mend func()) {
	w.step("%s %s", s.name, what)
	s.down = true
	total := !slices.ContainsFunc(w.servers(), func(other *server) bool { return other.role == s.role && !other.down })
	w.faults = append(w.faults, fault{server: s, from: now(), until: forever, total: total})
	i := len(w.faults) - 1
	return func() {
		w.step("%s is back", s.name)
		s.down, w.faults[i].until = false, now()
		undo()
	}
}

// kill ends a node's process.
func (w *world) kill(s *server) (restart func()) {
	s.machine.Kill()
	s.logLevel.Set(slog.LevelError + 1) // its goroutines that use no socket go on
	return w.fail(s, "is killed", func() { w.boot(s) })
}

// pause stops a node's process.
func (w *world) pause(s *server) (resume func()) {
	s.machine.Pause()
	resume = w.fail(s, "is paused", s.machine.Resume)
	w.faults[len(w.faults)-1].pauses = true
	return resume
}

// cut loses a node's packets to or from some of its peers.
func (w *world) cut(s *server, lost reach) (heal func()) {
	w.cutOff[s.machine] = lost
	heal = w.fail(s, "is cut off: "+lost.String(), func() { delete(w.cutOff, s.machine) })
	w.faults[len(w.faults)-1].dropsMedia = lost&toViewers != 0
	return heal
}

// divide cuts some nodes from the rest, which have the sender. Viewers still reach all.
func (w *world) divide(apart []*server) (heal func()) {
	var mends []func()
	w.side = map[netip.Addr]int{}
	for _, s := range w.servers() {
		if w.side[s.addr] = 1; slices.Contains(apart, s) {
			w.side[s.addr] = 2
			mends = append(mends, w.fail(s, "is on the far side of a cut", func() { w.side = nil }))
		}
	}
	return func() {
		for _, mend := range mends {
			mend()
		}
	}
}

// squeeze leaves an edge a fraction of its path, or if that has no limit, of its processor.
func (w *world) squeeze(s *server, divisor int) (widen func()) {
	path, costs := w.layout.path, w.layout.costs
	if path.Bitrate /= float64(divisor); path.Bitrate == 0 {
		costs = slower(costs, time.Duration(divisor), 1)
	}
	s.machine.SetPath(path)
	s.machine.SetCosts(costs)
	return w.fail(s, fmt.Sprintf("is squeezed to 1/%d", divisor), func() {
		s.machine.SetPath(w.layout.path)
		s.machine.SetCosts(w.layout.costs)
	})
}

// slow leaves an edge's core a share of its speed. Unlike a fault, that excuses nothing.
func (w *world) slow(s *server, speed float64) (restore func()) {
	w.step("%s runs at %.0f%% of its speed", s.name, 100*speed)
	c := w.layout.costs
	for _, cost := range []*time.Duration{&c.Send, &c.Kilobyte, &c.Receive, &c.Flight, &c.Connect, &c.TLS, &c.Message, &c.Grant, &c.Sessions} {
		*cost = time.Duration(float64(*cost) / speed)
	}
	s.machine.SetCosts(c)
	return func() { s.machine.SetCosts(w.layout.costs) }
}

// steal slows a node as its host's other guests do, by stopping it for a part of every few milliseconds.
func (w *world) steal(s *server, speed float64) (restore func()) {
	const period = 9 * time.Millisecond
	w.step("%s has its core for %.0f%% of the time", s.name, 100*speed)
	awake, over := time.Duration(speed*float64(period)), false
	go func() {
		for ; !over; time.Sleep(awake) {
			s.machine.Pause()
			time.Sleep(period - awake)
			s.machine.Resume()
		}
	}()
	return func() { over = true }
}

// drain empties a node and stops it.
func (w *world) drain(s *server) (restart func()) {
	machine, drained := s.machine, s.node.Drain()
	go func() {
		<-drained
		machine.Kill()
	}()
	return w.fail(s, "drains", func() {
		<-drained
		time.Sleep(time.Millisecond)
		w.boot(s)
	})
}

func (r reach) String() string {
	return map[reach]string{
		toViewers: "to viewers", fromViewers: "from viewers", toNodes: "to nodes", fromNodes: "from nodes",
		viewers: "viewers", nodes: "nodes", everyone: "everyone",
	}[r]
}

// delayCalls adds to the round trip of TCP between nodes. Media, feeds and viewers' requests are untouched.
func (w *world) delayCalls(late time.Duration) (mend func()) {
	w.step("calls between nodes are %v late", late)
	w.network.CallDelay = func(from, to netip.Addr) time.Duration {
		if from.As4()[0] == nodeNetwork && to.As4()[0] == nodeNetwork {
			return late / 2
		}
		return 0
	}
	return func() {
		w.step("calls are prompt again")
		w.network.CallDelay = nil
	}
}
