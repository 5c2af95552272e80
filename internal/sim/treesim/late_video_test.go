package treesim

import (
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/lab/link"
)

// twinsWithLateVideo starts a fleet with a gateway's two sessions, whose video comes 1.5 to 1.9 s after its audio.
func (w *world) twinsWithLateVideo(fleet shape) (primary, standby *sender) {
	w.build(fleet)
	w.run(time.Second)
	both, lag := w.connect(stockEncoder, pairings[0][:]...), 1500*time.Millisecond+w.upTo(400*time.Millisecond)
	for _, s := range both {
		s.rank.Twins, s.unstated, s.stock, s.videoLag = "gateway", true, true, lag
	}
	w.addViewers()
	return both[0], both[1]
}

func TestATwinWithLateVideoTakesOverWithinAGroupAndASecond(t *testing.T) {
	if testkit.ExpectFailure(t, "the twin took") {
		return
	}
	eachSeed(t, 20, func(w *world) {
		primary, standby := w.twinsWithLateVideo(small)
		w.run(steady + 8*time.Second)
		// The origin dies when it has passed on a keyframe's audio, and has yet to get the keyframe.
		w.run(primary.keyAt[0].Sub(w.now) + 100*time.Millisecond)
		primary.prefer.kill()
		gap := w.measure(8 * time.Second).stall
		if w.requireStates(standby); w.failure != nil {
			testkit.Unexpected(t, "-seed %d: %v", w.seed, w.failure)
		}
		w.require(gap <= stockEncoder.keyInterval+time.Second, "with video %v late, the twin took %v", standby.videoLag, gap)
	})
}

func TestTwinsWithLateVideoRepeatNothingAcrossACut(t *testing.T) {
	eachSeed(t, 12, func(w *world) {
		w.cutAndHeal(w.twinsWithLateVideo(shape{origins: 2, edges: 2}))
	})
}

func TestTwoEncodersWithLateVideoRepeatNothingAcrossACut(t *testing.T) {
	eachSeed(t, 12, func(w *world) {
		primary, standby := w.twinsWithLateVideo(shape{origins: 2, edges: 2})
		lag := w.upTo(2400 * time.Millisecond)
		for i, s := range []*sender{primary, standby} {
			s.rank.Twins, s.rank.Trail, s.videoLag = "", noTrail, lag
			s.encoder, s.chunks = new(encoder), 1+2*i // no layer of one has the bytes of a layer of the other
		}
		w.cutAndHeal(primary, standby)
	})
}

// Both send a picture at the same moment, so trail=0 is true of their pictures. But the primary's audio is ahead of them.
func TestAnEncoderThatFollowsOneWithLateVideoRepeatsNoAudio(t *testing.T) {
	eachSeed(t, 12, func(w *world) {
		primary, standby := w.twinsWithLateVideo(shape{origins: 2, edges: 2})
		lag := w.upTo(2400 * time.Millisecond)
		for i, s := range []*sender{primary, standby} {
			s.rank.Twins, s.rank.Trail, s.encoder, s.chunks = "", noTrail, new(encoder), 1+2*i
		}
		primary.videoLag, standby.videoLag, standby.behind = lag, 0, lag
		w.cutAndHeal(primary, standby)
	})
}

// cutAndHeal gives one edge more of the primary than the standby's origin knows of. Its viewers come to the standby by a move or by the heal.
func (w *world) cutAndHeal(primary, standby *sender) {
	w.run(steady + 8*time.Second + w.upTo(2*time.Second))
	w.separate()
	w.run(6*time.Second + w.upTo(2*time.Second))
	w.requireStates(standby)
	if w.seed%2 == 0 {
		for _, v := range w.viewers {
			v.join(w.edges[1-slices.Index(w.edges, v.edge)])
		}
		w.run(4 * time.Second)
	}
	for _, edge := range w.edges {
		w.impairAll(edge, link.Settings{})
	}
	w.run(steady + 4*recovery)
	w.requireStates(primary, standby)
	w.requireFlow(2*time.Second, 200*time.Millisecond)
}
