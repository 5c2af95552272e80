package screens

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/fleet"
)

// mostOwners bounds the calls that an edge makes in a round, whatever the fleet's size.
const mostOwners = 32

// owner is an edge that may own accounts, as this edge knows it.
type owner struct {
	name string
	seed uint64 // the same at every node

	called, failed bool // a call is under way; the last one failed
	last           stamp
	lastAt         mono.Time // when that came
}

// misses says when each of some owners, by its seed, was last said to have been passed over.
type misses map[uint64]mono.Time

// note adds some, and forgets those that nobody repeats.
func (m *misses) note(now mono.Time, seeds []uint64) {
	if *m == nil {
		*m = misses{}
	}
	maps.DeleteFunc(*m, func(_ uint64, at mono.Time) bool { return now.Sub(at) > forgetAfter })
	for _, seed := range seeds {
		(*m)[seed] = now
	}
}

// candidates is the edges that can own accounts, in an order on which all nodes agree.
type candidates struct {
	view   *fleet.View
	all    []*owner
	missed misses // by other edges, as the owners tell
}

// follow includes the edges that gossip has lost, since only a call shows whether one is gone.
func (c *candidates) follow(view *fleet.View) {
	if view == c.view {
		return
	}
	known := map[uint64]*owner{}
	for _, o := range c.all {
		known[o.seed] = o
	}
	c.view, c.all = view, nil
	for _, member := range view.WithRole(fleet.Edge) {
		if !member.Drained {
			sum := sha256.Sum256([]byte(member.Alias()))
			seed := binary.BigEndian.Uint64(sum[:])
			c.all = append(c.all, cmp.Or(known[seed], &owner{name: member.Alias(), seed: seed}))
		}
	}
	slices.SortFunc(c.all, func(a, b *owner) int { return cmp.Compare(a.seed, b.seed) })
}

// choose returns this round's owners, and those before the last of them that have failed, and are only asked whether they are back.
// One that has not answered in a whole round is passed over, so its accounts wait for no timeout.
func (c *candidates) choose() (owners, failed []*owner) {
	for _, o := range c.all {
		switch {
		case len(owners) == mostOwners:
			return owners, failed
		case o.called:
		case o.failed:
			failed = append(failed, o)
		default:
			owners = append(owners, o)
		}
	}
	return owners, failed
}

// passedOver returns the seeds of those first candidates that are not among this round's owners, and the others that no edge has passed over.
// All edges agree on the second, even where cut links leave each with other owners.
func (c *candidates) passedOver(owners []*owner) (missed []uint64, common []*owner) {
	for _, o := range c.all[:min(len(c.all), mostOwners)] {
		if !slices.Contains(owners, o) {
			missed = append(missed, o.seed)
		} else if _, found := c.missed[o.seed]; !found {
			common = append(common, o)
		}
	}
	return missed, common
}

// ownerOf returns the place of an account's owner. It hashes by rendezvous, so an owner that comes or goes moves only its own accounts.
func ownerOf(account uint64, owners []*owner) (place int) {
	var highest uint64
	for i, o := range owners {
		weight := (account ^ o.seed) * 0x9e3779b97f4a7c15
		if weight = (weight ^ weight>>32) * 0x9e3779b97f4a7c15; weight >= highest {
			highest, place = weight, i
		}
	}
	return place
}
