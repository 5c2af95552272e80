package cache

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
)

// taking is a path on which anything takes d.
func taking(d time.Duration) func(int) time.Duration { return func(int) time.Duration { return d } }

func TestOnlyAViewerThatHadCaughtUpGivesUpAStaleGroup(t *testing.T) {
	s := newShow(t, aligned(200)...)
	kept, joiner := s.join(nil), s.join(nil)
	s.run(10, kept)
	s.run(int(maxLag.Duration()/frameTime) + 2)
	s.run(1, joiner)
	kept.SkipStale(s.now, taking(100*time.Millisecond))
	joiner.SkipStale(s.now, taking(100*time.Millisecond))
	s.run(80, kept, joiner)
	if joiner.requireLive(0); len(kept.frames) != 10 || len(joiner.frames) != s.frame {
		t.Errorf("of %d frames, one that was kept waiting got %d, and a joiner %d", s.frame, len(kept.frames), len(joiner.frames))
	}
	s.run(100, kept)
	kept.requireLive(0)
}

func TestAStaleGroupIsKeptIfTheNextIsFarOff(t *testing.T) {
	s := newShow(t, aligned(1000)...)
	w := s.join(nil)
	s.run(1010, w)
	s.run(int(maxLag.Duration()/frameTime) + 2)
	w.SkipStale(s.now, taking(100*time.Millisecond))
	if s.run(80, w); len(w.frames) != s.frame {
		t.Errorf("it got %d of %d frames", len(w.frames), s.frame)
	}
}

func TestAJoinerThatIsHeldUpKeepsItsGroup(t *testing.T) {
	s := newShow(t, aligned(1000)...)
	s.run(150)
	w := s.join(nil)
	s.run(1, w)
	s.run(2 * int(maxLag.Duration()/frameTime))
	for range 200 {
		w.SkipStale(s.now, taking(100*time.Millisecond))
		s.run(1, w)
	}
	if len(w.frames) != s.frame {
		t.Errorf("it got %d of %d frames", len(w.frames), s.frame)
	}
}

func TestAViewerThatSkipsIsNotSentAnotherLayersStaleKeyframe(t *testing.T) {
	s := newShow(t, &layerPlan{slot: 0, period: 100, at: 12}, &layerPlan{slot: 1, period: 100})
	s.run(101)
	w := s.join(nil)
	w.aim(1)
	s.run(9, w)
	s.run(int(maxLag.Duration()/frameTime) + 10)
	had := len(w.frames)
	w.SkipStale(s.now, taking(100*time.Millisecond))
	if s.run(1, w); len(w.frames) != had {
		t.Errorf("at frame %d it was sent frame %d", s.frame, instant(w.frames[had]))
	}
	s.run(60, w)
	w.requireLive(1)
}

func TestAKeyframeOnTheHeelsOfAnotherGoesStaleLikeAnyFrame(t *testing.T) {
	s := newShow(t, &layerPlan{period: 100})
	w := s.join(nil)
	s.run(105, w)
	s.layers[0].at = 10
	s.run(50, w)
	if first, second := w.frames[100], w.frames[110]; !second.Key || w.Stale(s.now, first, 0) || !w.Stale(s.now, second, 0) {
		t.Errorf("of two keyframes 0.2 s apart, stale are the first: %v, the second: %v", w.Stale(s.now, first, 0), w.Stale(s.now, second, 0))
	}
}

func TestAViewerThatSkipsKeepsItsOwnLayersKeyframeHoweverLate(t *testing.T) {
	s := newShow(t, aligned(100)...)
	w := s.join(nil)
	s.run(95, w)
	s.run(int(maxLag.Duration()/frameTime) + 10)
	w.SkipStale(s.now, taking(100*time.Millisecond))
	if s.run(1, w); instant(w.last()) < 100 {
		t.Errorf("at frame %d it stands at frame %d", s.frame, instant(w.last()))
	}
}

// at returns a path of so many bytes a second.
func at(rate int) func(int) time.Duration {
	return func(bytes int) time.Duration { return time.Duration(bytes) * time.Second / time.Duration(rate) }
}

func TestABacklogIsLeftForAKeyframeOnlyOnASlowPath(t *testing.T) {
	s := newShow(t, &layerPlan{period: 100})
	slow, quick := s.join(nil), s.join(nil)
	s.run(85, slow, quick)
	s.run(16)
	slow.SkipStale(s.now, at(2500))
	quick.SkipStale(s.now, at(1e6))
	if s.run(20, slow, quick); len(quick.frames) != s.frame || instant(slow.frames[85]) != 100 {
		t.Errorf("of %d frames the quick one got %d, and the slow one went on with frame %d", s.frame, len(quick.frames), instant(slow.frames[85]))
	}
}

