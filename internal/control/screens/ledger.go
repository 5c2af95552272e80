package screens

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
)

const (
	// forgetAfter is how long an owner keeps a session of which no edge tells it.
	forgetAfter = 6 * reportEvery
	// An account is judged anew after judgePause for each of its sessions, which bounds the work on one that plays at every edge.
	judgePause = 10 * time.Microsecond
)

// session is one that is playing. Its fields are those of signal.Terms, and travel by position.
type session struct {
	_struct bool `codec:",toarray"` //nolint:unused // the codec reads its tag

	Account        uint64
	Screen, Opened int64
	Screens        int
}

// stamp is a reading of one owner's clock.
type stamp struct {
	Owner uint64 // a random number, which a restart changes
	At    mono.Time
}

// report is all that an edge plays of one owner's accounts.
type report struct {
	Sessions []session
	After    stamp // of the owner's last reply
	// Heard says, for each session, how long after that reply came its viewer was last heard, which may be negative. Release 0.8.0 gives none.
	Heard  []time.Duration `codec:",omitempty"`
	Missed []uint64        `codec:",omitempty"` // the seeds of the owners that the edge has passed over
}

// verdicts answers a report. It names sessions by their places in that.
type verdicts struct {
	Stamp  stamp
	Excess []int // their accounts have enough newer screens
	Spare  []int // their screens have newer sessions
	// Missed are the seeds of the owners that any edge has lately passed over.
	Missed []uint64 `codec:",omitempty"`
}

type verdict uint8

const (
	plays verdict = iota
	spare
	excess
)

// entry is what an owner knows of a session. It played from the time since to the time until, and may still.
type entry struct {
	session
	since, until, heardAt mono.Time
	verdict               verdict
}

type account struct {
	entries  map[int64]*entry // by Opened, which a migration keeps
	judgedAt mono.Time
}

// ledger is an owner's knowledge of its accounts. It does no I/O, and can be rebuilt from one report of each edge.
type ledger struct {
	id       uint64
	accounts map[uint64]*account
	ended    *endings
	missed   misses
	sweptAt  mono.Time
}

// take notes a report, and says which of its sessions must end.
func (l *ledger) take(now mono.Time, r report) verdicts {
	l.sweep(now)
	entries := make([]*entry, len(r.Sessions))
	for i, s := range r.Sessions {
		entries[i] = l.note(now, s)
		if r.After.Owner == l.id {
			heard := r.After.At
			if i < len(r.Heard) {
				heard = min(heard.Add(r.Heard[i]), now)
			}
			entries[i].until = max(entries[i].until, heard)
		}
	}
	l.missed.note(now, r.Missed)
	reply := verdicts{Stamp: stamp{l.id, now}, Missed: slices.Collect(maps.Keys(l.missed))}
	for i, e := range entries {
		if a := l.accounts[e.Account]; len(a.entries) > 1 && now.Sub(a.judgedAt) >= min(time.Duration(len(a.entries))*judgePause, reportEvery) {
			a.judgedAt = now
			l.judge(now, a)
		}
		switch e.verdict {
		case excess:
			reply.Excess = append(reply.Excess, i)
		case spare:
			reply.Spare = append(reply.Spare, i)
		case plays:
		}
	}
	return reply
}

func (l *ledger) note(now mono.Time, s session) *entry {
	a := l.accounts[s.Account]
	if a == nil {
		a = &account{entries: map[int64]*entry{}}
		l.accounts[s.Account] = a
	}
	e := a.entries[s.Opened]
	if e == nil {
		e = &entry{since: now}
		if a.entries[s.Opened] = e; l.ended.has(screenID{s.Account, s.Screen}) {
			e.verdict = excess
		}
	}
	e.session, e.heardAt = s, now
	return e
}

func (l *ledger) sweep(now mono.Time) {
	if now.Sub(l.sweptAt) < reportEvery {
		return
	}
	l.sweptAt = now
	maps.DeleteFunc(l.accounts, func(_ uint64, a *account) bool {
		maps.DeleteFunc(a.entries, func(_ int64, e *entry) bool { return now.Sub(e.heardAt) > forgetAfter })
		return len(a.entries) == 0
	})
}

// judge counts only sessions that are proved to have played at one moment. So a screen that has just been closed or killed, or whose edge has died, ends no other.
// The newest screen's token gives the limit, since that is the site's latest word.
func (l *ledger) judge(now mono.Time, a *account) {
	together, moment := a.busiest()
	slices.SortFunc(together, func(a, b *entry) int {
		return cmp.Or(cmp.Compare(b.Screen, a.Screen), cmp.Compare(b.Opened, a.Opened))
	})
	newer, first := -1, 0 // screens, and the place of the present one's newest session
	for i, e := range together {
		if i == 0 || e.Screen != together[first].Screen {
			newer, first = newer+1, i
		}
		switch {
		case newer >= together[0].Screens:
			e.verdict = excess
			l.ended.add(now, screenID{e.Account, e.Screen})
		case i > first+1, i > first && moment.Sub(together[first].since) > signal.LongestOverlap: // a move takes two sessions, for a while
			e.verdict = spare
		}
	}
}

// busiest returns the most sessions without a verdict that have played at once, and the last moment at which they did.
func (a *account) busiest() (together []*entry, moment mono.Time) {
	var starts, ends []mono.Time
	for _, e := range a.entries {
		if e.verdict == plays && e.since <= e.until {
			together, starts, ends = append(together, e), append(starts, e.since), append(ends, e.until)
		}
	}
	slices.Sort(starts)
	slices.Sort(ends)
	most, begun := 0, 0
	for over, end := range ends {
		for begun < len(starts) && starts[begun] <= end {
			begun++
		}
		if begun-over >= most {
			most, moment = begun-over, end
		}
	}
	return slices.DeleteFunc(together, func(e *entry) bool { return e.since > moment || e.until < moment }), moment
}

// screenID names a screen in the whole fleet.
type screenID struct {
	Account uint64
	Screen  int64
}

// A node remembers an ended screen for at least endedFor, unless mostEnded others end sooner. After that it can come back only where its account has room.
const endedFor, mostEnded = time.Hour, 1 << 18

// endings are the screens that a node knows to have been ended.
type endings struct {
	present, former map[screenID]struct{}
	since           mono.Time
}

func (e *endings) add(now mono.Time, id screenID) {
	if e.present == nil || len(e.present) >= mostEnded || now.Sub(e.since) > endedFor {
		e.present, e.former, e.since = map[screenID]struct{}{}, e.present, now
	}
	e.present[id] = struct{}{}
}

func (e *endings) has(id screenID) bool {
	_, present := e.present[id]
	_, former := e.former[id]
	return present || former
}
