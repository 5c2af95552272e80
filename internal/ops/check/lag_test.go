package check

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

// encoder models the sizes of one's frames for 20 s.
type encoder struct {
	scene           uint64 // zero for a still one
	rate, keyframes int    // frames a second, and from one keyframe to the next
	late            time.Duration
}

func (e encoder) frames(random *rand.Rand) (frames []Frame) {
	phase := random.IntN(e.keyframes)
	for n := range 20 * e.rate {
		at, motion := time.Duration(n)*time.Second/time.Duration(e.rate), 0.0
		if e.scene != 0 {
			motion = rand.New(rand.NewPCG(e.scene, uint64((at-e.late+time.Hour)/(150*time.Millisecond)))).NormFloat64()
		}
		dip, level := math.Exp(-float64((n+phase)%e.keyframes)/4), float64(n%2)
		frames = append(frames, Frame{at, int(4000 * math.Exp(0.4*motion-0.8*dip-0.5*level+0.1*random.NormFloat64()))})
	}
	return frames
}

func TestALagIsFoundOnlyBetweenEncodersOfOneMovingScene(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		late := time.Duration(random.IntN(10_000)-5000) * time.Millisecond
		first, second := encoder{scene: 1 + seed, rate: 30, keyframes: 60}, encoder{scene: 1 + seed, rate: 50, keyframes: 100, late: late}
		if lag, found := Lag(first.frames(random), second.frames(random)); !found || (lag-late).Abs() > 50*time.Millisecond {
			t.Errorf("a lag of %v is found as %v, %v", late, lag, found)
		}
		for _, scenes := range [][2]uint64{{1 + seed, 10_000}, {}} {
			first.scene, second.scene = scenes[0], scenes[1]
			if lag, found := Lag(first.frames(random), second.frames(random)); found {
				t.Errorf("the scenes %v have a lag of %v", scenes, lag)
			}
		}
	}
	if _, found := Lag(nil, []Frame{{}}); found {
		t.Error("no frames have a lag")
	}
}
