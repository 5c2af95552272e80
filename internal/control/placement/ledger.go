package placement

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/affinity"
	"spillway.example/spillway/internal/control/signal"
)

const (
	// trustReply is how long a node's reply is believed when the tree has nothing newer.
	trustReply = 1500 * time.Millisecond
	// freshHint is how old the hint of a live edge usually is at most, having crossed four links.
	freshHint = 500 * time.Millisecond
	// A hint's date is too late by the time for which it lay unread on its way, which is taken to be under dateError.
	dateError = freshHint / 2
	// justHeard is how long a node's own word spares it a poll. A crowd at a full fleet would otherwise poll without a pause.
	justHeard = 50 * time.Millisecond
	// probeEvery spaces out checks on whether a silent node is back.
	probeEvery = 500 * time.Millisecond
	// A probe may take two of its node's round trips, within these bounds. The longer allows for a first call to another continent.
	shortestProbe, longestProbe = 600 * time.Millisecond, soonestHedge + farPatience
	// warmEvery is half the time after which an idle connection to a node is closed.
	warmEvery = time.Minute
	// forgetAfter bounds the ledger in a fleet whose nodes come and go.
	forgetAfter = 10 * time.Minute
)

// Candidate is a node that might take an offer.
type Candidate struct {
	Name string
	Own  bool          // it is this door's node, and Load is no hint but its very load
	Near bool          // it is in this door's zone
	Load *signal.Load  // the tree's hint, if there is one
	At   mono.Time     // when the hint was true
	Rank affinity.Rank // for the audience of the offer in hand
	// Outside says that it is not in this door's Subset.
	Outside bool
}

// find returns the candidate of the given name, which has no hint if it is not among them.
func find(candidates []Candidate, name string) Candidate {
	if i := slices.IndexFunc(candidates, func(c Candidate) bool { return c.Name == name }); i >= 0 {
		return candidates[i]
	}
	return Candidate{Name: name}
}

// ledger is what a door has learnt at first hand about the nodes that it calls.
type ledger struct {
	mu       sync.Mutex
	entries  map[string]*entry
	sweptAt  mono.Time
	credited bool
	subjects subjects
}

type entry struct {
	account
	name        string
	load        signal.Load
	heardAt     mono.Time
	offers      int       // waiting for credit, or sent and not yet answered
	silent      bool      // it missed a call, and has answered none since
	silentSince mono.Time // when it did
	wasDead     bool      // when last looked at, it was silent and the tree had no word of it
	stopped     bool      // its machine said, at the last call, that nothing listens there
	failedAt    mono.Time // when a call last ended without an answer
	probedAt    mono.Time
	far         bool          // it is in another zone
	roundTrip   time.Duration // of its last answered probe; zero if there was none
	usedAt      mono.Time
}

// latest returns the node's own word or the tree's hint, whichever is newer, or nil if there is neither.
// The result may be read only under the ledger's lock.
func (e *entry) latest(now mono.Time, candidate Candidate) *signal.Load {
	if e.heardAt >= candidate.At && now.Sub(e.heardAt) < trustReply {
		return &e.load
	}
	return candidate.Load
}

func (e *entry) seemsDead(now mono.Time, candidate Candidate) bool {
	return e.silent && !e.outlivesSilence(candidate) && now.Sub(candidate.At) >= freshHint
}

// outlivesSilence reports whether the tree has word of a silent node from after its silence began. A node that refuses
// connections has most likely stopped, and a crowd finds that out within milliseconds. So its hint must be clearly later.
func (e *entry) outlivesSilence(candidate Candidate) bool {
	if e.stopped {
		return candidate.At > e.silentSince.Add(dateError)
	}
	return candidate.At > e.silentSince
}

// noteSignOfLife lets the silence of a node begin anew if the tree had lost it too, and now has word of it again.
func (e *entry) noteSignOfLife(now mono.Time, candidate Candidate) {
	dead := candidate.Load == nil || e.seemsDead(now, candidate)
	if e.wasDead && !dead {
		e.silentSince = candidate.At
	}
	e.wasDead = dead
}

// hasRestarted reports whether a node that had stopped has told the tree of its load since.
func (e *entry) hasRestarted(candidate Candidate) bool { return e.stopped && candidate.At > e.failedAt }

