package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

// tickCounter is a handler whose ticks take a while.
type tickCounter struct {
	Handler
	takes time.Duration
	ticks int
}

func (v *tickCounter) Tick(now mono.Time, _ *Conn) mono.Time {
	v.ticks++
	time.Sleep(v.takes)
	return now.Add(time.Second)
}

func TestTicksGetTwiceTheTimeThatReadingTook(t *testing.T) {
	for reading, want := range map[time.Duration]int{0: ticksPerPass, 2 * time.Millisecond: 200, time.Second: 500} {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(mono.Start.Sub(mono.Now())) // virtual time begins long before the clock does
			s, handler := newShard(new(Endpoint), nil), &tickCounter{takes: 20 * time.Microsecond}
			for range 1000 {
				session := &Session{conn: Conn{handler: handler, heard: mono.Now()}}
				session.conn.session = session
				session.adopt(s).timers.push(&session.conn, mono.Now(), Routine)
			}
			began := mono.Now()
			time.Sleep(reading)
			if s.tick(began); handler.ticks != want {
				t.Errorf("%d ticks after reading for %v, want %d", handler.ticks, reading, want)
			}
		})
	}
}
