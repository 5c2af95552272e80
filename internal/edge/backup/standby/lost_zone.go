package standby

import (
	"slices"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup/budget"
	"spillway.example/spillway/internal/edge/lease"
)

// A lost zone's viewers fit only once this edge's own are on lower layers, and a layer changes only at a keyframe. If the sender was lost too,
// the next one's first keyframe comes about when the pacts are won, and its second over 2 s later. So the edge makes room as soon as the zone falls silent.

// Expected returns how many sessions a zone that has fallen silent may be about to leave to this edge. Any goroutine may call it.
func (b *Backup) Expected() int { return int(b.expected.Load()) }

// expect counts those, and returns when to do so again.
func (b *Backup) expect(now mono.Time) mono.Time {
	if b.expectAt == 0 {
		return mono.Never
	} else if now < b.expectAt {
		return b.expectAt
	}
	var silent []*ownerState
	for _, o := range b.owners {
		if b.silentWithItsZone(now, o) {
			silent = append(silent, o)
		}
	}
	if len(silent) == 0 {
		b.expected.Store(0)
		return mono.Never
	}
	count := 0
	for _, o := range silent {
		for _, r := range o.replicas {
			if b.mayLowerFor(now, r) {
				count++
			}
		}
	}
	for _, r := range b.arriving {
		if slices.Contains(silent, r.owner) && b.mayLowerFor(now, r) {
			count++
		}
	}
	b.expected.Store(int64(count))
	b.expectAt = now.Add(budget.RoomRetry)
	return b.expectAt
}

// mayLowerFor reports false while the keyframe that lower layers take would come too early for a session. Its sender could not be asked again for 2 s.
// Once it has said yes it keeps to that, or a new sender's first keyframe would have the layers raised again just before the sessions come.
func (b *Backup) mayLowerFor(now mono.Time, r *replica) bool {
	if now >= b.silentAt(r.owner, lease.Term+r.owner.margin+lease.RenewInterval) || now.Sub(b.edge.SenderHeardAt(r.description)) > budget.StallGap {
		r.expectedAfter = r.owner.serial
	}
	return r.expectedAfter == r.owner.serial
}

// silentWithItsZone reports whether an owner in another zone has lately fallen silent, together with all others there that this edge backs up.
func (b *Backup) silentWithItsZone(now mono.Time, o *ownerState) (together bool) {
	last := b.loop.Clock.After(o.heardAt, 0)
	if o.zone == "" || o.side.State() == lease.Lost || now.Sub(last) < budget.StallGap || now >= b.silentAt(o, budget.ExpectedWithin+o.margin) {
		return false
	}
	for _, other := range b.owners {
		if other == o || other.zone != o.zone {
			continue
		}
		later := b.loop.Clock.After(other.heardAt, 0).Sub(last)
		if later > budget.StallGap {
			return false
		}
		together = together || later > -budget.StallGap
	}
	return together
}