// update runs change on the node's entry, under the lock.
func (l *ledger) update(now mono.Time, name string, change func(*entry)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	change(l.entryOf(now, name))
}

// entryOf returns the node's entry, which it makes if need be. The caller holds the lock.
func (l *ledger) entryOf(now mono.Time, name string) *entry {
	if l.entries[name] == nil {
		l.sweep(now)
		if l.entries[name] = (&entry{name: name}); l.credited {
			l.entries[name].credit.Offers = 1
		}
	}
	l.entries[name].usedAt = now
	return l.entries[name]
}

func (l *ledger) sweep(now mono.Time) {
	if now.Sub(l.sweptAt) < forgetAfter {
		return
	}
	l.sweptAt = now
	for name, e := range l.entries {
		if now.Sub(e.usedAt) > forgetAfter {
			delete(l.entries, name)
		}
	}
}

func (l *ledger) offered(now mono.Time, name string) {
	l.update(now, name, func(e *entry) { e.offers++ })
}

func (l *ledger) settled(now mono.Time, name string) {
	l.update(now, name, func(e *entry) { e.offers-- })
}

// probeWithin returns how long a probe of the node may take before the node counts as silent.
func (l *ledger) probeWithin(now mono.Time, name string) (within time.Duration) {
	l.update(now, name, func(e *entry) {
		if within = shortestProbe; e.far {
			within = min(max(2*cmp.Or(e.roundTrip, longestProbe), shortestProbe), longestProbe)
		}
	})
	return within
}

// distance returns the round trip to a node in another zone, if it has been measured, and otherwise zero.
func (l *ledger) distance(now mono.Time, name string) (roundTrip time.Duration) {
	l.update(now, name, func(e *entry) {
		if e.far {
			roundTrip = e.roundTrip
		}
	})
	return roundTrip
}

// probed takes the answer to a probe.
func (l *ledger) probed(now mono.Time, name string, sentAt mono.Time, load signal.Load) {
	l.updateAccount(name, func(e *entry) {
		e.roundTrip = now.Sub(sentAt)
		e.hear(now, load)
	})
}

func (e *entry) hear(now mono.Time, load signal.Load) {
	e.load, e.heardAt, e.silent, e.wasDead, e.stopped = load, now, false, false, false
	e.credit, e.usableAt = load.Credit, now.Add(load.Credit.Pause)
}

// missed notes a call that has had no answer, unless the node has answered another since the given time.
func (l *ledger) missed(now mono.Time, name string, since mono.Time) {
	l.update(now, name, func(e *entry) {
		if !e.silent && e.heardAt <= since {
			e.silent, e.silentSince = true, since
		}
	})
}

// failed notes a call that has ended without an answer.
func (l *ledger) failed(now mono.Time, name string, err error) {
	l.missed(now, name, now)
	l.update(now, name, func(e *entry) { e.stopped, e.failedAt = errors.Is(err, syscall.ECONNREFUSED), now })
}

func (l *ledger) isSilent(now mono.Time, name string) (silent bool) {
	l.update(now, name, func(e *entry) { silent = e.silent })
	return silent
}

func (l *ledger) isStopped(now mono.Time, name string) (stopped bool) {
	l.update(now, name, func(e *entry) { stopped = e.stopped })
	return stopped
}

// heardSince reports whether the node has answered a call after the given time.
func (l *ledger) heardSince(name string, since mono.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	e := l.entries[name]
	return e != nil && e.heardAt > since
}

// mayOnlyBeSlow reports whether a candidate with room has been silent for no longer than a lost packet or its distance explains,
// and the tree shows it alive. Nobody is refused for that silence yet, whichever offer's call it missed.
func (l *ledger) mayOnlyBeSlow(now mono.Time, candidates []Candidate, offer *Offer) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.ContainsFunc(candidates, func(c Candidate) bool {
		e, limit := l.entries[c.Name], farPatience
		if e == nil || !e.silent {
			return false
		}
		if e.stopped { // the tree is about to show whether it has died, or only rejects this door
			return !e.outlivesSilence(c) && !e.seemsDead(now, c) && c.Load != nil && e.hasRoom(now, c.Load, offer)
		}
		if e.noteSignOfLife(now, c); e.wasDead {
			return false
		}
		if c.Near {
			limit = patience
		}
		return now.Sub(e.silentSince) < limit && e.hasRoom(now, e.latest(now, c), offer)
	})
}

