package origin

import (
	"testing"
	"time"

	"github.com/pion/rtp"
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

// The pause begins at any tick between two frames. After it, part of a picture comes before the first tick does.
func TestALongPauseDoesNotCountAsATimeWithoutFrames(t *testing.T) {
	for ticks := range time.Duration(8) {
		r := newRig(t, 360)
		r.run(time.Second + ticks*tickEvery)
		r.now = r.now.Add(refusedLimit + time.Second)
		r.run(backlogTime)
		path := r.lose
		r.lose = func(p *rtp.Packet) bool { return p.Marker }
		r.capture()
		r.instant, r.lose = r.instant+1, path
		if r.run(5 * time.Second); r.closed != nil {
			t.Errorf("closed with %v", r.closed)
		}
	}
}
