package transport

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"math/big"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/base/testkit"
)

// Half of ffmpeg 8.0's certificates have one.
func TestAPeerWithANegativeSerialNumberConnects(t *testing.T) {
	key := testkit.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	template := &x509.Certificate{SerialNumber: big.NewInt(0x7e)}
	der := testkit.Must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))
	der[slices.Index(der[8:], 0x7e)+8] = 0xfe
	negative := &Identity{tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}, fmt.Sprintf("sha-256 %x", sha256.Sum256(der))}
	synctest.Test(t, func(t *testing.T) {
		var ours, theirs *DTLS
		done := make(chan error, 1)
		ours = newDTLS(DTLSConfig{
			Client: true, Identity: brittleIdentity, RemoteFingerprint: negative.Fingerprint(),
			Send: func(datagram []byte) { copied := slices.Clone(datagram); go theirs.Receive(copied) }, Done: func(_ *Keys, err error) { done <- err },
		})
		theirs = newDTLS(DTLSConfig{
			Identity: negative, RemoteFingerprint: brittleIdentity.Fingerprint(),
			Send: func(datagram []byte) { copied := slices.Clone(datagram); go ours.Receive(copied) }, Done: func(*Keys, error) {},
		})
		theirs.start()
		ours.start()
		select {
		case err := <-done:
			if err != nil {
				t.Error(err)
			}
		case <-time.After(5 * time.Second):
			t.Error("the handshake did not end")
		}
		ours.Close()
		theirs.Close()
		time.Sleep(time.Second)
	})
}
