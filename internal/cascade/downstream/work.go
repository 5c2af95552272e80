package downstream

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
)

// A parent whose processors cannot keep up limits its seats, as one with a full link does. See journal/relays-on-many-cores.md.
const (
	// workMemory is how long a parent's share of busy time is averaged over.
	workMemory = time.Second
	// It is backlogged while its workers are busy for backloggedShare of the time, and its unsent messages would take maxBacklog or more.
	backloggedShare, maxBacklog = 0.85, 40 * time.Millisecond
	// A keyframe causes a backlog too. So the parent cuts seats only if its children need excessRatio times what it sends, or after stuckRounds.
	excessRatio, stuckRounds = 1.1, 10
	// With seats to spare and under ampleShare of busy time, it drops the limit.
	ampleShare = 0.5
)

// work is what a parent knows of its own processors.
type work struct {
	busy       float64 // the share of the time for which it has lately worked
	rate       float64 // the messages that its workers can send in a second, over the present backlog
	backlogged int     // busy samples since there was last no backlog
}

// WorkSample describes what a parent's processors have done over a span of time.
type WorkSample struct {
	Span    time.Duration
	Busy    time.Duration // for the tree or for the average worker, whichever worked longer
	Sending time.Duration // for the average worker
	Sent    int           // messages of all kinds
	Unsent  int           // those that have yet to leave at its end
}

// NoteWork takes the sample since the last call. Only the workers' time can limit the seats, since shedding children hardly lightens the tree's.
func (d *Children) NoteWork(s WorkSample) { d.work.note(s) }

func (w *work) note(s WorkSample) {
	span := max(s.Span, s.Busy, time.Millisecond).Seconds()
	w.busy += (s.Busy.Seconds()/span - w.busy) * min(span/workMemory.Seconds(), 1)
	w.rate += (float64(s.Sent)/max(s.Sending, time.Millisecond).Seconds() - w.rate) / float64(min(w.backlogged+1, stuckRounds))
	switch {
	case s.Span > childSilence: // the machine has stood still
		w.backlogged = 0
	case float64(s.Unsent) < max(w.rate*maxBacklog.Seconds(), minSampleChunks):
		w.backlogged = 0
	case s.Sending.Seconds()/span >= backloggedShare:
		w.backlogged++
	}
}

// exhausted reports whether the processors are too few for children that take so many chunks a second.
func (w *work) exhausted(load float64) bool {
	return w.backlogged >= overflowRounds && load > excessRatio*w.rate || w.backlogged >= stuckRounds
}

// cutForProcessor limits the seats to what the processors send, less the room to clear their backlog.
func (u *uplink) cutForProcessor(now mono.Time, rate float64) {
	u.capacity, u.byProcessor, u.cutAt, u.growAt = max(rate, minSampleChunks), true, now, now.Add(growInterval)
	u.seats = min(max(u.taken-1, 1), u.fit(cutShare))
}

// growForProcessor adds the seats that the share of busy time leaves room for. Unlike a link, a processor needs no trial.
func (u *uplink) growForProcessor(now mono.Time, busy float64) {
	u.capacity, u.growAt = float64(max(u.taken, 1))*u.feedRate/max(busy, 0.01), now.Add(growInterval)
	if busy < ampleShare && u.taken < u.seats {
		u.seats, u.byProcessor = 0, false
		return
	}
	u.seats += max(u.fit(safeShare)-u.seats+1, 0) / 2 // the other half of the room is for seeding them
}
