package cache

import (
	"testing"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
)

// Firefox sets its clock by the stamps. See journal/bugs/flat-stamps-freeze-firefox.md.
func TestAJoinersStampsKeepPaceAfterItsSenderHasStopped(t *testing.T) {
	if testkit.ExpectFailure(t, `\d+ frames are stamped within 10 ms`) {
		return
	}
	s := newShow(t, &layerPlan{period: 250})
	s.run(200)
	w := s.join(nil)
	w.aim(0)
	s.run(10, w)
	sent, stamp := len(w.frames), w.stamp
	for range 60 {
		s.now = s.now.Add(frameTime)
		w.look()
	}
	if frames := len(w.frames) - sent; frames < 100 {
		testkit.Unexpected(t, "only %d frames were sent", frames)
	} else if w.stamp-stamp < media.Second/100 {
		t.Errorf("%d frames are stamped within 10 ms", frames)
	}
}
