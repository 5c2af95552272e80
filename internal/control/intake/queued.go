package intake

import (
	"net"
	"net/http"
	"time"
)

// queuedFor returns how long ago the machine last heard from a connection's caller, which is how long what it sent has waited.
func queuedFor(accepted net.Conn) time.Duration {
	switch c := accepted.(type) {
	case *handshakeConn:
		return queuedFor(c.Conn)
	case interface{ QueuedFor() time.Duration }: // a simulated machine's
		return c.QueuedFor()
	}
	return kernelQueuedFor(accepted)
}

// Stale reports whether a request that has just been read has waited as long as no new connection may.
// Such are those that came on open connections, as a balancer's are, while the process stood still.
func Stale(r *http.Request) bool { return Waited(r) >= longestWait }

// Waited returns how long ago the end of a request that has just been read reached the machine, as far as that is known.
func Waited(r *http.Request) time.Duration {
	c, ok := r.Context().Value(connKey{}).(*conn)
	if !ok {
		return 0
	}
	if body, ok := r.Body.(*chargedBody); ok && !body.excused.IsZero() {
		return min(queuedFor(c.Conn), time.Since(body.excused))
	}
	return queuedFor(c.Conn)
}

// Excuse has a request count as having come now, because the server has held it on purpose.
func Excuse(r *http.Request) {
	if body, ok := r.Body.(*chargedBody); ok {
		body.excused = time.Now()
	}
}
