package treesim

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/trail"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/lab/link"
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

// An origin that is cut off or paused hears of none of the keyframes on air, which says nothing of whose they are.
func TestAConnectionOfTheSameEncoderIsNotClosedAfterALongFault(t *testing.T) {
	eachSeed(t, 30, func(w *world) {
		primary, standby := w.inTurn(stockEncoder, pairings[0][0], pairings[0][1])
		primary.unstated, standby.unstated, primary.stock, standby.stock = true, true, true, true
		standby.lag, standby.dialAt = w.upTo(5*time.Second), 0
		w.run(2 * trail.CompareTime)
		w.impairAll(standby.prefer, link.Settings{Cut: link.Both})
		w.run(trail.CompareTime + w.upTo(3*trail.CompareTime))
		w.impairAll(standby.prefer, link.Settings{})
		w.run(3 * trail.CompareTime)
		w.require(primary.refusal == nil && standby.refusal == nil, "they were told %v and %v", primary.refusal, standby.refusal)
		w.requireStates(primary, standby)
	})
}

// Only the standby states a trail, as a slate does. The primary may be the later of the two, so it cannot displace that. But it is all that the stream has left.
func TestAPrimaryWithoutATrailStaysConnectedBehindItsStandby(t *testing.T) {
	eachSeed(t, 20, func(w *world) {
		primary, standby := w.twoEncoders(stockEncoder, pairings[0], signal.Trail{})
		standby.rank.Trail, standby.behind, standby.chunks, standby.dialAt = standbyTrail(signal.Trail{}), 0, 3, 0
		w.run(5 * time.Second)
		mend := w.breakSender(primary, int(w.seed))
		primary.behind += w.upTo(8 * time.Second)
		w.run(8 * time.Second)
		mend()
		w.run(trail.CompareTime)
		w.requireFlow(2*trail.CompareTime, 200*time.Millisecond)
		w.require(primary.refusal == nil, "the primary was told %v", primary.refusal)
		w.requireStates(standby, primary)

		standby.leave(w.seed%2 == 0)
		if standby.dialAt = mono.Never; w.seed%3 == 0 { // it starts again just then
			primary.leave(true)
			primary.prefer = pick(w, w.origins)
		}
		w.run(signal.UnknownTrail + 5*time.Second)
		w.requireStates(primary)
	})
}

// Each connects again whenever it is closed. Whichever is on air, no picture may come twice, and the stream must get a sender in the end.
func TestRandomFaultsOfTwoEncodersThatStateNoTrail(t *testing.T) {
	eachSeed(t, 20, func(w *world) {
		first, second := w.twoEncoders(pick(w, []encoding{stockEncoder, thin}), pairings[0], signal.Trail{})
		both := []*sender{first, second}
		first.stock, second.stock, second.chunks, second.dialAt = w.random.IntN(2) == 0, w.random.IntN(2) == 0, 3, 0
		for range 1 + w.random.IntN(6) {
			length := w.upTo(pick(w, []time.Duration{time.Second, 4 * time.Second, 8 * time.Second}))
			w.after(w.upTo(3*faultsFor), func() { w.after(length, w.connectionFault(both, length)) })
		}
		w.run(3*faultsFor + 7*recovery + signal.UnknownTrail)
		w.requireFlow(2*time.Second, 400*time.Millisecond)
	})
}
