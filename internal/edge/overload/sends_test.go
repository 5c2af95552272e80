package overload

import (
	"testing"
	"time"
)

func TestTheTickGrowsWithTheLoad(t *testing.T) {
	for _, c := range []struct {
		viewers     int
		busy        float64
		least, most time.Duration // in ms
	}{{0, 0, 4, 4}, {20, 0.1, 4, 4}, {100, 0.2, 15, 22}, {750, 0.5, 45, 54}, {1000, 0.9, 66, 66}, {10, 0.9, 66, 66}} {
		if got := tickFor(c.viewers, c.busy) / time.Millisecond; got < c.least || got > c.most {
			t.Errorf("%d viewers at %v: %d ms", c.viewers, c.busy, got)
		}
	}
}

func TestPacketsArePaddedOnlyWhileProcessorTimeIsShortAndBitsAreNot(t *testing.T) {
	m := newModel(1).carrying(2000).seat(500)
	for _, step := range []struct {
		busy float64
		want bool
	}{{0.4, false}, {0.6, true}, {0.4, true}, {0.2, false}, {0.6, true}} {
		if m.carrying(500 / step.busy).run(10 * time.Second); m.Pad != step.want {
			t.Errorf("at %v of the processor, Pad is %v", step.busy, m.Pad)
		}
	}
	m.Bitrate = 500 * layers[0].Bits
	if m.run(time.Second); m.Pad {
		t.Error("it pads on a full path")
	}
}
