package handshake

import (
	"crypto/ecdh"
	"crypto/rand"
	"errors"
	"slices"
	"sync"

	"github.com/pion/dtls/v3"
	"github.com/pion/dtls/v3/pkg/crypto/elliptic"
	"github.com/pion/dtls/v3/pkg/crypto/hash"
	"github.com/pion/dtls/v3/pkg/crypto/signature"
	"github.com/pion/dtls/v3/pkg/protocol"
	"github.com/pion/dtls/v3/pkg/protocol/extension"
	message "github.com/pion/dtls/v3/pkg/protocol/handshake"
)

// The suites differ only in the server's certificate.
const (
	ecdsaSuite = uint16(dtls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256)
	rsaSuite   = uint16(dtls.TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256)
)

var (
	errVersion = errors.New("the server does not speak DTLS 1.2")
	errSuite   = errors.New("the server chose a cipher suite or a curve that was not offered")
	errProfile = errors.New("the server chose none of our SRTP profiles")
)

// crowdShare is the one key share of all of a process's handshakes. Test pictures need no forward
// secrecy, and a server has the same work. Each session still has keys of its own, from the server's share.
var crowdShare = sync.OnceValues(func() (*ecdh.PrivateKey, error) { return ecdh.P256().GenerateKey(rand.Reader) })

func (c *conn) writeHello(cookie []byte) error {
	hello := &message.MessageClientHello{
		Version: protocol.Version1_2, Cookie: cookie, CipherSuiteIDs: []uint16{ecdsaSuite, rsaSuite}, CompressionMethods: []*protocol.CompressionMethod{{}},
		Extensions: []extension.Extension{
			&extension.SupportedSignatureAlgorithms{SignatureHashAlgorithms: offeredSchemes},
			&extension.SupportedEllipticCurves{EllipticCurves: []elliptic.Curve{elliptic.P256}},
			&extension.SupportedPointFormats{PointFormats: []elliptic.CurvePointFormat{elliptic.CurvePointFormatUncompressed}},
			&extension.UseSRTP{ProtectionProfiles: c.config.SRTPProfiles()},
			&extension.UseExtendedMasterSecret{Supported: true}, new(extension.RenegotiationInfo),
		},
	}
	hello.Random.UnmarshalFixed(c.ours)
	c.transcript = c.transcript[:0] // a hello that was met with a cookie is no part of it
	c.newFlight((*conn).serverHello)
	return c.write(hello)
}

func (c *conn) serverHello(m whole) error {
	if m.kind() == message.TypeHelloVerifyRequest && c.sent == 1 {
		var request message.MessageHelloVerifyRequest
		if err := c.accept(m, &request); err != nil {
			return err
		}
		return c.writeHello(request.Cookie)
	}
	var hello message.MessageServerHello
	switch err := c.accept(m, &hello); {
	case err != nil:
		return err
	case !hello.Version.Equal(protocol.Version1_2):
		return errVersion
	case *hello.CipherSuiteID != ecdsaSuite && *hello.CipherSuiteID != rsaSuite:
		return errSuite
	}
	c.theirs, c.expect = hello.Random.MarshalFixed(), (*conn).serverCertificate
	for _, e := range hello.Extensions {
		switch e := e.(type) {
		case *extension.UseExtendedMasterSecret:
			c.extendedMaster = true
		case *extension.UseSRTP:
			if len(e.ProtectionProfiles) == 1 {
				c.profile = e.ProtectionProfiles[0]
			}
		}
	}
	if !slices.Contains(c.config.SRTPProfiles(), c.profile) {
		return errProfile
	}
	return nil
}

func (c *conn) serverCertificate(m whole) error {
	c.expect = (*conn).serverKeyExchange
	return c.acceptCertificate(m)
}

func (c *conn) serverKeyExchange(m whole) error {
	exchange := message.MessageServerKeyExchange{KeyExchangeAlgorithm: dtls.CipherSuiteKeyExchangeAlgorithmEcdhe}
	if err := c.accept(m, &exchange); err != nil {
		return err
	}
	if exchange.NamedCurve != elliptic.P256 {
		return errSuite
	}
	c.peerShare, c.expect = exchange.PublicKey, (*conn).certificateRequest
	return c.peerKey.verify(exchange.HashAlgorithm, exchange.SignatureAlgorithm, c.signedShare(c.peerShare), exchange.Signature)
}

// certificateRequest takes a message that every WebRTC server should send, and some leave out.
func (c *conn) certificateRequest(m whole) error {
	if m.kind() == message.TypeServerHelloDone {
		return c.serverHelloDone(m, false)
	}
	c.expect = func(c *conn, m whole) error { return c.serverHelloDone(m, true) }
	if m.kind() != message.TypeCertificateRequest {
		return errUnexpected
	}
	c.transcript = append(c.transcript, m...) // unread: we have one certificate, whatever it asks for
	return nil
}

func (c *conn) serverHelloDone(m whole, prove bool) (err error) {
	if err = c.accept(m, new(message.MessageServerHelloDone)); err != nil {
		return err
	}
	share, err := crowdShare()
	if err != nil {
		return err
	}
	c.newFlight((*conn).serverFinished)
	messages := []message.Message{c.certificate(), &message.MessageClientKeyExchange{PublicKey: share.PublicKey().Bytes()}}
	if !prove {
		messages = messages[1:]
	}
	if err = c.write(messages...); err != nil {
		return err
	}
	if err = c.deriveKeys(share); err != nil {
		return err
	}
	if prove {
		if err = c.writeCertificateVerify(); err != nil {
			return err
		}
	}
	return c.writeFinished()
}

func (c *conn) writeCertificateVerify() error {
	signed, err := c.sign(c.transcript)
	if err != nil {
		return err
	}
	return c.write(&message.MessageCertificateVerify{HashAlgorithm: hash.SHA256, SignatureAlgorithm: signature.ECDSA, Signature: signed})
}

func (c *conn) serverFinished(m whole) error {
	c.newFlight(nil) // an empty one
	return c.acceptFinished(m)
}
