package sender

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
)

func TestTheFreezesThatAnEdgeCountsAreAboutThoseOfItsViewers(t *testing.T) {
	testkit.Slow(t)
	for _, name := range []string{"snug", "mobile", "far-lossy", "uplink"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var counted, had int
			var countedFor, hadFor time.Duration
			for seed := range uint64(16) {
				r := populations[name](seed).play(seed, nil)
				quality, playback := r.v.quality.load(), &r.screens[0].playback
				counted, countedFor = counted+int(quality.Freezes), countedFor+quality.FrozenTime
				had, hadFor = had+playback.freezes, hadFor+playback.inFreezes
			}
			near := func(got, want float64) bool { return got >= want*0.6 && got <= want*1.5 }
			if !near(float64(counted), float64(had)) || !near(countedFor.Seconds(), hadFor.Seconds()) {
				t.Errorf("it counts %d freezes of %v, and its viewers had %d of %v", counted, countedFor, had, hadFor)
			}
		})
	}
}
