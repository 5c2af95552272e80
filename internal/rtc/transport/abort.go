package transport

import (
	"bytes"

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

// Abort has a standby end the handshake that its viewer began with an edge which has failed. No other edge can finish that handshake,
// and the client would wait for 15 s or more. The standby nominates itself as in a takeover, replies to each answer with an alert, and then closes.
func (s *Session) Abort() {
	s.Do(func(now mono.Time) {
		if c := &s.conn; c.standby != nil && c.takeover == nil {
			c.beginTakeover(now, nil)
		}
	})
}
