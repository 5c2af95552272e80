package origin

import (
	"cmp"
	"time"

	"github.com/pion/rtcp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/origin/keyframe"
)

// receiptWait is how long a draining origin keeps a session for the receipt of its last keyframe request.
const receiptWait = time.Second

// askForKeyframes is the only place that sends a keyframe request. The gate says when one is worth sending, and the asker when that is safe.
func (s *sender) askForKeyframes(conn connection) {
	if s.firstAt == 0 || s.demux.video == nil {
		return
	}
	now := s.clock()
	s.gate.OffAir, s.gate.SavedUntil = s.orders.State != signal.OnAir, s.orders.SavedUntil
	due := s.gate.Due(now, s.wantedKeyframes())
	if s.dueSince = cmp.Or(s.dueSince, now); due == 0 {
		s.dueSince = 0
	}
	s.asker.Silent = s.gate.Silent(now)
	checker := echoChecker{conn, s}
	if !s.asker.Step(now, checker, due != 0, s.orders.Shared) {
		return
	}
	s.requests++
	var requests []rtcp.Packet
	for _, t := range s.layers() {
		if due.Has(t.slot) {
			requests = append(requests, s.feedback.keyframeRequest(t.ssrc, uint8(s.requests)))
		}
	}
	s.feedback.write(conn, requests...)
	conn.Flush()
	now = s.clock()
	s.gate.Sent(now, due, s.asker.Sent(now, checker))
}

func (s *sender) wantedKeyframes() keyframe.Layers {
	if !s.orders.MayAsk || s.orders.Silent || s.leaveBy != 0 {
		return 0
	}
	wanted := keyframe.Layers(s.orders.Wanted)
	for _, t := range s.layers() {
		// One request tells whether a long keyframe period matters, before a failover finds out.
		probe := s.gate.Unproven() && s.feedback.takesRequests() && s.gate.Interval(t.slot) > longInterval
		// One also puts keyframes on the same picture, which ties a layer that began later to the others.
		probe = probe || t.keyframes == 1 && s.askable() && s.timeline.Unrelated(t.slot)
		if probe || t.assembler.NeedsKey() {
			wanted |= keyframe.Only(t.slot)
		}
	}
	return wanted
}

// requestsBlocked reports whether a request has long been due, and has not been safe to send.
func (s *sender) requestsBlocked(now mono.Time) bool {
	return s.dueSince != 0 && now.Sub(s.dueSince) > verdictTime && s.feedback.takesRequests()
}

// diagnoseAsking says why a sender cannot be asked for keyframes.
func (s *sender) diagnoseAsking(now mono.Time) []Warning {
	switch {
	case !s.requestsBlocked(now):
		return nil
	case s.asker.Unanswered(now) > verdictTime:
		return []Warning{{CannotAsk, "it answers neither ICE checks nor NACKs by RTX, so it cannot safely be asked for keyframes; check the path to it, and set a keyframe every 2 s"}}
	}
	return []Warning{{CannotAsk, "its origin gets no permit to ask it for keyframes, because it lacks a majority of the voters or an earlier request has no receipt; " +
		"set a keyframe every 2 s, or add encoder=own if no other connection shares its encoder"}}
}

// mayLeave reports whether a draining origin can close the session. A request that is left open would bar the standby's until it lapses.
func (s *sender) mayLeave(now mono.Time) bool {
	return s.leaveBy != 0 && (now >= s.leaveBy || !s.orders.Shared || !s.asker.Busy())
}
