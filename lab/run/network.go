package run

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"

	"spillway.example/spillway/internal/ops/launch"
	"spillway.example/spillway/lab/link"
	"spillway.example/spillway/lab/record"
	"spillway.example/spillway/lab/scenario"
)

// network is the lab's proxies between nodes. It has none unless the scenario needs them.
type network struct {
	mu    sync.Mutex // guards the links' faults
	links []*nodeLink
	lines []*callLine
	gates []*gate
}

// nodeLink carries what one child and one parent say to each other.
type nodeLink struct {
	*link.Proxy
	child, parent string
	base          link.Settings
	faults        []*scenario.Fault // those in force
}

// lay puts proxies in the way of the planned nodes, before they start.
func (n *network) lay(s *scenario.Scenario, plan *launch.Fleet) error {
	if err := n.layLinks(s, plan); err != nil {
		return err
	}
	if err := n.layCallLines(s, plan); err != nil {
		return err
	}
	return n.layGates(s, plan)
}

// zoneLink returns the link between two nodes, and whether their calls and gossip take it. They do between zones on one machine.
func zoneLink(s *scenario.Scenario, plan *launch.Fleet, a, b *launch.Node) (over link.Settings, far bool) {
	if len(plan.Nodes) < len(plan.All) || s.Fleet.Zone(a.Name) == s.Fleet.Zone(b.Name) {
		return over, false
	}
	return s.Fleet.LinkBetween(a.Name, b.Name), s.Fleet.HasLink(a.Name, b.Name)
}

// layGates puts a gate before the gossip port of each node, if the scenario blocks or delays gossip.
// A gate cannot tell who calls, so all of a node's gossip takes its longest zone link.
func (n *network) layGates(s *scenario.Scenario, plan *launch.Fleet) error {
	blocks := slices.ContainsFunc(s.Faults, func(f scenario.Fault) bool { return f.Do == scenario.BlockGossip })
	gated := map[string]string{}
	for _, node := range plan.Nodes {
		var longest link.Settings
		for _, other := range plan.All {
			if over, far := zoneLink(s, plan, node, other); far && over.Delay > longest.Delay {
				longest = over
			}
		}
		if !blocks && longest.Delay == 0 {
			continue
		}
		gate, err := openGate(node.Gossip, longest)
		if err != nil {
			return err
		}
		n.gates, gated[node.Gossip.String()] = append(n.gates, gate), gate.datagrams.Addr().String()
		node.Argv = append(node.Argv, "--gossip-advertise", gate.datagrams.Addr().String())
	}
	for _, node := range plan.Nodes {
		for _, flag := range []string{"--join", "--voters"} {
			list := &node.Argv[slices.Index(node.Argv, flag)+1]
			addresses := strings.Split(*list, ",")
			for i, address := range addresses {
				addresses[i] = cmp.Or(gated[address], address)
			}
			*list = strings.Join(addresses, ",")
		}
	}
	return nil
}

// layLinks puts a proxy on each link that a node might dial, if the scenario does anything to it.
func (n *network) layLinks(s *scenario.Scenario, plan *launch.Fleet) error {
	faulted := slices.ContainsFunc(s.Faults, func(f scenario.Fault) bool {
		return f.From == scenario.FromParents || f.From == scenario.FromChildren
	})
	for _, child := range plan.Nodes {
		c := slices.Index(plan.All, child)
		for p, parent := range plan.All {
			mayDial := child.Role != string(scenario.Origin) && parent.Role != string(scenario.Edge) && parent.Role != string(scenario.Door) && parent != child
			if !mayDial || !faulted && !s.Fleet.HasLink(child.Name, parent.Name) && child.Name != s.Fleet.Idle() {
				continue
			}
			l := &nodeLink{child: child.Name, parent: parent.Name, base: s.Fleet.LinkBetween(child.Name, parent.Name)}
			seed := s.Seed<<32 + uint64(c*len(plan.All)+p)<<8 // the same on whichever machine the child runs
			var err error
			l.Proxy, err = link.Listen(link.ProxyConfig{Target: parent.Link, Settings: l.base, Seed: seed})
			if err != nil {
				return err
			}
			n.links = append(n.links, l)
			child.Argv = append(child.Argv, "--via", fmt.Sprintf("%s=%v", parent.Name, l.Addr()))
		}
	}
	return nil
}

// impair cuts or degrades the links on one side of the nodes.
func (n *network) impair(f *scenario.Fault, nodes []string) undo {
	if f.From == scenario.FromPeers {
		return n.cutCalls(nodes)
	}
	toggle := func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		for _, l := range n.links {
			near := l.child
			if f.From == scenario.FromChildren {
				near = l.parent
			}
			if slices.Contains(nodes, near) {
				l.faults = toggled(l.faults, f)
				l.Set(l.settings())
			}
		}
	}
	toggle()
	return func() error { toggle(); return nil }
}

// toggled adds the fault to those in force, or removes it if it is among them.
func toggled(faults []*scenario.Fault, f *scenario.Fault) []*scenario.Fault {
	if i := slices.Index(faults, f); i >= 0 {
		return slices.Delete(faults, i, i+1)
	}
	return append(faults, f)
}

// degraded returns the link that a fault makes of another. It keeps the delay unless the fault gives one.
func degraded(base link.Settings, f *scenario.Fault) link.Settings {
	settings := f.Link
	settings.Delay = cmp.Or(settings.Delay, base.Delay)
	return settings
}

// settings returns the link under its faults.
func (l *nodeLink) settings() link.Settings {
	settings := l.base
	var cut link.Direction
	for _, f := range l.faults {
		if f.Do == scenario.Cut {
			cut |= cmp.Or(f.Way, link.Both)
		} else {
			settings = degraded(l.base, f)
		}
	}
	settings.Cut |= cut
	return settings
}

// drops counts the packets lost on the way from the child's parents.
func (n *network) drops(child string) int64 {
	var drops int64
	for _, l := range n.links {
		if l.child == child {
			drops += l.Counters().Down.Dropped()
		}
	}
	return drops
}

// health owns up to packets that the proxies lost without being told to. It takes their
// sockets for the only ones still open, and is empty if there are none or the system cannot tell.
func (n *network) health() []record.Part {
	drops, err := socketDrops()
	if err != nil || len(n.links) == 0 {
		return nil
	}
	return []record.Part{{Name: "links", Dropped: drops}}
}

func (n *network) blockGossip() undo {
	for _, g := range n.gates {
		g.setShut(true)
	}
	return func() error {
		for _, g := range n.gates {
			g.setShut(false)
		}
		return nil
	}
}

func (n *network) close() {
	for _, l := range n.links {
		l.Close()
	}
	for _, line := range n.lines {
		line.close()
	}
	for _, g := range n.gates {
		g.close()
	}
}
