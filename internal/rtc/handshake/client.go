package handshake

import (
	"github.com/pion/dtls/v3"
	"github.com/pion/dtls/v3/pkg/crypto/elliptic"
	"github.com/pion/dtls/v3/pkg/crypto/hash"
	"github.com/pion/dtls/v3/pkg/crypto/signature"
	"github.com/pion/dtls/v3/pkg/protocol"
	"github.com/pion/dtls/v3/pkg/protocol/extension"
	message "github.com/pion/dtls/v3/pkg/protocol/handshake"
)

// rsaSuite differs from ecdsaSuite only in the server's certificate.
const rsaSuite = uint16(dtls.TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256)

// Client returns a handshake whose first Flight is ready.
func Client(config Config) (*Conn, error) {
	c := newConn(config, true, nil)
	return c, c.writeHello(nil)
}

func (c *Conn) writeHello(cookie []byte) error {
	hello := &message.MessageClientHello{
		Version: protocol.Version1_2, Cookie: cookie, CipherSuiteIDs: []uint16{ecdsaSuite, rsaSuite}, CompressionMethods: []*protocol.CompressionMethod{{}},
		Extensions: []extension.Extension{
			&extension.SupportedSignatureAlgorithms{SignatureHashAlgorithms: offeredSchemes},
			&extension.SupportedEllipticCurves{EllipticCurves: []elliptic.Curve{elliptic.P256}}, uncompressedPoints,
			&extension.UseSRTP{ProtectionProfiles: c.config.Profiles},
			&extension.UseExtendedMasterSecret{Supported: true}, new(extension.RenegotiationInfo),
		},
	}
	hello.Random.UnmarshalFixed(c.ours)
	c.transcript = c.transcript[:0] // a hello that was met with a cookie is no part of it
	c.newFlight((*Conn).serverHello)
	return c.write(hello)
}

func (c *Conn) serverHello(m whole) error {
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
	c.theirs, c.expect = hello.Random.MarshalFixed(), (*Conn).serverCertificate
	return c.agree(hello.Extensions)
}

func (c *Conn) serverCertificate(m whole) error {
	c.expect = (*Conn).serverKeyExchange
	return c.acceptCertificate(m)
}

func (c *Conn) serverKeyExchange(m whole) error {
	exchange := message.MessageServerKeyExchange{KeyExchangeAlgorithm: dtls.CipherSuiteKeyExchangeAlgorithmEcdhe}
	if err := c.accept(m, &exchange); err != nil {
		return err
	}
	if exchange.NamedCurve != elliptic.P256 {
		return errSuite
	}
	c.peerShare, c.expect = exchange.PublicKey, (*Conn).certificateRequest
	return c.peerKey.verify(exchange.HashAlgorithm, exchange.SignatureAlgorithm, c.signedShare(c.peerShare), exchange.Signature)
}

// certificateRequest takes a message that every WebRTC server should send, and some leave out.
func (c *Conn) certificateRequest(m whole) error {
	if m.kind() == message.TypeServerHelloDone {
		return c.serverHelloDone(m, false)
	}
	c.expect = func(c *Conn, m whole) error { return c.serverHelloDone(m, true) }
	if m.kind() != message.TypeCertificateRequest {
		return errUnexpected
	}
	c.transcript = append(c.transcript, m...) // unread: we have one certificate, whatever it asks for
	return nil
}

func (c *Conn) serverHelloDone(m whole, prove bool) (err error) {
	if err = c.accept(m, new(message.MessageServerHelloDone)); err != nil {
		return err
	}
	if err = c.makeShare(); err != nil {
		return err
	}
	c.newFlight((*Conn).serverFinished)
	messages := []message.Message{c.certificate(), &message.MessageClientKeyExchange{PublicKey: c.share.PublicKey().Bytes()}}
	if !prove {
		messages = messages[1:]
	}
	if err = c.write(messages...); err != nil {
		return err
	}
	if err = c.deriveKeys(); err != nil {
		return err
	}
	if prove {
		if err = c.writeCertificateVerify(); err != nil {
			return err
		}
	}
	return c.writeFinished()
}

func (c *Conn) writeCertificateVerify() error {
	signed, err := c.sign(c.transcript)
	if err != nil {
		return err
	}
	return c.write(&message.MessageCertificateVerify{HashAlgorithm: hash.SHA256, SignatureAlgorithm: signature.ECDSA, Signature: signed})
}

func (c *Conn) serverFinished(m whole) error {
	c.newFlight(nil) // an empty one
	return c.acceptFinished(m)
}
