package origin

import (
	"testing"
	"time"
)

// The discarded backlog has broken its chain, and no other origin can have asked it yet.
func TestASenderThatHasStayedIsAskedSoonAfterAShortPause(t *testing.T) {
	eachSlicing(t, func(t *testing.T, newRig rigMaker) {
		r := newRig(t, 720)
		r.keyEvery = 5000
		r.run(3 * time.Second)
		r.now = r.now.Add(longPause + 100*time.Millisecond)
		if r.run(500 * time.Millisecond); len(r.requests) != 1 {
			t.Errorf("%d requests", len(r.requests))
		}
	})
}

func TestAPictureThatAStallCutInTwoDoesNotGoAheadOfTheRest(t *testing.T) {
	c := newCamera(t, 1, 3000)
	const victim, stall = group + 5, 200 // frames
	for n := range victim + stall {
		units, at := c.shoot()
		payloads := cut(units...)
		if n == victim {
			c.send(at, false, payloads[0])
			for range stall {
				c.wait()
			}
			payloads = payloads[1:]
		}
		c.send(at, true, payloads...)
		if c.wait(); len(c.delivered) == victim+1 {
			t.Fatal("the picture has gone out alone")
		}
	}
	c.rest()
	c.wantAllBut(0, 0)
}
