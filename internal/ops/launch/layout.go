package launch

import (
	"fmt"
	"math"
	"net/netip"
	"slices"
)

// Layout spreads a fleet over machines. Each tier's nodes are dealt in turn to its list, and
// a machine's nodes take blocks of ports in that order, so every machine works out the same
// addresses by itself. Its tags are for the kong flag parser.
type Layout struct {
	Origins []netip.Addr `required:"" placeholder:"IP" help:"The machines to which the origins are dealt, in turn."`
	Relays  []netip.Addr `placeholder:"IP" help:"The same for the relays."`
	Edges   []netip.Addr `required:"" placeholder:"IP" help:"The same for the edges."`
	Doors   []netip.Addr `kong:"-"` // and for the nodes that are only front doors
	Self    netip.Addr   `name:"machine" required:"" placeholder:"IP" help:"Which of them this one is."`
	Port    uint16       `default:"8080" help:"The front door of a machine's first node. Each node takes six ports from its own."`
}

// Validate reports a layout that gives this machine nothing to run.
func (l *Layout) Validate() error {
	if l.Self.IsValid() && !slices.Contains(slices.Concat(l.Origins, l.Relays, l.Edges, l.Doors), l.Self) {
		return fmt.Errorf("%v is not among the machines", l.Self)
	}
	return nil
}

// place returns the ports of a role's node of the given index, after the nodes placed so far.
func (l *Layout) place(role string, index int, placed []*Node) (block, error) {
	machines := map[string][]netip.Addr{"origin": l.Origins, "relay": l.Relays, "edge": l.Edges, "door": l.Doors}[role]
	if len(machines) == 0 {
		return block{}, fmt.Errorf("no machine is given for the %ss", role)
	}
	host, first := machines[index%len(machines)], int(l.Port)-httpPort
	for _, node := range placed {
		if node.Link.Addr() == host {
			first += blockSize
		}
	}
	if first < 0 || first+blockSize > math.MaxUint16 {
		return block{}, fmt.Errorf("the nodes of %v do not fit into the ports from %d", host, l.Port)
	}
	return block{host, uint16(first)}, nil
}
