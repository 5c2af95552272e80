package standby

import (
	"errors"
	"slices"
)

// A standby closes when its viewer does not answer, and the session's other backup may still reach that viewer. But a succession
// is won for all of its sessions at once, so if the owner fails before it has heard of this, the other backup can lose a session
// to one that has forgotten it. A replica whose standby has closed has therefore only lapsed, and can still be passed on.
// That ends with the next reply to its owner, which from then on need not keep to the replica's lease.

var errLapsed = errors.New("the viewer does not answer this edge, and no other backup can take it")

// lapse drops a replica whose standby has closed.
func (b *Backup) lapse(r *replica) {
	if b.replica(r.id) == r && len(r.latest.Succession.Bytes()) > 0 {
		r.lapsed, r.paths, r.owner.lapsed = true, nil, append(r.owner.lapsed, r)
	}
	b.drop(r)
}

// mayInherit reports whether a replica's owner must still keep to its lease.
func (b *Backup) mayInherit(r *replica) bool {
	present := b.replicas[r.id.Session]
	return present == r || present == nil && slices.Contains(r.owner.lapsed, r)
}
