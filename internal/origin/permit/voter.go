package permit

import (
	"maps"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

// giveWay is how much longer a holder waits for its next permit if it has kept another waiting, so that the other goes first.
const giveWay = 500 * time.Millisecond

// voter keeps the latest record of every holder, and grants permits by them.
//
// It has no disk, so after a start it may have forgotten a permit. It votes only once it has ruled that out: see ready.
type voter struct {
	startedAt mono.Time
	copyAfter mono.Time // only a Sync that was sent later counts towards catching up
	entries   []*entry
	claims    map[uint64]heardClaims // by peer
	answered  map[int]bool           // the other voters that have replied since the start
	copied    map[int]bool           // those of them that were ready, and whose records it has
}

// entry is a Record on the voter's clock.
type entry struct {
	holder    Holder
	number    uint64
	since     mono.Time // when the voter first heard of the holder
	until     mono.Time
	contested bool // it has kept another holder waiting
}

func newVoter(now mono.Time) *voter {
	// A ballot that a predecessor granted may reach the other voters for up to a round after that.
	return &voter{startedAt: now, copyAfter: now.Add(roundTimeout), claims: map[uint64]heardClaims{}, answered: map[int]bool{}, copied: map[int]bool{}}
}

// ready reports whether the voter knows of every permit that was granted in its place and may still be open.
func (v *voter) ready(now mono.Time, list List, hasPredecessor bool) bool {
	founder := !hasPredecessor && len(v.answered) == list.Size-1
	// Any majority that included its predecessor also includes one of so many others.
	caughtUp := len(v.copied) > list.Size-list.Majority()
	return founder || caughtUp || now.Sub(v.startedAt) >= Lapse
}

// copyFrom takes another voter's reply to a Sync.
func (v *voter) copyFrom(now, sentAt mono.Time, other int, reply Reply) {
	for _, record := range reply.Records {
		v.keep(now, record)
	}
	for _, list := range reply.Claims {
		v.keepClaims(now, list)
	}
	v.answered[other] = true
	if reply.State == Ready && sentAt > v.copyAfter {
		v.copied[other] = true
	}
}

func (v *voter) find(holder Holder) *entry {
	for _, e := range v.entries {
		if e.holder == holder {
			return e
		}
	}
	return nil
}

// keep stores a record, unless it has the same or a later one. It returns the holder's entry.
func (v *voter) keep(now mono.Time, record Record) *entry {
	e := v.find(record.Holder)
	if e == nil {
		e = &entry{holder: record.Holder, since: now}
		v.entries = append(v.entries, e)
	}
	if record.Number > e.number {
		e.number, e.until = record.Number, now.Add(record.Bars)
		e.contested = e.contested && record.Bars > 0 // a permit that is handed back unused was no turn
	}
	return e
}

// closedBy returns a time by which the holder's sender had moved on to a later session, or Never.
func (v *voter) closedBy(holder Holder) mono.Time {
	at := mono.Never
	for _, e := range v.entries {
		if e.holder.succeeds(holder) {
			at = min(at, e.since)
		}
	}
	return at
}

// barred returns how long the stream's other holders bar this one.
func (v *voter) barred(now mono.Time, holder Holder) (wait time.Duration) {
	if v.closedBy(holder) != mono.Never {
		return Lapse
	}
	wait = v.claimed(now, holder)
	for _, e := range v.entries {
		if e.holder.Stream != holder.Stream || e.holder == holder {
			continue
		}
		if bars := min(e.until.Sub(now), v.closedBy(e.holder).Sub(now)+Spacing); bars > 0 {
			wait, e.contested = max(wait, bars), true
		}
	}
	return wait
}

// poll returns how long the holder should wait before a ballot.
func (v *voter) poll(now mono.Time, holder Holder) time.Duration {
	wait := v.barred(now, holder)
	if own := v.find(holder); own != nil && own.contested && own.until <= now.Add(Spacing) {
		wait = max(wait, own.until.Add(giveWay).Sub(now))
	}
	return wait
}

// vote grants a permit and returns zero, or returns how long it is barred.
func (v *voter) vote(now mono.Time, record Record) time.Duration {
	wait := v.barred(now, record.Holder)
	if wait == 0 {
		v.keep(now, record).contested = false
	}
	return wait
}

func (v *voter) records(now mono.Time) (records []Record) {
	for _, e := range v.entries {
		records = append(records, Record{e.holder, e.number, e.until.Sub(now)})
	}
	return records
}

// forget drops the entries that can no longer outrank a late message, or stand for a successor.
func (v *voter) forget(now mono.Time) {
	v.entries = slices.DeleteFunc(v.entries, func(e *entry) bool { return now.Sub(e.until) > Lapse })
	maps.DeleteFunc(v.claims, func(_ uint64, heard heardClaims) bool { return now.Sub(heard.at) > ClaimLapse })
}
