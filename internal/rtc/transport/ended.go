package transport

import (
	"context"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

// A browser's connectionState ignores a DTLS close_notify, so a stock player learns that its session has ended
// only when ICE fails, 16 s later. A signed 403 in answer to its next check ends it at once (RFC 7675, section 5.2).

const (
	// endedMemory is how long an ended session's checks are refused. A client gives up by itself within that time.
	endedMemory = consentLimit
	// nextCheckWithin is the longest time between two of Chromium's checks, with some to spare.
	nextCheckWithin = 3 * time.Second
)

// revokeConsent has the checks of a session that has just ended refused from now on.
func (e *Endpoint) revokeConsent(s *Session) {
	local := s.local.Load()
	e.ended.Store(local.Ufrag, local.Password)
	time.AfterFunc(endedMemory, func() { e.ended.Delete(local.Ufrag) })
	if !s.remote.HeedsGoodbye {
		e.lingerUntil.Store(int64(mono.Now().Add(nextCheckWithin)))
	}
}

// Linger waits until the stock clients whose sessions have ended have had time to learn it. Call it before the process exits.
func (e *Endpoint) Linger(ctx context.Context) {
	select {
	case <-ctx.Done():
	case <-time.After(mono.Time(e.lingerUntil.Load()).Sub(mono.Now())):
	}
}
