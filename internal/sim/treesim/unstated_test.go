package treesim

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/trail"
	"spillway.example/spillway/internal/control/signal"
)

// lateStandby has a second encoder that states no trail, and is later than the default allows for. It has yet to connect.
func (w *world) lateStandby() (primary, standby *sender) {
	ranks := pick(w, [][2]signal.Rank{pairings[0], {plain, backup}, {backup, backup}})
	w.build(small)
	w.run(time.Second)
	both := w.connect(pick(w, []encoding{stockEncoder, browser}), ranks[:]...)
	for i, s := range both {
		s.unstated, s.stock, s.encoder, s.chunks = true, true, new(encoder), 1+2*i
	}
	primary, standby = both[0], both[1]
	standby.dialAt, standby.behind = mono.Never, signal.UnknownTrail-w.upTo(signal.UnknownTrail-signal.DefaultTrail)
	w.addViewers()
	w.run(standby.behind + 3*time.Second)
	return primary, standby
}

// awaitDismissal connects the standby, and returns as it is closed.
func (w *world) awaitDismissal(standby *sender) {
	standby.dialAt, standby.refusal = 0, nil
	for deadline := w.now.Add(trail.CompareTime + 2*time.Second); standby.refusal == nil && w.now < deadline; {
		w.requireFlow(100*time.Millisecond, 200*time.Millisecond)
	}
	w.require(standby.refusal != nil && signal.AsRefusal(standby.refusal).Reason == signal.NeedsTrail, "the standby was told %v", standby.refusal)
}

func TestAStandbyOfAnotherEncoderThatStatesNoTrailIsClosedAndToldWhy(t *testing.T) {
	eachSeed(t, 12, func(w *world) {
		primary, standby := w.lateStandby()
		w.awaitDismissal(standby)
		standby.refusal, standby.dialAt = nil, w.now.Add(w.upTo(30*time.Second))
		w.run(standby.dialAt.Sub(w.now) + time.Second)
		told := standby.refusal != nil && signal.AsRefusal(standby.refusal).Reason == signal.NeedsTrail
		w.require(told || primary.rank == standby.rank, "its next offer was told %v", standby.refusal)
		w.require(standby.session != nil, "its offer after that was refused too")

		standby.leave(true)
		standby.rank.Trail, standby.refusal = signal.Trail{Stated: true, Length: standby.behind}, nil
		w.requireFlow(3*trail.CompareTime, 200*time.Millisecond)
		w.require(standby.refusal == nil, "with a trail it was told %v", standby.refusal)
		w.requireStates(primary, standby)
	})
}

// The primary fails while the standby is being compared, or is between two sessions. The next may be at either origin.
func TestALateStandbyThatConnectsInALoopRepeatsNothingWhenItsPrimaryFails(t *testing.T) {
	eachSeed(t, 40, func(w *world) {
		primary, standby := w.lateStandby()
		if w.seed%2 == 0 {
			w.awaitDismissal(standby)
			standby.prefer, standby.dialAt = pick(w, w.origins), w.now.Add(w.upTo(4*time.Second))
			w.run(w.upTo(4 * time.Second))
		} else {
			standby.dialAt = 0
			w.run(time.Second + w.upTo(3*trail.CompareTime))
		}
		primary.leave(w.seed%3 == 0)
		primary.dialAt = mono.Never
		w.run(signal.UnknownTrail + 5*time.Second)
		w.requireStates(standby)
	})
}

func TestAStandbyWithoutATrailKeepsNoOtherSenderWaiting(t *testing.T) {
	eachSeed(t, 10, func(w *world) {
		primary, standby := w.twoEncoders(stockEncoder, pairings[0], signal.Trail{})
		standby.dialAt, standby.chunks = 0, 3 // so that none of its layers has the bytes of one of the primary's
		w.run(3 * time.Second)
		primary.leave(true)
		primary.rank, primary.dialAt = backup, w.now.Add(time.Second)
		gap := w.measure(10 * time.Second).stall
		w.require(gap < signal.DefaultTrail+stockEncoder.keyInterval+time.Second, "the video froze for %v", gap)
		w.requireStates(primary)
	})
}

// Its pictures may be still, or come before or after the primary's.
func TestAConnectionOfTheSameEncoderNeedsNoTrail(t *testing.T) {
	eachSeed(t, 20, func(w *world) {
		primary, standby := w.inTurn(stockEncoder, pairings[0][0], pairings[0][1])
		primary.unstated, standby.unstated, primary.stock, standby.stock, primary.still = true, true, true, true, w.seed%3 == 0
		pick(w, []*sender{primary, standby}).lag = w.upTo(trail.CompareTime - time.Second)
		w.run(2 * trail.CompareTime)
		standby.dialAt = 0
		w.run(4 * trail.CompareTime)
		w.require(standby.refusal == nil && standby.published == 1, "the standby was told %v", standby.refusal)
		w.requireStates(primary, standby)
	})
}

// Its first session's pictures are older than the samples that its origin has kept.
func TestAConnectionThatTrailsFarIsMeasuredOnceItHasComeBack(t *testing.T) {
	eachSeed(t, 4, func(w *world) {
		primary, standby := w.inTurn(stockEncoder, pairings[0][0], pairings[0][1])
		primary.copies, standby.encoder = true, &encoder{copies: true}
		standby.unstated, standby.stock, standby.behind = true, true, 35*time.Second+w.upTo(10*time.Second)
		w.run(standby.behind + 10*time.Second)
		standby.dialAt = 0
		for deadline := w.now.Add(2 * trail.CompareTime); standby.refusal == nil && w.now < deadline; {
			w.run(100 * time.Millisecond)
		}
		w.require(standby.refusal != nil, "its first session was not closed")
		standby.dialAt = w.now.Add(30 * time.Second) // as long as a stock encoder takes to notice
		w.run(30*time.Second + trail.SettleTime)
		foretold := standby.session.poll(standby).Trail
		w.require((foretold-standby.behind).Abs() < 300*time.Millisecond, "a trail of %v is reported as %v", standby.behind, foretold)
		w.requireStates(primary, standby)
	})
}
