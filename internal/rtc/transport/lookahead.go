package transport

import (
	"spillway.example/spillway/internal/base/prefetch"
	"spillway.example/spillway/internal/rtc/gcm"
)

// Sealing needs no memory beyond the core's own, so a shard fetches the state of its next session meanwhile (journal/edge-cost.md).
// Sealing packetsPerFetch packets takes about as long as loading linesPerFetch cache lines.
const packetsPerFetch, linesPerFetch = 4, 16

// Footprint returns the list of what the session's ticks touch, to which the handler may add its own state.
func (c *Conn) Footprint() *prefetch.List { return &c.footprint }

// lookahead is the state of the session that a shard will probably serve next.
type lookahead struct {
	conn *Conn // nil once its footprint has been taken
	left prefetch.List
}

// expect names that session, which may be nil.
func (l *lookahead) expect(c *Conn) {
	if l.conn = c; c != nil {
		prefetch.Value(c)
	}
}

// seal is Keys.sealTrain, with pauses to fetch a little more.
func (l *lookahead) seal(k *Keys, dst []byte, packets []gcm.Packet, segment int) error {
	for len(packets) > packetsPerFetch && (l.conn != nil || !l.left.Empty()) {
		if err := k.sealTrain(dst[:packetsPerFetch*segment], packets[:packetsPerFetch]); err != nil {
			return err
		}
		dst, packets = dst[packetsPerFetch*segment:], packets[packetsPerFetch:]
		if l.conn != nil {
			l.left, l.conn = l.conn.footprint, nil
		}
		l.left.Fetch(linesPerFetch)
	}
	return k.sealTrain(dst, packets)
}
