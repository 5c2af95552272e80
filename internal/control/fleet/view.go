package fleet

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/fnv"
	"slices"
)

// enoughDoors is how many edges with doors a zone needs for its origins and relays to be spared, and a fleet for them
// to be spared the viewers of other zones. A crowd of moving viewers takes processor time, and many edges depend on theirs.
const enoughDoors = 4

// enoughDedicatedDoors is how many nodes of the role Door it needs for all others to be spared.
const enoughDedicatedDoors = 2

// View is the member list at one moment. It never changes, and nor may its
// slices, which are sorted by name.
type View struct {
	// Alive holds the members that gossip can reach, this node included.
	Alive []Member
	// Absent holds those that it lately could. They may well be serving: it can
	// be gossip alone that is blocked, and nothing that plays depends on gossip.
	Absent []Member
	// Missed holds those that others had lost before this node could meet them. Only their Name, Roles, Drained and Records are known, and no method returns them.
	Missed []Member

	byName    map[string]Member   // and by alias
	aliases   map[string]string   // by either
	namesakes map[string][]Member // by the name that they go without
	byRole    map[Role][]Member
	byZone    map[roleInZone][]Member
	doors     map[DoorKind]zonedDoors
	digest    []byte // of the names and addresses in Alive, and which are drained
}

type roleInZone struct {
	role Role
	zone string
}

func newView(alive, absent []Member) *View {
	v := &View{
		Alive: alive, Absent: absent,
		byName: map[string]Member{}, aliases: map[string]string{}, namesakes: map[string][]Member{},
		byRole: map[Role][]Member{}, byZone: map[roleInZone][]Member{}, doors: map[DoorKind]zonedDoors{},
	}
	byName := func(a, b Member) int { return cmp.Compare(a.Name, b.Name) }
	slices.SortFunc(alive, byName)
	slices.SortFunc(absent, byName)
	for _, member := range slices.SortedFunc(slices.Values(slices.Concat(alive, absent)), byName) {
		alias := member.Alias()
		v.byName[member.Name], v.byName[alias], v.aliases[member.Name], v.aliases[alias] = member, member, alias, alias
		if member.Name == alias {
			v.namesakes[member.GivenName()] = append(v.namesakes[member.GivenName()], member)
		}
		for _, role := range member.Roles {
			place := roleInZone{role, member.Zone}
			v.byRole[role] = append(v.byRole[role], member)
			v.byZone[place] = append(v.byZone[place], member)
		}
	}
	var digest uint64 // a sum, since namesakes are in another order at each node
	for _, member := range alive {
		sum := fnv.New64a()
		fmt.Fprintln(sum, v.aliases[member.Name], member.Drained)
		digest += sum.Sum64()
	}
	v.digest = binary.BigEndian.AppendUint64(nil, digest)
	for _, kind := range []DoorKind{{}, {HTTPS: true}, {Public: true}, {HTTPS: true, Public: true}} {
		zones := doorsByZone(alive, kind)
		v.doors[kind] = listByZone(zones)
		kind.Crowd = true
		v.doors[kind] = listByZone(spareTheTree(zones))
	}
	return v
}

func doorsByZone(members []Member, kind DoorKind) map[string][]Member {
	zones := map[string][]Member{}
	for _, member := range members {
		if member.HasDoor(kind) {
			zones[member.Zone] = append(zones[member.Zone], member)
		}
	}
	for zone, doors := range zones {
		with := func(role Role) []Member {
			return slices.DeleteFunc(slices.Clone(doors), func(m Member) bool { return !m.Has(role) })
		}
		if dedicated := with(Door); len(dedicated) >= enoughDedicatedDoors {
			zones[zone] = dedicated
		} else if edges := with(Edge); len(edges) >= enoughDoors {
			zones[zone] = edges
		}
	}
	return zones
}

// spareTheTree leaves only the doors that are meant for crowds, if the fleet has enough of those in any zones.
func spareTheTree(zones map[string][]Member) map[string][]Member {
	var dedicated, others int
	for _, doors := range zones {
		for _, door := range doors {
			if door.Has(Door) {
				dedicated++
			} else if door.TakesCrowds() {
				others++
			}
		}
	}
	if dedicated < enoughDedicatedDoors && dedicated+others < enoughDoors {
		return zones
	}
	for zone, doors := range zones {
		zones[zone] = slices.DeleteFunc(slices.Clone(doors), func(m Member) bool { return !m.TakesCrowds() })
	}
	return zones
}

// Namesakes returns the members that go by their aliases, because another has the name.
func (v *View) Namesakes(name string) []Member { return v.namesakes[name] }

// Find returns the member of the given name or alias, alive or absent.
func (v *View) Find(name string) (Member, bool) {
	member, ok := v.byName[name]
	return member, ok
}

// IsAbsent reports whether the member of the given name is among the absent.
func (v *View) IsAbsent(name string) bool {
	_, found := slices.BinarySearchFunc(v.Absent, name, func(m Member, name string) int { return cmp.Compare(m.Name, name) })
	return found
}

// WithRole returns the members that have the role, alive or absent.
func (v *View) WithRole(role Role) []Member { return v.byRole[role] }

// InZone is WithRole for one zone.
func (v *View) InZone(role Role, zone string) []Member { return v.byZone[roleInZone{role, zone}] }

// Doors returns the live members of a zone to whose doors clients are sent.
func (v *View) Doors(zone string) []Member { return v.doors[DoorKind{}].in(zone) }

// covers reports whether live members have all of the member's roles.
func (v *View) covers(member Member) bool {
	for _, role := range member.Roles {
		if !slices.ContainsFunc(v.Alive, func(other Member) bool { return other.Has(role) }) {
			return false
		}
	}
	return true
}
