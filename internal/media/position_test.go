package media

import (
	"testing"
	"time"
)

func TestNearestCrossesTheWrap(t *testing.T) {
	p := Position(5<<32 - 10)
	if later, earlier := p.Nearest(20), (p + 30).Nearest(1<<32-10); later != p+30 || earlier != p {
		t.Errorf("got %d and %d around %d", later, earlier, p)
	}
}

func TestSoundIsSentOnItsTimelinesKindOfTick(t *testing.T) {
	for p := 1_800_000_000 * Second; p < 1_800_000_000*Second+100; p++ {
		this, next := p.FrameTimestamp(Opus), (p + Ticks(20*time.Millisecond)).FrameTimestamp(Opus)
		if this%2 != uint32(p%2) || this-p.Timestamp(Opus) > 1 || next-this != 960 {
			t.Fatalf("%d is sent as %d, and the next frame as %d", p, this, next)
		}
	}
}

func TestOpusFramesKeepTheirLengthAtAnyPosition(t *testing.T) {
	for p := 1_800_000_000 * Second; p < 1_800_000_000*Second+100; p++ {
		if got := (p + Ticks(20*time.Millisecond)).Timestamp(Opus) - p.Timestamp(Opus); got != 960 {
			t.Fatalf("20 ms is %d samples at %d", got, p)
		}
	}
}
