package trail

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
)

const period = 2 * time.Second

// play runs two senders that have a keyframe every period, and returns the readings after each of the standby's.
// The functions give each keyframe's digest, or zero for one that is lost.
func play(keys int, lag, limit time.Duration, primary, standby func(n int) int64) (trails []time.Duration, exact []bool) {
	var meter Meter
	ref := Reference{Aired: new(Aired), Limit: limit}
	for elapsed := -time.Minute; len(trails) < keys; elapsed += 100 * time.Millisecond {
		now := mono.Start.Add(time.Hour + elapsed)
		if ref.FrameAt = now; elapsed >= 0 && elapsed%period == 0 && primary(int(elapsed/period)) != 0 {
			ref.Aired.Add(now, media.Ticks(elapsed), primary(int(elapsed/period)), time.Hour)
		}
		if own := elapsed - lag; own >= 0 && own%period == 0 {
			meter.Add(now, standby(int(own/period)), now)
			got := meter.Read(now, ref)
			trails, exact = append(trails, got.Trail), append(exact, got.Exact)
		}
	}
	return trails, exact
}

func moving(n int) int64 { return int64(n + 1) }

func TestOneEncodersTrailIsMeasured(t *testing.T) {
	for _, lag := range []time.Duration{-3 * time.Second, 0, 700 * time.Millisecond, 7 * time.Second, 3 * time.Minute} {
		if trails, exact := play(10, lag, time.Hour, moving, moving); trails[9] != lag || !exact[9] {
			t.Errorf("%v was measured as %v, exact: %v", lag, trails, exact)
		}
	}
}

func TestAKeyframeThatThePrimaryLostLeavesTheMeasurement(t *testing.T) {
	lossy := func(n int) int64 {
		if n%5 == 4 {
			return 0
		}
		return moving(n)
	}
	_, exact := play(20, 1500*time.Millisecond, time.Hour, lossy, moving)
	for n, ok := range exact {
		if !ok {
			t.Errorf("the measurement lapsed at keyframe %d", n)
		}
	}
}

func TestTwoEncodersThatAgreeOnOneBlackPictureAreNotTakenForOne(t *testing.T) {
	other := func(n int) int64 {
		if n == 6 {
			return moving(7)
		}
		return 1000 + moving(n)
	}
	_, exact := play(12, period, time.Hour, moving, other)
	for n, ok := range exact {
		if ok {
			t.Errorf("they passed for one encoder at keyframe %d", n)
		}
	}
}

func TestAnEarlierRoundOfALoopIsNoTrail(t *testing.T) {
	loop := func(n int) int64 { return moving(n % 15) }
	trails, _ := play(50, -100*time.Millisecond, time.Hour, loop, loop)
	for n, trail := range trails {
		if trail > 0 {
			t.Fatalf("a sender that leads was taken to trail by %v at keyframe %d", trail, n)
		}
	}
}

func TestAMatchBeyondTheLimitIsIgnored(t *testing.T) {
	if trails, exact := play(5, 20*time.Second, SettleTime, moving, moving); trails[4] != 0 || exact[4] {
		t.Errorf("got %v, exact: %v", trails, exact)
	}
}
