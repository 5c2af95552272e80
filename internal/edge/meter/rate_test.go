package meter

import (
	"testing"

	"spillway.example/spillway/internal/media"
)

// play sends 25 frames a second, of which each 50th is a keyframe of nine times the size.
func play(t *Traffic, from, until, bytes int, each func()) {
	for n := from; n < until; n++ {
		f := &media.Frame{Key: n%50 == 0, Payloads: [][]byte{make([]byte, bytes)}}
		if f.Key {
			f.Payloads[0] = make([]byte, 9*bytes)
		}
		t.Measure(f, media.Position(min(n, 1))*media.Second/25)
		each()
	}
}

func TestKeyframesDoNotMoveTheSteadyRate(t *testing.T) {
	const rate = 58 * 1000 * 8 / 2
	var traffic Traffic
	play(&traffic, 0, 50, 1000, func() {})
	play(&traffic, 50, 300, 1000, func() {
		if got := traffic.SteadyRate(); got != rate {
			t.Fatalf("it is %d, and the layer has %d", got, rate)
		}
	})
}

func TestTheSteadyRateFollowsARiseWithinItsGroup(t *testing.T) {
	var traffic Traffic
	play(&traffic, 0, 301, 1000, func() {})
	play(&traffic, 301, 320, 3000, func() {})
	if traffic.SteadyRate() != traffic.Rate() {
		t.Errorf("it is %d, and the rate is %d", traffic.SteadyRate(), traffic.Rate())
	}
}
