package permit

import (
	"cmp"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
)

// A check that has no answer is repeated after a quarter of the time that it has waited, within these bounds.
const soonestCheck, latestCheck = 50 * time.Millisecond, time.Second

// claimAfter gives a new session time to hear of its stream's other senders, whom its claim would hold up.
const claimAfter = 500 * time.Millisecond

// Checker sends ICE connectivity checks on the path that carries the keyframe requests.
type Checker interface {
	// Check sends a check, or repeats the one that awaits its answer.
	Check()
	// ForgetCheck makes the next check a new one.
	ForgetCheck()
	// Checking reports whether a check awaits its answer.
	Checking() bool
}

// phase is how far an asker has got with its next request.
type phase uint8

const (
	// unstarted: the sender has sent no media yet.
	unstarted phase = iota
	// idle: no request is open or being prepared.
	idle
	// polling: it is finding out whether the sender and a majority of the voters answer. Nothing is held, so a failure costs nothing.
	polling
	// voting: it has asked for a permit, and must use it or hand it back.
	voting
	// open: a request has left, and has no receipt yet.
	open
)

// Asker decides when one session's sender may be sent a keyframe request. One goroutine owns it.
type Asker struct {
	// Silent says that the sender is not heard. It may have moved to another origin, so its claim is given up meanwhile.
	Silent bool

	peer   *Peer
	holder Holder
	number uint64 // of its latest record
	own    bool   // its encoder has no other connection, so the voters have no say
	claims bool   // its peer lists the stream for it

	phase   phase
	shared  bool      // the voters have been told of the last request, or the one being prepared
	clearAt mono.Time // when the last request stops barring the next
	beganAt mono.Time // when it began to prepare this request
	retryAt mono.Time // before which it prepares none: after its start, or a round that was lost
	round   *round

	checkedAt mono.Time     // when the check that awaits its answer was first sent; zero if none does
	recheckAt mono.Time     // before which another check is of no use
	trip      time.Duration // that the last answered check took
}

// NewAsker returns the asker for a session at this node. Name it before its first Step.
func (p *Peer) NewAsker(stream media.StreamID, past signal.Past, rank signal.Rank) *Asker {
	if past.Session == "" { // no session is earlier than the first, however long its offer has waited
		past.Age = -1
	}
	return &Asker{peer: p, own: rank.OwnEncoder, holder: Holder{Stream: stream, First: past.Session, Age: past.Age, Unranked: !rank.StandsBy}}
}

// Name gives the session's name, which is unique in the fleet.
func (a *Asker) Name(session string) {
	a.holder.Session, a.holder.First = session, cmp.Or(a.holder.First, session)
}

// Step advances the asker. Call it every few milliseconds from the sender's first media on. Due says that a request is wanted
// now, and shared that another connection may have the same encoder. If it returns true, the caller writes the request and calls Sent.
func (a *Asker) Step(now mono.Time, checker Checker, due, shared bool) bool {
	answered := a.followCheck(now, checker)
	if a.phase == unstarted { // the sender may have been asked on another session until now
		a.phase, a.retryAt = idle, now.Add(Spacing)
	}
	if shared && (!a.shared || a.claims) {
		a.shared, a.claims = true, false
		a.announce(now)
	}
	if a.Silent && a.claims {
		a.withdraw(now)
	}
	if !shared && !a.own && !a.Silent && !a.claims && a.phase == idle && now >= a.retryAt.Add(claimAfter-Spacing) {
		a.claims = true
		a.peer.claim(now, a.holder)
	}
	switch a.phase {
	case idle:
		return a.begin(now, checker, due, shared)
	case polling:
		a.awaitPoll(now, due, answered)
	case voting:
		return a.awaitBallot(now, due)
	case open:
		a.awaitReceipt(now, answered)
	case unstarted:
	}
	return false
}

