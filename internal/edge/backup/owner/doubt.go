package owner

import (
	"cmp"
	"slices"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup/budget"
	"spillway.example/spillway/internal/edge/backup/message"
)

// A backup can win a pact while a session's first lease in it, or its withdrawal, is on its way. It may then have nothing to take over, and if
// the owner stopped too, nobody would serve the viewer. So the owner ends such a session's hold, and waits. A backup that reports the hold spent
// has not taken the session over and never will, so the owner goes on. See journal/bugs/pact-won-without-a-lease.md.

// doubt lists those sessions of a lost pact.
func (p *backupPeer) doubt(lost *pact) {
	for _, b := range lost.bonds {
		if b.inDoubt() {
			p.doubted = append(p.doubted, b)
		}
	}
}

// askAboutDoubts ends the holds of the listed bonds in a request, and returns those bonds. It leaves out sessions that have left this edge.
func (p *backupPeer) askAboutDoubts(request *message.Request) []*bond {
	p.doubted = slices.DeleteFunc(p.doubted, func(b *bond) bool {
		if p.owner.sessions[b.hold.Session] == nil || b.pact.id.Backup != p.Process || p.owner.Transfers(b.hold.Session) {
			b.taken.Store(true)
		}
		return !b.inDoubt()
	})
	asked := slices.Clone(p.doubted[:min(len(p.doubted), message.MaxBatch)])
	for _, b := range asked {
		request.Ended = append(request.Ended, b.hold)
	}
	return asked
}

// settleDoubts takes a reply of the process that was asked. It has those sessions of which it says nothing, unless it had more news than fits.
func (p *backupPeer) settleDoubts(asked []*bond, reply *message.Reply) {
	for _, b := range p.doubted {
		if slices.Contains(reply.Spent, b.hold) {
			b.spent.Store(true)
		}
	}
	for _, b := range asked {
		b.taken.Store(len(reply.Spent) < message.MaxNews)
	}
}

func (b *bond) inDoubt() bool {
	return (b.granted.Load() == nil || b.withdrawn.Load()) && !b.taken.Load() && !b.spent.Load()
}

// mayBeSpared reports whether each pact that the session has lost may yet turn out not to have held it.
func (l *leases) mayBeSpared(now mono.Time) bool {
	return !slices.ContainsFunc(l.bonds[:], func(b *bond) bool {
		if b == nil || b.pact.until.Load() != 0 {
			return false
		}
		b.lostAt = cmp.Or(b.lostAt, now)
		return !b.inDoubt() && !b.spent.Load() || now.Sub(b.lostAt) > budget.TransferLimit
	})
}
