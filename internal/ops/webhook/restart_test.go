package webhook

import (
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/media"
)

// The stream may have begun again at another origin since the goodbye.
func TestAnOriginVouchesForAGoodbyeOnlyOnFreshWordOfTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		id, s := media.StreamID{Broadcast: "cup", Stream: "game"}, &Service{roundAt: time.Now(), ranAt: time.Now()}
		s.tracker.stream(id).Latest = Event{Type: Ended, Reason: Stopped, Airing: Airing{Stream: id}}
		want := func(when string, want bool) {
			if got, _ := s.hasStopped(t.Context(), id); got != want {
				t.Errorf("%s, the origin says %v", when, got)
			}
		}
		want("with only its disk", false)
		s.noteStanding(time.Now(), 0, 1, true)
		want("after a round", true)
		time.Sleep(2 * pauseThreshold)
		want("after a pause", false)
		s.noteStanding(time.Now(), 0, 1, false)
		want("when it is outvoted", false)
	})
}
