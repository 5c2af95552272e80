package bwe

import (
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media/repair"
)

const (
	// keptTrains covers the trains of 640 ms at the shortest interval, and of 3 s at a usual one.
	// Most links have far fewer under way, so a ledger has room for firstTrains, and doubles that as it must.
	keptTrains, firstTrains = 128, 16
	// keptWords holds a bit for each of the last 4,096 packets.
	keptWords = 64
	// keptPackets leaves out the word that is being reused.
	keptPackets = 64 * (keptWords - 1)
	// longSpread is how long a train may take to arrive before it is judged in parts. A link
	// that has collapsed takes seconds over a train that left at the old pace.
	longSpread = 60 * time.Millisecond
)

// train is one flush of packets.
type train struct {
	sentAt         mono.Time
	first          repair.Seq
	packets, bytes int32
}

func (t *train) end() repair.Seq { return t.first + repair.Seq(t.packets) }

// result is what feedback said of a train. Packets whose feedback was itself lost
// are neither received nor lost.
type result struct {
	train
	received, lost int32
	tailLost       bool // the last that was reported on
	// earliest and latest are arrivals on the viewer's clock, if anything was received.
	earliest, latest time.Duration
	gap              time.Duration // the longest between two of them
}

// share returns the bytes in some of the train's packets, at their mean size.
func (r *result) share(packets int32) int {
	if packets == r.packets {
		return int(r.bytes)
	}
	return int(r.bytes) * int(packets) / int(r.packets)
}

// delay returns how long after the sending an arrival was, plus the unknown offset between the clocks.
func (r *result) delay(arrival time.Duration) time.Duration { return arrival - time.Duration(r.sentAt) }

func (r *result) enter(received bool, arrival time.Duration) {
	if r.tailLost = !received; !received {
		r.lost++
		return
	}
	if r.received == 0 {
		r.earliest, r.latest = arrival, arrival
	}
	r.received++
	r.gap = max(r.gap, arrival-r.latest)
	r.earliest, r.latest = min(r.earliest, arrival), max(r.latest, arrival)
}

// enterAll takes packets that arrived in order after some time, each a small delta after the last. It returns the last arrival.
func (r *result) enterAll(deltas []byte, after time.Duration) time.Duration {
	first := after + time.Duration(deltas[0])*deltaUnit
	r.enter(true, first)
	var sum, longest int
	for _, delta := range deltas[1:] {
		sum, longest = sum+int(delta), max(longest, int(delta))
	}
	last := first + time.Duration(sum)*deltaUnit
	r.received += int32(len(deltas) - 1)
	r.latest, r.gap = max(r.latest, last), max(r.gap, time.Duration(longest)*deltaUnit)
	return last
}

// absences holds the recent packets that feedback has passed and not shown received. While
// there are none, which on a clean link is most of the time, its words are not touched.
type absences struct {
	end   repair.Seq // a whole word past the last; the bits from here on are stale
	words [keptWords]struct{ absent, lost uint64 }
}

func place(seq repair.Seq) (word, bit uint64) {
	return uint64(seq) / 64 % keptWords, 1 << (uint64(seq) % 64)
}

// add takes the packets from one number up to another, which a report shows lost, or else whose report was lost.
func (a *absences) add(from, to repair.Seq, lost bool) {
	for a.end = max(a.end, from&^63-keptPackets); a.end < to; a.end += 64 {
		word, _ := place(a.end)
		a.words[word].absent, a.words[word].lost = 0, 0
	}
	for ; from < to; from = from&^63 + 64 {
		word, first := place(from)
		bits := first<<(to-from) - first
		if a.words[word].absent |= bits; lost {
			a.words[word].lost |= bits
		}
	}
}

func (a *absences) remove(seq repair.Seq) {
	if word, bit := place(seq); seq < a.end {
		a.words[word].absent &^= bit
	}
}

func (a *absences) has(seq repair.Seq) (absent, lost bool) {
	word, bit := place(seq)
	absent = seq < a.end && a.words[word].absent&bit != 0
	return absent, absent && a.words[word].lost&bit != 0
}

// ledger matches feedback to the trains that were sent.
type ledger struct {
	sent           repair.Seq // one past the last number sent
	oldest, newest uint32     // the numbers of the trains that await feedback
	oldestAt       mono.Time  // when the first of them left
	trains         []train    // a ring of those, whose length is a power of two

	reported  repair.Seq // one past the last number that feedback has passed
	reference int64      // the viewer's clock in referenceUnit, unwrapped
	expected  uint8      // the next report's number
	open      result     // the train that feedback has reached; none if it has no packets

	absences absences
}

func (g *ledger) train(number uint32) *train { return &g.trains[number&uint32(len(g.trains)-1)] }

