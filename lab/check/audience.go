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

// Audience records the viewers of one lab process. Any goroutine may use it.
type Audience struct {
	start time.Time

	mu        sync.Mutex
	recorders []*Recorder
}

// Recorder takes down some of an audience's viewers, and their sums. Any goroutine may use it, but
// every frame takes its lock, so each goroutine that passes on frames should have its own.
type Recorder struct {
	start time.Time

	mu          sync.Mutex // guards the rest, and the viewers
	viewers     []*Viewer
	tally       record.Tally
	fastestTrip time.Duration
}

// NewAudience returns an audience whose times count from start.
func NewAudience(start time.Time) *Audience { return &Audience{start: start} }

// Clock returns a moment as the record has it.
func (a *Audience) Clock(t time.Time) record.Millis { return record.ToMillis(t.Sub(a.start)) }

// Recorder adds a recorder.
func (a *Audience) Recorder() *Recorder {
	a.mu.Lock()
	defer a.mu.Unlock()
	rec := &Recorder{start: a.start, fastestTrip: math.MaxInt64}
	a.recorders = append(a.recorders, rec)
	return rec
}

// NotePath notes for how many nanoseconds of each second an edge's path was busy.
func (a *Audience) NotePath(edge string, busy record.Series) {
	rec := a.Recorder()
	rec.mu.Lock()
	defer rec.mu.Unlock()
	rec.tally.PathLoad = record.Named{edge: busy}
}

// Profile says who a viewer is and what it asks for.
type Profile struct {
	ID         int // unique in the run
	Group      string
	Witness    bool          // its link is fast and loses nothing
	OverTCP    bool          // its sessions are on TCP
	NeverAsks  bool          // once it has had a session, it makes no more requests
	Condensed  bool          // its video payloads have been through synth.Condense
	LinkRate   int           // bit/s; zero is unlimited
	LinkVaries bool          // LinkRate is then its slowest
	LinkDelay  time.Duration // one way
	Streams    []Want        // one for each line
}

// Want is a stream, and the highest layer wanted of it.
type Want struct {
	Stream string
	Layer  int
	// Height, unless it is zero, is how many pixels high the video is shown. Spared is how many of the wanted layers are larger than that takes.
	Height, Spared int
	// Paused wants the audio alone. It is then held to the promises in the video's place.
	Paused bool
}

// Join begins a viewer's record at its first request.
func (rec *Recorder) Join(now time.Time, p Profile) *Viewer {
	rec.mu.Lock()
	defer rec.mu.Unlock()
	v := newViewer(now, p, rec)
	rec.viewers = append(rec.viewers, v)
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
	a.eachRecorder(func(rec *Recorder) {
		p.Joined += len(rec.viewers)
		p.Verified += rec.tally.Verified.Total()
		for _, v := range rec.viewers {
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
	a.eachRecorder(func(rec *Recorder) {
		for _, v := range rec.viewers {
			v.close(v.clock(now))
			r.Viewers = append(r.Viewers, v.account)
		}
		r.Tally.Merge(&rec.tally)
		fastest = min(fastest, rec.fastestTrip)
	})
	if fastest != math.MaxInt64 {
		part.FastestTrip = &fastest
	}
	r.Parts = []record.Part{part}
	slices.SortFunc(r.Viewers, func(a, b record.Viewer) int { return a.ID - b.ID })
	return r
}

func (a *Audience) eachRecorder(visit func(*Recorder)) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, rec := range a.recorders {
		rec.mu.Lock()
		visit(rec)
		rec.mu.Unlock()
	}
}
