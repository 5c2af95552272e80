// Package handshake is a cheap DTLS 1.2 client for the lab's crowds, which must not lag when thousands of them move at once.
// It speaks what WebRTC prescribes (RFC 8827, section 6.5): ECDHE on P-256, a certificate on each side and AES-128-GCM.
//
// It only puts the steps in order, on its caller's goroutine. Pion reads and writes the messages, derives the keys and seals
// the records. Nodes, the Go client and the lab's witnesses use Pion's whole connection (journal/join-cost.md).
package handshake

import (
	"crypto/rand"
	"errors"
	"fmt"

	message "github.com/pion/dtls/v3/pkg/protocol/handshake"

	"spillway.example/spillway/internal/rtc/transport"
)

// errPeerClosed ends a finished handshake whose peer has sent an authentic close_notify or fatal alert.
var errPeerClosed = errors.New("the peer closed the connection")

// conn is the handshake without clock or I/O.
type conn struct {
	profile transport.Profile
	done    bool
	records recordLayer

	*exchange // nil once settled
}

// exchange is what is needed only until both sides are done.
type exchange struct {
	config *transport.DTLSConfig
	// expect takes the peer's next message. Each step names its successor, so that none can be skipped.
	expect step
	inbox  reassembly

	transcript []byte // every message so far, as if unfragmented (RFC 6347, section 4.2.6)
	sent       uint16 // messages
	flight     []byte // our latest, a copy of the transcript's end at the time
	advanced   bool   // since the last datagram

	ours, theirs   [message.RandomLength]byte
	peerShare      []byte
	peerKey        peerKey
	extendedMaster bool
	master         []byte
}

// step takes a message's body. The transcript does not hold that message yet: a step adds it with accept, once it knows that it is the right one.
type step func(c *conn, m whole) error

// newConn returns a handshake whose first flight is ready.
func newConn(config *transport.DTLSConfig) (*conn, error) {
	const typicalTranscript = 1792
	c := &conn{exchange: &exchange{config: config, transcript: make([]byte, 0, typicalTranscript)}}
	_, _ = rand.Read(c.ours[:]) // it never fails
	return c, c.writeHello(nil)
}

// receive takes a datagram, which it may change and does not keep, and reports
// whether there is a new flight to send or the handshake is done. After an error it is over.
func (c *conn) receive(datagram []byte) (advanced bool, err error) {
	for len(datagram) > 0 && err == nil {
		var record []byte
		record, datagram = cutRecord(datagram)
		err = c.receiveRecord(record)
	}
	if c.exchange != nil {
		advanced, c.advanced = c.advanced, false
	}
	return advanced, err
}

// advance takes the steps for which messages are waiting.
func (c *conn) advance() error {
	for !c.done {
		m, ok := c.inbox.take()
		if !ok {
			break
		}
		if err := c.expect(c, m); err != nil {
			return fmt.Errorf("%v: %w", m.kind(), err)
		}
	}
	return nil
}

var errUnexpected = errors.New("the message is out of turn")

// accept reads a message, if it is of the expected kind, and adds it to the transcript.
func (c *conn) accept(m whole, into message.Message) error {
	if m.kind() != into.Type() {
		return errUnexpected
	}
	c.transcript = append(c.transcript, m...)
	return into.Unmarshal(m.body())
}

// write adds messages to the transcript, and to the flight that is being made.
func (c *conn) write(messages ...message.Message) error {
	start := len(c.transcript)
	for _, m := range messages {
		body, err := m.Marshal()
		if err != nil {
			return err
		}
		c.transcript = append(appendHeader(c.transcript, m.Type(), c.sent, len(body)), body...)
		c.sent++
	}
	c.flight = append(c.flight, c.transcript[start:]...)
	return nil
}

// newFlight begins the next flight, and names the step that takes its answer.
func (c *conn) newFlight(next step) { c.flight, c.expect, c.advanced = c.flight[:0], next, true }

// settle frees all but what the two goodbyes need.
func (c *conn) settle() { c.exchange, c.records.cipher = nil, nil }
