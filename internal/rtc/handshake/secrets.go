package handshake

import (
	"crypto/ecdh"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"slices"

	"github.com/pion/dtls/v3/pkg/crypto/prf"
	message "github.com/pion/dtls/v3/pkg/protocol/handshake"
)

var (
	errFinished = errors.New("the peer saw another transcript")
	errNoKeys   = errors.New("keys can be exported only from a handshake that is done, and without a context")
)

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
		c.master, err = prf.ExtendedMasterSecret(shared, digest[:], sha256.New)
	} else {
		c.master, err = prf.MasterSecret(shared, client, server, sha256.New)
	}
	if err != nil {
		return err
	}
	keys, err := prf.GenerateEncryptionKeys(c.master, client, server, 0, keySize, saltSize, sha256.New)
	if err != nil {
		return err
	}
	clients := writeKey{[keySize]byte(keys.ClientWriteKey), [saltSize]byte(keys.ClientWriteIV)}
	servers := writeKey{[keySize]byte(keys.ServerWriteKey), [saltSize]byte(keys.ServerWriteIV)}
	if c.records.ours, c.records.theirs = servers, clients; c.client {
		c.records.ours, c.records.theirs = clients, servers
	}
	c.records.keyed, c.share = true, nil
	return nil
}

// verifyData returns what the client's or the server's Finished must hold, if it comes next.
func (c *Conn) verifyData(ofClient bool) ([]byte, error) {
	if ofClient {
		return prf.VerifyDataClient(c.master, c.transcript, sha256.New)
	}
	return prf.VerifyDataServer(c.master, c.transcript, sha256.New)
}

func (c *Conn) writeFinished() error {
	data, err := c.verifyData(c.client)
	if err != nil {
		return err
	}
	return c.write(&message.MessageFinished{VerifyData: data})
}

// acceptFinished is the last step of either side, and the only way to be done.
func (c *Conn) acceptFinished(m whole) error {
	want, err := c.verifyData(!c.client)
	if err != nil {
		return err
	}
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
	if !c.done || len(context) > 0 {
		return nil, errNoKeys
	}
	client, server := c.randoms()
	return prf.PHash(c.master, slices.Concat([]byte(label), client, server), length, sha256.New)
}
