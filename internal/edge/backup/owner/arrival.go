package owner

import (
	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup/message"
	"spillway.example/spillway/internal/edge/lease"
	"spillway.example/spillway/internal/rtc/udp"
)

// Arrival is a session that this edge has won or been given, until it is seated, passed on or given up.
// Its methods belong to one goroutine, and need no lock.
type Arrival struct {
	owner     *Owner
	session   *session
	proposals proposals
	waits     bool
}

// Adopt takes a session whose lineup has this edge as its owner.
func (o *Owner) Adopt(d *message.Description, l message.Lineup) *Arrival {
	return &Arrival{owner: o, session: o.newSession(d, l)}
}

// Seated has the Owner look after the session's backups.
func (a *Arrival) Seated() { a.own(false) }

// Wait does so for a session that has no seat yet, so that it can be passed back to its last owner if that was only late.
func (a *Arrival) Wait() {
	if !a.waits {
		a.own(true)
	}
}

func (a *Arrival) own(waits bool) {
	a.waits = waits
	a.owner.loop.Post(func() {
		a.session.unseated = waits
		a.owner.own(a.session)
		a.owner.sweepAt = 0 // its last owner may be able to stand by
	})
}

// Failed has the session's backups told that it has ended.
func (a *Arrival) Failed() { a.owner.loop.Post(func() { a.owner.dismiss(a.session) }) }

// End withdraws the proposals to pass the session on, and forgets one that was never seated.
func (a *Arrival) End() {
	if a.proposals.end(); a.waits {
		a.owner.loop.Post(func() { a.owner.forget(a.session) })
	}
}

// Taker is a backup to which an Arrival could be passed on.
type Taker struct {
	arrival *Arrival
	lineup  *lineup
	rank    lease.Rank
	place   int
}

// Taker returns the first backup that has a feed, room and a path to the viewer.
func (a *Arrival) Taker() (t Taker, ok bool) {
	t = Taker{arrival: a, lineup: a.session.lineup.Load()}
	t.rank, t.place, ok = t.lineup.taker()
	return t, ok
}

// Later reports whether the backup is above this edge in ICE priority.
func (t Taker) Later() bool { return t.place > t.lineup.Owner }

// HeedsProbation reports whether the backup would keep to that of a witnessed lease.
func (t Taker) HeedsProbation() bool { return t.lineup.peers[t.place].view.Load().extends }

// Promises asks the backup for a seat, and reports whether it has promised one.
func (t Taker) Promises(now mono.Time) bool {
	return t.arrival.proposals.ask(now, t.lineup, t.rank, t.place, message.Proposal{Hold: t.hold(), SeatOnly: true}) == message.Ready
}

// Give sends the backup the session, with the last lease of the edge that served it until some time.
func (t Taker) Give(last message.Transfer, stoppedAt mono.Time) {
	last.Lease.Hold, last.Lease.Lineup, last.Lease.Path = t.hold(), &t.lineup.Lineup, udp.Ends{}
	t.arrival.owner.give(t.lineup, t.place, transfer{Transfer: last, stoppedAt: stoppedAt})
}

func (t Taker) hold() message.HoldID {
	return message.HoldID{Session: t.arrival.session.description.Session, Number: t.lineup.Places[t.place].Hold}
}