func (a *Asker) begin(now mono.Time, checker Checker, due, shared bool) bool {
	if a.shared = shared; !due || now < a.retryAt {
		return false
	}
	// A request on a dead path would get no receipt, and would bar the encoder's other connections until it lapsed.
	// So a check goes first, timed to be answered as the last request's spacing ends.
	if shared && a.checkedAt == 0 && now >= max(a.recheckAt, a.clearAt.Add(-a.trip)) {
		a.check(now, checker)
	}
	if now < a.clearAt {
		return false
	}
	if a.beganAt = now; !shared {
		return a.own || a.claims && a.peer.holds(now, a.holder)
	}
	a.phase, a.round = polling, a.peer.canvass(now, Poll, Record{Holder: a.holder})
	return false
}

func (a *Asker) awaitPoll(now mono.Time, due, answered bool) {
	switch won, retryAt := a.peer.outcome(now, a.round); {
	case !due || retryAt != 0:
		a.phase, a.retryAt = idle, retryAt
	case won && answered:
		a.number++
		a.phase, a.round = voting, a.peer.canvass(now, Ballot, Record{a.holder, a.number, Lapse})
	}
}

func (a *Asker) awaitBallot(now mono.Time, due bool) bool {
	won, retryAt := a.peer.outcome(now, a.round)
	if !due || retryAt != 0 {
		a.phase, a.retryAt = idle, retryAt
		a.announce(now)
		return false
	}
	return won
}

// Sent opens the request that Step has allowed. Now must be read after the write. It returns how long the request took to prepare.
func (a *Asker) Sent(now mono.Time, checker Checker) time.Duration {
	a.phase, a.clearAt = open, now.Add(longestTrip+Spacing)
	a.check(now, checker)
	if a.shared { // its check may have begun ahead of time
		return max(now.Sub(a.beganAt), a.trip)
	}
	return now.Sub(a.beganAt)
}

// awaitReceipt closes the request once the check behind it is answered. A queue keeps its order, so the request has then arrived or is lost.
func (a *Asker) awaitReceipt(now mono.Time, answered bool) {
	if answered || now >= a.clearAt {
		a.phase, a.clearAt = idle, min(a.clearAt, now.Add(Spacing))
		a.announce(now)
	}
}

// Busy reports whether the asker holds a permit, or awaits a receipt.
func (a *Asker) Busy() bool { return a.phase == voting || a.phase == open }

// Unanswered returns for how long the sender has left a check unanswered.
func (a *Asker) Unanswered(now mono.Time) time.Duration {
	if a.checkedAt == 0 {
		return 0
	}
	return now.Sub(a.checkedAt)
}

// End is called as the session closes. If the sender has closed it, that is the receipt of an open request. Otherwise it must lapse.
func (a *Asker) End(now mono.Time, bySender bool) {
	if a.phase == open {
		a.awaitReceipt(now, bySender)
	}
	if a.phase == voting {
		a.awaitBallot(now, false)
	}
	a.withdraw(now)
}

// withdraw gives up the session's claim, as of when its last request stops barring the next.
func (a *Asker) withdraw(now mono.Time) {
	a.claims = false
	a.peer.withdraw(now, a.holder, a.clearAt)
}

// announce tells the voters when the encoder may next be asked.
func (a *Asker) announce(now mono.Time) {
	if a.shared {
		a.number++
		a.peer.announce(now, a.holder, a.number, max(a.clearAt, now))
	}
	if !a.claims {
		a.withdraw(now)
	}
}

// check sends a check that no earlier answer can satisfy.
func (a *Asker) check(now mono.Time, checker Checker) {
	checker.ForgetCheck()
	checker.Check()
	a.checkedAt, a.recheckAt = now, now.Add(soonestCheck)
}

// followCheck repeats the latest check when that is due, and reports whether it has been answered.
func (a *Asker) followCheck(now mono.Time, checker Checker) bool {
	if a.checkedAt != 0 && !checker.Checking() {
		a.trip, a.checkedAt, a.recheckAt = now.Sub(a.checkedAt), 0, now.Add(soonestCheck)
	}
	if a.checkedAt != 0 && now >= a.recheckAt {
		checker.Check()
		a.recheckAt = now.Add(min(max(now.Sub(a.checkedAt)/4, soonestCheck), latestCheck))
	}
	return a.checkedAt == 0
}
