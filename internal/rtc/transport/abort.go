package transport

import (
	"bytes"
	"time"

	"github.com/pion/dtls/v3/pkg/protocol"
	"github.com/pion/dtls/v3/pkg/protocol/alert"
	"github.com/pion/dtls/v3/pkg/protocol/recordlayer"

	"spillway.example/spillway/internal/base/mono"
)

// abortAlert is a fatal DTLS alert in plain text, as a peer in mid-handshake reads it. Its number is above any that a handshake uses.
var abortAlert, _ = (&recordlayer.RecordLayer{
	Header:  recordlayer.Header{Version: protocol.Version1_2, SequenceNumber: 1 << 16},
	Content: &alert.Alert{Level: alert.Fatal, Description: alert.InternalError},
}).Marshal()

// IsAbort reports whether a datagram is the alert that Session.Abort sends.
func IsAbort(datagram []byte) bool { return bytes.Equal(datagram, abortAlert) }

// AbandonHandshake is Abandon for a session whose handshake is held. After a delay, in which another edge
// may finish that handshake, the peer is sent the alert. One that has connected by then ignores plain text.
func (c *Conn) AbandonHandshake(delay time.Duration) {
	const copies, gap = 3, 100 * time.Millisecond
	path, socket := c.path, c.shard().socket
	for i := range time.Duration(copies) {
		time.AfterFunc(max(delay, 0)+i*gap, func() { path.write(socket, abortAlert) })
	}
	c.Abandon()
}

// Abort has a standby end the handshake that its viewer began with an edge which has failed. No other edge can finish that handshake,
// and the client would wait for 15 s or more. The standby nominates itself as in a takeover, replies to each answer with an alert, and then closes.
func (s *Session) Abort() {
	s.Do(func(now mono.Time) {
		if c := &s.conn; c.standby != nil && c.takeover == nil {
			c.beginTakeover(now, nil)
		}
	})
}
