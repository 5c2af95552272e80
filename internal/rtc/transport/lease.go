package transport

import (
	"sync/atomic"

	"spillway.example/spillway/internal/base/mono"
)

// Counts are how many packets a session has been given to send, at this edge and any before it.
type Counts struct {
	Packets uint64 // RTP and RTCP
	Reports uint32 // RTCP alone
}

// Lease bounds what a session may send while another edge could take it over. The zero Lease bounds nothing.
type Lease struct {
	Packets uint64           // the highest that Counts.Packets may reach
	Until   [2]*atomic.Int64 // a mono.Time or nil for each backup; another goroutine moves them
}

// SetLease has the session drop the packets beyond a lease's count. Once the lease's time is over, closing the session says nothing
// to the peer, since a DTLS goodbye would end the session at its new edge too. The time drops no packet, which would leave a hole
// if the process stalled in a tick and the session went on. The handler must choose no frame that came after it.
func (c *Conn) SetLease(lease Lease) { c.lease = lease }

// Counts returns the session's counts so far.
func (c *Conn) Counts() Counts { return c.counts }

// spend counts some packets, and reports whether they may be sealed and sent.
func (c *Conn) spend(packets int) bool {
	c.counts.Packets += uint64(packets)
	return c.lease.Until == [2]*atomic.Int64{} || c.counts.Packets <= c.lease.Packets
}

// Owned reports whether the session is certainly this edge's. It reads the clock, because the process may have been paused since its tick began.
func (c *Conn) Owned() bool {
	until := c.leaseEnd()
	return c.standby == nil && (until == mono.Never || mono.Now() < until)
}

// GivenUp reports whether the session is certainly not this edge's. One that is neither that nor Owned awaits a renewal or a verdict.
func (c *Conn) GivenUp() bool { return c.standby != nil || c.leaseEnd() == 0 }

func (c *Conn) leaseEnd() mono.Time {
	until := mono.Never
	for _, end := range c.lease.Until {
		if end != nil {
			until = min(until, mono.Time(end.Load()))
		}
	}
	return until
}

// Abandon ends the session at this edge without a word to the peer.
func (c *Conn) Abandon() {
	c.lease = Lease{Until: [2]*atomic.Int64{new(atomic.Int64)}}
	c.Close()
}

// Revoke is Abandon, but the peer's checks at this edge are refused from now on. That ends only its ICE pair with this edge.
func (c *Conn) Revoke() {
	c.session.endpoint.revokeConsent(c.session)
	c.Abandon()
}
