package handshake

import (
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/pion/dtls/v3/pkg/crypto/elliptic"
	"github.com/pion/dtls/v3/pkg/crypto/hash"
	"github.com/pion/dtls/v3/pkg/crypto/signature"
	"github.com/pion/dtls/v3/pkg/crypto/signaturehash"
	message "github.com/pion/dtls/v3/pkg/protocol/handshake"
)

// maxRSABits bounds what one signature can cost to verify, as crypto/tls does.
const maxRSABits = 8192

var (
	// schemes are the signatures that a peer may make. Ours are ECDSA with SHA-256, which every peer takes.
	schemes = map[signaturehash.Algorithm]x509.SignatureAlgorithm{
		{Hash: hash.SHA256, Signature: signature.ECDSA}:               x509.ECDSAWithSHA256,
		{Hash: hash.SHA384, Signature: signature.ECDSA}:               x509.ECDSAWithSHA384,
		{Hash: hash.SHA512, Signature: signature.ECDSA}:               x509.ECDSAWithSHA512,
		{Hash: hash.Ed25519, Signature: signature.Ed25519}:            x509.PureEd25519,
		{Hash: hash.SHA256, Signature: signature.RSA_PSS_RSAE_SHA256}: x509.SHA256WithRSAPSS,
		{Hash: hash.SHA384, Signature: signature.RSA_PSS_RSAE_SHA384}: x509.SHA384WithRSAPSS,
		{Hash: hash.SHA512, Signature: signature.RSA_PSS_RSAE_SHA512}: x509.SHA512WithRSAPSS,
		{Hash: hash.SHA256, Signature: signature.RSA}:                 x509.SHA256WithRSA,
		{Hash: hash.SHA384, Signature: signature.RSA}:                 x509.SHA384WithRSA,
		{Hash: hash.SHA512, Signature: signature.RSA}:                 x509.SHA512WithRSA,
	}
	// offeredSchemes are the same, in Pion's order of preference.
	offeredSchemes = slices.DeleteFunc(signaturehash.Algorithms(), func(a signaturehash.Algorithm) bool { return schemes[a] == 0 })

	errNoCertificate = errors.New("the peer sent no certificate")
	errScheme        = errors.New("the peer's signature is of a kind that was not offered")
	errKeySize       = errors.New("the peer's RSA key is too large")
)

func (c *Conn) certificate() message.Message {
	return &message.MessageCertificate{Certificate: [][]byte{c.config.Certificate}}
}

func (c *Conn) sign(signed []byte) ([]byte, error) {
	digest := sha256.Sum256(signed)
	return ecdsa.SignASN1(rand.Reader, c.config.Key, digest[:])
}

// signedShare returns what a server signs of its key share (RFC 8422, section 5.4).
func (c *Conn) signedShare(share []byte) []byte {
	client, server := c.randoms()
	curve := binary.BigEndian.AppendUint16([]byte{byte(elliptic.CurveTypeNamedCurve)}, uint16(elliptic.P256))
	return slices.Concat(client, server, curve, []byte{byte(len(share))}, share)
}

// peerKey is the key of a certificate that has the right fingerprint. Nothing else in the certificate matters.
type peerKey struct{ certificate *x509.Certificate }

func (c *Conn) acceptCertificate(m whole) error {
	var chain message.MessageCertificate
	if err := c.accept(m, &chain); err != nil {
		return err
	}
	if len(chain.Certificate) == 0 {
		return errNoCertificate
	}
	certificate, err := c.config.Peer(chain.Certificate[0])
	if err != nil {
		return err
	}
	if key, ok := certificate.PublicKey.(*rsa.PublicKey); ok && key.N.BitLen() > maxRSABits {
		return errKeySize
	}
	c.peerKey = peerKey{certificate}
	return nil
}

func (k peerKey) verify(digest hash.Algorithm, kind signature.Algorithm, signed, proof []byte) error {
	scheme, ok := schemes[signaturehash.Algorithm{Hash: digest, Signature: kind}]
	if !ok {
		return errScheme
	}
	return k.certificate.CheckSignature(scheme, signed, proof)
}