// silentLoads returns the latest loads of the candidates that fail to answer, by name. A load is nil if none is known.
// A node's last reply no longer counts once it seems dead, if the door has been fed since it fell silent.
func (l *ledger) silentLoads(now, fedAt mono.Time, candidates []Candidate) map[string]*signal.Load {
	l.mu.Lock()
	defer l.mu.Unlock()
	loads := map[string]*signal.Load{}
	for _, candidate := range candidates {
		if e := l.entries[candidate.Name]; e != nil && e.silent && !candidate.Own {
			dead := e.seemsDead(now, candidate)
			if loads[candidate.Name] = nil; dead {
				candidate.Load = nil
			}
			if load := e.latest(now, candidate); load != nil && (!dead || fedAt <= e.silentSince) {
				loads[candidate.Name] = new(*load)
			}
		}
	}
	return loads
}

// anyHasRoom reports whether a candidate other than the excepted one has room, by a hint or a reply.
func (l *ledger) anyHasRoom(now mono.Time, candidates []Candidate, offer *Offer, except string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.ContainsFunc(candidates, func(c Candidate) bool {
		prospect, _ := l.assess(now, c, offer)
		return c.Name != except && prospect.hopeful() && prospect != nearUnknown && prospect != farUnknown
	})
}

// shortage returns what one of the candidates has lately said that it lacks for its free seats, if any has.
func (l *ledger) shortage(now mono.Time, candidates []Candidate) (limit signal.Limit) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, candidate := range candidates {
		var said signal.Limit
		if e := l.entries[candidate.Name]; candidate.Own {
			said = candidate.Load.Shortage
		} else if e != nil && now.Sub(e.heardAt) < trustReply {
			said = e.load.Shortage
		}
		if limit == "" || outweighs(said, limit) {
			limit = said
		}
	}
	return limit
}

// hasDoubtedRoom reports whether the latest word of a node is that it has room, but viewers fail to reach it.
func (l *ledger) hasDoubtedRoom(now mono.Time, candidate Candidate, offer *Offer) (has bool) {
	l.update(now, candidate.Name, func(e *entry) {
		load := e.latest(now, candidate)
		has = load != nil && load.Doubted && e.hasRoom(now, load, offer)
	})
	return has
}

// dueProbes returns the candidates that should be called now: silent ones, and in a small fleet those of other zones whose connections may be cold.
// The two round trips of a new connection would make a viewer that is seated far away start late.
func (l *ledger) dueProbes(now mono.Time, candidates []Candidate) (names []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, candidate := range candidates {
		if e := l.entries[candidate.Name]; e != nil && e.silent && now.Sub(e.probedAt) >= probeEvery {
			e.probedAt, e.far = now, !candidate.Near
			names = append(names, candidate.Name)
		} else if l.credited && !candidate.Near && len(candidates) <= maxPolled && (e == nil || now.Sub(max(e.heardAt, e.probedAt)) >= warmEvery) {
			e = l.entryOf(now, candidate.Name)
			e.probedAt, e.far = now, true
			names = append(names, candidate.Name)
		}
	}
	return names
}

// stale returns the candidates whose load is not known at first hand, and whose credit is not scarce.
func (l *ledger) stale(now mono.Time, candidates []Candidate) (names []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, candidate := range candidates {
		if e := l.entries[candidate.Name]; !candidate.Own && (e == nil || now.Sub(e.heardAt) > justHeard && !e.current(now).Scarce) {
			l.entryOf(now, candidate.Name).far = !candidate.Near
			names = append(names, candidate.Name)
		}
	}
	return names
}

// seemsDead reports whether a node is silent, and the tree has no sign of life from it either.
func (l *ledger) seemsDead(now mono.Time, candidate Candidate) (dead bool) {
	l.update(now, candidate.Name, func(e *entry) { dead = e.seemsDead(now, candidate) })
	return dead
}
