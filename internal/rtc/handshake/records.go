package handshake

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/pion/dtls/v3/pkg/crypto/ciphersuite"
	"github.com/pion/dtls/v3/pkg/protocol"
	"github.com/pion/dtls/v3/pkg/protocol/alert"
	message "github.com/pion/dtls/v3/pkg/protocol/handshake"
	"github.com/pion/dtls/v3/pkg/protocol/recordlayer"
)

const (
	keySize, saltSize = 16, 4
	// Records of the first epoch are plain, and those of the second sealed. There is no third.
	plain, sealed = 0, 1
)

type writeKey struct {
	key  [keySize]byte
	salt [saltSize]byte
}

// recordLayer numbers, seals and opens records. It needs no replay window: a message
// counts only once, by its own number, and the first authentic alert that matters is the last.
type recordLayer struct {
	keyed        bool
	ours, theirs writeKey
	cipher       *ciphersuite.GCM // made when needed, since it is fifty times the size of its keys
	next         [2]uint64        // by epoch; never reused, since it is the nonce
	early        []byte           // a sealed record that came before its key
}

func (r *recordLayer) gcm() *ciphersuite.GCM {
	if r.cipher == nil {
		r.cipher, _ = ciphersuite.NewGCM(r.ours.key[:], r.ours.salt[:], r.theirs.key[:], r.theirs.salt[:]) // the sizes are right
	}
	return r.cipher
}

func (r *recordLayer) append(datagram []byte, kind protocol.ContentType, epoch uint16, content []byte) []byte {
	header := recordlayer.Header{ContentType: kind, Version: protocol.Version1_2, Epoch: epoch, SequenceNumber: r.next[epoch], ContentLen: uint16(len(content))}
	r.next[epoch]++
	// Neither call can fail before the 2^48th record.
	raw, _ := header.Marshal()
	if epoch == plain {
		return append(append(datagram, raw...), content...)
	}
	raw, _ = r.gcm().Encrypt(&recordlayer.RecordLayer{Header: header}, append(raw, content...))
	return append(datagram, raw...)
}

// Flight returns our latest flight as one datagram, numbered anew each time. It is empty if there is none.
func (c *Conn) Flight() []byte {
	if c.exchange == nil || c.failed != nil || len(c.flight) == 0 {
		return nil
	}
	const overhead = 6*recordlayer.FixedHeaderSize + 32
	datagram := make([]byte, 0, len(c.flight)+overhead)
	for rest := c.flight; len(rest) > 0; {
		m := whole(rest[:message.HeaderLength+uint24(rest[1:])])
		epoch := epochOf(m.kind())
		if epoch == sealed {
			datagram = c.records.append(datagram, protocol.ContentTypeChangeCipherSpec, plain, []byte{1})
		}
		datagram, rest = c.records.append(datagram, protocol.ContentTypeHandshake, epoch, m), rest[len(m):]
	}
	return datagram
}

// epochOf returns the only epoch in which a message counts. So a ChangeCipherSpec says nothing, and none is read.
func epochOf(kind message.Type) uint16 {
	if kind == message.TypeFinished {
		return sealed
	}
	return plain
}

// Goodbye returns the datagram that tells the peer that we have closed a finished handshake, or given up another.
func (c *Conn) Goodbye() []byte {
	if c.done {
		return c.records.append(nil, protocol.ContentTypeAlert, sealed, []byte{byte(alert.Warning), byte(alert.CloseNotify)})
	}
	return c.records.append(nil, protocol.ContentTypeAlert, plain, []byte{byte(alert.Fatal), byte(alert.HandshakeFailure)})
}

// cutRecord returns a datagram's first record, or nothing at all if it is cut short.
func cutRecord(datagram []byte) (record, rest []byte) {
	const header = recordlayer.FixedHeaderSize
	if len(datagram) < header {
		return nil, nil
	}
	size := header + int(binary.BigEndian.Uint16(datagram[header-2:]))
	if size > len(datagram) {
		return nil, nil
	}
	return datagram[:size:size], datagram[size:]
}

// receiveRecord ignores what is malformed or forged, as DTLS asks (RFC 6347, section 4.1.2.7).
func (c *Conn) receiveRecord(record []byte) error {
	var header recordlayer.Header
	if header.Unmarshal(record) != nil || header.ContentType != protocol.ContentTypeAlert && header.ContentType != protocol.ContentTypeHandshake {
		return nil //nolint:nilerr // see above
	}
	switch {
	case header.Epoch == plain && !c.done:
	case header.Epoch != sealed:
		return nil
	case !c.records.keyed:
		c.records.early = bytes.Clone(record)
		return nil
	default:
		var err error
		if record, err = c.records.gcm().Decrypt(header, record); err != nil {
			return nil //nolint:nilerr // see above
		}
	}
	content := record[recordlayer.FixedHeaderSize:]
	if header.ContentType == protocol.ContentTypeAlert {
		return c.receiveAlert(content)
	}
	if c.exchange == nil {
		return nil
	}
	return c.receiveFragments(header.Epoch, content)
}

func (c *Conn) receiveAlert(content []byte) error {
	var a alert.Alert
	switch malformed := a.Unmarshal(content) != nil; {
	case malformed, a.Level != alert.Fatal && a.Description != alert.CloseNotify:
		return nil
	case c.done:
		return ErrPeerClosed
	}
	return fmt.Errorf("the peer gave up: %v", &a)
}

func (c *Conn) receiveFragments(epoch uint16, content []byte) error {
	for {
		f, rest, ok := cutFragment(content)
		if !ok {
			break
		}
		switch content = rest; {
		case epochOf(f.Type) != epoch:
		case f.MessageSequence >= c.inbox.next:
			c.inbox.add(f)
		case !c.client && f.FragmentOffset == 0 && (c.done || f.Type == message.TypeClientHello):
			c.event = max(c.event, Repeated)
		}
	}
	if err := c.advance(); err != nil {
		return err
	}
	if early := c.records.early; early != nil && c.records.keyed {
		c.records.early = nil
		return c.receiveRecord(early)
	}
	return nil
}