func TestAViewerThatSkipsWaitsForItsOwnLayerAndAsksOnlyAfterAUsualGroup(t *testing.T) {
	s := newShow(t, &layerPlan{slot: 0, period: 150}, &layerPlan{slot: 1, period: 150, at: 60})
	s.run(1)
	w := s.join(nil)
	w.aim(0)
	s.run(10, w)
	s.run(2)
	w.SkipStale(s.now, taking(time.Second))
	if s.run(80, w); len(w.frames) != 11 || w.KeyframeRequest(s.now) != nil {
		t.Errorf("it has %d frames, and requests a keyframe: %v", len(w.frames), w.KeyframeRequest(s.now) != nil)
	}
	if s.run(20, w); w.KeyframeRequest(s.now) != w.Target() {
		t.Error("it has made no request after 2.2 s")
	}
	s.run(50, w)
	w.requireLive(0)
}

func TestOneLongGroupIsNotTakenForThePeriod(t *testing.T) {
	s := newShow(t, &layerPlan{period: 100})
	w := s.join(nil)
	s.run(101, w)
	s.layers[0].period = 600
	s.run(510, w)
	s.run(2)
	w.SkipStale(s.now, taking(time.Second))
	if s.run(10, w); len(w.frames) != 611 {
		t.Errorf("it went on to frame %d", instant(w.last()))
	}
}

func TestTheLastFrameOfAPictureThatRestsIsSentHoweverLate(t *testing.T) {
	s := newShow(t, &layerPlan{period: 100})
	w := s.join(nil)
	s.run(10, w)
	s.run(1)
	s.now = s.now.Add(2 * time.Second)
	w.SkipStale(s.now, taking(0))
	w.look()
	w.requireLive(0)
}

func TestAViewerThatSkipsAsThePictureComesToRestRequestsAKeyframe(t *testing.T) {
	s := newShow(t, &layerPlan{period: 1 << 30})
	w := s.join(nil)
	s.run(10, w)
	w.aim(0)
	s.run(2)
	s.now = s.now.Add(3 * time.Second)
	if w.SkipStale(s.now, taking(0)); w.KeyframeRequest(s.now) != w.Target() {
		t.Error("it would never see the picture that the sender rests on")
	}
}

func TestTheCachedGroupIsRepairedAfterAJoinerHasLeaptFromIt(t *testing.T) {
	s := newShow(t, &layerPlan{period: 100})
	s.run(90)
	w := s.join(nil)
	s.run(30, w)
	if w.requireLive(0); w.Stale(s.now, w.frames[1], 0) {
		t.Error("a hole in it would hold up the keyframe behind it")
	}
}

// lowered returns a viewer of layer 1 that has just been aimed at layer 0, and is 0.8 s late.
func (s *show) lowered(frames int) *watcher {
	s.run(1)
	w := s.join(nil)
	w.aim(1)
	s.run(frames, w)
	s.run(40)
	w.aim(0)
	w.SkipStale(s.now, taking(100*time.Millisecond))
	return w
}

func TestALoweredViewerPlaysOnIfNoKeyframeIsInSight(t *testing.T) {
	for frames := 1010; frames < 1350; frames += 20 {
		s := newShow(t, aligned(500)...)
		w := s.lowered(frames)
		if s.run(30, w); len(w.frames) != s.frame || w.KeyframeRequest(s.now) != w.Target() {
			t.Errorf("it got %d of %d frames, and requests a keyframe: %v", len(w.frames), s.frame, w.KeyframeRequest(s.now) != nil)
		}
		s.run(500, w)
		w.requireLive(0)
	}
}

func TestALoweredViewerWaitsForASenderThatHasJustAnsweredButNotForEver(t *testing.T) {
	s := newShow(t, aligned(500)...)
	s.run(1001)
	for _, layer := range s.layers {
		layer.at = 200
	}
	w := s.lowered(210)
	had := len(w.frames)
	play := func(frames int) {
		for range frames {
			w.SkipStale(s.now, taking(100*time.Millisecond))
			s.run(1, w)
		}
	}
	if play(120); len(w.frames) != had {
		t.Errorf("it was sent %d late frames while an answer could still come", len(w.frames)-had)
	}
	play(100)
	w.requireLive(1)
}

