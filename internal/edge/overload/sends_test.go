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
		if got := tickFor(c.viewers, c.busy, 0) / time.Millisecond; got < c.least || got > c.most {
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

func TestAShardWithManyViewersSavesSendsByDegreesUnlessBitsAreShort(t *testing.T) {
	for _, c := range []struct {
		viewers     int
		busy        float64
		least, most int           // percent of padding
		tick        time.Duration // at least
	}{{300, 0.1, 0, 0, 35}, {300, 0.3, 2, 6, 40}, {300, 0.45, 8, 8, 50}, {60, 0.45, 0, 0, 10}} {
		m := newModel(1).carrying(float64(c.viewers) / c.busy).seat(c.viewers)
		if m.run(10 * time.Second); m.Thrift < c.least || m.Thrift > c.most || m.Tick < c.tick*time.Millisecond {
			t.Errorf("%d viewers at %v of the processor: %d%% of padding, and a tick of %v", c.viewers, c.busy, m.Thrift, m.Tick)
		}
		m.Bitrate = float64(c.viewers) * layers[0].Bits
		if m.run(time.Second); m.Thrift > 0 {
			t.Errorf("%d viewers at %v of the processor are padded on a full path", c.viewers, c.busy)
		}
	}
}
