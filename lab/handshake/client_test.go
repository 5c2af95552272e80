package handshake

import (
	"bytes"
	"crypto/rsa"
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pion/dtls/v3"
	"github.com/pion/dtls/v3/pkg/crypto/fingerprint"
	"github.com/pion/dtls/v3/pkg/crypto/selfsign"
	"github.com/pion/rtp"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/rtc/transport"
)

var identity = testkit.Must(transport.NewIdentity())

// side is what one end of a handshake has been told.
type side struct {
	keys   chan *transport.Keys
	err    error
	closed atomic.Bool
}

func newSide(remote string, send func([]byte)) (*side, transport.DTLSConfig) {
	s := &side{keys: make(chan *transport.Keys, 1)}
	return s, transport.DTLSConfig{
		Identity: identity, RemoteFingerprint: remote, Send: send,
		Done: func(keys *transport.Keys, err error) { s.err = err; s.keys <- keys }, PeerClosed: func() { s.closed.Store(true) },
	}
}

func requireSameKeys(t *testing.T, ours, theirs *transport.Keys) {
	t.Helper()
	packet := testkit.Must(ours.SealRTP([]byte("\x80\x60\x00\x01\x00\x00\x00\x00\x00\x00\x00\x07payload")))
	if _, err := theirs.OpenRTP(packet, new(rtp.Header)); err != nil {
		t.Error(err)
	}
}

func TestItConnectsToANodeThroughLoss(t *testing.T) {
	for lost := range 1 << 6 { // any of the first five datagrams, with either kind of server
		synctest.Test(t, func(t *testing.T) {
			var count atomic.Int32
			var ends [2]dial.Handshake
			started := make(chan struct{})
			to := func(end int) func([]byte) {
				return func(datagram []byte) {
					if datagram := bytes.Clone(datagram); lost%32>>(count.Add(1)-1)&1 == 0 || datagram[0] == 21 {
						time.AfterFunc(20*time.Millisecond, func() { <-started; ends[end].Receive(datagram) })
					}
				}
			}
			client, clientConfig := newSide(identity.Fingerprint(), to(1))
			server, serverConfig := newSide(identity.Fingerprint(), to(0))
			serverConfig.Lean = lost >= 32
			ends = [2]dial.Handshake{Start(clientConfig), transport.StartDTLS(serverConfig)}
			close(started)
			ours, theirs := <-client.keys, <-server.keys
			if ours == nil || theirs == nil {
				t.Fatalf("losing %b: %v, %v", lost, client.err, server.err)
			}
			requireSameKeys(t, ours, theirs)
			ends[lost%2].Close()
			if time.Sleep(time.Second); ![]*side{server, client}[lost%2].closed.Load() {
				t.Errorf("losing %b, the goodbye was not heard", lost)
			}
			ends[1-lost%2].Close()
		})
	}
}

func TestItGivesUpOnSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, hellos := time.Now(), 0
		s, config := newSide("", func([]byte) { hellos++ })
		Start(config)
		if <-s.keys; !errors.Is(s.err, os.ErrDeadlineExceeded) || time.Since(began) != transport.HandshakeLimit || hellos != 6 {
			t.Errorf("%v after %v and %d hellos", s.err, time.Since(began), hellos)
		}
	})
}

// Other servers ask for a cookie, may have an RSA key, and cut their flights as they like.
func TestItConnectsToOtherServersAndToNoImpostor(t *testing.T) {
	withRSA, stolen := testkit.Must(selfsign.SelfSign(testkit.Must(rsa.GenerateKey(nil, 2048)))), *identity.Certificate()
	stolen.PrivateKey = testkit.Must(transport.NewIdentity()).Certificate().PrivateKey
	for name, c := range map[string]struct {
		options     []dtls.ServerOption
		fingerprint string
		refused     bool
	}{
		"RSA in fragments": {
			[]dtls.ServerOption{dtls.WithCertificates(withRSA), dtls.WithMTU(100), dtls.WithClientAuth(dtls.RequireAnyClientCert)},
			"sha-256 " + testkit.Must(fingerprint.Fingerprint(withRSA.Leaf, testkit.Must(fingerprint.HashFromString("sha-256")))), false,
		},
		"no frills": {
			[]dtls.ServerOption{dtls.WithCertificates(*identity.Certificate()), dtls.WithExtendedMasterSecret(dtls.DisableExtendedMasterSecret)},
			identity.Fingerprint(), false,
		},
		"another certificate": {[]dtls.ServerOption{dtls.WithCertificates(withRSA)}, identity.Fingerprint(), true},
		"another key":         {[]dtls.ServerOption{dtls.WithCertificates(stolen)}, identity.Fingerprint(), true},
	} {
		t.Run(name, func(t *testing.T) {
			ours, theirs := testkit.Must(net.ListenPacket("udp", testkit.Quiet)), testkit.Must(net.ListenPacket("udp", testkit.Quiet))
			defer ours.Close()
			server := testkit.Must(dtls.ServerWithOptions(theirs, ours.LocalAddr(), append(c.options, dtls.WithSRTPProtectionProfiles(transport.AESCM))...))
			defer server.Close()
			ended := make(chan error, 1)
			go func() { _, err := server.Read(nil); ended <- err }()
			s, config := newSide(c.fingerprint, func(datagram []byte) { _, _ = ours.WriteTo(datagram, theirs.LocalAddr()) })
			client := Start(config)
			go func() {
				for buffer := make([]byte, 4096); ; {
					n, _, err := ours.ReadFrom(buffer)
					if err != nil {
						return
					}
					client.Receive(buffer[:n])
				}
			}()
			keys := <-s.keys
			if (keys == nil) != c.refused || errors.Is(s.err, os.ErrDeadlineExceeded) {
				t.Fatalf("error %v", s.err)
			}
			if client.Close(); keys != nil {
				if err := <-ended; !errors.Is(err, io.EOF) {
					t.Errorf("after our goodbye: %v", err)
				}
				state, _ := server.ConnectionState()
				requireSameKeys(t, keys, testkit.Must(transport.NewKeys(&state, transport.AESCM, false)))
			}
		})
	}
}
