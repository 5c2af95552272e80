package backup

import (
	"maps"

	"spillway.example/spillway/internal/base/mono"
)

// This file is a backup's answer to the proposals of proposal.go.

// promise is this edge's record of a session which may be handed to it.
type promise struct {
	since, until mono.Time
	probeAt      mono.Time // when to check the viewer again
	hasSeat      bool
}

// judge gives a verdict on each proposal. The edge has room for so many sessions besides those that are arriving.
// It keeps no seat for a viewer who has yet to answer, and may be gone.
func (s *Service) judge(now mono.Time, proposals []Proposal, room int, verdicts []Verdict) {
	if len(proposals) == 0 || s.draining {
		return
	}
	s.dropLapsedPromises(now)
	for _, kept := range s.promises {
		room -= rank(kept.hasSeat)
	}
	for i, p := range proposals {
		w, kept := s.ward(p.Hold), s.promises[p.Hold]
		if kept == nil {
			kept = &promise{since: now}
		}
		if w == nil || w.paths == nil || !kept.hasSeat && room <= 0 && !s.edge.HoldsSeat(p.Partner) {
			continue
		}
		s.promises[p.Hold], kept.until, verdicts[i] = kept, now.Add(promiseTime), s.verdict(now, w, p, kept)
		if verdicts[i] > Unheard && !kept.hasSeat {
			kept.hasSeat, room = true, room-1
		}
	}
}

// promised reports whether the edge still keeps a seat for a hold.
func (s *Service) promised(now mono.Time, hold HoldID) bool {
	kept := s.promises[hold]
	return kept != nil && kept.hasSeat && now <= kept.until
}

// Drain has the edge promise no more seats. It reports whether a session may yet take one that was promised before.
// Its last owner cannot take that session back, so the edge must seat it and then hand it over like the others.
func (s *Service) Drain() (expectsMore bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.draining = true
	s.runTasks()
	for hold := range s.promises {
		if s.promised(mono.Now(), hold) {
			return true
		}
	}
	return len(s.arriving) > 0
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
