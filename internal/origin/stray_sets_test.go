package origin

import (
	"slices"
	"testing"

	"spillway.example/spillway/internal/base/testkit"
)

func TestNoPictureGoesOutWithThePPSOfADroppedFrame(t *testing.T) {
	for _, setsOnce := range []bool{false, true} {
		for _, kept := range []int{1, 100} { // bytes of the slice, so that its header or its data is at fault
			c := newCamera(t, 1, 300)
			c.setsOnce = setsOnce
			const victim = group + 4
			for n := range 4 * group {
				units, at := c.shoot()
				if n == victim {
					units = [][]byte{setsFor(180)[1], units[len(units)-1][:kept]}
				}
				c.send(at, true, cut(units...)...)
				c.wait()
			}
			if c.wantOwnSets(); setsOnce {
				c.wantAllBut(victim, 4*group)
			} else {
				c.wantAllBut(victim, 2*group)
			}
		}
	}
}

// strayAt is the frame that sendAStraySPS replaces.
const strayAt = group + 2

// sendAStraySPS sends four groups. One damaged packet in them reads as another SPS, and the start of a keyframe.
func (c *camera) sendAStraySPS() {
	for n := range 4 * group {
		units, at := c.shoot()
		payloads := cut(units...)
		if n == strayAt {
			payloads[0] = []byte("'000\xd9 A\x050\x00\x00\x01%000")
		}
		c.send(at, true, payloads...)
		c.wait()
	}
	c.rest()
}

func TestAStraySPSCostsOneGroupIfSetsAreRepeated(t *testing.T) {
	c := newCamera(t, 1, 300)
	c.sendAStraySPS()
	c.wantOwnSets()
	c.wantAllBut(strayAt, 2*group)
}

// See journal/bugs/stray-sps-stops-video.md.
func TestAStraySPSCostsOneGroupIfSetsAreSentOnce(t *testing.T) {
	if testkit.ExpectFailure(t, "no picture follows the damaged packet") {
		return
	}
	c := newCamera(t, 1, 300)
	c.setsOnce = true
	if c.sendAStraySPS(); slices.Contains(c.delivered, -1) {
		testkit.Unexpected(t, "a damaged picture is among %v", c.delivered)
	}
	if slices.Max(c.delivered) == strayAt-1 {
		t.Fatal("no picture follows the damaged packet")
	}
	c.wantOwnSets()
	c.wantAllBut(strayAt, 2*group)
}
