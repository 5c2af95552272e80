// Package permit decides when a keyframe request is safe, so that two never reach one encoder under 2 s apart (P3).
//
// It keeps three invariants.
//
//   - A request stays open until its receipt, which is the answer to an ICE check that was sent behind it.
//     No other request leaves until Spacing after that.
//   - Connections that may share an encoder are asked only under a permit from a majority of the voters. A voter grants
//     one permit for a stream at a time, and any two majorities share a voter. So the first rule holds across origins.
//   - A connection that knows of no other is asked only under a claim, which keeps every majority from granting a permit.
//
// An Asker serves one sender's session. A Peer is one node's part in the voting. Neither does I/O or reads a clock.
// journal/permits.md has the reasoning, and the alternatives that were tried.
package permit

import (
	"time"

	"spillway.example/spillway/internal/media"
)

const (
	// Spacing is the least time from a receipt to the next request. It is the promised 2 s,
	// and a little for a sender that reads RTCP later than it answers checks.
	Spacing = 2050 * time.Millisecond
	// longestTrip bounds the time for which a path can hold a request. A longer hold ends the session (RFC 7675).
	longestTrip = 30 * time.Second
	// roundTimeout is how long an asker waits for the replies to a poll or a ballot. A permit must be used within it too.
	roundTimeout = 700 * time.Millisecond
	// Lapse is how long a permit bars other connections if its holder never reports a receipt.
	Lapse = roundTimeout + longestTrip + Spacing
)

// Holder names a sender's session.
type Holder struct {
	Stream   media.StreamID
	Session  string
	First    string        // the sender's first session, which is this one unless it has published again with resume=
	Age      time.Duration // of the sender at this session's offer, by its own clock
	Unranked bool          // it has no priority, so a newer sender replaces it
}

// succeeds reports whether h is a later session of the same sender. A sender closes the earlier
// session as it begins to send on the later, so no request can reach it through the earlier one any more.
func (h Holder) succeeds(other Holder) bool {
	return h.Stream == other.Stream && h.First == other.First && h.Age > other.Age
}

// Record is a holder's statement that no other connection may be asked for a time.
type Record struct {
	Holder Holder
	Number uint64        // a holder's later record has a higher one, and replaces the earlier
	Bars   time.Duration // from when it is received; negative once that time has passed
}

// Kind says what a Call is for.
type Kind uint8

// The kinds of call.
const (
	RollCall Kind = iota // asks whether the voter is ready
	Sync                 // is another voter's roll call, which also asks for its records
	Poll                 // asks whether a ballot would be granted, and binds nobody
	Ballot               // asks for a permit: the voter keeps the record unless another's bars it
	Notice               // has the voter keep the record in any case
)

// Call is a message to a voter.
type Call struct {
	Kind   Kind
	List   string // the caller's List.ID
	To     int    // the voter's place in that list
	Seen   Incarnations
	Record Record // of a Poll, a Ballot or a Notice
	Claims Claims // of a RollCall or a Sync
	Young  bool   // the caller of a Sync may lack claims that were made before it started
}

// Reply answers a Call. The zero Reply stands for a call that has failed.
type Reply struct {
	State   VoterState
	Seen    Incarnations
	Wait    time.Duration // until a Poll or a Ballot might be granted; zero if a Ready voter grants it
	Records []Record      // for a Sync, and those of the claimed streams for a RollCall
	Claims  []Claims      // for a young voter's Sync
	Taken   []uint64      // the caller's claims that are not accepted
}

// VoterState is what a voter's last reply showed.
type VoterState uint8

// The states of a voter.
const (
	Silent     VoterState = iota
	OtherList             // it has another list of voters than the caller, or is not on its own
	CatchingUp            // it has started lately, and may not know of every open permit
	Ready
)

func (s VoterState) String() string {
	return [...]string{"does not answer", "has other --voters", "has just started", "is ready"}[s]
}

// List is what a node knows of the voters.
type List struct {
	ID   string // is the same at all nodes that have this list
	Size int
	Self int // this node's place in it, or -1
	// Rivalled says that some node votes under another list, whose majority need not overlap ours.
	Rivalled bool
	// Stopped has the places of the voters that are known not to be running.
	Stopped []int
}

// Majority returns how many voters a permit needs.
func (l List) Majority() int { return l.Size/2 + 1 }

// Incarnations holds, for each voter, the one process that is known to have run in its place.
// It is zero if none is known, and restarted if several are.
type Incarnations []uint64

const restarted = ^uint64(0)

func (seen Incarnations) note(voter int, incarnation uint64) {
	if seen[voter] == 0 {
		seen[voter] = incarnation
	} else if incarnation != 0 && incarnation != seen[voter] {
		seen[voter] = restarted
	}
}

func (seen Incarnations) merge(other Incarnations) {
	for voter := range min(len(seen), len(other)) {
		seen.note(voter, other[voter])
	}
}
