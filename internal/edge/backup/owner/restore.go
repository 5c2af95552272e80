package owner

import (
	"net/netip"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup/budget"
	"spillway.example/spillway/internal/edge/backup/message"
	"spillway.example/spillway/internal/edge/lease"
)

// A session keeps its places for life, since its client can be told of no others. A failure only leaves a place without a standby,
// and this file brings that back.

// recalls paces the recalls of one place.
type recalls struct {
	pause time.Duration // zero if none has been made since the viewer last answered
	dueAt mono.Time
}

// RestoreBackups asks the edges that should stand by for a session, and do not, if that is due. Sessions that no backup covers have their turns first.
func (o *Owner) RestoreBackups(now mono.Time) {
	if now < o.sweepAt {
		return
	}
	o.sweepAt = now.Add(budget.SweepInterval)
	o.pace.refill(now, len(o.sessions), o.callsAreLate)
	var exposed, covered []*session
	for _, owned := range o.sessions {
		switch {
		case o.restore(now, owned):
		case owned.leased[lease.First].Load() == nil && owned.leased[lease.Second].Load() == nil:
			exposed = append(exposed, owned)
		default:
			covered = append(covered, owned)
		}
	}
	o.recallable = slices.Concat(exposed, covered)
}

// restoreInTurn goes on with those that have had to wait. It returns when to call it again.
func (o *Owner) restoreInTurn(now mono.Time) mono.Time {
	o.pace.refill(now, len(o.sessions), o.callsAreLate)
	for ; len(o.recallable) > 0; o.recallable = o.recallable[1:] {
		if owned := o.recallable[0]; !owned.gone && !o.restore(now, owned) {
			return o.pace.beatAt
		}
	}
	o.recallable = nil
	return mono.Never
}

// restore keeps in touch with a session's other edges, and asks those that do not stand by to do so, one at a time.
// It reports false if the session must wait for its turn.
func (o *Owner) restore(now mono.Time, owned *session) (done bool) {
	if owned.onProbation.Load() {
		return true
	}
	done = true
	l := owned.lineup.Load()
	for _, i := range l.others() {
		p, tries := l.peers[i], &owned.recalls[i]
		if tries.pause == 0 && now < tries.dueAt { // its first call has been postponed
			o.sweepAt = min(o.sweepAt, tries.dueAt)
		}
		if p.Need(); l.Places[i].Process == p.Process || owned.introducing > 0 || now < tries.dueAt || !p.Fit() || p.Rests() && !o.leaving() || !p.keepsTo(owned.description) {
			continue
		}
		paths := l.Places[i].Paths
		if viewer := owned.viewer.Load(); viewer != nil && (!message.LeadTo(paths, *viewer) || tries.pause > 0) && l.mayFollowTo(i) {
			paths = append(message.LikelyPaths(*viewer, p.Candidates), paths...)
		}
		if paths != nil && !o.takesTurn(owned) {
			done = false
		} else if paths != nil {
			owned.noteTurn(now)
			p.introduce(&introduction{Introduction: message.Introduction{Description: owned.description, Paths: paths, Selected: i == l.Selected && (i > l.Owner || owned.unseated)}, session: owned, place: i})
		}
	}
	return done
}

// begin notes that a standby has begun to look for the viewer.
func (r *recalls) begin(now mono.Time) {
	r.dueAt, r.pause = now.Add(r.pause), min(max(2*r.pause, budget.FirstRecallPause), budget.LongestRecallPause)
}

// awaitsRecall reports whether the edge at a place is looking for the viewer, or will be asked to once it is back.
func (l *lineup) awaitsRecall(i int) bool {
	place, view := &l.Places[i], l.peers[i].view.Load()
	return (place.Recalled || !view.usable || view.process != place.Process) && l.mayFollowTo(i)
}

// mayFollowTo reports false for a client that seems to use only its answer's first candidate. It might answer another edge, and yet not play from it.
func (l *lineup) mayFollowTo(place int) bool {
	return l.Follows || !l.Places[place].Ignored || l.checksBackups()
}

// checksBackups reports whether any edge but the one that answered it has heard the client.
func (l *lineup) checksBackups() bool {
	return slices.ContainsFunc(l.Places[1:], func(p message.Place) bool { return p.Paths != nil })
}

// noteViewer takes the address at which this edge reaches the viewer.
func (owned *session) noteViewer(at netip.AddrPort) {
	if known := owned.viewer.Load(); at.IsValid() && (known == nil || *known != at) {
		owned.viewer.Store(new(at))
	}
}
