package timeline

import (
	"math/rand/v2"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
)

const (
	frameTime = 20 * time.Millisecond // of audio and video alike, so that every instant is on every track
	start     = 1000 * media.Second
	lipSync   = 50 * media.Second / 1000
)

// source is one track of a simulated sender.
type source struct {
	base         uint32
	delay        time.Duration
	reportEvery  int // frames; zero for never
	reportedLate time.Duration
	stopped      bool

	next      int // the instant to send next
	positions map[int]media.Position
	last      media.Position
}

// studio is a sender in virtual time. It checks that positions only rise.
type studio struct {
	*Timeline
	now      mono.Time
	random   *rand.Rand
	sources  [media.Tracks]source
	speed    float64       // of its clock against ours
	idle     time.Duration // how long its clock has stood still
	wallStep time.Duration
	instants map[*media.Frame]int
}

func newStudio(t *testing.T) *studio {
	s := &studio{now: mono.Start, random: rand.New(rand.NewPCG(1, 2)), speed: 1, instants: map[*media.Frame]int{}}
	for i := range s.sources {
		s.sources[i] = source{base: s.random.Uint32(), reportEvery: 50, positions: map[int]media.Position{}}
	}
	s.Timeline = New(func() media.Position { return start }, func(f *media.Frame) {
		k := &s.sources[f.Track]
		if f.Position <= k.last {
			t.Fatalf("track %d went from %d to %d", f.Track, k.last, f.Position)
		}
		k.last, k.positions[s.instants[f]] = f.Position, f.Position
		delete(s.instants, f)
	})
	return s
}

func (s *studio) run(d time.Duration) {
	for end := s.now.Add(d); s.now < end; s.now = s.now.Add(2 * time.Millisecond) {
		clock := time.Duration(float64(s.now.Sub(mono.Start)-s.idle) * s.speed)
		for i := range s.sources {
			jitter := time.Duration(s.random.IntN(20)) * time.Millisecond
			for k := &s.sources[i]; time.Duration(k.next)*frameTime+k.delay+jitter <= clock; k.next++ {
				s.send(media.TrackID(i), k)
			}
		}
		s.Tick(s.now)
	}
}

func (s *studio) send(slot media.TrackID, k *source) {
	if k.stopped {
		return
	}
	captured, c := time.Duration(k.next)*frameTime, media.H264
	if slot == media.Audio {
		c = media.Opus
	}
	timestamp := k.base + media.Ticks(captured).Timestamp(c)
	frame := &media.Frame{Track: slot}
	s.instants[frame] = k.next
	s.Add(s.now, frame, timestamp, s.now)
	if k.reportEvery > 0 && k.next%k.reportEvery == k.reportEvery/2 {
		wall := 3_900_000_000*time.Second + captured + s.idle + s.wallStep + k.reportedLate + time.Duration(s.random.IntN(1000))*time.Microsecond
		s.Report(s.now, slot, uint64(wall/time.Second)<<32|uint64(wall%time.Second)<<32/uint64(time.Second), timestamp)
	}
}

// wantAligned compares a track with layer 0, from an instant on.
func (s *studio) wantAligned(t *testing.T, slot media.TrackID, from int, within media.Position) {
	t.Helper()
	compared := 0
	for instant, position := range s.sources[slot].positions {
		if other, ok := s.sources[0].positions[instant]; ok && instant >= from {
			if compared++; abs(position-other) > within {
				t.Fatalf("instant %d: track %d is %v from layer 0", instant, slot, (position - other).Duration())
			}
		}
	}
	if compared < 50 {
		t.Fatalf("track %d shares only %d instants with layer 0", slot, compared)
	}
}

func (s *studio) wantAllAligned(t *testing.T, from int) {
	t.Helper()
	s.wantAligned(t, 1, from, media.SameInstant)
	s.wantAligned(t, 2, from, media.SameInstant)
	s.wantAligned(t, media.Audio, from, lipSync)
}

