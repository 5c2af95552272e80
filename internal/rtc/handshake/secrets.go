package handshake

import (
	"crypto/ecdh"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"hash"

	message "github.com/pion/dtls/v3/pkg/protocol/handshake"
)

var (
	errFinished = errors.New("the peer saw another transcript")
	errNoKeys   = errors.New("keys can be exported only from a handshake that is done and not settled, and without a context")
)

const masterSize, verifySize = 48, 12

// prf is TLS 1.2's pseudorandom function under one secret (RFC 5246, section 5). Pion's makes a new HMAC for every block, which is 10 kB of garbage in a handshake.
type prf struct{ mac hash.Hash }

func newPRF(secret []byte) prf { return prf{hmac.New(sha256.New, secret)} }

func (p prf) expand(length int, label string, seeds ...[]byte) []byte {
	// The input of each block is a link of the chain, followed by the label and the seeds.
	input := append(make([]byte, sha256.Size, 128), label...)
	for _, seed := range seeds {
		input = append(input, seed...)
	}
	output := make([]byte, 0, length+sha256.Size)
	for last := input[sha256.Size:]; len(output) < length; {
		last = p.sum(input[:0], last)
		output = p.sum(output, input)
	}
	return output[:length]
}

func (p prf) sum(to, data []byte) []byte {
	p.mac.Reset()
	p.mac.Write(data)
	return p.mac.Sum(to)
}

func (c *Conn) randoms() (client, server []byte) {
	if c.client {
		return c.ours[:], c.theirs[:]
	}
	return c.theirs[:], c.ours[:]
}

// deriveKeys follows the ClientKeyExchange, with which the extended master secret's transcript ends (RFC 7627, section 3).
func (c *Conn) deriveKeys() error {
	peer, err := ecdh.P256().NewPublicKey(c.peerShare)
	if err != nil {
		return err
	}
	shared, err := c.share.ECDH(peer)
	if err != nil {
		return err
	}
	client, server := c.randoms()
	if c.extendedMaster {
		digest := sha256.Sum256(c.transcript)
		c.master = newPRF(shared).expand(masterSize, "extended master secret", digest[:])
	} else {
		c.master = newPRF(shared).expand(masterSize, "master secret", client, server)
	}
	c.prf = newPRF(c.master)
	keys := c.prf.expand(2*(keySize+saltSize), "key expansion", server, client)
	salts := keys[2*keySize:]
	clients := writeKey{[keySize]byte(keys), [saltSize]byte(salts)}
	servers := writeKey{[keySize]byte(keys[keySize:]), [saltSize]byte(salts[saltSize:])}
	if c.records.ours, c.records.theirs = servers, clients; c.client {
		c.records.ours, c.records.theirs = clients, servers
	}
	c.records.keyed, c.share = true, nil
	return nil
}

// verifyData returns what the client's or the server's Finished must hold, if it comes next.
func (c *Conn) verifyData(ofClient bool) []byte {
	digest, label := sha256.Sum256(c.transcript), "server finished"
	if ofClient {
		label = "client finished"
	}
	return c.prf.expand(verifySize, label, digest[:])
}

func (c *Conn) writeFinished() error {
	return c.write(&message.MessageFinished{VerifyData: c.verifyData(c.client)})
}

// acceptFinished is the last step of either side, and the only way to be done.
func (c *Conn) acceptFinished(m whole) error {
	want := c.verifyData(!c.client)
	var finished message.MessageFinished
	if err := c.accept(m, &finished); err != nil {
		return err
	}
	if subtle.ConstantTimeCompare(finished.VerifyData, want) != 1 {
		return errFinished
	}
	c.done = true
	return nil
}

// ExportKeyingMaterial derives keys for SRTP (RFC 5705).
func (c *Conn) ExportKeyingMaterial(label string, context []byte, length int) ([]byte, error) {
	if !c.done || c.exchange == nil || len(context) > 0 {
		return nil, errNoKeys
	}
	client, server := c.randoms()
	return c.prf.expand(length, label, client, server), nil
}
