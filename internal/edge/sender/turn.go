package sender

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/pressure"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/rtc/transport"
)

const (
	// A link for which ticks wait longer than spareWithin has nothing to spare for catching up.
	spareWithin = 20 * time.Millisecond
	// turnSlack is how much of real time a stream that is held to it may make up for: a tick that came late.
	turnSlack = 140 * time.Millisecond
)

// turn holds a stream to real time.
type turn struct {
	at       mono.Time      // when the next frame may go
	position media.Position // of the last
}

func (t *turn) take(now mono.Time, f *media.Frame) {
	step := min(max(f.Position-t.position, 0), media.Ticks(turnSlack))
	t.at, t.position = min(max(t.at, now.Add(-turnSlack)), now).Add(step.Duration()), f.Position
}

// hasTurn reports whether the stream's next frame may go in a tick that has waited so long for the edge's own link.
//
// A keyframe is due to every viewer at once, and a nearly full link takes a tenth of a group to carry it. Newer frames
// must not pass the last viewer's copy, nor must anyone's catching up, or it comes too late for a player's buffer.
func (s *stream) hasTurn(now mono.Time, queued time.Duration) bool {
	switch {
	case queued == 0 || !s.video.Idle():
		return true
	case s.frames.CatchUpRate() > 0:
		return queued <= spareWithin || now >= s.turn.at
	}
	waited := s.frames.Waited(now)
	return waited == 0 || waited >= queued
}

// LeaveQueue notes the viewer's place in the queue for the edge's own link, in a tick in which it may not be sent anything.
func (tx *Sender) LeaveQueue(conn *transport.Conn) {
	tx.progress.leftQueue = max(tx.progress.leftQueue, conn.Queued())
}

// RejoinQueue gives a viewer whose lease has returned its old place in the queue for the edge's own link, and reports false if that queue was short.
// Leases lapse together. Without their places, the first viewers would send their whole backlog, and the last would wait twice as long.
func (tx *Sender) RejoinQueue(conn *transport.Conn) bool {
	waited := tx.progress.leftQueue
	if tx.progress.leftQueue = 0; waited <= pressure.LateLag {
		return false
	}
	conn.Requeue(waited)
	return true
}
