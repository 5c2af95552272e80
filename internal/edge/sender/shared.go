package sender

import (
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mailbox"
	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/pressure"
	"spillway.example/spillway/internal/edge/egress"
	"spillway.example/spillway/internal/edge/overload"
	"spillway.example/spillway/internal/edge/source"
	"spillway.example/spillway/internal/media"
)

// Shared is what all the senders of an edge share. Its fields are set before the first sender starts, and any goroutine may call its methods.
type Shared struct {
	Source *source.Source
	Tariff Tariff
	Stated overload.Stated
	// JoinsWait reports whether offers are waiting for the processor.
	JoinsWait func(mono.Time) bool
	// BookExtra takes room on the edge's path for more than a viewer is being sent, and reports whether there is any.
	BookExtra func(overload.Rate) bool
	// BookStart is the same for a line's lowest layer, which may overdraw as a viewer does who fails over.
	BookStart func(overload.Rate) bool
	// RoomForLine returns why the edge cannot keep the room of another line's lowest layer.
	RoomForLine func(overload.Rate) error
	// CouldDouble reports whether the edge has room for as many movers of some price as it has viewers.
	CouldDouble func(overload.Rate) bool

	decision  atomic.Pointer[overload.Decision]
	feedback  mailbox.Box[*overload.Feedback]
	overrunAt atomic.Int64
	starts    recentTimes // from offer to first frame
}

// Decide has the senders follow a decision of the overload controller, and returns the one before.
func (s *Shared) Decide(d *overload.Decision) *overload.Decision { return s.decision.Swap(d) }

// Decided returns the decision in force.
func (s *Shared) Decided() *overload.Decision { return s.decision.Load() }

// behind reports whether viewers are better off skipping what they are late for. Unlike a change of layer, that saves work at once.
func (s *Shared) behind() bool { return s.Decided().Pressure >= pressure.Late }

// TakeFeedback returns what the viewers have said of the edge's path since the last call.
func (s *Shared) TakeFeedback() []*overload.Feedback { return s.feedback.Take() }

// NoteOverrun says that more connections are closing than the edge's media can make way for.
func (s *Shared) NoteOverrun(now mono.Time) { s.overrunAt.Store(int64(now)) }

// FirstFrames returns percentiles of the time from an offer to the first frame of its main picture leaving, over the latest joins.
func (s *Shared) FirstFrames(now mono.Time) (p50, p99 time.Duration) {
	return s.starts.percentiles(now)
}

// Shard is what the senders of one shard share. Nobody else writes it, so its counters are never contended.
type Shard struct {
	batch   egress.Batch
	menu    menu
	reports []byte

	repairDebt repairBudget // never above zero

	feedback overload.Feedback
	ticks    atomic.Int64 // in which a viewer was served
	queued   atomic.Int64 // the longest that one has waited for the edge's path, since TakeQueued

	repairs, requests atomic.Uint64
	layers, belowBest [media.MaxLayers]atomic.Int64
}

// TakeQueued returns the longest that a tick has waited for the edge's path since the last call. The control loop calls it.
func (s *Shard) TakeQueued() time.Duration { return time.Duration(s.queued.Swap(0)) }
