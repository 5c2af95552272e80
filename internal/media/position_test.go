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

func TestUntilFindsATimestampOnEitherClock(t *testing.T) {
	const p = 1_800_000_000*Second + 14
	for _, codec := range []Codec{H264, Opus} {
		for _, past := range []Position{-Second / 50, 0, 3 * Second} {
			if got := p.Until((p + past).Timestamp(codec), codec); got != past {
				t.Errorf("%v: %d ticks were read as %d", codec, past, got)
			}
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
