package outlier

import (
	"slices"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mailbox"
	"spillway.example/spillway/internal/base/mono"
)

// Look is what an edge knows of one viewer's main video at some moment.
type Look struct {
	// Waited is how long video that the edge has, or has sent, has failed to reach the viewer. A silent sender keeps nobody waiting.
	Waited time.Duration
	// Loss is the share of lost packets in the reports since the last look, if there have been any.
	Loss     float64
	Reported bool
}

// Meter adds up the time for which one viewer's video has been late or lost. It is to be given a look several times within a stall.
// If it is not, the edge has left the viewer waiting.
type Meter struct {
	lookedAt  mono.Time
	countedTo mono.Time // no time before this can count again
	shortfall time.Duration
	loss      float32

	// Other goroutines read these.
	troubledUntil, suffersUntil atomic.Int64
}

// Note takes a look.
func (m *Meter) Note(now mono.Time, look Look) {
	if m.lookedAt == 0 {
		m.lookedAt, m.countedTo = now, now
	}
	var bad time.Duration
	elapsed, uncounted := now.Sub(m.lookedAt), min(now.Sub(m.countedTo), mostAtOnce)
	if look.Reported {
		if m.loss += (float32(look.Loss) - m.loss) * float32(max(uncounted, min(elapsed, mostAtOnce))) / float32(lossSpan); m.loss > hiddenLoss {
			bad = time.Duration(float64(uncounted) * min(look.Loss/ruinousLoss, 1))
		}
		m.countedTo = now
	}
	if waited := max(elapsed, look.Waited); waited >= Stall {
		bad, m.countedTo = min(waited, uncounted), now
	}
	m.shortfall, m.lookedAt = min(max(m.shortfall-elapsed/forgiven, 0)+bad, mostShortfall), now
	if bad > 0 && m.shortfall >= troubledFrom {
		m.troubledUntil.Store(int64(now.Add(suffersFor + (m.shortfall-troubledFrom)*forgiven/4)))
	}
	if bad > 0 && m.shortfall >= sufferingFrom {
		m.suffersUntil.Store(int64(now.Add(suffersFor)))
	}
}

// LosesFrames reports whether the viewer loses so many packets that repairs cannot be relied on.
func (m *Meter) LosesFrames() bool { return m.loss > brokenLoss }

// Count adds the viewer to an edge's counts. Any goroutine may call it.
func (m *Meter) Count(now mono.Time, counts *Counts) {
	counts.Watching++
	if now < mono.Time(m.troubledUntil.Load()) {
		counts.Troubled++
	}
	if now < mono.Time(m.suffersUntil.Load()) {
		counts.Suffering++
	}
}

// Departed remembers the viewers who have left an edge in trouble. An edge that loses them for it would otherwise seem to have none.
type Departed struct {
	left    mailbox.Box[departure]
	recent  []departure
	taken   mailbox.Box[mono.Time]
	takenAt []mono.Time
}

type departure struct{ at, suffersUntil mono.Time }

// Add takes the meter of a viewer who has left, and a last look. One that was losing packets, and was then passed on or left waiting until it went, has suffered.
// Any goroutine may call it.
func (d *Departed) Add(now mono.Time, m *Meter, last Look, passedOn bool) {
	waited := passedOn || now.Sub(m.lookedAt) >= Stall
	if m.Note(now, last); waited && m.loss > hiddenLoss {
		d.left.Put(departure{now, now.Add(suffersFor)})
	} else if now < mono.Time(m.troubledUntil.Load()) {
		d.left.Put(departure{now, mono.Time(m.suffersUntil.Load())})
	}
}

// AddTaken notes a viewer whose session a backup has taken, against the edge's will. Any goroutine may call it.
func (d *Departed) AddTaken(now mono.Time) { d.taken.Put(now) }

// Count adds them to the counts of the viewers who are left.
//
// A poor link loses the edge its pacts before any viewer has reported, and may leave it too few for a verdict.
// So those who were taken count as faring like most of the others, if those are in trouble.
func (d *Departed) Count(now mono.Time, counts *Counts) {
	d.recent = slices.DeleteFunc(append(d.recent, d.left.Take()...), func(v departure) bool { return now.Sub(v.at) >= suffersFor })
	for _, v := range d.recent {
		if counts.Watching, counts.Troubled = counts.Watching+1, counts.Troubled+1; now < v.suffersUntil {
			counts.Suffering++
		}
	}
	d.takenAt = slices.DeleteFunc(append(d.takenAt, d.taken.Take()...), func(at mono.Time) bool { return now.Sub(at) >= aftermath+suffersFor })
	if taken := min(len(d.takenAt), leastViewers); counts.Troubled > 0 && 2*counts.Troubled >= counts.Watching {
		if 2*counts.Suffering >= counts.Watching {
			counts.Suffering += taken
		}
		counts.Watching, counts.Troubled = counts.Watching+taken, counts.Troubled+taken
	}
}

// Counts are those of an edge's viewers.
type Counts struct {
	Watching, Troubled, Suffering int // each includes the next
	Unconnected                   int // others, who are overdue to connect. They count only against an edge on trial, since anybody can abandon an offer
}
