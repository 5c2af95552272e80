package scenario

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"spillway.example/spillway/lab/audience"
	"spillway.example/spillway/lab/link"
)

// Fleet describes the nodes, which are named origin-1, relay-1, edge-1 and so on unless OwnNames has others.
type Fleet struct {
	Origins int `yaml:"origins"`
	Relays  int `yaml:"relays"`
	Edges   int `yaml:"edges"`
	// Doors are nodes that carry no media. If there are any, the edges have no front doors, and viewers ask these.
	Doors int   `yaml:"doors"`
	Seats Seats `yaml:"seats"`
	// OwnNames names the nodes of a tier, and so also counts them.
	OwnNames OwnNames `yaml:"names"`
	// EdgeCores pins each edge to so many cores of its own. Zero lets all share the machine.
	EdgeCores int `yaml:"edge_cores"`
	// EdgesShareCores pins all edges to the same EdgeCores, so that a small machine can overload several.
	EdgesShareCores bool `yaml:"edges_share_cores"`
	// EdgeShards, in place of EdgeCores, gives each edge so many shards and pins nothing. Edges and audience then share all the cores.
	EdgeShards int `yaml:"edge_shards"`
	// HTTPS puts the viewers' front doors on TLS, with an ECDSA key, or with an RSA key of 2,048 bits.
	HTTPS bool `yaml:"https"`
	RSA   bool `yaml:"rsa"`
	// NoMigration gives the edges --no-migration.
	NoMigration bool `yaml:"no_migration"`
	// Unsegmented makes the edges send packet by packet.
	Unsegmented bool `yaml:"unsegmented"`
	// EdgeRate is the speed of each edge's link, which the edge is told of. Zero is unlimited.
	EdgeRate link.Rate `yaml:"edge_rate"`
	// EdgePackets is the same for its packets a second, both ways together.
	EdgePackets int `yaml:"edge_packets"`
	// EdgePath lies between each edge and its viewers. The edge is not told of it.
	EdgePath audience.Bottleneck `yaml:"edge_path"`
	// EdgeLink is a real shaper on what each edge sends its viewers.
	EdgeLink EdgeLink `yaml:"edge_link"`
	// IdleEdge puts the last edge in a zone where nobody watches, and measures what it receives.
	IdleEdge bool `yaml:"idle_edge"`
	// Zones are dealt out in turn to the nodes of each tier.
	Zones []string `yaml:"zones"`
	// Link lies between every two nodes, and ZoneLink replaces it between zones.
	Link     *link.Settings `yaml:"link"`
	ZoneLink *link.Settings `yaml:"zone_link"`
	// ZonePairs replaces that in turn between two zones, which are named like "a-b".
	ZonePairs map[string]*link.Settings `yaml:"zone_pairs"`
	// Clocks shifts the wall clocks of the named nodes.
	Clocks map[string]time.Duration `yaml:"clocks"`

	homes map[string]*Machine // by node, if there is a list of machines
}

// EdgeLink is a link that the kernel holds to a rate.
type EdgeLink struct {
	Rate   link.Rate     `yaml:"rate"`
	Queue  time.Duration `yaml:"queue"`  // the longest that a packet may wait
	Stated bool          `yaml:"stated"` // the edge is told of the rate, as by EdgeRate
}

// LinkRate returns the speed of each edge's link, whether or not the edge is told of it, or zero if it has no limit.
func (f Fleet) LinkRate() link.Rate { return cmp.Or(f.EdgeLink.Rate, f.EdgePath.Rate, f.EdgeRate) }

// OwnNames are the names of a fleet's nodes, in the tiers where they are not the lab's.
type OwnNames struct {
	Origins []string `yaml:"origins"`
	Relays  []string `yaml:"relays"`
	Edges   []string `yaml:"edges"`
}

func (n OwnNames) of(role Role) []string {
	return map[Role][]string{Origin: n.Origins, Relay: n.Relays, Edge: n.Edges}[role]
}

// Size returns how many nodes have the role.
func (f Fleet) Size(role Role) int {
	return map[Role]int{Origin: f.Origins, Relay: f.Relays, Edge: f.Edges, Door: f.Doors, AnyRole: f.Origins + f.Relays + f.Edges + f.Doors}[role]
}

// ViewersAsk returns the role of the nodes whose front doors the viewers are given.
func (f Fleet) ViewersAsk() Role {
	if f.Doors > 0 {
		return Door
	}
	return Edge
}

