package sender

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/prefetch"
	"spillway.example/spillway/internal/base/pressure"
	"spillway.example/spillway/internal/edge/egress"
	"spillway.example/spillway/internal/rtc/transport"
)

const (
	// After longestWait a surplus viewer has given up its group, and is sent the next keyframe. Only that can take it to a lower layer.
	longestWait = time.Second
)

// Prefetch starts loading what a tick will touch beyond the Sender itself.
func (tx *Sender) Prefetch() {
	prefetch.Slice(tx.streams)
	tx.link.Prefetch()
	for i := range tx.streams {
		s := &tx.streams[i]
		if s.video.Prefetch(); s.sound != nil {
			prefetch.Value(s.sound)
		}
	}
}

// SendMedia sends the media that is due.
func (tx *Sender) SendMedia(now mono.Time, conn *transport.Conn) {
	if tx.progress.queued = conn.Queued(); int64(tx.progress.queued) > tx.shard.queued.Load() {
		tx.shard.queued.Store(int64(tx.progress.queued))
	}
	if !conn.Backlogged() {
		tx.gather(now)
		tx.send(now, conn)
	}
}

// YieldsTick reports whether a surplus viewer must leave this tick to the others. It is then sent only heartbeats.
func (tx *Sender) YieldsTick(now mono.Time, conn *transport.Conn) bool {
	yields := tx.Surplus() && tx.progress.asked == 0 && !tx.progress.stopping && pressure.Of(conn.Late()) == pressure.Overdue && now.Sub(tx.main().served) < longestWait
	if yields && tx.shared.Decided().Measured && tx.main().frames.CanFall() {
		yields = false // if it missed this keyframe, it would be surplus for another group
	}
	if yields = yields || tx.sparesLink(); yields && now.Sub(max(tx.progress.sent, tx.reports.last)) >= waitingHeartbeat {
		tx.Report(now, conn)
	}
	return yields
}

// EndTick counts a tick in which the viewer was served, and returns the time of the next.
func (tx *Sender) EndTick(now mono.Time, conn *transport.Conn, tick time.Duration) mono.Time {
	tx.shard.ticks.Add(1)
	interval, urgency := tx.nextTick(now, tick)
	if turnAt := tx.takeTurn(now); turnAt < now.Add(interval) {
		interval = max(turnAt.Sub(now), time.Millisecond)
	}
	conn.SetUrgency(urgency)
	return now.Add(interval - tx.progress.queued)
}

// Follow takes note of the senders that have come or gone. Until it is called again, the viewer sees no such change.
func (tx *Sender) Follow() {
	for i := range tx.streams {
		tx.streams[i].frames.Follow()
	}
}

// outlet is the part of a transport.Conn that sending needs.
type outlet interface {
	egress.Writer
	Heard() mono.Time
}

// send sends the shard's batch.
func (tx *Sender) send(now mono.Time, conn outlet) {
	sent := tx.shard.batch.Send(conn, &tx.account)
	if sent.Bytes == 0 {
		return
	}
	tx.link.Sent(now, sent.First, sent.Numbered, sent.Bytes)
	if sent.SmallHead {
		tx.link.SentSmallHead(sent.First)
	}
	tx.receiver.sent(now, sent)
	tx.quality.unreported += sent.Fresh
	tx.quality.bytes += int64(sent.Bytes)
	tx.repairs.budget.earn(sent.Fresh, mostRepairs)
	tx.shard.repairDebt.earn(sent.Fresh, 0)
	if sent.Fresh > 0 { // a client may drop a repair unseen, so that is no sign of life
		tx.progress.sent = now
	}
	if sent.Numbered > 0 && conn.Heard() >= tx.acks.Unanswered {
		tx.acks.Unanswered = now
	}
}
