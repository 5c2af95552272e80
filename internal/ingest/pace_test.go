package ingest

import (
	"errors"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

const frameTime = 40 * time.Millisecond

func TestPace(t *testing.T) {
	const second, event = time.Second, time.Minute
	// held is the delay of frames that are held up at the event, and then arrive at a multiple of real time.
	held := func(stall time.Duration, speed float64) func(time.Duration) (time.Duration, time.Duration) {
		return func(at time.Duration) (time.Duration, time.Duration) {
			if at < event {
				return at, at
			}
			return max(at, event+stall+time.Duration(float64(at-event)/speed)), at
		}
	}
	jump := func(by time.Duration) func(time.Duration) (time.Duration, time.Duration) {
		return func(at time.Duration) (time.Duration, time.Duration) { return at, at + by*min(at/event, 1) }
	}
	for name, c := range map[string]struct {
		frame   func(captured time.Duration) (arrival, dts time.Duration)
		dropped time.Duration
		err     error
	}{
		"a slow clock":          {frame: func(at time.Duration) (_, _ time.Duration) { return at, at - at/1000 }},
		"a fast clock":          {frame: func(at time.Duration) (_, _ time.Duration) { return at, at + at/1000 }},
		"an opening backlog":    {frame: func(at time.Duration) (_, _ time.Duration) { return max(at, 8*second), at }},
		"bursts of a second":    {frame: func(at time.Duration) (_, _ time.Duration) { return at.Truncate(second), at }},
		"a short stall":         {frame: held(1900*time.Millisecond, 1.01)},
		"a long stall":          {frame: held(4*second, 2), dropped: 4 * second},
		"a queue that stays":    {frame: held(3*second, 1.05), dropped: 3 * second, err: errTooSlow},
		"a slow encoder":        {frame: held(0, 0.9), dropped: 3 * second, err: errTooSlow},
		"a file at full speed":  {frame: func(at time.Duration) (_, _ time.Duration) { return at / 5, at }, err: errTooFast},
		"a playlist that loops": {frame: jump(-event), err: errClockJumped},
		"a splice":              {frame: jump(3 * second), err: errClockJumped},
	} {
		var p pace
		var dropped time.Duration
		var err error
		for captured := time.Duration(0); captured < 6*time.Hour && err == nil; captured += frameTime {
			arrival, dts := c.frame(captured)
			var late bool
			if late, err = p.observe(mono.Start.Add(arrival), dts); late {
				dropped += frameTime
			}
		}
		if dropped.Round(second) != c.dropped || c.dropped == 0 && dropped > frameTime || !errors.Is(err, c.err) {
			t.Errorf("%s: %v was dropped, and the end was %v", name, dropped, err)
		}
	}
}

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