func (s *studio) wantLive(t *testing.T, slot media.TrackID) {
	t.Helper()
	if off := (s.sources[slot].last - start).Duration() - s.now.Sub(mono.Start); off.Abs() > 200*time.Millisecond {
		t.Fatalf("track %d is %v from real time", slot, off)
	}
}

func TestReportsAlignLateTracksAcrossTheWrap(t *testing.T) {
	s := newStudio(t)
	s.sources[0].delay, s.sources[1].delay, s.sources[2].delay = 200*time.Millisecond, 240*time.Millisecond, 500*time.Millisecond
	s.sources[1].base = uint32(1<<32 - 5*media.Second)
	s.run(30 * time.Second)
	s.wantAllAligned(t, 0)
	if _, held := s.sources[2].positions[0]; !held || s.sources[0].positions[0] != start || s.Guessed(2) {
		t.Error("a first frame is missing or misplaced")
	}
}

func TestLateReportsCorrectAGuess(t *testing.T) {
	for _, slow := range []bool{false, true} {
		s := newStudio(t)
		for i := range s.sources {
			if (i == int(media.Audio)) == slow {
				s.sources[i].delay = 200 * time.Millisecond
			}
		}
		s.sources[media.Audio].reportEvery = 250
		s.run(2 * time.Second)
		if !s.Guessed(media.Audio) {
			t.Error("the audio was not placed by arrival meanwhile")
		}
		s.run(8 * time.Second)
		s.wantAllAligned(t, 200)
	}
}

func TestAReportThatWasStampedLateMisplacesNoLayer(t *testing.T) {
	// The smaller error is under half a frame, and must never show. The other lasts until good reports outweigh it.
	for late, from := range map[time.Duration]int{8 * time.Millisecond: 0, 25 * time.Millisecond: 200} {
		s := newStudio(t)
		s.sources[1].reportedLate = late
		s.run(time.Second)
		s.sources[1].reportedLate = 0
		s.run(6 * time.Second)
		s.wantAligned(t, 1, from, media.SameInstant)
	}
}

func TestWithoutReportsTracksAreAlignedByArrival(t *testing.T) {
	s := newStudio(t)
	for i := range s.sources {
		s.sources[i].reportEvery = 0
	}
	s.run(5 * time.Second)
	s.wantAligned(t, 1, 0, driftTolerance)
	s.wantAligned(t, media.Audio, 0, driftTolerance)
}

func TestLayersOnOneClockNeedNoReports(t *testing.T) {
	s := newStudio(t)
	for i := range media.VideoTracks {
		s.sources[i].base, s.sources[i].reportEvery, s.sources[i].delay = 0, 0, time.Duration(i%media.MaxLayers)*150*time.Millisecond
	}
	s.run(1400 * time.Millisecond)
	s.wantAligned(t, 1, 0, 0)
	s.wantAligned(t, 2, 0, 0)
}

func TestTimestampJumps(t *testing.T) {
	for _, by := range []int64{3 * 90_000, -90_000, 1 << 31, -3600 * 90_000} {
		for _, jumping := range [][]int{{0}, {1}, {3}, {0, 1, 2, 3}} {
			s := newStudio(t)
			s.run(5 * time.Second)
			for _, i := range jumping {
				s.sources[i].base += uint32(by)
			}
			s.run(10 * time.Second)
			s.wantAllAligned(t, 400)
			s.wantLive(t, 0)
		}
	}
}

func TestEightHourPause(t *testing.T) {
	const pause = 8 * time.Hour
	for _, clockRuns := range []bool{true, false} {
		s := newStudio(t)
		s.sources[2].delay = 300 * time.Millisecond
		s.run(5 * time.Second)
		if s.now = s.now.Add(pause); clockRuns {
			for i := range s.sources {
				s.sources[i].next += int(pause / frameTime)
			}
		} else {
			s.idle = pause
		}
		s.run(10 * time.Second)
		s.wantAllAligned(t, s.sources[0].next-400)
		s.wantLive(t, 0)
	}
}

