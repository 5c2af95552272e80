package origin

import (
	"math/rand/v2"
	"slices"
	"testing"

	"spillway.example/spillway/internal/base/testkit"
)

// sendMarkingEach sends units with a marker at the end of each.
func (c *camera) sendMarkingEach(timestamp uint32, units ...[]byte) {
	for _, unit := range units {
		c.send(timestamp, true, cut(unit)...)
	}
}

func TestAPictureLeavesAsSoonAsItsLastSliceHasBeenRead(t *testing.T) {
	for _, slicesEach := range []int{1, 4} {
		c := newCamera(t, slicesEach, 2000)
		c.heldUp = true
		for n := range group + 2 {
			units, at := c.shoot()
			for _, unit := range units {
				if c.sendMarkingEach(at, unit); len(c.delivered) != n {
					t.Fatalf("%d slices: picture %d has left before all of it was read", slicesEach, n)
				}
				c.catchUp()
				c.sender.collect(c.now)
			}
			if len(c.delivered) != n+1 {
				t.Fatalf("%d slices: picture %d is still held", slicesEach, n)
			}
			c.wait()
		}
		c.wantAllBut(0, 0)
	}
}

func TestExactMarkersSpareTheReading(t *testing.T) {
	c := newCamera(t, 1, 2000)
	c.sender.reading.exactMarkers, c.heldUp = true, true
	for n := range group + 2 {
		units, at := c.shoot()
		if c.send(at, true, cut(units...)...); len(c.delivered) != n+1 || len(c.unread) > 0 {
			t.Fatalf("%d pictures of %d have left, and %d are being read", len(c.delivered), n+1, len(c.unread))
		}
		c.wait()
	}
}

func TestASenderWhoseMarkersAreNotAsItSaidIsReadFromThenOn(t *testing.T) {
	eachSlice, eachPacket := newCamera(t, 4, 2000), newCamera(t, 4, 2000)
	eachSlice.sender.reading.exactMarkers, eachPacket.sender.reading.exactMarkers = true, true
	for n := range 3*group + 1 {
		units, at := eachSlice.shoot()
		if eachSlice.sendMarkingEach(at, units...); n == 0 {
			eachSlice.delivered = nil // its first marker was believed
		}
		eachPacket.shoot()
		for _, payload := range cut(units...) {
			eachPacket.send(at, true, payload)
		}
		eachSlice.wait()
		eachPacket.wait()
	}
	eachSlice.pictures = eachSlice.pictures[:3*group] // the last waits for another
	eachPacket.pictures = eachSlice.pictures
	eachSlice.wantAllBut(0, group)
	eachSlice.wantProblems(BadFrames, WrongMarkers)
	eachPacket.wantAllBut(0, 0)
	eachPacket.wantProblems(WrongMarkers)
}

func TestASliceAfterAWholePictureMakesLaterPicturesWait(t *testing.T) {
	const first = 5
	c := newCamera(t, 1, 2000)
	for n := range 4 * group {
		units, at := c.shoot()
		if c.sendMarkingEach(at, units...); n%group == first {
			surplus := []byte{0x41, 0x42, 0x20, 0x55}
			if c.sendMarkingEach(at, surplus); n > first {
				c.pictures[n] = slices.Concat(c.pictures[n], startCode, surplus)
			}
		}
		c.wait()
	}
	c.wantProblems(BadFrames)
	c.pictures = c.pictures[:4*group-1] // the last waits for another
	c.wantAllBut(first+1, group)
}

func TestAWholePictureNeedsNoMarker(t *testing.T) {
	c := newCamera(t, 1, 1000)
	for n := range 3 * group {
		units, at := c.shoot()
		c.send(at, n < 5 || n%4 == 0, cut(units...)...)
		c.wait()
	}
	c.wantAllBut(0, 0)
}

func TestAPictureWaitsOutAnOutageBetweenItsSlices(t *testing.T) {
	c, sliced := newCamera(t, 1, 8000), newCamera(t, 3, 8000)
	for n := range group {
		units, at := c.shoot()
		if several, _ := sliced.shoot(); n == 5 {
			c.sendMarkingEach(at, several[:len(several)-2]...)
			for range 10 {
				c.rest()
			}
			units, c.pictures[n] = several[len(several)-2:], annexB(several)
		}
		c.sendMarkingEach(at, units...)
		c.wait()
	}
	c.wantAllBut(0, 0)
}

