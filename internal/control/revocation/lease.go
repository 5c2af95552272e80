package revocation

import (
	"errors"
	"slices"
	"time"

	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
)

// seeLog gives no address, since anybody may read a refusal.
const seeLog = "; if this lasts, its operator must start the voters that its log names"

var (
	errNotCaughtUp = signal.Refuse(signal.Unavailable, "this node has started, and too few voters have caught up or answer, so it does not know who is revoked"+seeLog)
	errLapsed      = signal.Refuse(signal.Unavailable, "this node has reached too few voters for over a day, so it does not know who is revoked"+seeLog)
)

// IsDoubt reports whether nothing is wrong with a token but that the node does not know who is revoked.
func IsDoubt(err error) bool { return errors.Is(err, errNotCaughtUp) || errors.Is(err, errLapsed) }

// renew notes that the node has every change that was confirmed before a time.
func (s *Service) renew(at time.Time) {
	if s.renewed.Swap(&at) == nil {
		s.config.Changed()
	}
}

func (s *Service) caughtUp() bool { return s.renewed.Load() != nil }

// leaseAge is for a node that has caught up. It also goes by the wall clock, since the other stops while a machine sleeps.
func (s *Service) leaseAge() time.Duration {
	at := *s.renewed.Load()
	return max(time.Since(at), time.Since(at.Round(0)))
}

// unused reports whether too few voters have a state directory to confirm a change, and no node has one from earlier.
func (s *Service) unused() bool {
	return s.config.Joined() && !s.config.Rumour.Heard() && !s.config.Voters().Majority(func(voter fleet.Voter) bool {
		member, listed := s.config.Members().Find(voter.Name)
		return !listed || member.KeepsState
	})
}

// renewIfUnused lets a node that has seen the list unused go on serving when the voters get directories.
func (s *Service) renewIfUnused() {
	if s.unused() {
		s.renew(time.Now())
	}
}

// Check implements token.SharedRevocations. A node serves nobody who is on its list. But until it has caught up,
// that list may have holders who have been let back in, so it does not tell them that they are revoked.
func (s *Service) Check(holder signal.Holder) error {
	switch caughtUp := s.caughtUp(); {
	case !s.has(holder):
		return nil
	case caughtUp:
		return token.ErrRevoked
	default:
		return errNotCaughtUp
	}
}

// Doubt implements token.SharedRevocations.
func (s *Service) Doubt(returning bool) error {
	switch {
	case !s.caughtUp():
		return errNotCaughtUp
	case !returning && s.leaseAge() > s.lease:
		return errLapsed
	}
	return nil
}

// Starting reports whether the node is about to catch up, and lacks nothing but time for that.
func (s *Service) Starting() bool {
	if !s.caughtUp() {
		s.renewIfUnused()
	}
	if s.caughtUp() {
		return false
	}
	voters, tried := s.config.Voters(), s.tried.Load()
	if tried == nil || !slices.Equal(tried.voters, voters) {
		return tried == nil || !slices.ContainsFunc(voters, func(v fleet.Voter) bool { return !v.Alive })
	}
	return tried.allAnswered && time.Since(tried.since) < holdWithin
}

// attempt is what has come of a node's latest tries to catch up.
type attempt struct {
	voters      fleet.Voters
	allAnswered bool
	since       time.Time
}

func (s *Service) noteAttempt(voters fleet.Voters, allAnswered bool) {
	if last := s.tried.Load(); last == nil || last.allAnswered != allAnswered || !slices.Equal(last.voters, voters) {
		s.tried.Store(&attempt{voters, allAnswered, time.Now()})
	}
}

// AwaitStart implements token.SharedRevocations. A node that lacks a voter refuses at once, since another door may serve.
func (s *Service) AwaitStart() (held bool) {
	for began := time.Now(); s.Starting() && time.Since(began) < holdWithin; held = true {
		time.Sleep(catchUpInterval / 10)
	}
	return held
}
