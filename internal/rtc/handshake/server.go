package handshake

import (
	"errors"
	"slices"

	"github.com/pion/dtls/v3"
	"github.com/pion/dtls/v3/pkg/crypto/clientcertificate"
	"github.com/pion/dtls/v3/pkg/crypto/elliptic"
	"github.com/pion/dtls/v3/pkg/crypto/hash"
	"github.com/pion/dtls/v3/pkg/crypto/signature"
	"github.com/pion/dtls/v3/pkg/protocol"
	"github.com/pion/dtls/v3/pkg/protocol/extension"
	message "github.com/pion/dtls/v3/pkg/protocol/handshake"
)

const (
	ecdsaSuite = uint16(dtls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256)
	// renegotiationSuite stands for an empty renegotiation_info extension (RFC 5746, section 3.3).
	renegotiationSuite = 0x00ff
)

var (
	errVersion = errors.New("the peer does not speak DTLS 1.2")
	errSuite   = errors.New("the peer lacks ECDHE on P-256 with AES-128-GCM")
	errProfile = errors.New("the peer has none of our SRTP profiles")

	uncompressedPoints = &extension.SupportedPointFormats{PointFormats: []elliptic.CurvePointFormat{elliptic.CurvePointFormatUncompressed}}
	certificateRequest = &message.MessageCertificateRequest{
		CertificateTypes: []clientcertificate.Type{clientcertificate.RSASign, clientcertificate.ECDSASign}, SignatureHashAlgorithms: offeredSchemes,
	}
)

// Server returns a handshake that waits for the peer's hello. It asks for no cookie, since the peer has passed an ICE check. Its caller must bound how often a Flight is repeated.
func Server(config Config) *Conn { return newConn(config, false, (*Conn).clientHello) }

func (c *Conn) clientHello(m whole) error {
	var hello message.MessageClientHello
	if err := c.accept(m, &hello); err != nil {
		return err
	}
	extensions, err := c.negotiate(&hello)
	if err != nil {
		return err
	}
	c.theirs = hello.Random.MarshalFixed()
	if err = c.makeShare(); err != nil {
		return err
	}
	share := c.share.PublicKey().Bytes()
	signed, err := c.sign(c.signedShare(share))
	if err != nil {
		return err
	}
	reply := &message.MessageServerHello{
		Version: protocol.Version1_2, CipherSuiteID: new(ecdsaSuite), CompressionMethod: new(protocol.CompressionMethod), Extensions: extensions,
	}
	reply.Random.UnmarshalFixed(c.ours)
	c.newFlight((*Conn).clientCertificate)
	return c.write(reply, c.certificate(), &message.MessageServerKeyExchange{
		EllipticCurveType: elliptic.CurveTypeNamedCurve, NamedCurve: elliptic.P256, PublicKey: share,
		HashAlgorithm: hash.SHA256, SignatureAlgorithm: signature.ECDSA, Signature: signed,
	}, certificateRequest, &message.MessageServerHelloDone{})
}

// negotiate returns the extensions that answer a hello.
func (c *Conn) negotiate(hello *message.MessageClientHello) ([]extension.Extension, error) {
	if !hello.Version.Equal(protocol.Version1_2) {
		return nil, errVersion
	}
	hasSuite := slices.Contains(hello.CipherSuiteIDs, ecdsaSuite)
	points, renegotiation := false, slices.Contains(hello.CipherSuiteIDs, renegotiationSuite)
	for _, e := range hello.Extensions {
		switch e := e.(type) {
		case *extension.SupportedEllipticCurves:
			hasSuite = hasSuite && slices.Contains(e.EllipticCurves, elliptic.P256)
		case *extension.RenegotiationInfo:
			renegotiation = true
		case *extension.SupportedPointFormats:
			points = true
		}
	}
	if !hasSuite {
		return nil, errSuite
	}
	if err := c.agree(hello.Extensions); err != nil {
		return nil, err
	}
	extensions := []extension.Extension{&extension.UseSRTP{ProtectionProfiles: []Profile{c.profile}}}
	if points { // a client may refuse an extension that it has not sent
		extensions = append(extensions, uncompressedPoints)
	}
	if c.extendedMaster {
		extensions = append(extensions, &extension.UseExtendedMasterSecret{Supported: true})
	}
	if renegotiation {
		extensions = append(extensions, new(extension.RenegotiationInfo))
	}
	return extensions, nil
}

// agree takes from the peer's extensions what both roles need: the SRTP profile, and the kind of master secret.
func (c *Conn) agree(extensions []extension.Extension) error {
	for _, e := range extensions {
		switch e := e.(type) {
		case *extension.UseExtendedMasterSecret:
			c.extendedMaster = true
		case *extension.UseSRTP:
			if i := slices.IndexFunc(c.config.Profiles, func(p Profile) bool { return slices.Contains(e.ProtectionProfiles, p) }); i >= 0 {
				c.profile = c.config.Profiles[i]
			}
		}
	}
	if c.profile == 0 {
		return errProfile
	}
	return nil
}

func (c *Conn) clientCertificate(m whole) error {
	c.expect = (*Conn).clientKeyExchange
	return c.acceptCertificate(m)
}

func (c *Conn) clientKeyExchange(m whole) error {
	exchange := message.MessageClientKeyExchange{KeyExchangeAlgorithm: dtls.CipherSuiteKeyExchangeAlgorithmEcdhe}
	if err := c.accept(m, &exchange); err != nil {
		return err
	}
	c.peerShare, c.expect = exchange.PublicKey, (*Conn).certificateVerify
	return c.deriveKeys()
}

func (c *Conn) certificateVerify(m whole) error {
	signed := c.transcript
	var proof message.MessageCertificateVerify
	if err := c.accept(m, &proof); err != nil {
		return err
	}
	c.expect = (*Conn).clientFinished
	return c.peerKey.verify(proof.HashAlgorithm, proof.SignatureAlgorithm, signed, proof.Signature)
}

func (c *Conn) clientFinished(m whole) error {
	if err := c.acceptFinished(m); err != nil {
		return err
	}
	c.newFlight(nil)
	return c.writeFinished()
}
