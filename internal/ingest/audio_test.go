package ingest

import (
	"testing"
	"time"
)

const frameTime = 40 * time.Millisecond

func TestAudioIsStampedEvenlyAndStaysInSyncForHours(t *testing.T) {
	const length, packets = 20 * time.Millisecond, 6 * 3600 * 50
	for _, ppm := range []time.Duration{-100, 0, 100} {
		var clock audioClock
		var next time.Duration
		gaps := 0
		for i := range time.Duration(packets) {
			pts := (i*length + i*length/1_000_000*ppm + i%3*time.Millisecond).Round(time.Millisecond)
			at, keep := clock.stamp(pts, length, false)
			if !keep {
				continue
			}
			if at < next || (at-pts).Abs() > maxAudioError {
				t.Fatalf("%d ppm: a packet of %v is stamped %v, and the one before ends at %v", ppm, pts, at, next)
			}
			if at > next {
				gaps++
			}
			next = at + length
		}
		if most := int(packets * length / 1_000_000 * max(ppm, 0) / maxAudioError); gaps > most {
			t.Errorf("%d ppm: %d gaps, where %d would do", ppm, gaps, most)
		}
	}
}
