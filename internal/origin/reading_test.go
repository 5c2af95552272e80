package origin

import (
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

func TestReadingSlicesTakesATenthOfACoreAtMost(t *testing.T) {
	for each, want := range map[time.Duration]int{time.Millisecond: 300, 30 * time.Millisecond: 37} {
		synctest.Test(t, func(t *testing.T) {
			budget := readingBudget{paidAt: mono.Now()}
			read := 0
			for range 300 {
				next := time.After(time.Second / 30)
				budget.spend(mono.Now(), func() bool { read++; time.Sleep(each); return false })
				<-next
			}
			if read < want-1 || read > want {
				t.Errorf("at %v each, %d of 300 pictures were read", each, read)
			}
		})
	}
}
