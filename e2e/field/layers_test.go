package field

import (
	"fmt"
	"math"
	"testing"
	"time"
)

func TestSwitchesBetweenUnalignedKeyframesUnderLoss(t *testing.T) {
	s := onShared(t)
	s.publish(`keyframes: {every: 300ms, ratio: 3},
		layers: [{rate: 60kbit}, {rate: 120kbit, phase: 100ms}, {rate: 240kbit, phase: 200ms}]`)
	lossy, _ := s.behind("delay: 20ms, loss: 2%")
	for viewer := range 5 {
		t.Run(fmt.Sprint(viewer), func(t *testing.T) {
			t.Parallel()
			own := lossy
			own.T = t
			v := own.watch(0)
			for i := range 40 {
				v.switchTo([]int{2, 1, 0, 1, 2, 0}[(viewer+i)%6])
			}
			v.neverStood(freeze)
		})
	}
}

func TestSwitchesToALateLayerAddNoDelay(t *testing.T) {
	s := onShared(t)
	s.publish(`keyframes: {every: 100ms, ratio: 3}, layers: [{rate: 80kbit}, {rate: 240kbit, late: 300ms}]`)
	v := s.watch(0)
	// The least over a second, so that a busy machine's hiccups do not count.
	measure := func() (delay time.Duration, last picture) {
		time.Sleep(2 * time.Second)
		shown := v.pictures("game")
		delay = time.Hour
		for _, p := range shown[max(0, len(shown)-30):] {
			delay = min(delay, p.arrived.Sub(p.Sent))
		}
		return delay, lastOf(shown)
	}
	delayBefore, before := measure()
	for range 50 {
		v.switchTo(1)
		v.switchTo(0)
	}
	delayAfter, after := measure()
	drift := time.Duration(int64(after.timestamp-before.timestamp)-3000*int64(after.Frame-before.Frame)) * time.Second / 90_000
	if (delayAfter-delayBefore).Abs() > 100*time.Millisecond || drift.Abs() > 100*time.Millisecond {
		t.Errorf("the delay went from %v to %v, and the timestamps drifted by %v", delayBefore, delayAfter, drift)
	}
	v.neverStood(freeze)
}

// The request limit is checked for every sender, when it is closed.
func TestASlowSourceWhoseTopLayerStops(t *testing.T) {
	s := onShared(t)
	sender := s.publish(`frame_rate: 0.5, keyframes: {only_asked: true}, layers: [{rate: 2kbit}, {rate: 4kbit}, {rate: 8kbit}]`)
	v := s.watch(2)
	v.awaitLayer(2)
	s.must(sender.SetLayerStopped(2, true))
	v.awaitLayer(1)
	v.awaitFresh(longStall)
	v.neverMoved()
}

func TestAStoppedLayerIsLeftAndTakenUpAgain(t *testing.T) {
	s := onShared(t)
	sender := s.publish(`layers: [{rate: 60kbit}, {rate: 120kbit}, {rate: 240kbit}]`)
	v := s.watch(2)
	v.awaitLayer(2)
	s.must(sender.SetLayerStopped(2, true))
	v.awaitLayer(1)
	s.must(sender.SetLayerStopped(2, false))
	v.awaitLayer(2)
	v.neverStood(longStall)
}

func TestLayersAreRankedByWhatTheyCarry(t *testing.T) {
	t.Parallel()
	for name, layers := range map[string]string{
		"misnamed": `{rate: 120kbit, name: q}, {rate: 240kbit, name: "0"}, {rate: 60kbit, name: high, late: 100ms}`,
		"one-size": `{rate: 400kbit, name: a, height: 180}, {rate: 100kbit, name: b, height: 180}, {rate: 200kbit, name: c, height: 180}`,
	} {
		t.Run(name, func(t *testing.T) {
			s := onShared(t)
			sender := s.publish(`keyframes: {every: 1s}, layers: [` + layers + `]`)
			screens := []*screen{s.watch(0), s.watch(1), s.watch(2)}
			// A still picture's bitrate says nothing about its layer.
			for _, still := range []bool{false, true} {
				sender.SetStill(still)
				time.Sleep(4 * time.Second)
				for layer, v := range screens {
					if got := v.awaitFresh(longStall).Layer; int(got) != layer {
						t.Errorf("still %v: a viewer of layer %d got layer %d", still, layer, got)
					}
				}
			}
		})
	}
}

func TestASwitchAtTheTimestampWrap(t *testing.T) {
	s := onShared(t)
	const wrapFrame = 5 * 30
	s.publish(fmt.Sprintf(`keyframes: {every: 1s},
		layers: [{rate: 60kbit, first_timestamp: %[1]d}, {rate: 120kbit, first_timestamp: %[1]d}]`, uint32(math.MaxUint32-3000*wrapFrame+1)))
	v := s.watch(0)
	v.await("the last group before the wrap", patience, func(p picture) bool { return p.Frame >= wrapFrame-25 })
	v.switchTo(1)
	v.switchTo(0)
	v.neverStood(freeze)
	if skipped := v.skipped(); skipped > 0 {
		t.Errorf("%d frames were skipped", skipped)
	}
}
