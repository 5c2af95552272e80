package viewer

import (
	"bytes"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media/assemble"
)

// overtakeWait is the longest that a successor's frames wait for the old edge's last. The two edges
// send on unrelated ticks, and the old one holds each frame until every layer has drawn level.
const overtakeWait = 250 * time.Millisecond

// soundOvertakeWait is the same for sound, while the old edge's keeps coming. Its path may be that much longer.
const soundOvertakeWait = time.Second

// hold keeps a frame of a successor's line back, and reports whether it did. Passed on at
// once, the first would make the frames that it has overtaken too old to show.
func (t *receiveTrack) hold(now mono.Time, frame *assemble.Frame) bool {
	if len(t.held) == 0 && now >= t.turn(frame) {
		return false
	}
	kept := *frame
	kept.Payloads = make([][]byte, len(frame.Payloads))
	for i, payload := range frame.Payloads {
		kept.Payloads[i] = bytes.Clone(payload)
	}
	t.held = append(t.held, kept)
	return true
}

// release passes on the held frames if their turn has come, and otherwise returns when it will.
func (t *receiveTrack) release(now mono.Time) mono.Time {
	if len(t.held) == 0 {
		return mono.Never
	}
	if turn := t.turn(&t.held[0]); now < turn {
		return turn
	}
	for i := range t.held {
		if !t.show(now, &t.held[i]) {
			break
		}
	}
	t.held = nil
	return mono.Never
}

// turn returns when a line's first frame may be shown: at once, unless the old edge is
// still sending the line and has more than one step to go.
func (t *receiveTrack) turn(first *assemble.Frame) mono.Time {
	v := t.session.viewer
	if t.shown || t.session != v.successor || t.mayRepeat(first) {
		return 0
	}
	old := &v.current.tracks[t.line]
	if !old.shown || int32(first.Timestamp-old.timestamp) <= old.step*3/2 {
		return 0
	}
	if t.audio {
		return min(old.progressed.Add(overtakeWait), first.Arrived.Add(soundOvertakeWait))
	}
	return min(old.progressed, first.Arrived).Add(overtakeWait)
}
