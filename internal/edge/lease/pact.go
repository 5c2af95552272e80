// Package lease decides which edge may send on a viewer's session, and with which packet indexes. It does no I/O.
//
// A session's owner is the edge that sends on it. The owner enrols the session in a pact with each of the session's
// two backup edges. One pact holds all the sessions that the two edges share, and names a panel of other nodes as its arbiters.
// While the pact is open, the owner needs two leases from the backup:
//
//   - a lease of time, for the whole pact, which keeps frames in order;
//   - a lease of packets, for each session, which keeps SRTP indexes from being used twice.
//
// A pact ends once, and at most one side wins it. An owner that wins is free of its leases, and one that loses stops the pact's sessions.
// A backup that wins owns those sessions. If a session is in two pacts, both backups can win theirs, so they must also contest
// the succession of the two, which at most one wins. Whoever then owns a session enrols it in new pacts.
//
// The packet leases depend on no clock. The time lease assumes that clocks run at about the same rate.
//
// journal/session-ownership.md has the reasons, and model_test.go enumerates the interleavings of this code.
package lease

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
)

const (
	// RenewInterval is the time between an owner's renewals.
	RenewInterval = 100 * time.Millisecond
	// Term is how long a granted renewal lets the owner send. A viewer loses this much audio when its edge dies, and up to 100 ms more.
	Term = 300 * time.Millisecond
	// LongTerm is what a Margin makes of it. A connection has one call at a time, so a term must outlast two.
	LongTerm = time.Second
)

// Extension returns what a pact between two zones adds to its terms, given the round trip to its backup.
//
// Between near zones the term stays short, so that a standby sender's first keyframe can wait for its end when a zone is lost.
// Far away it cannot, and the term then outlasts a lost packet, which long links have. It grows by degrees, since a round trip is never measured exactly.
func Extension(roundTrip time.Duration) time.Duration {
	const near, far = 120 * time.Millisecond, 200 * time.Millisecond
	const trips = 3 // the last renewal, the next, and its retransmission
	return roundTrip + trips*roundTrip*min(max(roundTrip-near, 0), far-near)/(far-near)
}

// Margin returns what a pact adds to its terms beyond its Extension, if its calls may be late. It then outlasts calls that are 400 ms late.
func Margin(roundTrip time.Duration) time.Duration {
	return max(LongTerm+roundTrip-Term-Extension(roundTrip), 0)
}

// Process identifies one run of a node. It is drawn at random at each start, so a node that has lost
// its memory is a party to none of its earlier pacts. Zero is no process.
type Process uint64

// Pact identifies one agreement between two edges.
type Pact struct {
	Owner, Backup Process
	Serial        uint64  // counts the pacts of this owner with this backup, from 1
	Of            Process `codec:",omitempty"` // zero, except in a Succession
}

// Succession returns the contest between the backups of two pacts of one owner, for the sessions that are in both.
// It is decided like a pact, by the panel of one of the two. The second backup takes the owner's side, so at the first pact's panel
// it wins without the first in just the cases in which the owner would. Both pacts must be open, so that later successions have higher serials.
func Succession(first, second Pact) Pact {
	return Pact{Owner: second.Backup, Backup: first.Backup, Serial: first.Serial + second.Serial, Of: first.Owner}
}

// Parties returns what is the same in all the pacts that one Arbiter votes on.
func (p Pact) Parties() [3]Process { return [...]Process{p.Owner, p.Backup, p.Of} }

// State is what one side knows of a pact.
type State uint8

// A pact goes from Open to either Won or Lost, and stays there.
const (
	None State = iota // there has been no pact yet
	Open
	Won
	Lost
)

// Renewal is the owner's message to the backup.
type Renewal struct {
	Pact      Pact
	Forfeited uint64 // the serial of the latest pact that the owner lost
	Release   bool   // the backup is to give the pact up
	// Extension is how much longer than Term each of the pact's terms lasts, with any Margin. It is the same in all of a pact's renewals,
	// since a backup reads it only from the first. It is zero for a backup that might not heed it.
	Extension time.Duration `codec:",omitempty"`
}

// Answer is the backup's reply to a Renewal.
type Answer uint8

// The answers.
const (
	Ignored  Answer = iota // the renewal is out of date, or meant for another process
	Granted                // the term is renewed, and so are the packet leases that came with it
	Released               // the owner has won
	Taken                  // the backup has won
)

