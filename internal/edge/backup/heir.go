package backup

import (
	"maps"

	"spillway.example/spillway/internal/base/mono"
)

// This file is a backup's answer to the proposals of proposal.go.

// promise is a seat that this edge keeps for a session which may be handed to it.
type promise struct {
	since, until mono.Time
	probeAt      mono.Time // when to check the viewer again
}

// judge gives a verdict on each proposal. The edge has room for so many sessions besides those that are arriving.
func (s *Service) judge(now mono.Time, proposals []Proposal, room int, verdicts []Verdict) {
	if len(proposals) > 0 {
		s.dropLapsedPromises(now)
	}
	for i, p := range proposals {
		w := s.ward(p.Hold)
		if w == nil || w.paths == nil {
			continue
		}
		if s.promises[p.Hold] == nil && len(s.promises) < room {
			s.promises[p.Hold] = &promise{since: now}
		}
		if kept := s.promises[p.Hold]; kept != nil {
			kept.until, verdicts[i] = now.Add(promiseTime), s.verdict(now, w, p, kept)
		}
	}
}

func (s *Service) dropLapsedPromises(now mono.Time) {
	maps.DeleteFunc(s.promises, func(hold HoldID, kept *promise) bool { return now > kept.until || s.ward(hold) == nil })
}

// verdict says how ready the edge is for a session that has a seat here, and checks its viewer if that is due.
func (s *Service) verdict(now mono.Time, w *ward, p Proposal, kept *promise) Verdict {
	switch {
	case p.SeatOnly:
		return Ready
	case w.standby.AnsweredAt() < kept.since:
		if now >= kept.probeAt {
			kept.probeAt = now.Add(max(leastProbeGap, now.Sub(kept.since)/4))
			w.standby.Probe(kept.since)
		}
		return Unheard
	case !s.edge.KeepsUp(w.description, p.Lags):
		return Behind
	}
	return Ready
}
