package viewer

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/pion/rtcp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/rtc/sdp"
)

const (
	lastBeforePause, firstAfterPause = 2*group - 8, 2 * group
	pause                            = (firstAfterPause - lastBeforePause) * frameTime
)

// drainOverAPause drains an edge whose stream then pauses for less than sideLag, and goes on at the next edge with a
// keyframe, on ticks of the given parity. The old edge names a keyframe, if any, that long after the next edge has sent its own.
// It returns the longest gap.
func drainOverAPause(t *testing.T, parity int, named uint32, late time.Duration) (gap time.Duration) {
	inWorld(t, func(w *world) {
		w.run(1200 * time.Millisecond)
		old := w.edges[0]
		old.drainAfter = lastBeforePause
		w.door = func(string) (*dial.Grant, error) {
			grant := w.grant()
			w.edges[1].from, w.edges[1].parity = firstAfterPause, parity
			return grant, nil
		}
		w.run(time.Duration(lastBeforePause+1-w.live()) * frameTime)
		old.late = group // it has nothing more before the keyframe, at which it stops
		if named != 0 {
			w.at(w.now.Add(time.Duration(firstAfterPause-w.live())*frameTime+late), func(mono.Time) {
				notice, _ := rtcp.ApplicationDefined{SSRC: 7, Name: sdp.NextKeyframe, Data: binary.BigEndian.AppendUint32(nil, named)}.Marshal()
				sealed, _ := old.keys.SealRTCP(notice)
				old.toViewer(sealed)
			})
		}
		w.run(2 * time.Second)
		gap = w.longestGap()
	})
	return gap
}

func TestASendersPauseDuringADrainCostsOnlyThePause(t *testing.T) {
	if gap := drainOverAPause(t, 0, 0, 0); gap > pause {
		t.Errorf("the picture stood for %v over a pause of %v", gap, pause)
	}
}

// A change of sender changes the parity of the ticks, as crossing a split does.
func TestATakeoverDuringADrainCostsOnlyItsPause(t *testing.T) {
	for _, late := range []time.Duration{-frameTime, 5 * frameTime} {
		if gap := drainOverAPause(t, 1, firstAfterPause*frameTicks+1, late); gap > pause+max(late, 0) {
			t.Errorf("the picture stood for %v over a pause of %v, with the old edge's word %v late", gap, pause, late)
		}
	}
}

func TestAKeyframeOnOtherTicksIsSkippedUnlessTheOldEdgeNamesThatOne(t *testing.T) {
	for _, named := range []uint32{0, firstAfterPause*frameTicks + 3} {
		if gap := drainOverAPause(t, 1, named, -frameTime); gap < pause+group*frameTime {
			t.Errorf("with %d named, the group was shown: the longest gap was %v", named, gap)
		}
	}
}

func TestADrainToASideThatTrailsByOverHalfASecondRepeatsNothing(t *testing.T) {
	for _, late := range []int{group * 3 / 4, 2 * group, 4 * group} {
		drainToASideThatTrails(t, late, 0)
	}
}

func TestADrainToASideThatTrailsWithOtherBytesRepeatsNothing(t *testing.T) {
	if !testkit.ExpectFailure(t, `picture \d+ came after picture \d+`) {
		drainToASideThatTrails(t, 2*group, 1)
	}
}

func drainToASideThatTrails(t *testing.T, late int, encoder byte) {
	const ahead = 1000 // frames, by which that side's timeline leads
	inWorld(t, func(w *world) {
		w.run(1200 * time.Millisecond)
		w.edges[0].drainAfter = lastBeforePause
		w.door = func(string) (*dial.Grant, error) {
			grant := w.grant()
			w.edges[1].late, w.edges[1].parity, w.edges[1].encoder = late, ahead*frameTicks+1, encoder
			return grant, nil
		}
		w.run(8 * time.Second)
		for i, f := range w.frames[1:] {
			if last := w.frames[i].number % ahead; f.number%ahead <= last {
				w.t.Errorf("picture %d came after picture %d", f.number%ahead, last)
			}
		}
		if gap := w.longestGap(); gap > time.Duration(late+group)*frameTime+sideLag {
			w.t.Errorf("the picture stood for %v, for a side that trails by %d frames", gap, late)
		}
	})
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

// The viewer has had one keyframe of the slide, and a standby takes over as it leaves its edge.
func TestASlideThatLooksLikeASideThatTrailsLosesOneGroupAtMost(t *testing.T) {
	const groupTime = group * frameTime
	for name, c := range map[string]struct {
		leave func(*edge)
		limit time.Duration
	}{
		"death": {func(e *edge) { e.dead = true }, 2 * groupTime},
		"drain": {func(e *edge) { e.drainAfter = lastBeforePause }, 2*groupTime + sideLag},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.run(500 * time.Millisecond)
				w.edges[0].still = true
				w.run(700 * time.Millisecond)
				c.leave(w.edges[0])
				w.door = func(string) (*dial.Grant, error) {
					grant := w.grant()
					next := w.edges[len(w.edges)-1]
					next.still, next.parity = true, 1
					return grant, nil
				}
				w.run(9 * time.Second)
				if gap := w.longestGap(); gap > c.limit {
					w.t.Errorf("the slide stood for %v", gap)
				}
			})
		})
	}
}