// Owner is the owner's side of its successive pacts with one backup.
type Owner struct {
	pact      Pact
	state     State
	renewed   mono.Time // when the latest granted renewal was sent
	forfeited uint64
	extension time.Duration
}

// Pact returns the latest pact.
func (o *Owner) Pact() Pact { return o.pact }

// State returns the state of the latest pact.
func (o *Owner) State() State { return o.state }

// Open begins the next pact, unless one is open. Its first term needs no grant, because the backup hears of it later than now.
// The extension is as in a Renewal.
func (o *Owner) Open(now mono.Time, self, backup Process, extension time.Duration) {
	if o.state != Open {
		o.pact, o.state, o.renewed, o.extension = Pact{Owner: self, Backup: backup, Serial: o.pact.Serial + 1}, Open, now, extension
	}
}

// Renewal returns the message that renews the latest pact.
func (o *Owner) Renewal() Renewal {
	return Renewal{Pact: o.pact, Forfeited: o.forfeited, Extension: o.extension}
}

// Answered takes the backup's answer to a renewal of a pact that was sent at the given time.
func (o *Owner) Answered(pact Pact, sentAt mono.Time, answer Answer) {
	if pact != o.pact || o.state != Open {
		return
	}
	switch answer {
	case Granted:
		o.renewed = max(o.renewed, sentAt)
	case Released:
		o.state = Won
	case Taken:
		o.Forfeit()
	case Ignored:
	}
}

// Decided takes the panel's verdict on a pact.
func (o *Owner) Decided(pact Pact, winner Process) {
	switch {
	case pact != o.pact || o.state != Open:
	case winner == pact.Owner:
		o.state = Won
	case winner == pact.Backup:
		o.Forfeit()
	}
}

// Forfeit gives up an open pact and its sessions. That is always safe.
func (o *Owner) Forfeit() {
	if o.state == Open {
		o.state, o.forfeited = Lost, o.pact.Serial
	}
}

// SendUntil returns the time before which the owner may send on the pact's sessions: mono.Never once it has won, and zero once it has lost.
func (o *Owner) SendUntil() mono.Time {
	switch o.state {
	case Open:
		return o.renewed.Add(Term + o.extension)
	case Won:
		return mono.Never
	default:
		return 0
	}
}

// Backup is the backup's side of its successive pacts with one owner.
type Backup struct {
	pact      Pact
	state     State
	heard     mono.Time // when it last granted a renewal
	extension time.Duration
}

// Inheritance is a backup's right to the sessions of a pact. The zero Inheritance is none.
type Inheritance struct {
	Pact Pact
	// StoppedAt is a time from which the owner sends nothing. The backup sends only frames that the origin got later.
	StoppedAt mono.Time
}

// MayEnrol reports whether an edge may put a session into a pact, given the StoppedAt by which it has inherited that.
// Its own backup knows only of the new pact's term, which may be shorter, and must not end before the last owner's.
func MayEnrol(now, stoppedAt mono.Time) bool { return now.Add(Term) >= stoppedAt }

// Pact returns the latest pact.
func (b *Backup) Pact() Pact { return b.pact }

// State returns the state of the latest pact.
func (b *Backup) State() State { return b.state }

// Renew answers a renewal. It also returns an inheritance if the renewal shows that the owner has forfeited an open pact.
func (b *Backup) Renew(now mono.Time, self Process, r Renewal) (answer Answer, won Inheritance) {
	if r.Pact.Backup != self || r.Pact.Serial < b.pact.Serial {
		return Ignored, won
	}
	if r.Forfeited == b.pact.Serial {
		won = b.Decided(b.pact, self)
	}
	if r.Pact.Serial > b.pact.Serial {
		b.pact, b.state, b.extension = r.Pact, Open, r.Extension
	}
	switch {
	case b.state == Won:
		return Taken, won
	case b.state == Lost || r.Release:
		b.state = Lost
		return Released, won
	}
	b.heard = now
	return Granted, won
}

// Decided takes the panel's verdict on a pact, and returns an inheritance if the backup has just won.
func (b *Backup) Decided(pact Pact, winner Process) Inheritance {
	switch {
	case pact != b.pact || b.state != Open:
	case winner == pact.Owner:
		b.state = Lost
	case winner == pact.Backup:
		b.state = Won
		return Inheritance{pact, b.heard.Add(Term + b.extension)}
	}
	return Inheritance{}
}
