package ffmpeg

import (
	"log/slog"
	"math"
	"slices"
	"time"

	"spillway.example/spillway/internal/ingest/feed"
)

const (
	// trialLength is how long a trial must run from its first picture, and trialLag how far behind the real conversion it may be by then.
	trialLength, trialLag = 4 * time.Second, 300 * time.Millisecond
	// trialNiceness leaves a trial only the processor time that nothing else wants.
	trialNiceness = 19
	// successorLead is how much longer than its trial a child is given to begin.
	successorLead = time.Second
)

// Trial runs a larger job beside a video's converter and throws its pictures away, to learn at no viewer's cost whether the machine carries it.
type Trial struct {
	of, own *Converter
	job     Job
	beganAt time.Time
	firstAt time.Time // of its first picture
}

// Try begins a trial, which must then be given each picture after the converter.
func (c *Converter) Try(job Job) *Trial {
	own := NewConverter(c.program, job, func(int, feed.Packet) {}, slog.New(slog.DiscardHandler))
	own.niceness = trialNiceness
	own.TakeOver(Backlog{pictures: slices.Clone(c.backlog.pictures), bytes: c.backlog.bytes}, math.MinInt64)
	return &Trial{of: c, own: own, job: job, beganAt: time.Now()}
}

// Write takes the video's next picture, and reports whether the trial has ended, and how. If it has passed, the converter changes to its job.
func (t *Trial) Write(picture feed.Packet) (ended, passed bool) {
	t.own.Write(picture)
	own, now := t.own.child, time.Now()
	if own != nil && own.yielded.Load() && t.firstAt.IsZero() {
		t.firstAt = now
	}
	if t.own.failure == nil && (t.firstAt.IsZero() || now.Sub(t.firstAt) < trialLength) {
		return false, false
	}
	defer t.Close()
	present := t.of.child
	if t.own.failure != nil || own == nil || present == nil || t.of.backlog.pictures == nil || own.reached.Load() < present.reached.Load()-int64(trialLag) {
		return true, false
	}
	t.of.changeAt(picture.PTS+t.firstAt.Sub(t.beganAt)+successorLead, t.job)
	return true, true
}

// Close ends the trial.
func (t *Trial) Close() { t.own.Close() }

// changeAt has a new child do another job from a PTS on. The present one yields the pictures before that, so none is lost.
func (c *Converter) changeAt(from time.Duration, job Job) {
	c.stopOutgoing()
	c.child.until.Store(int64(from - rounding))
	c.outgoing, c.child, c.job, c.notBefore = c.child, nil, job, from
}

// feedOutgoing gives the video's next picture to the child that is being replaced, until that has ended. One that hangs holds its successor up, which then fails for that.
func (c *Converter) feedOutgoing(picture feed.Packet) {
	select {
	case <-c.outgoing.exited:
		c.outgoing = nil
	case c.outgoing.queue <- picture:
	default:
		c.stopOutgoing()
	}
}

func (c *Converter) stopOutgoing() {
	if c.outgoing != nil {
		c.outgoing.stop()
		c.outgoing = nil
	}
}
