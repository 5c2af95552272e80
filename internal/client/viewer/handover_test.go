package viewer

import (
	"fmt"
	"testing"
	"time"

	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/media"
)

const (
	lastBeforePause, firstAfterPause = 2*group - 8, 2 * group
	pause                            = (firstAfterPause - lastBeforePause) * frameTime
)

const firstName, otherName = 11, 13

// watchNamed lets the viewer play a named publication for a while.
func (w *world) watchNamed() *edge {
	w.run(time.Millisecond)
	w.edges[0].publication = firstName
	w.run(1199 * time.Millisecond)
	return w.edges[0]
}

// drainOverAPause drains an edge whose stream then pauses, and goes on at the next edge with a keyframe of the given publication.
func drainOverAPause(t *testing.T, next media.PublicationName) (gap time.Duration, offers int) {
	inWorld(t, func(w *world) {
		old := w.watchNamed()
		old.drainAfter = lastBeforePause
		w.door = func(string) (*dial.Grant, error) {
			grant := w.grant()
			e := w.edges[len(w.edges)-1]
			e.from, e.publication = firstAfterPause, next
			return grant, nil
		}
		w.run(time.Duration(lastBeforePause+1-w.live()) * frameTime)
		old.late = group // it has nothing more before the keyframe, at which it stops
		w.run(2 * time.Second)
		gap, offers = w.longestGap(), len(w.requests)
		if ticket := w.requests[offers-1].Query().Get("ticket"); ticket != "from-edge-0" {
			w.t.Errorf("the last offer had the ticket %s, and not the drained edge's", ticket)
		}
	})
	return gap, offers
}

func TestASendersPauseDuringADrainCostsOnlyThePause(t *testing.T) {
	if gap, offers := drainOverAPause(t, firstName); gap > pause || offers != 2 {
		t.Errorf("the video froze for %v over a pause of %v, after %d offers", gap, pause, offers)
	}
}

func TestATakeoverDuringADrainCostsItsPauseAndOneJoin(t *testing.T) {
	const join = 10 * oneWay
	if gap, offers := drainOverAPause(t, otherName); gap > pause+join || offers != 3 {
		t.Errorf("the video froze for %v over a pause of %v, after %d offers", gap, pause, offers)
	}
}

func TestADrainToALateSideOfASplitRepeatsNothing(t *testing.T) {
	for _, late := range []int{10, group * 3 / 4, 2 * group, 4 * group} {
		drainToALateSide(t, late, false)
	}
}

func TestADrainAcrossASplitRepeatsNothingThoughTheFirstEdgeThereFails(t *testing.T) {
	drainToALateSide(t, 10, true)
}

// drainToALateSide has the old edge play on. The others start at their first keyframe after the frame that the offer names.
func drainToALateSide(t *testing.T, late int, firstFails bool) {
	const ahead = 1000 // frames, by which that side's timeline leads
	inWorld(t, func(w *world) {
		old := w.watchNamed()
		old.drainAfter, old.oneGroup = lastBeforePause, true
		w.door = func(string) (*dial.Grant, error) {
			seen := w.requests[len(w.requests)-1].Query().Get("seen")
			last := w.frames[len(w.frames)-1]
			timestamp, age := last.number*frameTicks, fmt.Sprint(w.now.Sub(last.at).Milliseconds())
			if w.viewer.current != nil {
				age = "playing"
			}
			if seen != fmt.Sprintf("%d:%d:%s", firstName, timestamp, age) {
				w.t.Errorf("seen=%s after %+v", seen, last)
			}
			grant := w.grant()
			e := w.edges[len(w.edges)-1]
			e.late, e.ahead, e.publication, e.dead = late, ahead*frameTicks, otherName, firstFails && len(w.edges) == 2
			e.from, e.exactly = (timestamp/frameTicks/group+1)*group, true
			return grant, nil
		}
		w.run(14 * time.Second)
		for i, f := range w.frames[1:] {
			if last := w.frames[i].number % ahead; f.number%ahead <= last {
				w.t.Errorf("picture %d came after picture %d", f.number%ahead, last)
			}
		}
		if gap := w.longestGap(); gap > time.Duration(late+group)*frameTime+time.Second/2 || w.frames[len(w.frames)-1].number < ahead {
			w.t.Errorf("the video froze for %v, for a side that trails by %d frames", gap, late)
		}
	})
}

func TestFramesKeepTheirNamesWhenPacketsAreReordered(t *testing.T) {
	var n names
	n.note(3, 100) // the next publication's keyframe overtakes a repair
	n.note(1, 1<<32-50)
	n.note(3, 200)
	for _, frame := range []namedFrom{{1, 1<<32 - 50}, {1, 10}, {3, 100}, {3, 150}} {
		if got := n.at(frame.from); got != frame.name {
			t.Errorf("the frame at %d is named %d, want %d", frame.from, got, frame.name)
		}
	}
}

func TestAMoverResumesAfterTheLaterOfItsPictureAndItsSound(t *testing.T) {
	inWorld(t, func(w *world) {
		w.run(1200 * time.Millisecond)
		v := w.viewer
		picture := v.cursors[0].timestamp
		for _, lead := range []int32{-5 * frameTicks, 5 * frameTicks} {
			v.listening[0] = cursor{picture + uint32(lead), true}
			if got := int32(v.resumeAfter(w.now.Add(time.Minute))[0].timestamp - picture); got != max(lead, 0) {
				t.Errorf("with its sound %d ticks ahead, it resumes %d past its last picture", lead, got)
			}
		}
	})
}

func TestAnOfferDoesNotAskAgainForAKeyframeThatWasDiscarded(t *testing.T) {
	inWorld(t, func(w *world) {
		w.watchNamed().drainAfter = lastBeforePause
		w.door = func(string) (*dial.Grant, error) {
			if len(w.edges) > 1 {
				return nil, nil
			}
			grant := w.grant()
			w.edges[1].from, w.edges[1].publication = firstAfterPause, otherName
			return grant, nil
		}
		w.run(time.Second)
		if after := w.requests[2].Query().Get("after"); after != fmt.Sprint(firstAfterPause*frameTicks) {
			w.t.Errorf("after=%s, though the keyframe at %d had come", after, firstAfterPause*frameTicks)
		}
	})
}
