package run

import (
	"context"
	"sync"
	"time"
)

const (
	// MostStolen is the share of a machine's processor time that its host may take, if the machine is to have a part in a run.
	// The rule is applied before a run starts, and never to a run's results (journal/half-a-million.md).
	MostStolen = 0.05

	stolenTrial = 10 * time.Second
)

// Stolen keeps every core busy for some seconds, since a host takes nothing from an idle guest. It returns the share that the host took.
func Stolen(ctx context.Context) (float64, error) {
	cores, err := allowedCores(0)
	if err != nil {
		return 0, err
	}
	before, err := readCounters("")
	if err != nil {
		return 0, err
	}
	var spinners sync.WaitGroup
	end := time.Now().Add(stolenTrial)
	for range cores {
		spinners.Go(func() {
			for ctx.Err() == nil && time.Now().Before(end) { //nolint:revive // the loop is the work
			}
		})
	}
	spinners.Wait()
	after, err := readCounters("")
	if err != nil {
		return 0, err
	}
	return float64(growth(before.stolen, after.stolen, cores)) / float64(stolenTrial.Milliseconds()) / float64(len(cores)), ctx.Err()
}

// growth returns the milliseconds by which some cores' counters have grown.
func growth(from, to map[int]time.Duration, cores []int) (sum int64) {
	for _, core := range cores {
		sum += (to[core] - from[core]).Milliseconds()
	}
	return sum
}