func TestLatenessCountsFromTheSender(t *testing.T) {
	for held, want := range map[time.Duration]bool{0: false, 500 * time.Millisecond: true} {
		var store Store
		id, now := media.StreamID{Stream: "game"}, mono.Start
		store.Begin(id)
		c := NewCursor(now, &store, id, nil)
		var frames []*media.Frame
		for n := range 50 {
			// From frame 42 on, the sender's uplink holds each up.
			if now = mono.Start.Add(time.Duration(n) * 100 * time.Millisecond); n >= 42 {
				now = now.Add(held)
			}
			frames = append(frames, &media.Frame{Key: n%20 == 0, Position: 1 + media.Position(n)*media.Second/10})
			store.Frame(now, id, frames[n])
			c.Follow()
			c.Next(now)
		}
		if got := c.Stale(now, frames[45], 0); got != want {
			t.Errorf("a frame 0.4 s before the newest, which was held for %v, is stale: %v", held, got)
		}
	}
}

func TestAQueueThatBuildsOnTheUplinkIsNoSlowEncoder(t *testing.T) {
	const step, most = 50 * time.Millisecond, 500 * time.Millisecond
	for start := 3 * time.Second; start < 3500*time.Millisecond; start += step {
		var track Track
		for at := time.Duration(0); at < 6*time.Second; at += step {
			queued := min(max(at-start, 0), most)
			now := mono.Start.Add(at + queued)
			track.add(now, &media.Frame{Position: 1 + media.Ticks(at)}, nil)
			if late := track.lateness(now, track.newest.Load().Position); late < queued-time.Millisecond {
				t.Fatalf("a frame that had queued for %v seems %v late", queued, late)
			}
		}
	}
}

func TestAFrameThatWasHeldUpAboveMayWaitLessAtTheEdge(t *testing.T) {
	const step = 100 * time.Millisecond
	for _, c := range []struct {
		above, own time.Duration
		skips      bool
	}{{0, 7 * step, false}, {4 * step, 7 * step, true}, {4 * step, 4 * step, false}, {9 * step, 3 * step, false}} {
		var store Store
		id, now := media.StreamID{Stream: "game"}, mono.Start
		store.Begin(id)
		cursor := NewCursor(now, &store, id, nil)
		for n := range 47 {
			if now = mono.Start.Add(time.Duration(n) * step); n >= 45 {
				now = mono.Start.Add(45*step + c.above + time.Duration(n-45)*time.Millisecond)
			}
			store.Frame(now, id, &media.Frame{Key: n%20 == 0, Position: 1 + media.Position(n)*media.Second/10})
			if cursor.Follow(); n < 45 {
				cursor.Next(now)
			}
		}
		cursor.SkipStale(now, func(int) time.Duration { return c.own - time.Millisecond })
		if f, _ := cursor.Next(now); (f == nil) != c.skips {
			t.Errorf("after %v above and with %v to go, it is sent: %v", c.above, c.own, f != nil)
		}
	}
}

func TestAViewerThatOnlyLeapsGivesUpNothingBeforeAKeyframe(t *testing.T) {
	s := newShow(t, aligned(200)...)
	w := s.join(nil)
	s.run(10, w)
	s.run(int(time.Second / frameTime))
	w.LeapIfLate(s.now)
	if s.run(80, w); len(w.frames) != s.frame {
		t.Fatalf("it got %d of %d frames", len(w.frames), s.frame)
	}
	s.run(190-s.frame, w)
	s.run(int(500 * time.Millisecond / frameTime))
	w.LeapIfLate(s.now)
	if s.run(80, w); len(w.frames) != s.frame-10 {
		t.Errorf("it got %d of %d frames, and should have left out the 10 before the keyframe", len(w.frames), s.frame)
	}
}

func TestALoweredViewerKeepsTheKeyframeThatLowersItHoweverLate(t *testing.T) {
	s := newShow(t, &layerPlan{slot: 0, period: 100, at: 12}, &layerPlan{slot: 1, period: 100})
	s.run(101)
	w := s.join(nil)
	w.aim(1)
	s.run(9, w)
	w.aim(0)
	s.run(int(maxLag.Duration()/frameTime) + 10)
	had := len(w.frames)
	w.SkipStale(s.now, taking(100*time.Millisecond))
	if s.run(1, w); len(w.frames) == had || !w.frames[had].Key || w.frames[had].Track != 0 {
		t.Errorf("it was sent %d frames, which do not begin with the lower layer's keyframe", len(w.frames)-had)
	}
}
