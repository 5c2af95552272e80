package treesim

import (
	"testing"
	"time"
)

// losePrimary silences the machine of the origin on air, and returns the standby.
func (w *world) losePrimary() (standby *sender) {
	primary, standby := w.beforeSplit(browser)
	primary.stock, standby.stock = true, true
	w.addViewers()
	w.run(3*time.Second + w.upTo(5*time.Second))
	w.awaitReceipt(primary)
	primary.prefer.paused = true
	return standby
}

func (w *world) requireTakeover(standby *sender, within time.Duration) {
	gap := w.measure(12 * time.Second).stall
	w.require(gap <= within, "the standby took %v", gap)
	w.requireStates(standby)
}

// interrupt sets a fault after a time, and clears it after another.
func (w *world) interrupt(fault *bool, after, lasts time.Duration) {
	w.after(after, func() { *fault = true })
	w.after(after+lasts, func() { *fault = false })
}

func TestAStandbyWhosePicturePausesWhileItWaitsToBeAskedKeepsItsTurn(t *testing.T) {
	eachSeed(t, 40, func(w *world) {
		standby := w.losePrimary()
		w.interrupt(&w.senders[0].standbys[0].paused, 500*time.Millisecond+w.upTo(time.Second), 500*time.Millisecond+w.upTo(800*time.Millisecond))
		w.requireTakeover(standby, 3700*time.Millisecond)
	})
}

func TestAStandbyWhosePictureIsPausedWhenItIsToBeAskedTakesOverInTime(t *testing.T) {
	eachSeed(t, 20, func(w *world) {
		standby := w.losePrimary()
		w.interrupt(&w.senders[0].standbys[0].paused, 2800*time.Millisecond, 700*time.Millisecond)
		w.requireTakeover(standby, 5*time.Second)
	})
}

func TestAStandbyThatLosesPicturesWhileItWaitsToBeAskedTakesOverInTime(t *testing.T) {
	eachSeed(t, 20, func(w *world) {
		standby := w.losePrimary()
		w.interrupt(&standby.silent, time.Second, 600*time.Millisecond)
		w.requireTakeover(standby, 5*time.Second)
	})
}

// loseKeyframe has a primary ask in a split, while its standby loses all for a time.
func (w *world) loseKeyframe(lasts time.Duration) {
	primary, standby := w.beforeSplit(browser)
	ask := func() { w.edges[0].do(func() { w.edges[0].asEdge().RequestKeyframe(w.now, primary.stream, 0) }) }
	ask()
	w.run(3*time.Second + w.upTo(time.Second))
	w.cutApart(primary, standby)
	w.interrupt(&standby.silent, time.Second, lasts)
	w.after(time.Second, ask)
	w.run(12 * time.Second)
	w.requireStates(standby)
}

func TestAStandbyThatLosesAKeyframeInASplitKeepsClearOfTheRequestForIt(t *testing.T) {
	eachSeed(t, 40, func(w *world) { w.loseKeyframe(1300 * time.Millisecond) })
}

func TestAStandbyThatLosesLittleButAKeyframeInASplitKeepsClearOfTheRequestForIt(t *testing.T) {
	eachSeed(t, 40, func(w *world) { w.loseKeyframe(300 * time.Millisecond) })
}
