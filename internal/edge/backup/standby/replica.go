package standby

import (
	"cmp"
	"net/netip"
	"sync/atomic"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup/message"
	"spillway.example/spillway/internal/edge/lease"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/rtc/udp"
)

// replica is a session that this edge backs up.
type replica struct {
	backup        *Backup
	id            message.HoldID
	description   *message.Description
	standby       Standby
	owner         *ownerState // the latest to speak of it
	hold          lease.Hold
	latest        message.Lease
	notedAt       mono.Time               // when that came
	viewer        netip.AddrPort          // where an owner last reached it
	paths         []udp.Ends              // on which it has heard the viewer
	connected     bool                    // the viewer is known to have finished its handshake
	expectedAfter uint64                  // the serial of the request after which its owner's zone fell silent, once room is being made for it
	left          []media.PublicationName // as its owner had said in the pact that has been won
	fate          atomic.Int32            // once it has been won
	lapsed        bool                    // its standby has closed
}

// The fates of a replica that has been won. The first to be chosen holds.
const (
	undecided int32 = iota
	used            // the edge may send on the session, or has passed it on
	givenBack       // it has done neither and never will, which the last owner is told
)

// use reports whether the edge may send on the session or pass it on. It can then no longer be given back. Any goroutine may call it.
func (r *replica) use() bool { return r.fate.CompareAndSwap(undecided, used) || r.fate.Load() == used }

// giveBack spends the hold of a replica that has been won, unless it has been used. An owner that is alive can then go on.
func (r *replica) giveBack() {
	if r.fate.CompareAndSwap(undecided, givenBack) {
		r.owner.spent = append(r.owner.spent, r.id)
	}
}

// Reached implements transport.StandbyWatcher.
func (r *replica) Reached(paths []udp.Ends) {
	r.backup.loop.Post(func() {
		r.paths, r.owner.reached = paths, append(r.owner.reached, message.Reached{Hold: r.id, Paths: paths})
	})
}

// Closed implements transport.StandbyWatcher.
func (r *replica) Closed() { r.backup.loop.Post(func() { r.backup.lapse(r) }) }

// note takes a lease in place of the last one. A lease leaves out what the backup already has.
func (r *replica) note(l *message.Lease) {
	l.Secrets, l.Lineup = cmp.Or(l.Secrets, r.latest.Secrets), cmp.Or(l.Lineup, r.latest.Lineup)
	if !l.Withdrawn {
		r.standby.SetLines(l.Added, l.Dropped)
	}
	r.viewer = cmp.Or(l.Path.Peer, r.viewer)
	r.latest, r.notedAt, r.connected = *l, mono.Now(), true
}

// replica returns the replica of a hold, or nil if that is spent.
func (b *Backup) replica(hold message.HoldID) *replica {
	if r := b.replicas[hold.Session]; r != nil && r.id == hold {
		return r
	}
	return nil
}

// restartsAs reports whether an introduction only restarts ICE for a session that the edge could take over.
func (r *replica) restartsAs(introduction message.Introduction) bool {
	d := introduction.Description
	return r.paths != nil && introduction.Paths == nil && d.RestartedFrom != "" && (d.RestartedFrom == r.description.Local.Ufrag || d.Local == r.description.Local)
}

// restart takes the new credentials. The replica keeps its hold, its lease and its paths, since the owner may fail at any point of the restart.
func (r *replica) restart(o *ownerState, d *message.Description) {
	if d.Local != r.description.Local {
		r.standby.Restarted(d.Local, d.Remote.Credentials)
	}
	r.description, o.reached = d, append(o.reached, message.Reached{Hold: r.id, Paths: r.paths})
}

// keep lists a replica under the owner that has last spoken of it.
func (b *Backup) keep(r *replica, o *ownerState) {
	if b.remove(r); o.replicas == nil {
		o.replicas = map[string]*replica{}
	}
	r.owner, b.replicas[r.id.Session], o.replicas[r.id.Session] = o, r, r
}

// remove takes the session of a replica off those lists.
func (b *Backup) remove(r *replica) {
	if listed := b.replicas[r.id.Session]; listed != nil {
		listed.owner.stake = stake{}
		delete(listed.owner.replicas, r.id.Session)
		delete(b.replicas, r.id.Session)
	}
}

// drop forgets a replica for good, which spends its hold.
func (b *Backup) drop(r *replica) {
	if b.replica(r.id) != nil {
		b.remove(r)
		r.owner.spent = append(r.owner.spent, r.id)
	}
}

// followViewer has a standby look for its viewer, if a lease shows that at a new address. A client does not check its backups again when that changes.
// A new owner's port is no such sign, since some NATs give each peer another.
func (b *Backup) followViewer(r *replica, viewer netip.AddrPort, sameOwner bool) {
	moved := viewer.Addr() != r.viewer.Addr() || sameOwner && viewer != r.viewer
	if moved && viewer.IsValid() && r.viewer.IsValid() && r.paths != nil && !message.LeadTo(r.paths, viewer) {
		r.standby.ViewerMoved(message.LikelyPaths(viewer, b.edge.Candidates()))
	}
}

// findViewer has a standby check a Pion client that has connected without its check arriving, at the address from which
// it called its owner. Other clients that check no backup may not follow one.
func (b *Backup) findViewer(r *replica, viewer netip.AddrPort) {
	if r.paths == nil && message.IsPion(r.description.Remote.Credentials) {
		r.standby.Recall(message.LikelyPaths(viewer, b.edge.Candidates()), false)
	}
}
