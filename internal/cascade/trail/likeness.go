package trail

import (
	"slices"
	"time"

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
	unmatched []sample      // since the latest that the other had too, oldest first
	trail     time.Duration // by that one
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
			if !aired.repeated {
				l.trail = max(s.captured.Sub(aired.at), 0)
			}
			break
		}
	}
	// A sample counts against the sender only if its match would have been heard of. A connection can lose a keyframe, so after a match it takes two.
	missed := l.unmatched
	for len(missed) > 0 && !ref.Aired.wholeSince(missed[0].captured.Add(-l.trail)) {
		missed = missed[1:]
	}
	if l.verdict == Alike {
		missed = missed[min(1, len(missed)):]
	}
	overlaps := func(s sample) bool { return ref.Aired.BeganBefore(s.captured) && s.captured < ref.FrameAt }
	switch {
	case len(missed) > 0 && ref.FrameAt.Sub(missed[0].captured) >= CompareTime:
		l.verdict = Foreign
	case l.verdict == Untested && slices.ContainsFunc(l.unmatched, overlaps):
		l.verdict = Doubtful
	}
	return l.verdict
}

// Reopen drops a doubt. Call it as the sender goes on air, since it will next be compared with its successor.
func (l *Likeness) Reopen() {
	if l.verdict != Alike {
		l.verdict = Untested
	}
}
