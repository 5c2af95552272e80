package election

import (
	"cmp"
	"errors"
	"time"

	"spillway.example/spillway/internal/base/hold"
	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/feed"
	"spillway.example/spillway/internal/cascade/splice"
	"spillway.example/spillway/internal/cascade/trail"
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/control/signal"
)

// Only a higher priority, or a newer sender without one, displaces a sender that is delivering. A session is closed only on proof.
//
// A stream's senders are in a total order. The origin that takes a sender's first offer gives it a number, which the
// sender repeats in all later offers. Every origin therefore agrees on which of two is the newer, and none compares times.
//
// Each publication also carries the stream's cutoff: senders without a priority whose numbers are below it have been
// replaced. All nodes keep it with the stream's highest epoch, so it outlasts the successor, and any one origin.

var (
	// ErrSuperseded tells a sender that is still there to publish again.
	ErrSuperseded = errors.New("the publication no longer reaches viewers")

	errReplaced = signal.Refuse(signal.Replaced, "another sender has taken over the stream; give each a priority= to keep one standing by")

	errNeedsTrail = signal.Refuse(signal.NeedsTrail, "this standby is another encoder than the sender on air, so a takeover could repeat pictures; "+
		"add trail= with the most by which it can be later than that one, such as trail=800ms, or trail=0 if it shows another scene")
)

// standing is a sender's place among the senders of its stream.
type standing struct {
	heedsCutoff    bool      // its number can be compared with the stream's cutoff
	surplus        bool      // the fleet has no room for its stream
	outrankedSince mono.Time // zero if it is not
	dismissedSince mono.Time // since when it has been ruled out as a standby for want of a trail, or zero
	holdOff        hold.Off  // from displacing another, after its own frames did not reach viewers
	choice         Choice
	othersUntil    mono.Time // until when another sender of the stream may be connected, as far as the children have told
}

// number returns a sender's number: when it began, in Unix milliseconds. That is counted on from the
// last sender on air wherever this origin's clock would put the two in the wrong order.
func number(s, last splice.Source, cutoff int64, past signal.Past, wall time.Time) int64 {
	byClock := max(wall.Add(-past.Age).UnixMilli(), cutoff+1)
	byLast := last.Number + s.SenderAt.Sub(last.SenderAt).Milliseconds()
	switch {
	case last.Sender == s.Sender:
		return last.Number
	case past.Number != 0:
		return past.Number
	case last.Sender == 0:
		return byClock
	case s.SenderAt < last.SenderAt:
		return max(byLast-1, 1)
	default:
		return max(byLast+1, byClock)
	}
}

// wasReplaced reports whether a successor has been on air since the sender was, even one that has gone by now.
func (s *Sender) wasReplaced() bool {
	return s.mayBeReplaced() && s.source().Number < s.record.Cutoff
}

// mayBeReplaced reports whether the stream's cutoff decides if the sender goes on air.
func (s *Sender) mayBeReplaced() bool {
	return !s.rank.StandsBy && (s.candidate.Aired() || s.standing.heedsCutoff)
}

// outranked reports whether a sender that cannot stand by finds one on air that it may not displace.
// That one must still be sending. Audio that waits for its first picture does not count.
func (s *Sender) outranked(now mono.Time) bool {
	c, own, other := s.contest, s.source(), &s.contest.Source
	sends := c.delivering(now) || (c.delivered || c.Samples.VideoAt != 0) && now.Sub(c.FrameAt) < s.origin.timing.HoldsFor
	return !s.rank.StandsBy && other.Sender != own.Sender && !c.Ended && c.carried(now) && sends &&
		cmp.Or(cmp.Compare(other.Priority, own.Priority), cmp.Compare(other.Number, own.Number), cmp.Compare(other.Sender, own.Sender)) > 0
}

// refusal says why a sender is outranked.
func (s *Sender) refusal() error {
	if priority := s.contest.Source.Priority; priority > s.rank.Priority {
		return signal.Refuse(signal.Replaced, "a sender of priority %d is on air; give this one a priority= to stand by or to take over", priority)
	}
	return errReplaced
}

// owedRemedy reports whether a new offer seems to be that of a standby which was closed for want of a trail, and has not been told why.
// WHIP can give a reason only by refusing an offer. The one after that is compared anew, and none is refused unless another sender lives.
func (s *Sender) owedRemedy(now mono.Time) bool {
	c := s.contest
	anotherLives := c.Source.Priority > s.rank.Priority && !c.Ended && c.delivering(now) && c.heardAt.Sub(c.FrameAt) < reportLife
	dismissedAt := c.DismissedAt(now, s.rank.Priority)
	return s.rank.StandsBy && !s.rank.Trail.Stated && anotherLives && dismissedAt != 0 && dismissedAt.Sub(c.remedyAt) > trail.CompareTime
}