// statedPackets returns the share of its path that an edge is told of, if that path limits only packets.
func (f Fleet) statedPackets() float64 {
	if f.EdgePath.Packets == 0 || f.EdgePath.Rate > 0 {
		return 0
	}
	return float64(f.EdgePackets) / float64(f.EdgePath.Packets)
}

// declaredJoins returns how many viewers a second an edge's path must admit while others are queued, or zero if it has no limit (docs/run/capacity.md).
func (f Fleet) declaredJoins() (joins float64) {
	perMbit, perPacket := 0.5, 0.0015
	if f.Doors > 0 {
		perMbit, perPacket = 2, 0.005
	}
	byBits := perMbit * float64(cmp.Or(f.EdgeRate, f.LinkRate())) / float64(link.Mbit)
	byPackets := perPacket * float64(cmp.Or(f.EdgePackets, f.EdgePath.Packets))
	return min(cmp.Or(byBits, byPackets), cmp.Or(byPackets, byBits))
}

// Role is a tier of the fleet.
type Role string

// The roles. AnyRole takes in the others.
const (
	Origin  Role = "origin"
	Relay   Role = "relay"
	Edge    Role = "edge"
	Door    Role = "door"
	AnyRole Role = "node"
)

// Tiers lists the roles from the top down.
var Tiers = []Role{Origin, Relay, Edge, Door}

// Node returns the name of the role's node of the given number, counted from 1.
func (r Role) Node(number int) string { return fmt.Sprintf("%s-%d", r, number) }

// Names returns the names of the nodes that have the role, from the top tier down.
func (f Fleet) Names(role Role) []string {
	if role == AnyRole {
		return slices.Concat(f.Names(Origin), f.Names(Relay), f.Names(Edge))
	}
	if own := f.OwnNames.of(role); len(own) > 0 {
		return slices.Clone(own)
	}
	names := make([]string, f.Size(role))
	for i := range names {
		names[i] = role.Node(i + 1)
	}
	return names
}

// RoleOf returns the role of the named node, or nothing if the fleet lacks it.
func (f Fleet) RoleOf(node string) Role {
	role, _ := f.find(node)
	return role
}

// find returns a node's role, and its place in that tier from 0.
func (f Fleet) find(node string) (Role, int) {
	for _, role := range Tiers {
		own := f.OwnNames.of(role)
		if i := slices.Index(own, node); i >= 0 {
			return role, i
		}
		number, _ := strconv.Atoi(strings.TrimPrefix(node, string(role)+"-"))
		if len(own) == 0 && number >= 1 && number <= f.Size(role) && node == role.Node(number) {
			return role, number - 1
		}
	}
	return "", 0
}

// Above returns the tier from which a role's nodes are fed.
func (f Fleet) Above(role Role) Role {
	if role == Edge && f.Relays > 0 {
		return Relay
	}
	return Origin
}

// Zone returns the named node's zone, if the fleet has zones.
func (f Fleet) Zone(node string) string {
	if m := f.homes[node]; m != nil {
		return m.Zone
	}
	if f.IdleEdge && node == f.Idle() {
		return "idle"
	}
	if len(f.Zones) == 0 {
		return ""
	}
	_, index := f.find(node)
	return f.Zones[index%len(f.Zones)]
}

// Idle returns the name of the idle edge, if there is one.
func (f Fleet) Idle() string {
	if !f.IdleEdge {
		return ""
	}
	return f.Names(Edge)[f.Edges-1]
}

// HasLink reports whether the scenario describes the link between two nodes.
func (f Fleet) HasLink(a, b string) bool { return f.describedLink(a, b) != nil }

// LinkBetween returns the link between two nodes while no fault is on it.
func (f Fleet) LinkBetween(a, b string) link.Settings {
	return *cmp.Or(f.describedLink(a, b), &link.Settings{})
}

func (f Fleet) describedLink(a, b string) *link.Settings {
	here, there := f.Zone(a), f.Zone(b)
	if here == there {
		return f.Link
	}
	return cmp.Or(f.ZonePairs[here+"-"+there], f.ZonePairs[there+"-"+here], f.ZoneLink, f.Link)
}

// isZonePair reports whether text names two different zones of the fleet.
func (f Fleet) isZonePair(text string) bool {
	return slices.ContainsFunc(f.Zones, func(first string) bool {
		second, found := strings.CutPrefix(text, first+"-")
		return found && second != first && slices.Contains(f.Zones, second)
	})
}
