package transport

import (
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

// answerDelay holds back the answers to a session's first checks. Any shard may use it.
type answerDelay struct {
	length time.Duration
	endsAt atomic.Int64 // zero until the first check
}

// DelayAnswers holds the answers to the peer's checks back until so long after its next one.
// No pair with this edge can succeed meanwhile, so the peer goes on checking its other candidates.
func (s *Session) DelayAnswers(by time.Duration) { s.delay.Store(&answerDelay{length: by}) }

// left returns how long the answer to a check that has just come must wait. The delay may be nil.
func (d *answerDelay) left(now mono.Time) time.Duration {
	if d == nil {
		return 0
	}
	d.endsAt.CompareAndSwap(0, int64(now.Add(d.length)))
	return mono.Time(d.endsAt.Load()).Sub(now)
}
