// Package topology says which node may feed from which, and in what order a node prefers its parents.
//
// Only a few relays, the trunks, feed from the origins, so an origin's load does not grow with the fleet. The other
// relays are branches, and choose among relays as an edge does. Each relay works out for itself which it is.
// Views of the fleet may differ without making a loop: a relay feeds only from its seniors, and seniority depends only on names.
package topology

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"net/netip"
	"slices"
)

const (
	// Redundancy is how many relays an edge stays linked to, one feeding it and one standing by. It is also the fewest trunks in a zone.
	Redundancy = 2
	// minFleetTrunks is the fewest trunks in a fleet. So few copies are cheap, and spare a small fleet a hop.
	minFleetTrunks = 6
	// StreamsPerTrunk is how many live streams make for one trunk in each zone, so that no relay has to carry all that its zone watches.
	StreamsPerTrunk = 256
)

// Tier is a node's level in the tree. A parent is on a higher tier than its child, unless both are relays.
type Tier uint8

// The tiers, from the top. The values travel between nodes.
const (
	Origin Tier = iota + 1
	Relay
	Edge
)

func (t Tier) String() string {
	return cmp.Or(map[Tier]string{Origin: "origin", Relay: "relay", Edge: "edge"}[t], "unknown")
}

// Peer describes a node.
type Peer struct {
	Name string
	// Alias tells it from another node of that name, and is the same in every list. It may be left out where names are unique.
	Alias string
	Zone  string
	Tier  Tier
	Addr  netip.AddrPort
	// Absent says that gossip has lost it, or that it is drained. It is dialled like any other, since links know better who is alive.
	Absent bool
	// NoEdge says that its process has no edge, so an edge of the same name is another node.
	NoEdge bool
}

// ID identifies the peer's process. The roles of one process share it.
func (p Peer) ID() string { return cmp.Or(p.Alias, p.Name) }

// Standing is what gossip says of a node's own place in the fleet.
type Standing struct {
	Joining    bool     // it has seeds that may be running, and has yet to learn of the fleet from one
	Partial    bool     // its fleet has nodes that it does not list
	Attended   bool     // other nodes are alive that would feed from an origin
	Foreign    bool     // its fleet seems to use a secret which it lacks, so it could check no token
	Drained    bool     // it is empty for good; its edge stays linked for the loads, which its front door uses
	LostEdges  []string // the edges that gossip has just given up
	Edges      int      // how many edges the fleet has
	Unrivalled bool     // for an origin without children: every other origin is stopped, or has none either
}

// MayFeed reports whether parent may feed child. It is a strict order, so the tree has no loops.
func MayFeed(parent, child Peer) bool {
	if parent.Tier == Relay && child.Tier == Relay {
		return bySeniority(parent, child) < 0
	}
	return parent.Tier < child.Tier
}

// bySeniority orders relays, the most senior first. Hashing keeps the order from following zones or racks, as names do.
func bySeniority(a, b Peer) int {
	return cmp.Or(cmp.Compare(hash("", a.Name), hash("", b.Name)), cmp.Compare(a.Name, b.Name))
}

// TrunksPerZone returns the fewest trunks in a zone, given the last answer and how many trunks' worth of streams are live.
// It falls only once one and a half trunks are spare, so that streams which come and go do not keep changing the tree.
func TrunksPerZone(last int, worth float64) int {
	return max(Redundancy, int(math.Ceil(worth)), min(last, int(worth+1.5)))
}

// Trunks returns the IDs of the trunks, as the relay self sees the fleet. Each zone gives its most senior remaining relay,
// in rounds, until there are enough. Absent relays do not count, so a dead trunk is replaced, and a relay without gossip relies on no other.
func Trunks(self Peer, peers []Peer, perZone int) map[string]bool {
	relays := slices.DeleteFunc(slices.Clone(peers), func(p Peer) bool { return p.Tier != Relay || p.Absent || p.Name == self.Name })
	relays = append(relays, self)
	slices.SortFunc(relays, bySeniority)
	zones := map[string][]string{}
	for _, relay := range relays {
		zones[relay.Zone] = append(zones[relay.Zone], relay.ID())
	}
	trunks := map[string]bool{}
	for round := 0; round < len(relays) && (round < perZone || len(trunks) < minFleetTrunks); round++ {
		for _, ids := range zones {
			if round < len(ids) {
				trunks[ids[round]] = true
			}
		}
	}
	return trunks
}

// Rank orders a child's parents, the lowest first: its own process, trunks before branches, its own zone before others,
// and then by rendezvous hashing, which moves only the children of a parent that comes or goes. An edge passes no trunks.
func Rank(child, parent Peer, trunks map[string]bool) uint64 {
	if parent.ID() == child.ID() {
		return 0
	}
	rank := hash(child.Name, parent.Name) >> 2
	if parent.Zone != child.Zone {
		rank |= 1 << 62
	}
	if !trunks[parent.ID()] {
		rank |= 1 << 63
	}
	return rank
}

// Alike reports whether two ranks differ only by hashing, so that neither parent is the better placed.
func Alike(a, b uint64) bool { return a != 0 && b != 0 && a>>62 == b>>62 }

// hash returns a random number for a pair of names, on which all nodes agree.
func hash(chooser, chosen string) uint64 {
	sum := sha256.Sum256([]byte(chooser + "\x00" + chosen))
	return binary.BigEndian.Uint64(sum[:])
}
