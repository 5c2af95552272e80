// Package check judges the promises from what clients saw, and from nothing else.
//
// It works in two steps. While a run lasts, an Audience watches every frame
// that reaches each viewer and reduces it to a small record. Afterwards Judge
// reads the merged records of viewers and senders and gives a Verdict.
//
// The package shares no code with the server, so that one mistake cannot hide another.
package check

import (
	"math"
	"slices"
	"sync"
	"time"

	"spillway.example/spillway/lab/record"
)

// stripes spreads viewers over enough locks that goroutines seldom meet on one.
const stripes = 251

// Audience records the viewers of one lab process. Any goroutine may use it.
type Audience struct {
	start   time.Time
	stripes [stripes]stripe
}

// stripe is a lock, the viewers that it guards, and their sums.
type stripe struct {
	sync.Mutex
	viewers     []*Viewer
	tally       record.Tally
	fastestTrip time.Duration
}

// NewAudience returns an audience whose times count from start.
func NewAudience(start time.Time) *Audience {
	a := &Audience{start: start}
	for i := range a.stripes {
		a.stripes[i].fastestTrip = math.MaxInt64
	}
	return a
}

// Profile says who a viewer is and what it asks for.
type Profile struct {
	ID        int // unique in the run, and not negative
	Group     string
	Witness   bool          // its link is fast and loses nothing
	LinkRate  int           // bit/s; zero is unlimited
	LinkDelay time.Duration // one way
	Streams   []Want        // one for each line
}

// Want is a stream, and the highest layer wanted of it.
type Want struct {
	Stream string
	Layer  int
}

// Join begins a viewer's record at its first request.
func (a *Audience) Join(now time.Time, p Profile) *Viewer {
	s := &a.stripes[p.ID%stripes]
	s.Lock()
	defer s.Unlock()
	v := newViewer(a.start, now, p, s)
	s.viewers = append(s.viewers, v)
	return v
}

// Progress is how a run stands.
type Progress struct {
	Joined   int   // viewers who have tried so far
	Watching int   // viewers who saw a frame in the last second
	Flaws    int   // frames that should not have been delivered
	Verified int64 // bytes
}

// Progress sums up the run so far.
func (a *Audience) Progress(now time.Time) Progress {
	var p Progress
	a.eachStripe(func(s *stripe) {
		p.Joined += len(s.viewers)
		p.Verified += s.tally.Verified.Total()
		for _, v := range s.viewers {
			p.Flaws += v.account.FlawCount
			if !v.left && v.clock(now)-v.lastFrame < record.Second {
				p.Watching++
			}
		}
	})
	return p
}

// Record closes the accounts of viewers who have not left, and returns
// everything as the given part of the run.
func (a *Audience) Record(now time.Time, part record.Part) *record.Record {
	r := &record.Record{Start: a.start}
	fastest := time.Duration(math.MaxInt64)
	a.eachStripe(func(s *stripe) {
		for _, v := range s.viewers {
			v.close(v.clock(now))
			r.Viewers = append(r.Viewers, v.account)
		}
		r.Tally.Merge(&s.tally)
		fastest = min(fastest, s.fastestTrip)
	})
	if fastest != math.MaxInt64 {
		part.FastestTrip = &fastest
	}
	r.Parts = []record.Part{part}
	slices.SortFunc(r.Viewers, func(a, b record.Viewer) int { return a.ID - b.ID })
	return r
}

func (a *Audience) eachStripe(visit func(*stripe)) {
	for i := range a.stripes {
		s := &a.stripes[i]
		s.Lock()
		visit(s)
		s.Unlock()
	}
}
