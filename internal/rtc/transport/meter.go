package transport

import (
	"sync"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

// meterPeriod is how often a shard publishes its work. Reading a thread's clock is a system call.
const meterPeriod = 5 * time.Millisecond

// Work is what a shard has done since it started.
type Work struct {
	ThreadID int
	Thread   time.Duration // its own processor time
	Busy     time.Duration // on the clock, so with the time for which others had its core
	Ticks    int64
	Lateness time.Duration // of all those ticks together
	Traffic
	Stalled time.Duration // for how long its present pass has lasted
}

// Strain says how hard a shard has worked over the last second or so.
type Strain struct {
	Busy float64       // the share of its time spent working, from 0 to 1
	Lag  time.Duration // how late its ticks run
}

// meter measures a shard's work. The shard feeds it, and any goroutine may read it.
type meter struct {
	Work
	at    mono.Time
	began atomic.Int64 // the present pass; zero while it rests
	due   atomic.Int64 // when its next tick is, and the path has room for it; zero before its first pass

	mu        sync.Mutex
	published Work
	strain    Strain
}

func (m *meter) ticked(late time.Duration) { m.Ticks, m.Lateness = m.Ticks+1, m.Lateness+late }

// worked ends a pass of a shard.
func (m *meter) worked(s *shard, from, to mono.Time) {
	m.Busy += to.Sub(from)
	m.began.Store(0)
	period := to.Sub(m.at)
	if period < meterPeriod {
		return
	}
	m.at, m.Thread, m.Traffic = to, s.socket.ThreadTime(), s.throttle.Traffic
	m.mu.Lock()
	defer m.mu.Unlock()
	weight, lag := min(period.Seconds(), 1), (m.Lateness-m.published.Lateness)/time.Duration(max(m.Ticks-m.published.Ticks, 1))
	m.strain.Busy += ((m.Busy-m.published.Busy).Seconds()/period.Seconds() - m.strain.Busy) * weight
	m.strain.Lag += time.Duration(float64(lag-m.strain.Lag) * weight)
	m.published = m.Work
}

// RestedSince reports whether every shard has been between two passes since a moment. Handlers run only within a pass.
func (e *Endpoint) RestedSince(at mono.Time) bool {
	for _, s := range e.shards {
		if began := mono.Time(s.meter.began.Load()); began != 0 && began <= at {
			return false
		}
	}
	return true
}

func (m *meter) read() (Work, Strain) {
	m.mu.Lock()
	defer m.mu.Unlock()
	work := m.published
	if began := m.began.Load(); began != 0 { // a shard that gets no thread must not seem idle
		work.Stalled = mono.Now().Sub(mono.Time(began))
		work.Busy += work.Stalled
	}
	return work, m.strain
}
