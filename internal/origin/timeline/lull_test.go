package timeline

import (
	"cmp"
	"flag"
	"math/rand/v2"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
)

var (
	seeds     = flag.Uint64("seeds", 0, "how many seeds each random test tries, in place of the usual number")
	firstSeed = flag.Uint64("first-seed", 0, "the first of them")
)

func seedCount() uint64 { return cmp.Or(*seeds, testkit.Seeds[uint64](30)) }

// call is a sender with sound, whose frames and reports share one uplink.
type call struct {
	*Timeline
	now       mono.Time
	bases     [media.Tracks]uint32
	tracks    []media.TrackID
	noReports bool
	mayLead   bool          // its timeline may get ahead of real time
	stood     time.Duration // how long its RTP clocks have stood still

	makes func(slot media.TrackID, n int) bool // whether a frame is made and is not lost
	speed float64                              // of the uplink, in pictures for each that is taken
	queue []sent
	sends float64 // the picture up to which the uplink has carried all

	next   int
	frames [media.Tracks][]placed
}

type sent struct {
	picture int
	arrive  func()
}

// newCall fails the test on a frame that is ahead of real time.
func newCall(t *testing.T, random *rand.Rand, tracks ...media.TrackID) *call {
	c := &call{tracks: tracks, speed: 100, makes: func(media.TrackID, int) bool { return true }}
	for slot := range c.bases {
		c.bases[slot] = random.Uint32()
	}
	c.Timeline = New(func() media.Position { return start }, func(f *media.Frame) {
		c.frames[f.Track] = append(c.frames[f.Track], placed{f, int(f.Width)})
		if ahead := (f.Position - start).Duration() - c.now.Sub(mono.Start); ahead > 200*time.Millisecond && !c.mayLead {
			t.Fatalf("picture %d of track %d is %v ahead of real time", f.Width, f.Track, ahead)
		}
	})
	if tracks[0] == media.Audio {
		c.SoundOnly()
	}
	return c
}

func (c *call) run(d time.Duration) {
	for end := c.next + int(d/frameTime); c.next < end; c.next++ {
		n, taken := c.next, time.Duration(c.next)*frameTime
		for _, slot := range c.tracks {
			timestamp := c.bases[slot] + media.Ticks(taken-c.stood).Timestamp(map[bool]media.Codec{false: media.H264, true: media.Opus}[slot == media.Audio])
			if c.makes(slot, n) {
				c.queue = append(c.queue, sent{n, func() {
					c.Add(c.now, &media.Frame{Track: slot, Key: n%perGroup == 0, Width: uint16(n)}, timestamp, c.now)
				}})
			}
			if !c.noReports && n%50 == 11*int(slot) {
				c.queue = append(c.queue, sent{n, func() { c.Report(c.now, slot, uint64((time.Hour+taken).Seconds()*(1<<32)), timestamp) }})
			}
		}
		c.now, c.sends = mono.Start.Add(taken), min(c.sends+c.speed, float64(n))
		for ; len(c.queue) > 0 && float64(c.queue[0].picture) <= c.sends; c.queue = c.queue[1:] {
			c.queue[0].arrive()
		}
		c.Tick(c.now)
	}
}

// wantTrue fails unless each track has frames from a picture on, and all of them lie where they were taken.
func (c *call) wantTrue(t *testing.T, from int) {
	t.Helper()
	for _, slot := range c.tracks {
		frames := c.frames[slot]
		if frames[len(frames)-1].picture < from {
			t.Fatalf("track %d has stopped", slot)
		}
		for _, f := range frames {
			if off := f.Position - start - media.Ticks(time.Duration(f.picture)*frameTime); f.picture >= from && abs(off) > lipSync {
				t.Fatalf("picture %d of track %d is %v from its place", f.picture, slot, off.Duration())
			}
		}
	}
}

var trackSets = [][]media.TrackID{{0, 1, 2, media.Audio}, {2, 1, 0}, {0, media.Audio}, {0}, {media.Audio}}