func (g *ledger) add(t train) {
	if g.oldest == g.newest {
		g.oldestAt = t.sentAt
	}
	// Feedback that lags by more than is kept would never reach a train, if the oldest made way.
	if waiting := int(g.newest - g.oldest); waiting < keptTrains {
		if waiting == len(g.trains) {
			g.trains = slices.Concat(g.trains, g.trains) // each train is then in its place in the longer ring too
		}
		*g.train(g.newest) = t
		g.newest++
	}
	g.sent = t.end()
}

// waited returns the age of the oldest train that feedback has yet to reach, or zero.
func (g *ledger) waited(now mono.Time) time.Duration {
	if g.oldest == g.newest {
		return 0
	}
	return now.Sub(g.oldestAt)
}

// idleAt returns when a link of some rate will have carried all that feedback has yet to reach, if it could begin at a given time.
func (g *ledger) idleAt(at mono.Time, rate float64) mono.Time {
	if open := &g.open; open.packets > 0 {
		at = max(at, open.sentAt).Add(timeFor(open.share(int32(open.end()-g.reported)), rate))
	}
	for i := g.oldest; i != g.newest; i++ {
		t := g.train(i)
		at = max(at, t.sentAt).Add(timeFor(int(t.bytes), rate))
	}
	return at
}

func (g *ledger) remembers(seq repair.Seq) bool {
	return seq >= 0 && seq < g.sent && seq >= g.sent-keptPackets
}

func (g *ledger) missing(seq repair.Seq) bool {
	_, lost := g.absences.has(seq)
	return lost && g.remembers(seq)
}

func (g *ledger) unconfirmed(seq repair.Seq) bool {
	if seq >= g.reported || !g.remembers(seq) {
		return g.remembers(seq)
	}
	absent, _ := g.absences.has(seq)
	return absent
}

// settle enters a report, and calls done for each train that it finishes or passes.
func (g *ledger) settle(report *feedback, done func(*result)) {
	base := g.sent.Nearest(report.base)
	if !g.remembers(base) {
		return
	}
	// Numbers that the report leaps over were lost, unless a report on them was.
	if g.reported < base {
		g.absences.add(max(g.reported, g.sent-keptPackets), base, report.number == g.expected)
		g.reported = base
	}
	g.expected = report.number + 1
	report.count = min(report.count, int(g.sent-base))
	g.reference += int64(int32((report.reference-uint32(g.reference))<<8) >> 8)
	reference := time.Duration(g.reference) * referenceUnit
	if deltas := report.unbroken(); deltas != nil && base == g.reported {
		g.enterAll(deltas, reference, done)
	} else {
		report.each(int(g.reported-base), func(place int, received bool, arrival time.Duration) {
			g.enter(base+repair.Seq(place), received, reference+arrival, done)
		})
	}
	if g.advance(g.reported, done) && g.open.latest-g.open.earliest > longSpread {
		g.split(done)
	}
}

// enterAll takes the usual report, in which the next packets have all arrived in order, a train at a time.
func (g *ledger) enterAll(deltas []byte, arrival time.Duration, done func(*result)) {
	for len(deltas) > 0 {
		count := 1
		if g.advance(g.reported, done) {
			count = min(len(deltas), int(g.open.end()-g.reported))
			arrival = g.open.enterAll(deltas[:count], arrival)
		} else {
			arrival += time.Duration(deltas[0]) * deltaUnit
		}
		g.reported, deltas = g.reported+repair.Seq(count), deltas[count:]
	}
}

func (g *ledger) enter(seq repair.Seq, received bool, arrival time.Duration, done func(*result)) {
	// Browsers report on a packet again when an earlier one arrives late.
	if seq < g.reported {
		if received {
			g.absences.remove(seq)
		} else if g.unconfirmed(seq) {
			g.absences.add(seq, seq+1, true)
		}
		return
	}
	if g.reported = seq + 1; !received {
		g.absences.add(seq, seq+1, true)
	}
	if seq < g.open.end() || g.advance(seq, done) {
		g.open.enter(received, arrival)
	}
}

// advance finishes the trains before seq and opens the next. It reports whether seq is in that.
func (g *ledger) advance(seq repair.Seq, done func(*result)) bool {
	for seq >= g.open.end() {
		if g.open.packets > 0 {
			done(&g.open)
		}
		g.open = result{}
		next := g.train(g.oldest)
		if g.oldest == g.newest || seq < next.first {
			return false
		}
		g.open.train = *next
		g.oldest++
		g.oldestAt = g.train(g.oldest).sentAt
	}
	return true
}

// split finishes the part of the open train that feedback has passed.
func (g *ledger) split(done func(*result)) {
	part := &g.open
	left := int32(part.end() - g.reported)
	rest := train{sentAt: part.sentAt, first: g.reported, packets: left, bytes: int32(part.share(left))}
	part.packets, part.bytes = part.packets-rest.packets, part.bytes-rest.bytes
	done(part)
	g.open = result{train: rest}
}
