package origin

import (
	"slices"
	"testing"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/lab/synth"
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
			c.wantOwnSets()
			c.wantAllBut(victim, 2*group)
		}
	}
}

// A PPS with another quantiser leaves every slice readable. A sender that meant it and one that did not then send the very same
// packets, and their pictures differ. So neither PPS may be used.
func TestNoPictureGoesOutWhileItReadsWithEitherPPS(t *testing.T) {
	c := newCamera(t, 1, 300)
	c.setsOnce = true
	const victim = group + 4
	for n := range 4 * group {
		units, at := c.shoot()
		if _, pps := c.video.ParameterSets(); n == victim {
			other := slices.Clone(pps)
			other[3] ^= 0x40 // pic_init_qp_minus26 goes from 8 to 9
			units = [][]byte{other, units[len(units)-1][:100]}
		}
		c.send(at, true, cut(units...)...)
		c.wait()
	}
	c.wantAllBut(victim, 4*group)
}

// The lost packets may have held new sets, with which the later pictures read as they do with the old.
func TestTheOldPPSDoesNotReturnAfterALoss(t *testing.T) {
	c := newCamera(t, 1, 300)
	c.setsOnce, c.offered.Video.Feedback = true, 0
	c.sender.expect(c.offered.Video)
	const victim = 2*group - 1
	for n := range 5 * group {
		units, at := c.shoot()
		if n == victim {
			units = [][]byte{setsFor(180)[1], units[len(units)-1][:1]}
		}
		if n == victim+1 {
			c.packets(at, true, cut(units...)...)
		} else {
			c.send(at, true, cut(units...)...)
		}
		c.wait()
	}
	c.wantAllBut(victim, 5*group)
}

// strayAt is the frame that sendAStraySPS replaces.
const strayAt = group + 2

// straySPS reads as another SPS, and the start of a keyframe.
var straySPS = []byte("'000\xd9 A\x050\x00\x00\x01%000")

// sendAStraySPS sends four groups with that packet among them.
func (c *camera) sendAStraySPS() {
	for n := range 4 * group {
		units, at := c.shoot()
		payloads := cut(units...)
		if n == strayAt {
			payloads[0] = straySPS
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

func TestAStraySPSCostsOneGroupIfSetsAreSentOnce(t *testing.T) {
	c := newCamera(t, 1, 300)
	c.setsOnce = true
	c.sendAStraySPS()
	c.wantOwnSets()
	c.wantAllBut(strayAt, 2*group)
}

// A wrong sequence number makes a gap before the packet. The next picture's frame_num shows that no keyframe was in it.
func TestAStraySPSAfterAGapCostsOneGroup(t *testing.T) {
	for victim := group + 2; victim < 2*group-2; victim++ {
		c := newCamera(t, 1, 300)
		c.setsOnce, c.offered.Video.Feedback = true, 0
		c.sender.expect(c.offered.Video)
		for n := range 4 * group {
			switch units, at := c.shoot(); n {
			case victim - 1:
				c.packets(at, true, cut(units...)...)
			case victim:
				c.send(at, true, straySPS)
			default:
				c.send(at, true, cut(units...)...)
			}
			c.wait()
		}
		c.rest()
		c.wantOwnSets()
		c.wantAllBut(victim-1, 2*group)
	}
}

// The gap may have held a keyframe and its SPS, which can differ from the old one in ways that no slice shows.
func TestTheOldSPSDoesNotReturnAfterAGapThatHeldAKeyframe(t *testing.T) {
	c := newCamera(t, 1, 300)
	c.setsOnce, c.offered.Video.Feedback = true, 0
	c.sender.expect(c.offered.Video)
	for n := range 5 * group {
		switch units, at := c.shoot(); n {
		case 2 * group:
			c.packets(at, true, cut(units...)...)
		case 2*group + 1:
			c.send(at, true, straySPS)
		default:
			c.send(at, true, cut(units...)...)
		}
		c.wait()
	}
	c.wantAllBut(2*group, 5*group)
}

// sendAFalseKeyframe sends eight groups with the sets only once. One packet reads as the SPS of another size, and the start of a keyframe.
func (c *camera) sendAFalseKeyframe(victim int) {
	other := testkit.Must(synth.NewVideo(synth.VideoConfig{Height: 360, Slices: 1}))
	sps, _ := other.ParameterSets()
	key, _ := other.Encode(synth.Shot{Key: true, Bytes: 300})
	c.setsOnce = true
	for n := range 8 * group {
		units, at := c.shoot()
		payloads := cut(units...)
		if n == victim {
			payloads[0] = cut(sps, key[len(key)-1][:20])[0]
		}
		c.send(at, true, payloads...)
		c.wait()
	}
	c.rest()
}

func TestNoPictureGoesOutWithTheSPSOfAFalseKeyframe(t *testing.T) {
	for _, size := range []int{300, 3000} {
		for victim := group + 1; victim < 2*group; victim++ {
			c := newCamera(t, 1, size)
			if c.sendAFalseKeyframe(victim); slices.Contains(c.heights, 360) || slices.Contains(c.delivered, -1) {
				t.Fatalf("after frame %d, the frames %v have the heights %v", victim, c.delivered, c.heights)
			}
			if victim < 2*group-1 {
				c.wantAllBut(victim, 2*group)
			} else if len(c.delivered) < victim+5*group { // it may pass for the next keyframe's own SPS, and cost that group
				t.Errorf("after frame %d only the frames %v came", victim, c.delivered)
			}
		}
	}
}

// The pictures after it may be missing with no gap in RTP's numbers, so that their own seem to go on from the last group's.
func TestTheOldSPSDoesNotReturnAfterADamagedKeyframeThatChangedIt(t *testing.T) {
	for change := group + 1; change < 2*group; change++ {
		for unsent := range group {
			c := newCamera(t, 1, 300)
			c.setsOnce = true
			for n := range 6 * group {
				units, at := c.shoot()
				if n == change {
					c.video = testkit.Must(synth.NewVideo(synth.VideoConfig{Height: 360, Slices: 1}))
					sps, _ := c.video.ParameterSets()
					key, _ := c.video.Encode(synth.Shot{Key: true, Bytes: 300})
					units = [][]byte{sps, key[len(key)-1][:20]}
				}
				if n <= change || n > change+unsent {
					c.send(at, true, cut(units...)...)
				}
				c.wait()
			}
			for i, n := range c.delivered {
				if n < 0 || n >= change && c.keys[i] && c.heights[i] != 360 {
					t.Fatalf("with a change at %d and %d pictures unsent, frame %d went out with the sets of %d lines", change, unsent, n, c.heights[i])
				}
			}
		}
	}
}

// See journal/bugs/stray-sps-stops-video.md.
func TestAStraySPSJustBeforeAKeyframeCostsOneGroup(t *testing.T) {
	if testkit.ExpectFailure(t, "the keyframe after the damaged packet is lost") {
		return
	}
	const victim = 2*group - 1
	c := newCamera(t, 1, 300)
	if c.sendAFalseKeyframe(victim); !slices.Contains(c.delivered, victim+1) {
		t.Fatal("the keyframe after the damaged packet is lost")
	}
	c.wantOwnSets()
	c.wantAllBut(victim, 2*group)
}
