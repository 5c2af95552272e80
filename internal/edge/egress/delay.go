package egress

import (
	"time"

	"spillway.example/spillway/internal/media/repair"
)

// delayUnit is the unit of the playout-delay header extension.
const delayUnit = 10 * time.Millisecond

// playoutDelay is the range that a browser is to keep its buffer in, in delayUnit. It keeps one until it gets another.
type playoutDelay struct{ least, most uint8 }

// AskForDelay has the next frame, and every keyframe, ask for a playout delay of up to 2.55 s. Zero asks nothing.
func (l *DownTrack) AskForDelay(least, most time.Duration) {
	l.delay = playoutDelay{uint8(least / delayUnit), uint8(most / delayUnit)}
	if l.unbuffered == 0 {
		l.restate()
	}
}

// delayOf returns the playout delay that a frame's packets state, if they state one.
// A repair states the present delay, since a browser reads it last. On an exact track it must state what the original did.
func (l *DownTrack) delayOf(f *sentFrame) (_ playoutDelay, stated bool) {
	switch {
	case l.delayID == 0:
		return playoutDelay{}, false
	case l.exact:
		return f.delay, f.Key && f.delay.most != 0
	case l.unbuffered != 0:
		return playoutDelay{}, f.first == l.unbuffered || f.first == l.restated
	}
	// A turned keyframe may have no room for it.
	return l.delay, (f.Key || f.first == l.restated || f.Turns != 0) && l.delay.most != 0
}

// Unbuffer has the repairs of the latest keyframe ask a browser to show frames as they come, and not by their timestamps.
// One that does not need them keeps its buffer. An exact track, whose repairs must equal what they repair, asks nothing.
func (l *DownTrack) Unbuffer() {
	if !l.exact {
		l.unbuffered = l.key
	}
}

// UnbufferNow is Unbuffer for a browser that has yet to get that keyframe, and may get it late. The next frame asks too.
func (l *DownTrack) UnbufferNow() {
	if l.Unbuffer(); l.unbuffered != 0 {
		l.restate()
	}
}

// Rebuffer asks for the usual delay again, with the next frame.
func (l *DownTrack) Rebuffer() {
	if l.unbuffered != 0 {
		l.unbuffered = 0
		l.restate()
	}
}

func (l *DownTrack) restate() {
	if l.restated = l.seq; !l.Idle() {
		l.restated = l.sending.first + repair.Seq(len(l.sending.Payloads))
	}
}
