package loop

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/base/host"
	"spillway.example/spillway/internal/base/mono"
)

func TestATaskThatIsToRunSoonCausesNoStepAndPutsNoneOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mono.Restart()
		var steps, tasks atomic.Int32
		l := New()
		go l.Run(t.Context(), host.Host{}, func(now mono.Time) mono.Time {
			steps.Add(1)
			return now.Add(time.Second)
		})
		time.Sleep(time.Second / 2)
		l.Do(func() { tasks.Add(1) })
		if synctest.Wait(); tasks.Load() != 1 || steps.Load() != 1 {
			t.Errorf("it has run %d tasks and %d steps", tasks.Load(), steps.Load())
		}
		time.Sleep(time.Second / 2)
		if synctest.Wait(); steps.Load() != 2 {
			t.Errorf("it has taken %d steps in a second", steps.Load())
		}
	})
}
