package standby

import (
	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/lease"
)

// A failed owner's viewers can use no keyframe from before the end of its term, and their sender can be asked only once in 2 s.
// A long term leaves others much time to spend that request. So a backup says when the term will end as soon as it
// doubts the owner, and the origins save their requests until then. See journal/waits-in-a-failover.md.

// TermEnd returns when the last long term of an owner that may have failed ends, or has ended. Any goroutine may call it.
func (b *Backup) TermEnd() mono.Time { return mono.Time(b.termEnd.Load()) }

// noteTermEnd notes that of an owner whose connection has closed, or that is silent for longer than the calls which its term allows for.
// It returns when the owner will have been.
func (b *Backup) noteTermEnd(now mono.Time, o *ownerState) mono.Time {
	if o.margin == 0 {
		return mono.Never
	}
	term := lease.Term + o.margin
	if due := b.silentAt(o, term/2); now < due && o.closedAt == 0 {
		return due
	}
	if o.atStake().sessions != [lease.MaxBackups]int{} {
		b.termEnd.Store(int64(max(b.TermEnd(), b.silentAt(o, term))))
	}
	return mono.Never
}