// displaces reports whether a sender that is not outranked is to take the stream from the one that is delivering.
func (s *Sender) displaces(now mono.Time, steadyFor time.Duration) bool {
	// The other's frames would be held back by the trail. That must not freeze the video for longer than the operator has agreed to, or take too much memory.
	const maxHold = 30 * time.Second
	trailsTooFar := s.candidate.Trail() > min(max(s.rank.Trail.Length, trail.SettleTime), maxHold)
	other := &s.contest.Source
	if other.Sender == s.source().Sender || s.standing.holdOff.Running(now) || trailsTooFar {
		return false
	}
	return !s.rank.StandsBy && s.priorityOnAir() <= s.priority() && (!s.candidate.Aired() || other.Priority == s.rank.Priority) ||
		s.priorityOnAir() < s.priority() && steadyFor >= s.origin.timing.SteadyAfter
}

// reviewStanding takes a superseded sender off the air, and returns an error if its session must end.
func (s *Sender) reviewStanding(now mono.Time, sending Sending) error {
	o, c, st := s.origin, s.contest, &s.standing
	if st.surplus {
		return o.tooManyStreams()
	}
	// A sender that takes no requests is ffmpeg, which would not notice. It may as well wait for the network to heal.
	if sending.Askable && o.around.Outdone(now) {
		return ErrSuperseded
	}
	if s.Superseded() {
		unseen := c.Epoch == s.airing.epoch // nobody carries what has superseded it
		if s.starvedLately(now, s.airing.delay) || s.overruled(now) {
			st.holdOff.Fail(now)
		}
		if s.leaveAir(now); unseen && s.resumed {
			return ErrSuperseded // it is known to publish again, which brings a keyframe sooner than waiting does
		}
	}
	if s.Airing() {
		s.raiseCutoff(now)
		return nil
	}
	if c.Source.Resumes(*s.source()) && c.Epoch != s.airing.epoch && c.carried(now) {
		return ErrSuperseded // the sender has a later session
	}
	if s.wasReplaced() { // its origin had not heard of that at the offer
		return errReplaced
	}
	if hold.While(&st.outrankedSince, s.outranked(now), now); st.outrankedSince != 0 && c.FrameAt.Sub(st.outrankedSince) > o.timing.ReplacedAfter {
		return s.refusal()
	}
	// Its claims tell the other origins first, since it may connect to any of them next.
	// A primary that has come back stays. The sender on air is then its standby, and may be the only other one.
	_, foreign := s.candidate.Unmeasurable()
	hold.While(&st.dismissedSince, foreign && c.delivering(now), now)
	if st.dismissedSince != 0 && now.Sub(st.dismissedSince) > carriedLife && s.rank.Priority <= c.Source.Priority {
		return errNeedsTrail
	}
	return nil
}

// raiseCutoff marks the senders that this one outranks as replaced, once viewers have had it for ReplacedAfter.
func (s *Sender) raiseCutoff(now mono.Time) {
	r, c := s.record, s.contest
	if r.Epoch == s.airing.epoch && c.Epoch == r.Epoch && c.delivering(now) && r.Carried.FrameAt.Sub(r.Carried.StartedAt) > s.origin.timing.ReplacedAfter {
		r.Cutoff = max(r.Cutoff, s.airing.cutoff)
	}
}

// provenCutoff returns the cutoff that the stream is to have once a publication that begins now is proven.
func (s *Sender) provenCutoff() int64 {
	switch {
	case s.rank.Priority > 0:
		return max(s.source().Number, s.record.Cutoff+1)
	case s.rank.Priority == 0:
		return s.source().Number
	}
	return 0
}

// sharesEncoder reports whether another connection may have the sender's encoder. A sender without a priority counts only
// once another has been heard of. Until then, its claim at the voters keeps any other from being asked.
func (s *Sender) sharesEncoder(now mono.Time) bool {
	return !s.rank.OwnEncoder && (s.rank.StandsBy || now < s.standing.othersUntil)
}

// noteOtherSenders takes what a child says of the stream's other senders. One with a priority may stay connected behind a split
// for any time. One without is closed as soon as it has been replaced.
func (s *Sender) noteOtherSenders(now mono.Time, said *wire.OnAir, rivalBids bool) {
	anotherOnAir := said.Delivering && said.Sender != s.source().Sender
	if said.Standby != 0 && said.Standby != s.source().Sender || anotherOnAir && said.Priority != 0 {
		s.standing.othersUntil = mono.Never
	} else if anotherOnAir || rivalBids {
		s.standing.othersUntil = max(s.standing.othersUntil, now.Add(feed.ViewerRequestLife))
	}
}
