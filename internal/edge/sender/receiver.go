package sender

import (
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/egress"
	"spillway.example/spillway/internal/edge/overload"
	"spillway.example/spillway/internal/rtc/transport"
)

// CollectFeedback passes the shard's feedback on to the control loop, whenever it has a slot of that.
func (tx *Sender) CollectFeedback(now mono.Time, conn *transport.Conn) {
	traffic := conn.Traffic()
	heard := float64(traffic.Received)
	if finished := tx.shard.feedback.Advance(now, Amount(traffic).Plus(overload.Rate{Packets: -heard}), heard, float64(8*traffic.Surcharge)); finished != nil {
		tx.shared.feedback.Put(finished)
	}
}

// Amount returns traffic in the controller's units.
func Amount(t transport.Traffic) overload.Rate {
	return overload.Rate{Bits: float64(8 * t.Bytes), Packets: float64(t.Packets)}
}

// NoteOverdue counts feedback that is overdue as a sign of trouble on the edge's path.
func (tx *Sender) NoteOverdue(now mono.Time) {
	if tx.link.Overdue(now) {
		tx.receiver.troubled(now)
	}
}

// receiver adds what one viewer says of its packets to its shard's feedback.
type receiver struct {
	overload.Receiver
	conn     *transport.Conn
	feedback *overload.Feedback
	member   overload.Member

	// These are the viewer's vote, which the control loop reads.
	timed      atomic.Bool
	troubledAt atomic.Int64
}

func (r *receiver) sent(now mono.Time, sent egress.Sent) {
	if r.conn == nil || r.onTCP() {
		return
	}
	if sent.Numbered > 0 {
		r.feedback.Sent()
	}
	r.feedback.Charge(now, &r.member, sent.Bytes+transport.WireOverhead*max(sent.Numbered, sent.Fresh))
}

// takeTurn ends a tick. If the viewer's media is waiting only for its group's bottleneck, it returns when its turn comes, and otherwise Never.
func (tx *Sender) takeTurn(now mono.Time) mono.Time {
	if m := &tx.receiver.member; m.Paced() {
		return m.EndTick(now, tx.link.Allowance(now) > 0 && tx.hasMore(now))
	}
	return mono.Never
}

func (tx *Sender) hasMore(now mono.Time) bool {
	for i := range tx.streams {
		if s := &tx.streams[i]; !s.video.Idle() || len(s.asked) > 0 || !s.suspended() && (s.frames.Waited(now) > 0 || s.frames.CatchUpRate() > 0) {
			return true
		}
	}
	return false
}

// repairAllowance returns the bytes that may be resent now.
func (tx *Sender) repairAllowance(now mono.Time) int {
	return min(tx.link.RepairAllowance(now), tx.receiver.member.Allowance(now))
}

func (r *receiver) Delivered(sentAt mono.Time, received, lost int, wait time.Duration) {
	if r.onTCP() {
		return
	}
	if !r.timed.Load() {
		r.timed.Store(true)
	}
	if r.feedback.Report(&r.Receiver, sentAt, received, lost, wait) {
		r.troubled(mono.Now())
	}
}

// troubled notes that the viewer's packets have met a queue, been lost, or drawn no feedback in time.
func (r *receiver) troubled(now mono.Time) { r.troubledAt.Store(int64(now)) }

func (r *receiver) onTCP() bool { return r.conn != nil && r.conn.OnTCP() }
