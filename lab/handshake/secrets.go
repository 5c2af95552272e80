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
	errNoKeys   = errors.New("keys can be exported only from a handshake that is done and not settled, and without a context")
)

// deriveKeys follows the ClientKeyExchange, with which the extended master secret's transcript ends (RFC 7627, section 3).
func (c *conn) deriveKeys(share *ecdh.PrivateKey) error {
	peer, err := ecdh.P256().NewPublicKey(c.peerShare)
	if err != nil {
		return err
	}
	shared, err := share.ECDH(peer)
	if err != nil {
		return err
	}
	client, server := c.ours[:], c.theirs[:]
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
	c.records.ours = writeKey{[keySize]byte(keys.ClientWriteKey), [saltSize]byte(keys.ClientWriteIV)}
	c.records.theirs = writeKey{[keySize]byte(keys.ServerWriteKey), [saltSize]byte(keys.ServerWriteIV)}
	c.records.keyed = true
	return nil
}

func (c *conn) writeFinished() error {
	data, err := prf.VerifyDataClient(c.master, c.transcript, sha256.New)
	if err != nil {
		return err
	}
	return c.write(&message.MessageFinished{VerifyData: data})
}

// acceptFinished is the last step, and the only way to be done.
func (c *conn) acceptFinished(m whole) error {
	want, err := prf.VerifyDataServer(c.master, c.transcript, sha256.New)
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
func (c *conn) ExportKeyingMaterial(label string, context []byte, length int) ([]byte, error) {
	if !c.done || c.exchange == nil || len(context) > 0 {
		return nil, errNoKeys
	}
	client, server := c.ours[:], c.theirs[:]
	return prf.PHash(c.master, slices.Concat([]byte(label), client, server), length, sha256.New)
}
