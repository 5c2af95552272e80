package handshake

import (
	"bytes"
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rsa"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"testing"
	"time"

	"github.com/pion/dtls/v3"
	"github.com/pion/dtls/v3/pkg/crypto/selfsign"

	"spillway.example/spillway/internal/base/testkit"
)

// withPion shakes hands with Pion's connection over UDP, and checks the keys and our goodbye.
func withPion(t *testing.T, client bool, key crypto.PrivateKey, options ...dtls.Option) (Profile, error) {
	t.Helper()
	ours, theirs := testkit.Must(net.ListenPacket("udp", testkit.Quiet)), testkit.Must(net.ListenPacket("udp", testkit.Quiet))
	defer ours.Close()
	defer theirs.Close()
	certificate := testkit.Must(selfsign.SelfSign(key))
	options = append([]dtls.Option{dtls.WithCertificates(certificate), dtls.WithInsecureSkipVerify(true), dtls.WithSRTPProtectionProfiles(profiles[1], profiles[0])}, options...)
	asClient, asServer := []dtls.ClientOption{}, []dtls.ServerOption{dtls.WithClientAuth(dtls.RequireAnyClientCert)} // and it asks for a cookie
	for _, option := range options {
		asClient, asServer = append(asClient, option), append(asServer, option)
	}
	config := alice.expecting(certificate.Certificate[0])
	var c *Conn
	var peer *dtls.Conn
	if client {
		c, peer = testkit.Must(Client(config)), testkit.Must(dtls.ServerWithOptions(theirs, ours.LocalAddr(), asServer...))
		testkit.Must(ours.WriteTo(c.Flight(), theirs.LocalAddr()))
	} else {
		c, peer = Server(config), testkit.Must(dtls.ClientWithOptions(theirs, ours.LocalAddr(), asClient...))
	}
	defer peer.Close()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	shaken := make(chan error, 1)
	go func() { shaken <- peer.HandshakeContext(ctx) }()
	_ = ours.SetReadDeadline(time.Now().Add(20 * time.Second))
	for buffer := make([]byte, 4096); !c.Done(); {
		n, _, err := ours.ReadFrom(buffer)
		if err != nil {
			t.Fatal(err)
		}
		event, err := c.Receive(buffer[:n])
		if err != nil {
			return 0, err
		}
		if flight := c.Flight(); event != Nothing && flight != nil {
			testkit.Must(ours.WriteTo(flight, theirs.LocalAddr()))
		}
	}
	if err := <-shaken; err != nil {
		t.Fatal(err)
	}
	state, _ := peer.ConnectionState()
	if !bytes.Equal(testkit.Must(c.ExportKeyingMaterial(label, nil, 60)), testkit.Must(state.ExportKeyingMaterial(label, nil, 60))) {
		t.Error("the keys differ")
	}
	if profile, _ := peer.SelectedSRTPProtectionProfile(); profile != c.Profile() {
		t.Errorf("the profiles are %v and %v", c.Profile(), profile)
	}
	c.Settle()
	var copied dtls.State
	if err := copied.UnmarshalBinary(testkit.Must(c.MarshalBinary())); err != nil {
		t.Fatal(err)
	}
	if !bytes.Equal(testkit.Must(copied.ExportKeyingMaterial(label, nil, 60)), testkit.Must(state.ExportKeyingMaterial(label, nil, 60))) {
		t.Error("the keys of a copy differ")
	}
	testkit.Must(ours.WriteTo(c.Goodbye(), theirs.LocalAddr()))
	_ = peer.SetReadDeadline(time.Now().Add(20 * time.Second))
	if _, err := peer.Read(nil); !errors.Is(err, io.EOF) {
		t.Errorf("after our goodbye: %v", err)
	}
	return c.Profile(), nil
}

func TestPionAgrees(t *testing.T) {
	_, edwards, _ := ed25519.GenerateKey(nil)
	rsaKey := testkit.Must(rsa.GenerateKey(nil, 2048))
	for name, c := range map[string]struct {
		key     crypto.PrivateKey
		options []dtls.Option
	}{
		"P-256":         {key: bob.Key},
		"P-384":         {key: testkit.Must(ecdsa.GenerateKey(elliptic.P384(), nil))},
		"Ed25519":       {key: edwards},
		"RSA":           {key: rsaKey},
		"RSA, SHA-512":  {rsaKey, []dtls.Option{dtls.WithSignatureSchemes(tls.PKCS1WithSHA512, tls.ECDSAWithP256AndSHA256)}},
		"fragments":     {rsaKey, []dtls.Option{dtls.WithMTU(100)}},
		"plain master":  {bob.Key, []dtls.Option{dtls.WithExtendedMasterSecret(dtls.DisableExtendedMasterSecret)}},
		"only extended": {bob.Key, []dtls.Option{dtls.WithExtendedMasterSecret(dtls.RequireExtendedMasterSecret)}},
		"counter mode":  {bob.Key, []dtls.Option{dtls.WithSRTPProtectionProfiles(profiles[1])}},
	} {
		for _, client := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " ", client), func(t *testing.T) {
				profile, err := withPion(t, client, c.key, c.options...)
				if err != nil || !client && (profile == profiles[0]) == (name == "counter mode") {
					t.Errorf("profile %v, error %v", profile, err)
				}
			})
		}
	}
}

func TestAPeerWithoutWhatWebRTCRequiresIsRefused(t *testing.T) {
	for want, option := range map[error]dtls.Option{
		errSuite:   dtls.WithCipherSuites(dtls.TLS_ECDHE_ECDSA_WITH_AES_256_CBC_SHA),
		errProfile: dtls.WithSRTPProtectionProfiles(dtls.SRTP_AES128_CM_HMAC_SHA1_32),
	} {
		if _, err := withPion(t, false, bob.Key, option); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}
