package senders

import (
	"spillway.example/spillway/lab/link"
	"spillway.example/spillway/lab/synth"
)

const (
	// leastFrameBytes is the mean size that the smallest picture needs for its counter and its truth.
	leastFrameBytes = 150
	// sizeSpread is how far a frame's size strays from its mean, either way.
	sizeSpread = 0.25
)

// pictures gives, for each height, the rate from which an encoder would use it, and the
// mean frame size below which its counter and bar code alone would overrun the rate.
var pictures = []struct {
	height     int
	usualFrom  link.Rate
	leastBytes int
}{
	{90, 0, leastFrameBytes},
	{180, 150 * link.Kbit, 330},
	{270, 700 * link.Kbit, 680},
	{360, link.Mbit, 1000},
	{540, 2500 * link.Kbit, 2000},
	{720, 4 * link.Mbit, 3000},
	{1080, 10 * link.Mbit, 6000},
}

// heightFor returns the usual height for a layer's rate. It goes higher, as far as the rate
// pays for, to hold the keyframes and to differ from the layer below.
func (c Config) heightFor(layer Layer, below int) int {
	_, key := c.frameBytes(layer)
	height := pictures[0].height
	for _, next := range pictures[1:] {
		wanted := layer.Rate >= next.usualFrom || height <= below || key > synth.Capacity(height)
		if !wanted || float64(layer.Rate)/8/c.FrameRate < float64(next.leastBytes) {
			break
		}
		height = next.height
	}
	return height
}

// deltaBytes shares the mean size of two deltas between a reference and a disposable one, and that of two references between the base and the middle level.
func (c Config) deltaBytes(layer Layer, shot synth.Shot) int {
	delta, _ := c.frameBytes(layer)
	if c.Disposable == 0 {
		return delta
	}
	spare := min(int(2*c.Disposable*float64(layer.Rate)/8/c.FrameRate), delta)
	middle := min(int(4*c.Middle*float64(layer.Rate)/8/c.FrameRate), 2*delta-spare)
	switch {
	case shot.Disposable:
		return spare
	case shot.Middle:
		return middle
	case c.Middle > 0:
		return 2*(2*delta-spare) - middle
	}
	return 2*delta - spare
}

// frameBytes returns the mean sizes that add up to a layer's rate. Keyframes on request come on top.
func (c Config) frameBytes(layer Layer) (delta, key int) {
	mean := float64(layer.Rate) / 8 / c.FrameRate
	if !c.Keyframes.OnlyAsked {
		group := max(1, c.Keyframes.Every.Seconds()*c.FrameRate)
		mean *= group / (group - 1 + c.Keyframes.Ratio)
	}
	return int(mean), int(mean * c.Keyframes.Ratio)
}
