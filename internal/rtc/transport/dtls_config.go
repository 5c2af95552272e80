package transport

import (
	"crypto/ecdsa"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"time"

	"github.com/pion/dtls/v3"
	"github.com/pion/dtls/v3/pkg/crypto/elliptic"
	"github.com/pion/logging"

	"spillway.example/spillway/internal/base/stack"
	"spillway.example/spillway/internal/rtc/handshake"
)

const (
	// FlightInterval is the wait before a flight is first sent again. The usual
	// second would cost a third of the time that a join may take.
	FlightInterval = 150 * time.Millisecond
	// HandshakeLimit is how long a handshake may take.
	HandshakeLimit = 8 * time.Second
	handshakeMTU   = 1150 // record headers come on top
)

var silent = dtls.WithLoggerFactory(silentLogger{logging.NewDefaultLeveledLoggerForScope("", logging.LogLevelDisabled, io.Discard)})

// silentLogger keeps failed handshakes, whose number grows with the audience, out of the log. All connections share one.
type silentLogger struct{ logging.LeveledLogger }

func (l silentLogger) NewLogger(string) logging.LeveledLogger { return l }

// Tracef is the first call that Pion makes on the goroutine that does its cryptography.
func (silentLogger) Tracef(string, ...any) { stack.Reserve() }

// DTLSConfig describes one handshake. Its functions are called from other goroutines.
type DTLSConfig struct {
	Client bool // we send the first flight
	// Sparing is for senders, some of which take no record once they are done. See dtls_last.go.
	Sparing bool
	// Brittle is as in Remote. A client then takes authentic media for the server's Finished, which must use the extended master secret.
	Brittle bool

	// Lean has a server with an Identity use package handshake, which takes only what WebRTC prescribes.
	Lean bool

	// WebRTC peers prove themselves with certificates.
	Identity          *Identity
	RemoteFingerprint string

	// Nodes prove themselves with a shared key. The client names the key; both sides look it up.
	PSKName []byte
	PSK     func(name []byte) ([]byte, error)

	Profiles []Profile // in order of preference; AESGCM and AESCM if empty

	Turns Turns // nil if its flights need not wait

	Send       func(datagram []byte) // must not keep the datagram
	Done       func(*Keys, error)    // called exactly once
	PeerClosed func()                // optional: the peer said goodbye
}

// SRTPProfiles returns the Profiles, or their default.
func (c *DTLSConfig) SRTPProfiles() []Profile {
	if len(c.Profiles) == 0 {
		return []Profile{AESGCM, AESCM}
	}
	return c.Profiles
}

// Steps returns the same for package handshake.
func (c *DTLSConfig) Steps() handshake.Config {
	own := &c.Identity.certificate
	return handshake.Config{
		Certificate: own.Certificate[0], Key: own.PrivateKey.(*ecdsa.PrivateKey), Profiles: c.SRTPProfiles(),
		Peer: func(certificate []byte) (*x509.Certificate, error) {
			if err := CheckFingerprint(certificate, c.RemoteFingerprint); err != nil {
				return nil, err
			}
			return x509.ParseCertificate(certificate)
		},
	}
}

func (c *DTLSConfig) open(conn net.PacketConn) (*dtls.Conn, error) {
	if c.Client {
		var options []dtls.ClientOption
		for _, option := range c.options() {
			options = append(options, option)
		}
		if c.Brittle {
			options = append(options, dtls.WithExtendedMasterSecret(dtls.RequireExtendedMasterSecret))
		}
		return dtls.ClientWithOptions(conn, pipeAddr, options...)
	}
	var options []dtls.ServerOption
	for _, option := range c.options() {
		options = append(options, option)
	}
	if c.PSK == nil {
		// An ICE check has proved the address, so a cookie would only cost a round trip.
		options = append(options, dtls.WithClientAuth(dtls.RequireAnyClientCert), dtls.WithInsecureSkipVerifyHello(true))
		// Every WebRTC peer has P-256 (RFC 8827, 6.5), and in Go it takes half the time of X25519.
		options = append(options, dtls.WithEllipticCurves(elliptic.P256))
	}
	return dtls.ServerWithOptions(conn, pipeAddr, options...)
}

func (c *DTLSConfig) options() []dtls.Option {
	options := []dtls.Option{
		silent, dtls.WithSRTPProtectionProfiles(c.SRTPProfiles()...), dtls.WithFlightInterval(FlightInterval), dtls.WithMTU(handshakeMTU),
	}
	if c.PSK == nil {
		return append(options,
			dtls.WithCertificates(c.Identity.certificate),
			dtls.WithInsecureSkipVerify(true), // there is no authority; the fingerprint is the check
			dtls.WithVerifyPeerCertificate(func(chain [][]byte, _ [][]*x509.Certificate) error {
				if len(chain) == 0 {
					return errors.New("the peer sent no certificate")
				}
				return CheckFingerprint(chain[0], c.RemoteFingerprint)
			}))
	}
	// Nodes are few and keep asking at one pace, so that a restarted parent is found at once.
	options = append(options, dtls.WithCipherSuites(dtls.TLS_ECDHE_PSK_WITH_AES_128_CBC_SHA256), dtls.WithDisableRetransmitBackoff(true))
	if !c.Client {
		return append(options, dtls.WithPSK(c.PSK))
	}
	return append(options, dtls.WithPSKIdentityHint(c.PSKName),
		dtls.WithPSK(func([]byte) ([]byte, error) { return c.PSK(c.PSKName) }))
}
