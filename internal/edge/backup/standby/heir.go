package standby

import (
	"maps"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup/budget"
	"spillway.example/spillway/internal/edge/backup/message"
)

// This file is a backup's answer to the proposals with which an owner begins a hand-over.

// promise is this edge's record of a session which may be handed to it.
type promise struct {
	since, until mono.Time
	probeAt      mono.Time // when to check the viewer again
	hasSeat      bool
}

// judge gives a verdict on each proposal. The edge has room for so many sessions besides those that are arriving.
// It keeps no seat for a viewer who has yet to answer, and may be gone.
func (b *Backup) judge(now mono.Time, proposals []message.Proposal, room int, verdicts []message.Verdict) {
	if len(proposals) == 0 || b.draining {
		return
	}
	b.DropLapsedPromises(now)
	for _, kept := range b.promises {
		if kept.hasSeat {
			room--
		}
	}
	for i, p := range proposals {
		r, kept := b.replica(p.Hold), b.promises[p.Hold]
		if kept == nil {
			kept = &promise{since: now}
		}
		if r == nil || r.paths == nil || !kept.hasSeat && room <= 0 && !b.edge.HoldsSeat(p.Partner) {
			continue
		}
		b.promises[p.Hold], kept.until, verdicts[i] = kept, now.Add(budget.PromiseTime), b.verdict(now, r, p, kept)
		if verdicts[i] > message.Unheard && !kept.hasSeat {
			kept.hasSeat, room = true, room-1
		}
	}
}

// promised reports whether the edge still keeps a seat for a hold.
func (b *Backup) promised(now mono.Time, hold message.HoldID) bool {
	kept := b.promises[hold]
	return kept != nil && kept.hasSeat && now <= kept.until
}

// Drain has the edge promise no more seats. It reports whether a session may yet take one that was promised before.
func (b *Backup) Drain() (expectsMore bool) {
	b.draining = true
	for hold := range b.promises {
		if b.promised(mono.Now(), hold) {
			return true
		}
	}
	return len(b.arriving) > 0
}

// DropLapsedPromises frees the seats that owners have stopped asking for.
func (b *Backup) DropLapsedPromises(now mono.Time) {
	maps.DeleteFunc(b.promises, func(hold message.HoldID, kept *promise) bool { return now > kept.until || b.replica(hold) == nil })
}

// verdict says how ready the edge is for a session that has a seat here, and checks its viewer if that is due.
func (b *Backup) verdict(now mono.Time, r *replica, p message.Proposal, kept *promise) message.Verdict {
	if p.SeatOnly {
		return message.Ready
	}
	switch r.standby.SetLines(p.Added, p.Dropped); {
	case r.standby.AnsweredAt() < kept.since:
		if now >= kept.probeAt {
			kept.probeAt = now.Add(max(budget.LeastProbeGap, now.Sub(kept.since)/4))
			r.standby.Probe(kept.since)
		}
		return message.Unheard
	case !r.standby.KeepsUp(p.Lags):
		return message.Behind
	}
	return message.Ready
}