// Of the frames that an outage holds up, each track gets all, the first few, or none.
func TestFramesThatWereHeldUpKeepTheirPlaces(t *testing.T) {
	for name, uplink := range map[string]struct {
		least, most float64
		noReports   bool
	}{
		"a quick uplink":                {5, 100, false},
		"the same without reports":      {5, 100, true},
		"an uplink with little to give": {1.02, 1.5, false},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := *firstSeed; seed < *firstSeed+seedCount(); seed++ {
				t.Logf("seed %d", seed)
				random := rand.New(rand.NewPCG(seed, 5))
				c := newCall(t, random, trackSets[random.IntN(len(trackSets))]...)
				c.noReports = uplink.noReports
				c.run(4*time.Second + time.Duration(random.IntN(400))*frameTime)
				for range 1 + random.IntN(2) {
					from, length := c.next, 105+random.IntN(300)
					var kept [media.Tracks]int
					for slot := range kept {
						kept[slot] = []int{length, 1 + random.IntN(20), 0}[random.IntN(3)]
					}
					c.speed, c.makes = 0, func(slot media.TrackID, n int) bool { return n < from+kept[slot] || n >= from+length }
					c.run(time.Duration(length) * frameTime)
					c.speed = uplink.least + random.Float64()*(uplink.most-uplink.least)
					c.run(time.Duration(1+random.IntN(100)) * frameTime)
				}
				c.speed = 100
				c.run(8 * time.Second)
				c.wantTrue(t, 0)
				wantNoStepBack(t, [media.MaxLayers][]placed(c.frames[:media.MaxLayers]))
			}
		})
	}
}

func TestAQueueThatDrainsSlowlyIsKnownByTheReports(t *testing.T) {
	c := newCall(t, rand.New(rand.NewPCG(1, 1)), trackSets[0]...)
	c.run(5 * time.Second)
	c.speed = 0
	c.run(6 * time.Second)
	c.speed = 1.03
	if c.run(12 * time.Second); c.HeldUp(0) < 5*time.Second {
		t.Errorf("frames that are over 5 s old are said to have been held up for %v", c.HeldUp(0))
	}
	c.speed = 100
	c.run(3 * time.Second)
	c.wantTrue(t, 0)
}

func TestAClockThatStoodStillIsMovedOnOnceItHasRunSteadily(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+seedCount(); seed++ {
		t.Logf("seed %d", seed)
		random := rand.New(rand.NewPCG(seed, 6))
		c := newCall(t, random, trackSets[random.IntN(len(trackSets))]...)
		c.noReports = random.IntN(2) == 0
		c.run(4*time.Second + time.Duration(random.IntN(400))*frameTime)
		for range 2 {
			length := 105 + random.IntN(600)
			c.next, c.stood = c.next+length, c.stood+time.Duration(length)*frameTime
			back := c.next
			c.sends = float64(back)
			c.run(6 * time.Second)
			c.wantTrue(t, back+int(steadyFor.Duration()/frameTime)+2)
		}
		wantNoStepBack(t, [media.MaxLayers][]placed(c.frames[:media.MaxLayers]))
	}
}

// While the stream has a standby, its origin drops audio that comes before the video is back.
func TestAudioThatHasWaitedAfterAPauseDoesNotOvertakeItsVideo(t *testing.T) {
	c := newCall(t, rand.New(rand.NewPCG(1, 1)), 0, media.Audio)
	c.run(6 * time.Second)
	length := int(3 * time.Second / frameTime)
	c.next, c.stood = c.next+length, 3*time.Second
	back, pictures, packets := c.next, len(c.frames[0]), len(c.frames[media.Audio])
	c.sends, c.makes = float64(back), func(slot media.TrackID, n int) bool { return slot == media.Audio || n > back+1 }
	for len(c.frames[0]) == pictures {
		if len(c.frames[media.Audio]) > packets {
			t.Fatal("its audio is released while its video waits")
		}
		c.run(frameTime)
	}
}

// Both senders count frames for their timestamps.
func TestPausesOnAClearPathAreSkippedAtOnce(t *testing.T) {
	for name, sender := range map[string]struct {
		pausing  media.TrackID
		frames   int // between its pauses
		unproven int // how many frames it takes to show that its clock stops
	}{
		"a picture every 3 s": {0, 1, 1},
		"muted sound":         {media.Audio, 25, 0},
	} {
		t.Run(name, func(t *testing.T) {
			const pause = 150
			c := newCall(t, rand.New(rand.NewPCG(1, 1)), 0, media.Audio)
			c.run(5 * time.Second)
			from, all := c.next+pause+sender.unproven, c.makes
			for range 5 {
				c.makes = func(slot media.TrackID, _ int) bool { return slot != sender.pausing }
				c.run(pause * frameTime)
				c.bases[sender.pausing] -= map[media.TrackID]uint32{0: pause * 1800, media.Audio: pause * 960}[sender.pausing]
				c.makes = all
				c.run(time.Duration(sender.frames) * frameTime)
			}
			c.wantTrue(t, from)
		})
	}
}

