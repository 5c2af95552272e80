package origin

import "testing"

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
