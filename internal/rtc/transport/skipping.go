package transport

import (
	"encoding/binary"
	"time"

	"github.com/pion/rtcp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/pressure"
	"spillway.example/spillway/internal/rtc/udp"
)

const (
	// skippedBehind is how much longer than it was asked to a shard skips reports, while it is behind.
	skippedBehind = 100 * time.Millisecond
	// skipSlots is several times the viewers of a full shard, so that few share a slot.
	skipSlots = 1 << 12
)

// reportSkip says which of a peer's packets are dropped unopened.
type reportSkip struct {
	until    mono.Time
	overhead int // of a sealed RTCP packet
}

// covers reports whether a sealed RTCP packet may go unread. It must hold a transport-cc report and nothing else,
// which its unencrypted first header shows. While the shard is behind, one or two more go unread.
func (r reportSkip) covers(now mono.Time, level pressure.Level, packet []byte) bool {
	if now >= r.until && (now.Sub(r.until) >= skippedBehind || level < pressure.Backlogged) {
		return false
	}
	var header rtcp.Header
	return header.Unmarshal(packet) == nil && header.Type == rtcp.TypeTransportSpecificFeedback && header.Count == rtcp.FormatTCC &&
		len(packet) == 4*(int(header.Length)+1)+r.overhead
}

// SkipReports has the peer's transport-cc reports dropped unopened until a moment that is at most a fraction of a second away.
// Opening one costs a dozen cache misses. All other feedback still comes, and so does a report that shares its packet.
func (c *Conn) SkipReports(until mono.Time) {
	c.skip = reportSkip{until, c.keys.RTCPOverhead()}
	s := c.shard()
	if s.skips == nil && s.crowded() {
		s.skips = new(skipTable)
	}
	if s.skips != nil && !c.closed && !c.OnTCP() && s.displaced[c.path] == nil {
		*s.skips.slot(c.path.Path) = skipSlot{c.path.Path, c, c.skip}
	}
}

// skipTable is a crowded shard's cache of its sessions' reportSkips, by the path of their media.
// It finds a packet's in one cache miss, where the way through the session takes six.
type skipTable [skipSlots]skipSlot

type skipSlot struct {
	path udp.Path
	conn *Conn
	reportSkip
}

func (t *skipTable) slot(p udp.Path) *skipSlot {
	const spread = 0x9e3779b1 // Fibonacci hashing
	addr := p.Peer.Addr().As16()
	return &t[(binary.BigEndian.Uint32(addr[12:])*spread>>16+uint32(p.Peer.Port()))%skipSlots]
}

// find returns the entry for a path, or nil. The table may be nil.
func (t *skipTable) find(p path) *skipSlot {
	if t == nil || p.stream != nil {
		return nil
	}
	if slot := t.slot(p.Path); slot.path == p.Path {
		return slot
	}
	return nil
}

// forget removes the entry for a path that its session has left, or that another session has claimed.
func (t *skipTable) forget(p path) {
	if slot := t.find(p); slot != nil {
		*slot = skipSlot{}
	}
}
