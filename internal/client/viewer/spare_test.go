package viewer

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media/assemble"
)

func TestADrainingSuccessorIsKeptOnlyForAPictureThatItShows(t *testing.T) {
	drained := mono.Start.Add(time.Second)
	last := drained.Add(time.Second)
	old, next := &session{}, &session{handOverAt: drained}
	for line := range 3 {
		old.tracks = append(old.tracks, receiveTrack{line: line, audio: line == 2, shown: true, assembler: new(assemble.Assembler), progressed: last})
		next.tracks = append(next.tracks, receiveTrack{line: line, audio: line == 2, shown: line == 2})
	}
	v := &Viewer{current: old, successor: next}
	if s, at := v.spare(); s != next || at != drained {
		t.Errorf("a successor with sound alone is spare: %v, at %v", s == next, at)
	}
	next.tracks[0].shown = true
	if s, at := v.spare(); s != old || at != last.Add(overtakeWait) {
		t.Errorf("the old session, which alone brings one picture, is spare: %v, at %v", s == old, at)
	}
	next.handOverAt = mono.Never
	if _, at := v.spare(); at != mono.Never {
		t.Errorf("a session is spare at %v, although the successor does not drain", at)
	}
}

func TestANewSessionsSoundDoesNotPassAPictureThatTheOldOneBrings(t *testing.T) {
	now := mono.Start.Add(time.Minute)
	v := &Viewer{}
	for _, s := range []**session{&v.current, &v.successor} {
		*s = &session{viewer: v, tracks: make([]receiveTrack, 2)}
	}
	sound := &v.successor.tracks[1]
	sound.session, sound.clock.known = v.successor, true
	v.current.tracks[0].heard = now.Add(-100 * time.Millisecond)
	if sound.heardAlone(now, 48_000).set {
		t.Error("a third edge would be asked to start after the keyframe at which the first stops")
	}
	if !sound.heardAlone(now.Add(time.Second), 96_000).set {
		t.Error("once no session brings a picture, the sound does not say where to resume")
	}
}
