package tree

import (
	"errors"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/control/signal"
)

// Only a higher priority, or a newer sender without one, displaces a sender that is delivering. A session is closed only on proof.

const (
	// Each try of a sender whose frames do not arrive costs viewers seconds, so the tries become rare.
	shortestShun, longestShun = 30 * time.Second, 8 * time.Minute
)

var (
	// ErrSuperseded tells a sender that is still there to publish again.
	ErrSuperseded = errors.New("the publication no longer reaches viewers")

	errReplaced = signal.Refuse(signal.Replaced, "another sender has taken over the stream; give each a priority= to keep one standing by")
)

// source is the sender of a publication.
type source struct {
	sender    wire.PublicationID // the same in all its sessions
	number    int64              // its place in the order of senders
	priority  int
	senderAt  mono.Time // when it made its first offer
	sessionAt mono.Time // and this session's
	trail     signal.Trail
	skipped   time.Duration // the trail that it went on air with, which may be a measured one
	restarted bool          // it went on air as a restart of the last sender, without the default trail
	opening   int64         // the digest of this session's first sample
}

func sourceOf(at mono.Time, s wire.Source) source {
	return source{
		sender: s.Sender, number: s.Number, priority: s.Priority, senderAt: at.Add(-s.SenderAge), sessionAt: at.Add(-s.SessionAge),
		trail: s.Trail, skipped: s.Skipped, restarted: s.Restarted, opening: s.Opening,
	}
}

func (s source) told(now mono.Time) wire.Source {
	return wire.Source{
		Sender: s.sender, Number: s.number, Priority: s.priority, SenderAge: now.Sub(s.senderAt), SessionAge: now.Sub(s.sessionAt),
		Trail: s.trail, Skipped: s.skipped, Restarted: s.restarted, Opening: s.opening,
	}
}

// shunned keeps a sender or a relay whose frames did not get through from displacing another. Only trying shows whether they do now.
type shunned struct {
	until  mono.Time
	length time.Duration
}

func (s *shunned) again(now mono.Time) {
	if now.Sub(s.until) > longestShun {
		s.length = 0
	}
	s.length = min(max(2*s.length, shortestShun), longestShun)
	s.until = now.Add(s.length)
}

// follows reports whether s is a later session of the same sender.
func (s source) follows(other source) bool {
	return s.sender == other.sender && s.sessionAt > other.sessionAt
}

// streamHeld reports whether another sender has the stream, and may still be sending. Sound that waits for a first picture holds nothing.
func (p *Publication) streamHeld(now mono.Time) bool {
	air := &p.record.air
	return air.sender != p.source.sender && !air.ended && air.carried(now) && (air.delivering(now) || (air.delivered || air.aired.VideoAt != 0) && now.Sub(air.frameAt) < p.node.Election.HoldsFor)
}

// outranked reports whether a sender that cannot stand by finds one on air that it may not displace.
func (p *Publication) outranked(now mono.Time) bool {
	air := &p.record.air
	return !p.rank.StandsBy && p.streamHeld(now) && (air.priority > p.rank.Priority || air.priority == p.rank.Priority && !p.source.newerThan(air.source))
}

// displaces reports whether the sender is to take the stream from the one that is delivering.
func (p *Publication) displaces(now mono.Time, sendingFor time.Duration) bool {
	air := &p.record.air
	switch {
	case air.sender == p.source.sender || now < p.shunned.until || p.trailsTooFar():
		return false
	case !p.rank.StandsBy && (!p.aired || air.priority == p.rank.Priority):
		return true // since it is not outranked
	}
	return air.priority < p.rank.Priority && sendingFor >= p.node.Election.SteadyAfter
}

// refusal says why a sender is outranked.
func (p *Publication) refusal() error {
	if priority := p.record.air.priority; priority > p.rank.Priority {
		return signal.Refuse(signal.Replaced, "a sender of priority %d is on air; give this one a priority= to stand by or to take over", priority)
	}
	return errReplaced
}

// review takes a publication that has been superseded off the air, and returns an error if its session must end.
func (p *Publication) review(now mono.Time, s Sending) error {
	n, air := p.node, &p.record.air
	if p.refused != nil {
		return p.refused
	}
	// One that takes no requests is ffmpeg, which would not notice; it may as well wait for the cut to heal.
	if s.Askable && n.outdone(now) {
		return ErrSuperseded
	}
	if p.Superseded() {
		unseen := air.epoch == p.epoch // nobody carries what has superseded it
		if now.Sub(p.record.air.starvedAt) < p.node.Election.SteadyAfter {
			p.shunned.again(now)
		}
		p.withdraw(now)
		p.feed = nil
		if unseen && p.resumed {
			return ErrSuperseded // it is known to publish again, which brings a keyframe sooner than waiting does
		}
	}
	if p.live() {
		p.reviseCutoff(now)
		return nil
	}
	if air.follows(p.source) && air.epoch != p.epoch && air.carried(now) {
		return ErrSuperseded // the sender has moved on
	}
	if p.wasReplaced() { // its origin had not heard of that at the offer
		return errReplaced
	}
	holdWhile(&p.outrankedAt, p.outranked(now), now)
	if p.outrankedAt != 0 && air.frameAt.Sub(p.outrankedAt) > p.node.Election.ReplacedAfter {
		return p.refusal()
	}
	return nil
}
