package retry

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

func TestAViewerWithoutAPictureDoesNotWaitOutItsStagger(t *testing.T) {
	w := Watchdog{Stagger: time.Second}
	for i := range time.Duration(100) {
		w.Count(mono.Start.Add(i*20*time.Millisecond), 1)
	}
	playing := w.Silence()
	if w.Pictureless = true; playing != LeastSilence+time.Second || w.Silence() != LeastSilence {
		t.Errorf("it bears %v while it plays, and %v without a picture", playing, w.Silence())
	}
}