func TestDriftingClockIsSlewed(t *testing.T) {
	testkit.Slow(t)
	for _, speed := range []float64{1.0003, 0.9997} {
		s := newStudio(t)
		s.speed, s.sources[2].delay = speed, 300*time.Millisecond
		s.run(20 * time.Minute)
		s.wantLive(t, 0)
		s.wantAllAligned(t, 0)
		uneven := 0
		for instant, position := range s.sources[media.Audio].positions {
			if before, ok := s.sources[media.Audio].positions[instant-1]; ok && position-before != media.Ticks(frameTime) {
				uneven++
			}
		}
		if uneven > 40 {
			t.Errorf("%d audio packets are unevenly spaced", uneven)
		}
	}
}

func TestWallClockStepMovesNothing(t *testing.T) {
	s := newStudio(t)
	s.sources[media.Audio].reportEvery = 250
	s.run(4 * time.Second)
	s.wallStep = -3 * time.Minute
	s.run(10 * time.Second)
	s.wantAllAligned(t, 150)
}

func TestAnotherLayerLeadsWhenTheFirstStops(t *testing.T) {
	s := newStudio(t)
	s.sources[1].delay, s.sources[2].delay, s.sources[media.Audio].delay = 50*time.Millisecond, 80*time.Millisecond, 50*time.Millisecond
	s.run(3 * time.Second)
	s.sources[0].stopped = true
	s.run(20 * time.Second)
	s.wantLive(t, 1)
	s.sources[0].stopped = false
	s.run(5 * time.Second)
	s.wantAllAligned(t, 0)
}

func TestBFramesRiseAndKeepPace(t *testing.T) {
	var last media.Position
	line := New(func() media.Position { return start }, func(f *media.Frame) {
		if !f.Position.After(last) {
			t.Fatalf("from %d to %d", last, f.Position)
		}
		last = f.Position
	})
	const frames = 3600
	for i := range frames {
		now, shown := mono.Start.Add(time.Duration(i)*time.Second/60), i+[]int{3, -1, -1, -1}[i%4]
		line.Add(now, new(media.Frame), uint32(shown*1500), now)
	}
	if off := last - start - frames*1500; abs(off) > paceTolerance {
		t.Errorf("%v from real time", off.Duration())
	}
}

// The second layer leaves 120 ms late. Whatever its reports say, two layers' positions
// for one picture must differ by no more than the frames admit, and by nothing if they are right.
func TestFramesSayHowFarLayersMayBeOutOfStep(t *testing.T) {
	for name, c := range map[string]struct {
		reports  bool
		reported time.Duration
		most     media.Position
	}{
		"right reports": {true, 0, 0},
		"no reports":    {false, 0, guessedSkew},
		"late reports":  {true, 100 * time.Millisecond, 110 * media.Second / 1000},
		"early reports": {true, -100 * time.Millisecond, 110 * media.Second / 1000},
	} {
		var frames [2][]*media.Frame
		line := New(func() media.Position { return start }, func(f *media.Frame) { frames[f.Track] = append(frames[f.Track], f) })
		for step := range 300 {
			now := mono.Start.Add(time.Duration(step) * frameTime)
			for layer, n := range []int{step, step - 6} {
				captured := time.Duration(n) * frameTime
				timestamp := uint32(layer<<30) + uint32(media.Ticks(captured))
				if n < 0 {
					continue
				}
				if wall := time.Hour + captured + time.Duration(layer)*c.reported; c.reports {
					line.Report(now, media.TrackID(layer), uint64(wall.Seconds()*(1<<32)), timestamp)
				}
				line.Add(now, &media.Frame{Track: media.TrackID(layer), Key: n%100 == 0}, timestamp, now)
			}
		}
		for n, f := range frames[1] {
			if apart := abs(f.Position - frames[0][n].Position); apart > f.Skew+media.SameInstant || f.Skew > c.most {
				t.Fatalf("%s: picture %d lies %d apart, with a skew of %d", name, n, apart, f.Skew)
			}
		}
	}
}
