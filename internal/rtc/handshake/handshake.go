// Package handshake is the DTLS 1.2 handshake that WebRTC prescribes (RFC 8827, section 6.5), as a state machine without I/O:
// ECDHE on P-256, a certificate on each side, AES-128-GCM, and keys for SRTP. It never resumes or renegotiates, and carries no data.
//
// It only puts the steps in order. Pion reads and writes the messages, and opens and seals the records,
// and the rest of the cryptography is the standard library's. Pion's own connection takes the same steps
// for more processor time than an edge can spare when a thousand viewers come at once (journal/join-cost.md).
// Edges answer viewers with this package, and the lab's crowds use its client. Senders, links and the Go client use Pion's connection.
package handshake

import (
	"crypto/ecdh"
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"fmt"

	"github.com/pion/dtls/v3/pkg/protocol/extension"
	message "github.com/pion/dtls/v3/pkg/protocol/handshake"
)

// ErrPeerClosed ends a finished handshake whose peer has sent an authentic close_notify or fatal alert.
var ErrPeerClosed = errors.New("the peer closed the connection")

// Profile is an SRTP cipher.
type Profile = extension.SRTPProtectionProfile

// Config describes our side.
type Config struct {
	Certificate []byte // DER, and small enough that a flight fits one datagram
	Key         *ecdsa.PrivateKey
	// Peer checks the peer's certificate against its fingerprint, and parses it.
	Peer     func(certificate []byte) (*x509.Certificate, error)
	Profiles []Profile // in order of preference
	// Share is nil, for a key share of the handshake's own. One that is used again gives up forward secrecy.
	Share *ecdh.PrivateKey
}

// Event is what a datagram calls for.
type Event uint8

// The events. A later one includes what the earlier ones ask.
const (
	Nothing  Event = iota
	Repeated       // the peer has sent its flight again, so ours was probably lost
	Advanced       // there is a new Flight to send, or the handshake is Done, or both
)

// Conn is one side of a handshake. It belongs to one goroutine at a time.
type Conn struct {
	client  bool
	profile Profile
	done    bool
	failed  error
	records recordLayer

	ours, theirs [message.RandomLength]byte
	master       []byte

	*exchange // nil once settled
}

// exchange is what is needed only until both sides are done.
type exchange struct {
	config Config
	// expect takes the peer's next message. Each step names its successor, so that none can be skipped.
	expect step
	inbox  reassembly

	transcript []byte // every message so far, as if unfragmented (RFC 6347, section 4.2.6)
	sent       uint16 // messages
	flight     []byte // our latest, a copy of the transcript's end at the time
	event      Event

	share          *ecdh.PrivateKey
	peerShare      []byte
	peerKey        peerKey
	extendedMaster bool
	prf            prf // under the master secret
}

// step takes a message's body. The transcript does not hold that message yet: a step adds it with accept, once it knows that it is the right one.
type step func(c *Conn, m whole) error

func newConn(config Config, client bool, first step) *Conn {
	const typicalTranscript = 1792
	c := &Conn{client: client, exchange: &exchange{config: config, expect: first, transcript: make([]byte, 0, typicalTranscript)}}
	_, _ = rand.Read(c.ours[:]) // it never fails
	return c
}

// Receive takes a datagram, which it may change and does not keep. After an error the handshake is over.
func (c *Conn) Receive(datagram []byte) (Event, error) {
	if c.failed != nil {
		return Nothing, c.failed
	}
	if c.exchange != nil {
		c.event = Nothing
	}
	for len(datagram) > 0 && c.failed == nil {
		var record []byte
		record, datagram = cutRecord(datagram)
		c.failed = c.receiveRecord(record)
	}
	if c.failed != nil || c.exchange == nil {
		return Nothing, c.failed
	}
	return c.event, nil
}

// advance takes the steps for which messages are waiting.
func (c *Conn) advance() error {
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
func (c *Conn) accept(m whole, into message.Message) error {
	if m.kind() != into.Type() {
		return errUnexpected
	}
	c.transcript = append(c.transcript, m...)
	return into.Unmarshal(m.body())
}

// write adds messages to the transcript, and to the flight that is being made.
func (c *Conn) write(messages ...message.Message) error {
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
func (c *Conn) newFlight(next step) { c.flight, c.expect, c.event = c.flight[:0], next, Advanced }

// makeShare gives the handshake its half of the key exchange.
func (c *Conn) makeShare() (err error) {
	if c.share = c.config.Share; c.share == nil {
		c.share, err = ecdh.P256().GenerateKey(rand.Reader)
	}
	return err
}

// Done reports whether the peer has proved itself, and confirmed the whole transcript.
func (c *Conn) Done() bool { return c.done }

// Profile returns the agreed SRTP cipher.
func (c *Conn) Profile() Profile { return c.profile }

// Settle frees all but the secrets of a handshake that is Done. There is no Flight afterwards.
func (c *Conn) Settle() {
	if c.done {
		c.exchange, c.records.cipher = nil, nil
	}
}
