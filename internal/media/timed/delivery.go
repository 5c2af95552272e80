package timed

import (
	"cmp"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
)

// A viewer may lose any frame without the origin knowing, as when its edge dies, and then goes on at a keyframe.
// So a message is owed, and every keyframe repeats it, until all who lost its frame have gone on, however long that takes.

// airTime is a clock that runs only while a sender's frames flow. No viewer can go on in a pause.
type airTime struct {
	elapsed time.Duration
	frameAt mono.Time
}

func (a *airTime) noteFrame(now mono.Time) time.Duration {
	if a.frameAt != 0 {
		a.elapsed += min(now.Sub(a.frameAt), pauseAfter)
	}
	a.frameAt = now
	return a.elapsed
}

// noteFrame takes the layer's next frame, and its airTime.
func (l *layer) noteFrame(at time.Duration, frame *media.Frame) {
	if frame.Key {
		l.servedAt = at
	} else if !frame.Deaf { // a viewer that was waiting would have had a keyframe
		l.servedAt = max(l.servedAt, at-keyframeWait)
	}
}

// checkpoint is a message on its way to counting as delivered, with all before it.
type checkpoint struct {
	serial uint64
	at     time.Duration  // every layer had had it by this airTime, and the sender was on air
	by     media.Position // it is delivered once the frames up to this one have left; zero until they are written
}

// readyAt returns when a viewer is ready to go on that has lost the frame of an airTime, or skips it at the takeover.
func (w *Writer) readyAt(at time.Duration) time.Duration {
	return max(at, w.airedAt+w.Trail) + treeDelay
}

// Delivered returns a serial number once viewers have had the messages up to it, and otherwise zero.
// Taken is how far the frames have left the origin. Call it often, also while the sender is off the air.
func (w *Writer) Delivered(onAir bool, taken media.Position) (serial uint64) {
	if !onAir {
		w.checkpoints, w.checked, w.onAir = nil, 0, false
		return 0
	}
	if !w.onAir {
		w.onAir, w.airedAt = true, w.air.elapsed
	}
	if carried := w.Carried(); carried > w.checked && len(w.checkpoints) < maxKept {
		w.checkpoints, w.checked = append(w.checkpoints, checkpoint{serial: carried, at: w.air.elapsed}), carried
	}
	servedAt := w.air.elapsed
	for _, l := range w.layers {
		if w.runs(l) {
			servedAt = min(servedAt, l.servedAt)
		}
	}
	for i := 0; i < len(w.checkpoints) && servedAt > w.readyAt(w.checkpoints[i].at); i++ {
		w.checkpoints[i].by = cmp.Or(w.checkpoints[i].by, w.newest)
	}
	for len(w.checkpoints) > 0 && w.checkpoints[0].by != 0 && taken >= w.checkpoints[0].by {
		serial, w.checkpoints = w.checkpoints[0].serial, w.checkpoints[1:]
	}
	return serial
}
