package origin

import (
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

func TestReadingSlicesTakesATenthOfACoreAtMost(t *testing.T) {
	for each, want := range map[time.Duration]int{time.Millisecond: 300, 30 * time.Millisecond: 37} {
		var budget readingBudget
		read := 0
		for n := range time.Duration(300) {
			budget.spend(mono.Start.Add(n*time.Second/30), func() (bool, time.Duration) { read++; return false, each })
		}
		if read < want-1 || read > want {
			t.Errorf("at %v each, %d of 300 pictures were read", each, read)
		}
	}
}

func TestAStallWhileReadingLetsNoPicturePassUnread(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := readingBudget{paidAt: mono.Now()}
		for _, stall := range []time.Duration{time.Second, 0} {
			if !budget.spend(mono.Now(), func() (bool, time.Duration) { time.Sleep(stall); return true, time.Millisecond }) {
				t.Error("a picture was not read")
			}
		}
	})
}
