package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"go.yaml.in/yaml/v3"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/lab/link"
)

// Machine is one entry in a list of machines, which spreads a scenario over them and sets the size of its fleet.
type Machine struct {
	Host string `yaml:"host"` // its name or address, as the others reach it
	// Zone is that of its nodes. By default machines take the scenario's zones in
	// turn, tier by tier; if it has none, each machine with edges is a zone of its own.
	Zone    string `yaml:"zone"`
	Origins int    `yaml:"origins"`
	Relays  int    `yaml:"relays"`
	Edges   int    `yaml:"edges"`
	Doors   int    `yaml:"doors"`   // if any machine has some, the edges have no front doors
	Senders bool   `yaml:"senders"` // by default they are on the first machine
	// Audience gives it a shard of the audience. By default those with edges have one.
	Audience *bool `yaml:"audience"`
	// Speed sizes that shard against the others. It is what `spillway-lab speed` prints there; all have one, or none.
	Speed float64 `yaml:"speed"`

	Nodes []string `yaml:"-"` // from the top tier down
}

// Layout says how an audience is spread over a list of machines. Without one it has no effect.
type Layout struct {
	// Confined viewers know only the doors of their own machine, which seat them in its zone unless there are Visitors.
	// Targets are then drawn so that it keeps an edge.
	Confined bool `yaml:"confined"`
	// Visitors is the share of a failing edge's viewers who sit on other machines, and ask for that edge by name.
	Visitors link.Share `yaml:"visitors"`
	// Beside makes the other viewers ask by name for an edge on their own machine, so that a zone can span many machines with slow links.
	Beside bool `yaml:"beside"`
}

// Reach returns, for each node whose door keeps viewers in its zone, the edges of that zone.
func (s *Scenario) Reach() map[string][]string {
	if s.Machines == nil || !s.Layout.Confined || s.Layout.Visitors > 0 {
		return nil
	}
	zones, reach := map[string][]string{}, map[string][]string{}
	for _, edge := range s.Fleet.Names(Edge) {
		zone := s.Fleet.Zone(edge)
		zones[zone] = append(zones[zone], edge)
	}
	for _, node := range slices.Concat(s.Fleet.Names(Edge), s.Fleet.Names(Door)) {
		if edges := zones[s.Fleet.Zone(node)]; edges != nil {
			reach[node] = edges
		}
	}
	return reach
}

// Size returns how many of its nodes have the role.
func (m *Machine) Size(role Role) int {
	return Fleet{Origins: m.Origins, Relays: m.Relays, Edges: m.Edges, Doors: m.Doors}.Size(role)
}

// EdgeNames returns the names of its edges.
func (m *Machine) EdgeNames() []string {
	return m.Nodes[len(m.Nodes)-m.Doors-m.Edges : len(m.Nodes)-m.Doors]
}

// HasAudience reports whether it runs a shard of the audience.
func (m *Machine) HasAudience() bool { return *cmp.Or(m.Audience, new(m.Edges > 0)) }

// Machine returns the entry of the given host, or nil.
func (s *Scenario) Machine(host string) *Machine {
	if i := slices.IndexFunc(s.Machines, func(m Machine) bool { return m.Host == host }); i >= 0 {
		return &s.Machines[i]
	}
	return nil
}

// DoorsOf returns the nodes to whose front doors a machine's viewers come: its own, or else its zone's, or else all. The rest are far.
func (s *Scenario) DoorsOf(m *Machine) (near, far []string) {
	role := s.Fleet.ViewersAsk()
	for _, node := range s.Fleet.Names(role) {
		if slices.Contains(m.Nodes, node) || m.Size(role) == 0 && s.Fleet.Zone(node) == m.Zone {
			near = append(near, node)
		} else {
			far = append(far, node)
		}
	}
	if near == nil {
		return far, nil
	}
	return near, far
}

// loadMachines reads a list of machines from a file.
func loadMachines(path string) ([]Machine, error) {
	text, err := readFile(path)
	if err != nil {
		return nil, err
	}
	machines, err := parseMachines(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return machines, nil
}

func parseMachines(text []byte) ([]Machine, error) {
	var machines []Machine
	var root yaml.Node
	if err := decode(text, &machines, &root); err != nil {
		return nil, err
	}
	var problems []error
	file := place{&root, true, &problems}.item(0)
	var origins, edges, audiences, senders int
	hosts, timed := map[string]bool{}, slices.ContainsFunc(machines, func(m Machine) bool { return m.Speed != 0 })
	for i := range machines {
		m, at := &machines[i], file.item(i)
		at.whole("origins", "relays", "edges", "doors")
		at.require(signal.CheckName("host", m.Host) == nil, "each machine needs a host: a name or an IPv4 address")
		at.require(!hosts[m.Host], "%s is listed twice", m.Host)
		at.require(m.Zone == "" || signal.CheckName("zone", m.Zone) == nil, "%q cannot be the name of a zone", m.Zone)
		at.require(min(m.Origins, m.Relays, m.Edges, m.Doors) >= 0 && max(m.Origins, m.Relays, m.Edges, m.Doors) <= maxNodes, "a machine has 0 to %d nodes of a role", maxNodes)
		at.require(m.Size(AnyRole) > 0 || m.Senders || m.HasAudience(), "%s has nothing to run", m.Host)
		at.require(!timed || !m.HasAudience() || (m.Speed > 0 && !math.IsInf(m.Speed, 0)), "%s needs a speed above 0, as others have one", m.Host)
		hosts[m.Host], origins, edges = true, origins+m.Origins, edges+m.Edges
		if m.HasAudience() {
			audiences++
		}
		if m.Senders {
			senders++
			at.require(senders == 1, "the senders can be on only one machine")
		}
	}
	file.require(min(origins, edges, audiences) > 0, "the machines need an origin, an edge and an audience between them")
	if len(problems) > 0 {
		return nil, errors.Join(problems...)
	}
	machines[0].Senders = machines[0].Senders || senders == 0
	return machines, nil
}

// spread makes the fleet that of the machines. Nodes are numbered in the order of the list.
func (s *Scenario) spread(machines []Machine) {
	f := &s.Fleet
	s.Machines, f.Origins, f.Relays, f.Edges, f.Doors = machines, 0, 0, 0, 0
	for _, m := range machines {
		f.Origins, f.Relays, f.Edges, f.Doors = f.Origins+m.Origins, f.Relays+m.Relays, f.Edges+m.Edges, f.Doors+m.Doors
	}
	f.homes = map[string]*Machine{}
	for _, role := range Tiers {
		names, turn := f.Names(role), 0
		for i := range machines {
			m := &machines[i]
			own := names[:min(m.Size(role), len(names))] // a wrong count of names is reported later
			if len(own) == 0 {
				continue
			}
			if len(f.Zones) > 0 {
				m.Zone = cmp.Or(m.Zone, f.Zones[turn%len(f.Zones)])
			} else if role == Edge {
				m.Zone = cmp.Or(m.Zone, m.Host)
			}
			for _, node := range own {
				f.homes[node] = m
			}
			m.Nodes, names, turn = append(m.Nodes, own...), names[len(own):], turn+1
		}
	}
}
