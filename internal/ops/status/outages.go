package status

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"strings"

	"spillway.example/spillway/internal/control/signal"
)

// This file takes a part of the fleet away, and says what is then missing. Zones, machines and gateways are all judged by it.

// Outage is what the fleet would lack after a loss.
type Outage struct {
	// Lacks names the parts that every viewer needs, and of which none would be left.
	Lacks []string
	// Interrupted are the streams that no other sender could take over with a picture.
	Interrupted []string
	// LosesMajority says that too few voters would be left.
	LosesMajority bool
}

// essentials are what nobody can watch without.
var essentials = []struct {
	name string
	is   func(Node) bool
}{
	{"origin", func(n Node) bool { return n.Has("origin") }},
	{"edge", func(n Node) bool { return n.Has("edge") }},
	{"front door", func(n Node) bool { return n.HTTP != "" }},
}

// outageOf takes away some nodes, and the senders that come from their machines or for which alsoLost holds.
func outageOf(nodes []Node, isLost func(Node) bool, alsoLost func(Sender) bool) (outage Outage) {
	var lost, left []Node
	machines := map[string]bool{}
	for _, n := range nodes {
		if isLost(n) {
			lost, machines[n.machine()] = append(lost, n), true
		} else if n.State == Ready {
			left = append(left, n)
		}
	}
	for _, part := range essentials {
		if slices.ContainsFunc(lost, func(n Node) bool { return n.State == Ready && part.is(n) }) && !slices.ContainsFunc(left, part.is) {
			outage.Lacks = append(outage.Lacks, part.name)
		}
	}
	cutOff := func(s Sender) bool { return s.from.machine != "" && machines[s.from.machine] || alsoLost(s) }
	for _, n := range nodes {
		for _, s := range n.Senders {
			if s.State == signal.OnAir && (isLost(n) || cutOff(s)) && !slices.ContainsFunc(slices.DeleteFunc(s.standbysAt(left), cutOff), s.replacedBy) {
				outage.Interrupted = append(outage.Interrupted, s.Broadcast+"/"+s.Stream)
			}
		}
	}
	slices.Sort(outage.Interrupted)
	staying, all := votersLeft(nodes, isLost)
	outage.LosesMajority = all > 0 && staying <= all/2
	return outage
}

func noSender(Sender) bool { return false }

// votersLeft returns how many voters would still run, and how many there are. It goes by the node that has met the most, and gives zeros if none names any.
func votersLeft(nodes []Node, isLost func(Node) bool) (left, all int) {
	var names []string
	for _, n := range nodes {
		if n.Setup != nil && len(n.Setup.VoterNames) > len(names) {
			names, all = n.Setup.VoterNames, n.Setup.Voters
		}
	}
	for _, n := range nodes {
		if !isLost(n) && n.State.Reports() && slices.Contains(names, n.Name) {
			left++
		}
	}
	return left, all
}

// machine names the node's. A fleet on loopback is a rehearsal, in which each node stands for a machine.
func (n Node) machine() string {
	if n.Machine == "" || n.OnLoopback() {
		return n.Name
	}
	return n.Machine
}

// OnLoopback reports whether the node can share a fleet only with others on its own machine.
func (n Node) OnLoopback() bool {
	address, _ := netip.ParseAddr(n.Machine) // one that is not known is not on loopback
	return address.IsLoopback()
}

// Machines returns the names of the ready nodes, machine by machine.
func (f Fleet) Machines() (all [][]string) {
	names := map[string][]string{}
	for _, n := range f.Nodes {
		if n.State == Ready {
			names[n.machine()] = append(names[n.machine()], n.Name)
		}
	}
	for _, machine := range slices.Sorted(maps.Keys(names)) {
		all = append(all, names[machine])
	}
	return all
}

// Without returns what the loss of some nodes' machines would do.
func (f Fleet) Without(names []string) Outage {
	return outageOf(f.Nodes, func(n Node) bool { return slices.Contains(names, n.Name) }, noSender)
}

// GatewayOutages returns, for each gateway with a sender on air, the streams that the loss of its machine would interrupt.
func (f Fleet) GatewayOutages() map[string][]string {
	outages := map[string][]string{}
	for _, onAir := range f.Senders {
		gateway := onAir.from
		if _, judged := outages[gateway.name]; onAir.State == signal.OnAir && gateway.id != "" && !judged {
			outages[gateway.name] = outageOf(f.Nodes, func(Node) bool { return false }, gateway.sharedBy).Interrupted
		}
	}
	return outages
}

// source is where a sender comes from.
type source struct {
	name, id string // of its gateway, if it has one: for people, and to tell it from others
	host     string // that its gateway names, if that is certain
	site     string // the gateway's host and the address that it sends from, which two gateways on one machine share
	machine  string // if that is one of the nodes'
}

func (s source) sharedBy(other Sender) bool {
	return s.id == other.from.id || s.site != "" && s.site == other.from.site
}

// placeSenders finds out where each comes from. A name or an address that several machines have shows nothing.
func placeSenders(nodes []Node, feeds []Feed) {
	machines := map[string]string{}
	for _, n := range nodes {
		for _, name := range append([]string{n.Machine}, n.KnownAs...) {
			if machine, seen := machines[name]; n.OnLoopback() || name == "" || seen && machine != n.machine() {
				machines[name] = ""
			} else {
				machines[name] = n.machine()
			}
		}
	}
	running := map[[2]string][]Feed{}
	for _, feed := range feeds {
		if stream := [2]string{feed.Broadcast, feed.Stream}; feed.State.Runs() {
			running[stream] = append(running[stream], feed)
		}
	}
	byEncoder := map[string]string{} // any one of an encoder's sessions may show its machine
	for _, n := range nodes {
		for i := range n.Senders {
			s := &n.Senders[i]
			address, _ := netip.ParseAddrPort(s.Address) // one that is not known matches nothing
			ip := address.Addr().Unmap()
			s.from = gatewayOf(*s, running[[2]string{s.Broadcast, s.Stream}])
			host := s.from.host
			if s.from.machine = cmp.Or(machines[ip.String()], machines[host]); ip.IsLoopback() && !n.OnLoopback() {
				s.from.machine = n.machine()
			}
			if host != "" && ip.IsValid() && !ip.IsLoopback() {
				s.from.site = host + " " + ip.String()
			}
			if s.Twins != "" && s.Twins != NoTwins {
				byEncoder[s.Twins] = cmp.Or(byEncoder[s.Twins], s.from.machine)
			}
		}
	}
	for _, n := range nodes {
		for i, s := range n.Senders {
			n.Senders[i].from.machine = cmp.Or(s.from.machine, byEncoder[s.Twins])
		}
	}
}

// gatewayOf matches a sender with one of its stream's feeds. A gateway has one at most for each priority, and its sessions are twins.
func gatewayOf(s Sender, feeds []Feed) source {
	var names []string
	for _, feed := range feeds {
		if feed.Priority == s.Rank() {
			names = append(names, feed.Gateway)
		}
	}
	switch {
	case len(names) == 0 || s.Twins == NoTwins:
		return source{}
	case len(names) == 1 || s.Twins == "":
		host, _, _ := strings.Cut(names[0], "/")
		return source{name: names[0], id: names[0], host: host}
	}
	return source{name: list(names), id: s.Twins}
}
