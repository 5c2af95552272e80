package bench

import (
	"context"
	"sync"
	"time"

	"spillway.example/spillway/internal/base/host"
	"spillway.example/spillway/lab/record"
)

// meterGap is short, because a run's seconds are known only afterwards.
const meterGap = 50 * time.Millisecond

// meter follows the lab's own processor time.
type meter struct {
	samples []sample
	stop    func()
}

type sample struct {
	at   time.Time
	used time.Duration
}

func startMeter() *meter {
	ctx, cancel := context.WithCancel(context.Background())
	var sampling sync.WaitGroup
	m := &meter{stop: func() { cancel(); sampling.Wait() }}
	sampling.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(meterGap) {
			m.samples = append(m.samples, sample{time.Now(), host.ProcessTime()})
		}
	})
	return m
}

// series returns the milliseconds used in each second of a run. The meter must have stopped.
func (m *meter) series(start time.Time) (used record.Series) {
	for i := 1; i < len(m.samples); i++ {
		if from, to := m.samples[i-1], m.samples[i]; from.at.After(start) {
			used.Add(record.ToMillis(from.at.Sub(start)), to.used.Milliseconds()-from.used.Milliseconds())
		}
	}
	return used
}
