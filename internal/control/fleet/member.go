package fleet

import (
	"fmt"
	"hash/fnv"
	"net/netip"
	"slices"
	"strings"

	"spillway.example/spillway/internal/control/protocol"
)

// Role is a job that a node does. A node may have several, and one of a later release may have some that this one does not know.
type Role string

// The roles, from the sender's end to the viewer's.
const (
	Origin   Role = "origin"
	Relay    Role = "relay"
	Edge     Role = "edge"
	Packager Role = "packager" // a leaf of the tree, like an edge, that serves HLS
	Door     Role = "door"     // it is there for its front door, and carries no media unless it has another role
)

// Member is what a node tells the others about itself. The keys are short
// because every node holds, and now and then sends, the whole list.
type Member struct {
	Name     string         `json:"-"` // unique in a view: its alias, if another member was there first with its name
	Roles    []Role         `json:"r"`
	Zone     string         `json:"z,omitempty"`
	Version  string         `json:"v"`
	Protocol protocol.Range `json:"c"`           // the versions that it speaks
	Link     netip.AddrPort `json:"l"`           // UDP for media links, TCP for calls
	URL      string         `json:"u,omitempty"` // its front door, if clients can reach it
	HLS      string         `json:"h,omitempty"` // where players get its packager's HLS
	Public   bool           `json:"p,omitempty"` // that door asks viewers for no token
	Votes    string         `json:"e,omitempty"` // the ID of its list of voters, if it is on that list
	Drained  bool           `json:"d,omitempty"` // it carries no media until it is restarted
	ZoneOnly bool           `json:"o,omitempty"` // its zone keeps its viewers to itself
	Size     Size           `json:"s,omitzero"`  // of its edge

	KeepsState     bool `json:"k,omitempty"` // it has a state directory
	KeepsDiskSets  bool `json:"q,omitempty"` // it confirms revocations on more disks than the voters', which release 0.7.1 does not
	Records        bool `json:"a,omitempty"` // its packager keeps recordings
	KeepsHistories bool `json:"w,omitempty"` // it keeps webhooks' histories for origins that are apart, which release 0.7.1 does not
}

// Two nodes may be given one name, as by a copied configuration. Both are members, and their link addresses tell them apart.

// aliasMark is in no name that a node may be given.
const aliasMark = "~"

// GivenName returns the name that the member was started with.
func (m Member) GivenName() string { return GivenName(m.Name) }

// GivenName returns the name that a member was started with, from its name in any view.
func GivenName(name string) string {
	given, _, _ := strings.Cut(name, aliasMark)
	return given
}

// Alias returns a name that means this member alone, at every node.
func (m Member) Alias() string {
	sum := fnv.New32a()
	fmt.Fprint(sum, m.Link)
	return fmt.Sprintf("%s%s%08x", m.GivenName(), aliasMark, sum.Sum32())
}

// DoorKind is what a client needs of a front door. Any door is of the zero kind.
type DoorKind struct {
	HTTPS, Public bool
	// Crowd is set for viewers, who must not take the processors of the nodes that feed the edges.
	Crowd bool
}

// HasDoor reports whether clients can reach a front door of that kind at the member.
func (m Member) HasDoor(kind DoorKind) bool {
	return m.URL != "" && (!kind.HTTPS || strings.HasPrefix(m.URL, "https:")) && (!kind.Public || m.Public)
}

// TakesCrowds reports whether the member's roles are meant for viewers.
func (m Member) TakesCrowds() bool { return m.Has(Edge) || m.Has(Door) }

// Has reports whether the member has the role.
func (m Member) Has(role Role) bool { return slices.Contains(m.Roles, role) }