// A browser takes a leap with no silence before it for frames that have come early, and stands still until they are due.
func TestAStoppedClockLeapsInTheSilenceAndNotAfterIt(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+seedCount(); seed++ {
		t.Logf("seed %d", seed)
		random := rand.New(rand.NewPCG(seed, 7))
		c := newCall(t, random, trackSets[random.IntN(len(trackSets))]...)
		c.noReports = random.IntN(2) == 0
		c.run(4*time.Second + time.Duration(random.IntN(400))*frameTime)
		for range 2 {
			length, made := 105+random.IntN(600), len(c.frames[c.tracks[0]])
			c.next, c.stood = c.next+length, c.stood+time.Duration(length)*frameTime
			c.sends = float64(c.next)
			c.run(2 * time.Second)
			if got := len(c.frames[c.tracks[0]]) - made; got != int(2*time.Second/frameTime) {
				t.Fatalf("%d frames have been passed on in the 2 s after the silence", got)
			}
			c.run(4 * time.Second)
		}
		c.wantTrue(t, 0)
	}
}

func TestFramesAfterASilenceWaitNoLongerThanTheyMust(t *testing.T) {
	for name, after := range map[string]struct {
		speed  float64
		within time.Duration
	}{
		"a backlog that drains quickly": {5, 200 * time.Millisecond},
		"one frame and no more":         {0, 2100 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCall(t, rand.New(rand.NewPCG(1, 1)), 0)
			c.noReports = true
			c.run(5 * time.Second)
			before := len(c.frames[0])
			c.speed = 0
			c.run(8 * time.Second)
			c.speed = 1
			c.run(frameTime)
			c.speed = after.speed
			if c.run(after.within); len(c.frames[0]) == before {
				t.Errorf("nothing has been passed on after %v", after.within)
			}
		})
	}
}

// The first frame of an outage comes, and then live ones, which end its wait.
func TestAFrameThatHasWaitedKeepsItsOwnAge(t *testing.T) {
	c := newCall(t, rand.New(rand.NewPCG(1, 1)), 0)
	c.run(5 * time.Second)
	first, emit := c.next, c.emit
	var age time.Duration
	c.emit = func(f *media.Frame) {
		if emit(f); int(f.Width) == first {
			age = c.HeldUp(0)
		}
	}
	c.speed, c.makes = 0, func(_ media.TrackID, n int) bool { return n == first || n >= first+350 }
	c.run(350 * frameTime)
	c.speed = 1000
	if c.run(time.Second); age < 350*frameTime {
		t.Errorf("a frame that is %v old is said to have been held up for %v", 350*frameTime, age)
	}
}

// After a stall, ffmpeg reads a file 5% faster than real time, and sends its frames in small bunches.
func TestAnEncoderThatHurriesALittleAfterAStallLeapsInTheSilence(t *testing.T) {
	c := newCall(t, rand.New(rand.NewPCG(1, 1)), 0, media.Audio)
	c.noReports = true
	c.run(5 * time.Second)
	back := c.next + 200
	c.next, c.stood, c.sends = back, 200*frameTime, float64(back)
	c.run(frameTime)
	c.stood -= 50 * time.Millisecond
	for range 140 {
		c.stood -= frameTime / 20
		c.run(frameTime)
	}
	for _, slot := range c.tracks {
		frames := c.frames[slot]
		if last := frames[len(frames)-1].picture; last != c.next-1 {
			t.Errorf("track %d has stopped at picture %d", slot, last)
		}
		for i, f := range frames[1:] {
			if step := f.Position - frames[i].Position; step > media.Second && f.picture != back {
				t.Errorf("track %d leaps by %v, %d pictures after the silence", slot, step.Duration(), f.picture-back)
			}
		}
	}
}

// If that frame went ahead, viewers would see the picture move once and then freeze again.
func TestAFrameThatAStallCutInTwoWaitsWithThoseAfterIt(t *testing.T) {
	for name, more := range map[string]bool{"more follow": true, "it is the last": false} {
		t.Run(name, func(t *testing.T) {
			c := newCall(t, rand.New(rand.NewPCG(1, 1)), 0)
			c.run(5 * time.Second)
			cut, before := c.next, len(c.frames[0])
			taken := time.Duration(cut) * frameTime
			c.next, c.stood, c.sends = cut+201, 200*frameTime, float64(cut+201)
			c.now, c.makes = mono.Start.Add(taken+c.stood), func(media.TrackID, int) bool { return more }
			c.Ended(c.now, 0, mono.Start.Add(taken))
			c.Add(c.now, &media.Frame{Width: uint16(cut)}, c.bases[0]+media.Ticks(taken).Timestamp(media.H264), mono.Start.Add(taken))
			for end := c.now.Add(longestWait); len(c.frames[0]) == before && c.now < end; {
				c.run(frameTime)
			}
			if got := len(c.frames[0]) - before; got == 0 || more && got == 1 {
				t.Errorf("the picture goes on with %d frames", got)
			}
		})
	}
}
