package node

import (
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/edge/cache"
	"spillway.example/spillway/internal/media"
)

// firstFrames has the streams that have begun, and when each gets its first frame.
type firstFrames map[string]time.Time

func (f firstFrames) Publication(id media.StreamID) *cache.Publication {
	if _, begun := f[id.Stream]; !begun {
		return nil
	}
	return new(cache.Publication)
}

func (f firstFrames) Live(id media.StreamID) *cache.Publication {
	if time.Now().Before(f[id.Stream]) {
		return nil
	}
	return f.Publication(id)
}

func TestAnOfferWaitsOnlyForAFirstFrameThatIsOnItsWay(t *testing.T) {
	const soon = 30 * time.Millisecond
	for asked, want := range map[[2]string]time.Duration{{"new", "absent"}: soon, {"stuck"}: firstFrameWait, {"new", "playing"}: 0, {"absent"}: 0} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			awaitFirstFrame(firstFrames{"playing": began, "new": began.Add(soon), "stuck": began.Add(time.Hour)}, []media.StreamID{{Stream: asked[0]}, {Stream: asked[1]}})
			if waited := time.Since(began); waited != want {
				t.Errorf("an offer for %q waits %v, not %v", asked, waited, want)
			}
		})
	}
}
