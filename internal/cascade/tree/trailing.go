package tree

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/trail"
	"spillway.example/spillway/internal/control/signal"
)

// A sender's trail is how much later its pictures may be than another sender's, beyond the delay that its origin can time.
// It is measured where both send the same bytes, and is otherwise the stated one or the default. Every change of sender skips it.

// restarts reports whether a sender that states no trail is the last one, started again, whose final frame came at lastFrameAt.
// The two were never connected together, and have the same priority. An offer can overtake the last frames by a little.
func (s source) restarts(last source, lastFrameAt mono.Time) bool {
	return !s.trail.Stated && s.senderAt.Add(unknownLag) > lastFrameAt && s.priority == last.priority
}

// trailBehind returns the trail to allow for where none has been measured.
func (s source) trailBehind(last source, lastFrameAt mono.Time) time.Duration {
	if s.sender == last.sender || s.restarts(last, lastFrameAt) {
		return 0
	}
	return s.trail.OrDefault()
}

// reviseTrail sets the trail of a sender that is off the air, behind the one that was last on it.
func (p *Publication) reviseTrail(now mono.Time) {
	measured, exact := p.meter.Read(now, p.reference())
	allowed := p.source.trailBehind(p.record.air.source, p.record.lastFrameAt(now))
	if exact {
		allowed = min(allowed, p.rank.Trail.Length)
	}
	p.trail = max(measured+beatInterval-unknownLag, allowed)
}

// reference describes the sender on air. One that opened with the same frame, but long before, is playing the same file or
// test pattern. This sender is then a replay, and not a connection that trails by all that time.
func (p *Publication) reference() trail.Reference {
	air := &p.record.air
	ref := trail.Reference{Aired: &air.aired, FrameAt: air.frameAt, Identity: air.priority, Limit: signal.MaxTrail}
	if air.opening == p.sampler.Opening && p.source.sessionAt.Sub(air.sessionAt) > trail.SettleTime {
		ref.Limit = trail.SettleTime
	}
	return ref
}

// trailsTooFar reports whether the sender must leave a working one on air. To displace that one, its origin holds its frames back by the trail.
// That would freeze the video for longer than the operator has agreed to, or take too much memory.
func (p *Publication) trailsTooFar() bool {
	const maxHold = 30 * time.Second
	return p.trail > min(max(p.rank.Trail.Length, trail.SettleTime), maxHold)
}
