package origin

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
)

// meter measures a bitrate over successive periods.
type meter struct {
	since          mono.Time
	bytes, packets int
	packetRate     int // a second, over the last whole period
	rate           int // bit/s over the last whole period
}

func (m *meter) add(bytes int) { m.bytes, m.packets = m.bytes+bytes, m.packets+1 }

func (m *meter) measure(now mono.Time, period time.Duration) int {
	if m.since == 0 {
		m.since = now
	}
	if elapsed := now.Sub(m.since); elapsed >= period {
		*m = meter{since: now, rate: int(float64(m.bytes) * 8 / elapsed.Seconds()), packetRate: int(float64(m.packets) / elapsed.Seconds())}
	}
	return m.rate
}