func TestAPictureThatIsNotReadInTimeIsSkipped(t *testing.T) {
	const from, until = 5, 5 + int(readPatience/frameTime) + group
	c := newCamera(t, 1, 1000)
	for n := range 6 * group {
		if c.heldUp = n >= from && n < until; c.heldUp && len(c.delivered) > from {
			t.Fatalf("a picture has left unread: %v", c.delivered)
		}
		units, at := c.shoot()
		c.send(at, true, cut(units...)...)
		c.wait()
	}
	c.wantAllBut(from, 2*group)
	c.wantProblems(SlowReading)
}

func TestATrackThatTurnsToNoiseGoesByItsMarkersAfterTwoGroups(t *testing.T) {
	c := newCamera(t, 2, 1000)
	for n := range 4 * group {
		c.scrambled = n >= group
		units, at := c.shoot()
		c.send(at, true, cut(units...)...)
		c.wait()
	}
	c.wantAllBut(group, 3*group)
}

// The encoder changes its number of slices with every picture, and its way of marking with every seed. It damages
// some pictures with no gap in its numbers. The readers lag by up to several pictures.
func TestJustThePicturesThatAreWholeAndChainedLeave(t *testing.T) {
	for seed := range uint64(testkit.Seeds(60)) {
		random := rand.New(rand.NewPCG(seed, 0))
		c, sliced := newCamera(t, 1, 4000), newCamera(t, 4, 4000)
		var want []int
		joined := []int{12 * group} // pictures that may be lost: the last, and those to which the headless rest of the next may be joined
		chained := false
		for n := range 12*group + 1 {
			units, at := c.shoot()
			count := 1
			if several, _ := sliced.shoot(); n > 1 && random.IntN(3) == 0 {
				units, count, c.pictures[n] = several, 4, sliced.pictures[n]
			}
			victim := len(units) - 1 - random.IntN(count)
			switch chained = chained || n%group == 0; {
			case count > 1 && random.IntN(8) == 0:
				units, chained = slices.Delete(units, victim, max(victim+1, len(units)-random.IntN(2)*count)), false
				if !slices.ContainsFunc(units, avc.HasPicture) {
					units = nil
				} else if !avc.Begins(units[0]) {
					joined = append(joined, n-1)
				}
			case n%group > 1 && random.IntN(50) == 0:
				units[victim], chained = units[victim][:len(units[victim])/2], false
			}
			if chained {
				want = append(want, n)
			}
			if c.heldUp = random.IntN(3) > 0; seed%3 == 0 {
				c.sendMarkingEach(at, units...)
			} else {
				c.send(at, seed%3 == 1, cut(units...)...)
			}
			c.wait()
		}
		c.catchUp()
		c.heldUp = false
		c.rest()
		optional := func(n int) bool { return slices.Contains(joined, n) }
		if got, want := slices.DeleteFunc(c.delivered, optional), slices.DeleteFunc(want, optional); !slices.Equal(got, want) {
			t.Fatalf("seed %d: got pictures\n%v, want\n%v", seed, got, want)
		}
	}
}

// A few bytes of noise often read as a valid slice that ends early.
func TestNoiseBehindRealHeadersIsNotTakenForAShortPicture(t *testing.T) {
	c, random := newCamera(t, 1, 100), rand.New(rand.NewPCG(1, 0))
	for n := range 200*group + 1 {
		units, at := c.shoot()
		last := len(units) - 1
		units[last] = slices.Clone(units[last][:5])
		for range 40 - n%40 {
			units[last] = append(units[last], byte(1+random.IntN(255)))
		}
		c.send(at, true, cut(units...)...)
		c.wait()
	}
	if c.wantProblems(); len(c.delivered) < 200*group {
		t.Errorf("%d pictures of %d have left", len(c.delivered), 200*group)
	}
}
