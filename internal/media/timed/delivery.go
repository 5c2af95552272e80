package timed

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
)

// A message is owed until frames on air have brought it to every viewer who stayed, however long that takes.
// While frames flow without a break, one frame of each layer does that. After a break, viewers go on at some keyframe,
// so each keyframe that they may go on at repeats all that is owed.

// flow follows the breaks in one layer's frames.
type flow struct {
	frameAt mono.Time
	brokeAt mono.Time // zero once all viewers have gone on after the last break
	wholeAt mono.Time // of the latest frame after which a viewer lacks nothing that the layer has had
}

// note takes a frame that lies a step after the last, and reports whether it is a keyframe at which viewers may go on.
// They may skip frames for a span after a break, and then wait for a keyframe.
func (f *flow) note(now mono.Time, frame *media.Frame, step, span time.Duration, mayBegin bool) (repeats bool) {
	gap := now.Sub(f.frameAt)
	if frame.Key && mayBegin || f.frameAt != 0 && (gap > pauseAfter || gap-step > stallAfter) {
		f.brokeAt = now
	}
	if f.frameAt, repeats = now, frame.Key && f.brokeAt != 0; repeats || f.brokeAt == 0 {
		f.wholeAt = now
	}
	if since := now.Sub(f.brokeAt); frame.Key && since > span || !frame.Deaf && since > span+keyframeWait {
		f.brokeAt = 0
	}
	return repeats
}

// checkpoint is a message on its way to counting as delivered, with all before it.
type checkpoint struct {
	serial uint64
	at     mono.Time      // every layer had had it by then, and the sender was on air
	by     media.Position // it is delivered once the frames up to this one have left; zero until they are written
}

// span is for how long after a frame was written viewers may yet lose it, or skip it.
func (w *Writer) span() time.Duration { return treeDelay + w.Trail }

// Delivered returns a serial number once viewers have had the messages up to it, and otherwise zero.
// Taken is how far the frames have left the origin. Call it often, also while the sender is off the air.
func (w *Writer) Delivered(now mono.Time, onAir bool, taken media.Position) (serial uint64) {
	switch c := &w.checkpoint; {
	case !onAir:
		*c = checkpoint{}
	case c.serial == 0:
		*c = checkpoint{serial: w.Carried(), at: now}
	case c.by == 0:
		for _, l := range w.layers {
			if w.runs(l) && l.wholeAt.Sub(c.at) < w.span() {
				return 0
			}
		}
		c.by = w.newest
	case taken >= c.by:
		serial, *c = c.serial, checkpoint{}
	}
	return serial
}
