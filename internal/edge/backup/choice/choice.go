// Package choice decides which edges back a session up, and which nodes arbitrate a pact.
package choice

import (
	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/affinity"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge/backup/message"
	"spillway.example/spillway/internal/edge/backup/peer"
)

// Policy chooses backups and arbiters. It decides what a session survives, but no choice can make a migration unsafe.
// All its methods but Wish are called under the loop's lock.
type Policy interface {
	// SetMembers takes the other nodes that are in service, whenever they have changed.
	SetMembers([]peer.Member)
	// Review keeps in touch with the nodes that may be chosen.
	Review(now mono.Time)
	// AwaitsFirstCalls reports whether an edge that may be chosen has yet to be called.
	AwaitsFirstCalls() bool
	// AwaitsZones reports whether that is all that keeps a session from having a backup in another zone.
	AwaitsZones() bool
	// MissesZone reports whether a whole zone of edges has fallen silent, and may wake.
	MissesZone() bool
	// Alone reports whether the loss of this edge's zone would only be the loss of this edge.
	Alone() bool

	// Wish returns what a new session needs of its backups.
	Wish(*message.Viewing) Wish
	// Backups returns those for a new session, in the order in which they would take over.
	Backups(now mono.Time, wish Wish) []*peer.Peer
	// Returning returns an edge that is expected back, if there is one, for a session that has no backups.
	Returning(now mono.Time) []*peer.Peer

	// Arbiters returns the panel for a pact with a backup.
	Arbiters(backup *peer.Peer) []message.Arbiter
	// HasBetterArbiters reports whether a pact should be ended for one with another panel.
	HasBetterArbiters(backup *peer.Peer, present []message.Arbiter) bool
}

// Wish is what a session needs of its backups.
type Wish struct {
	Homes   []affinity.Group // the edges that have its streams; empty if any will do
	Stock   bool             // its client may never ask again
	OnTerms bool             // only an edge that Extends may serve it
}

// Load says how many of this edge's sessions a backup would have to take.
type Load interface {
	// InPact counts the sessions of the open pact with a peer that have it as their first backup.
	InPact(*peer.Peer) int
	// AfterTwoFailures counts the stock sessions that would go to it if this edge failed together with the worst other.
	AfterTwoFailures(*peer.Peer) int
}

// Homes says where audiences belong in a fleet with many streams. In any other fleet its methods return nothing.
type Homes interface {
	// Groups returns the edges that should back up a session of this edge, as one group for each zone.
	// It leaves out a zone in which any edge will do.
	Groups(signal.WatchRequest) []affinity.Group
	// Neighbours names the edges that can be in a group with this one.
	Neighbours() []string
}

// Config is what a Policy chooses from.
type Config struct {
	Self     peer.Member
	ZoneOnly bool // backups must be in the node's own zone
	Shards   int
	Homes    Homes
	Peers    *peer.Set
	Load     Load
}

// rank turns some faults, worst first, into a number that is lower for a better choice.
func rank(faults ...bool) (n int) {
	for _, fault := range faults {
		if n *= 2; fault {
			n++
		}
	}
	return n
}
