//go:build audit

package audit

import (
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"
)

// fault is one thing done to the fleet, from its start until all should be well again.
type fault struct {
	span
	name     string
	edges    []string // whose viewers may move
	harmless bool     // no picture may freeze
}

// harm is a kind of fault. It returns once it is undone.
type harm struct {
	name string
	do   func(*event, *fault)
}

// A short pause is within the viewers' patience, a middling one ends as they move, and a long one after.
var (
	edgeHarms = append(nodeHarms("edge"), harm{"storm, and kill edge", func(e *event, f *fault) {
		go e.storm(4 * time.Second)
		time.Sleep(time.Second)
		onNode("edge", kill)(e, f)
	}}, harm{"kill two edges", func(e *event, f *fault) {
		edges := e.withRole("edge")
		spared := e.random.IntN(len(edges))
		e.strike(f, kill, edges[(spared+1)%len(edges)], edges[(spared+2)%len(edges)])
	}})
	treeHarms = append(append(nodeHarms("origin"), nodeHarms("relay")...), harm{"kill both relays", func(e *event, f *fault) {
		e.strike(f, kill, e.withRole("relay")...)
	}})
	clientHarms = []harm{
		{"storm", func(e *event, f *fault) { f.harmless = true; e.storm(6 * time.Second) }},
		{"surge", func(e *event, f *fault) { f.harmless = true; e.admit(*audience, 2*time.Second, 8*time.Second) }},
		{"senders restart at once", func(e *event, _ *fault) { e.restartSenders(0) }},
		{"senders restart after 1 s", func(e *event, _ *fault) { e.restartSenders(time.Second) }},
		{"senders restart after 12 s", func(e *event, _ *fault) { e.restartSenders(12 * time.Second) }},
		{"storm, and kill origin", func(e *event, f *fault) {
			go e.storm(6 * time.Second)
			time.Sleep(2500 * time.Millisecond)
			onNode("origin", kill)(e, f)
		}},
		{"storm, and senders flee a short pause", func(e *event, f *fault) {
			go e.storm(6 * time.Second)
			time.Sleep(2500 * time.Millisecond)
			onNode("origin", func(e *event, n *node) func() {
				defer e.abandon(n)
				return pause(900*time.Millisecond)(e, n)
			})(e, f)
		}},
		{"storm, and senders restart", func(e *event, _ *fault) {
			go e.storm(6 * time.Second)
			time.Sleep(2500 * time.Millisecond)
			e.restartSenders(0)
		}},
		{"senders restart, and kill edge", func(e *event, f *fault) {
			e.restartSenders(0)
			onNode("edge", kill)(e, f)
		}},
	}
)

func nodeHarms(role string) []harm {
	return []harm{
		{"kill " + role, onNode(role, kill)},
		{"restart " + role, onNode(role, restart)},
		{"SIGTERM " + role, onNode(role, terminate)},
		{"drain " + role, onNode(role, drain)},
		{"pause " + role + " 0.3 s", onNode(role, pause(300*time.Millisecond))},
		{"pause " + role + " 0.8 s", onNode(role, pause(800*time.Millisecond))},
		{"pause " + role + " 7 s", onNode(role, pause(7*time.Second))},
	}
}

// pairHarms follows each blow to an edge with every kind of second fault, and a blow to an origin with one to an edge.
func pairHarms() (harms []harm) {
	const hang = stallLimit + time.Second
	onEdge := []harm{
		{"kill edge", onNode("edge", kill)}, {"SIGTERM edge", onNode("edge", terminate)}, {"pause edge", onNode("edge", pause(hang))},
	}
	for _, second := range slices.Concat(onEdge, []harm{
		{"kill origin", onNode("origin", kill)},
		{"pause relay", onNode("relay", pause(hang))},
		{"senders restart", func(e *event, _ *fault) { e.restartSenders(0) }},
	}) {
		harms = append(harms, pair("kill", "edge", kill, second), pair("SIGTERM", "edge", terminate, second))
	}
	for _, second := range onEdge {
		harms = append(harms, pair("kill", "origin", kill, second))
	}
	return harms
}

// pair does a second harm while viewers are still getting over a blow.
func pair(name, role string, first blow, second harm) harm {
	const longestLull = 2500 * time.Millisecond
	return harm{name + " " + role + ", then " + second.name, func(e *event, f *fault) {
		onNode(role, func(e *event, n *node) func() {
			undo := first(e, n)
			time.Sleep(time.Duration(e.random.Int64N(int64(longestLull))))
			second.do(e, f)
			return undo
		})(e, f)
	}}
}

// blow harms a node, and returns what undoes that.
type blow func(*event, *node) (undo func())

func onNode(role string, b blow) func(*event, *fault) {
	return func(e *event, f *fault) {
		nodes := slices.DeleteFunc(e.withRole(role), func(n *node) bool { return slices.Contains(f.edges, n.Name) })
		target := nodes[e.random.IntN(len(nodes))]
		for _, n := range nodes {
			if n.Name == e.senders[0].currentOrigin() {
				target = n
			}
		}
		e.strike(f, b, target)
	}
}

func (e *event) strike(f *fault, b blow, targets ...*node) {
	var undos []func()
	for _, n := range targets {
		f.edges = append(f.edges, n.Name)
		e.harmed.Store(n.Name, true)
		undos = append(undos, b(e, n))
	}
	for i, undo := range undos {
		undo()
		e.harmed.Delete(targets[i].Name)
	}
}

// abandon has an origin's senders publish again at once, as an encoder with a watchdog would.
func (e *event) abandon(n *node) {
	for _, s := range e.senders {
		if s.currentOrigin() == n.Name {
			s.restart(0, n.Name) // still its first choice, which the door must pass over
		}
	}
}

func (e *event) revive(n *node, after time.Duration) func() {
	return func() {
		if !within(patience, n.gone) {
			e.t.Fatalf("%s has not ended", n.Name)
		}
		time.Sleep(after)
		e.restart(n)
	}
}

func kill(e *event, n *node) func() {
	restart(e, n)
	return e.revive(n, 3*time.Second)
}

func restart(e *event, n *node) func() {
	n.signal(syscall.SIGKILL)
	e.abandon(n)
	return e.revive(n, 0)
}

func terminate(e *event, n *node) func() {
	n.signal(syscall.SIGTERM)
	return e.revive(n, 0)
}

func drain(e *event, n *node) func() {
	command := exec.Command(*binary, "drain", n.Name, "--admin", strings.TrimPrefix(e.Nodes[0].Admin, "http://"))
	if output, err := command.CombinedOutput(); err != nil || n.ready() || n.viewers() > 0 {
		e.t.Errorf("after draining %s (%v, %s) it is ready or has viewers", n.Name, err, output)
	}
	return terminate(e, n)
}

func pause(length time.Duration) blow {
	return func(e *event, n *node) func() {
		n.signal(syscall.SIGSTOP)
		if length > stallLimit {
			e.abandon(n)
		}
		return func() {
			time.Sleep(length)
			n.signal(syscall.SIGCONT)
		}
	}
}

func (e *event) restartSenders(after time.Duration) {
	origins := e.withRole("origin")
	for _, s := range e.senders {
		s.restart(after, origins[e.random.IntN(len(origins))].Name)
	}
	time.Sleep(after)
}

// storm has half of the audience send ten PLIs, FIRs and NACKs a second.
func (e *event) storm(length time.Duration) {
	for end := now() + length; now() < end; time.Sleep(100 * time.Millisecond) {
		for _, v := range e.everyViewer() {
			if v.storms {
				v.storm()
			}
		}
	}
}
