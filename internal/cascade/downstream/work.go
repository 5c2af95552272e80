package downstream

import "time"

const (
	// workMemory is how long a parent's share of busy time is averaged over.
	workMemory = time.Second
	// A parent is out of processor time if it is busy for exhaustedShare of the time, and messages have waited maxBacklog to be sent.
	// Keyframes that come together cause a shorter backlog, and a thread that the machine holds up causes one at a low share.
	exhaustedShare, maxBacklog = 0.85, 60 * time.Millisecond
	// A parent that limits its seats adds none while it is busy for lastSeatShare of the time.
	lastSeatShare = 0.92
)

// work is what a parent knows of its own processors. The uplink treats their limit as it does that of its link.
type work struct {
	busy      float64 // the share of the time for which it has lately worked
	exhausted bool    // by the latest sample
}

// NoteWork says for how long the node has worked in the span since the last call, and how long its oldest message has been waiting for a processor.
func (d *Children) NoteWork(worked, span, backlog time.Duration) {
	span = max(span, worked, time.Millisecond)
	share := worked.Seconds() / span.Seconds()
	d.work.busy += (share - d.work.busy) * min(span.Seconds()/workMemory.Seconds(), 1)
	d.work.exhausted = share >= exhaustedShare && backlog >= maxBacklog
}
