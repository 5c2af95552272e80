package trail

import (
	"slices"

	"spillway.example/spillway/internal/base/mono"
)

const (
	// CompareTime is how long a sender must bring other bytes than the one on air to count as another encoder.
	// A connection of the same encoder that leads by less is matched within that time.
	CompareTime = 2 * SettleTime
	// likenessMemory is how long a sample waits for its match.
	likenessMemory = 3 * CompareTime
)

// Verdict says whether a sender has the encoder of the one on air. Only then can its trail be measured.
type Verdict uint8

// The verdicts of a Likeness.
const (
	Untested Verdict = iota // it has brought no sample while the other was on air
	Alike                   // the other has had one of its recent samples
	Doubtful                // the other has had none of its samples yet
	Foreign                 // the other has had none of its samples for CompareTime
)

// Likeness compares a sender's samples with those on air. Its zero value is ready.
type Likeness struct {
	unmatched []sample // since the latest that the other had too, oldest first
	verdict   Verdict
}

// Add takes one of the sender's samples.
func (l *Likeness) Add(digest int64, captured mono.Time) {
	l.unmatched = slices.DeleteFunc(l.unmatched, func(s sample) bool { return captured.Sub(s.captured) > likenessMemory })
	l.unmatched = append(l.unmatched, sample{digest: digest, captured: captured})
}

// Read returns the verdict. Only a match clears the sender, so a doubt outlasts the sender on air.
func (l *Likeness) Read(ref Reference) Verdict {
	for i, s := range slices.Backward(l.unmatched) {
		if aired, found := ref.Aired.samples[s.digest]; found && (aired.repeated || s.captured.Sub(aired.at) <= ref.Limit) {
			l.unmatched, l.verdict = l.unmatched[i+1:], Alike
			break
		}
	}
	// The other can have had only the samples of its own turn on air.
	first := slices.IndexFunc(l.unmatched, func(s sample) bool { return ref.Aired.BeganBefore(s.captured) })
	if first < 0 {
		return l.verdict
	}
	missed, waited := l.unmatched[first:], ref.FrameAt.Sub(l.unmatched[first].captured)
	switch {
	case l.verdict == Alike && (len(missed) < 2 || ref.FrameAt.Sub(missed[1].captured) < CompareTime): // a connection can lose a keyframe
	case waited >= CompareTime:
		l.verdict = Foreign
	case waited > 0:
		l.verdict = max(l.verdict, Doubtful)
	}
	return l.verdict
}

// Reopen drops a doubt. Call it as the sender goes on air, since it will next be compared with its successor.
func (l *Likeness) Reopen() {
	if l.verdict != Alike {
		l.verdict = Untested
	}
}
