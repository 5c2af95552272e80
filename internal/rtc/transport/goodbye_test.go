package transport

import (
	"bytes"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// What comes first at one instant is left to chance, so it is tried many times.
func TestAGoodbyeIsHeardThatComesJustAsAForgedAlertIsGivenUp(t *testing.T) {
	forged := "\x15\xfe\xfd\x00\x01\x00\x00\x00\x00\x00\x09\x00\x20" + strings.Repeat("x", 32)
	for try := 0; try < 400 && !t.Failed(); try++ {
		synctest.Test(t, func(t *testing.T) {
			var ours, peer *DTLS
			var heard atomic.Int32
			config := DTLSConfig{Identity: brittleIdentity, RemoteFingerprint: brittleIdentity.Fingerprint(), Done: func(*Keys, error) {}}
			config.Lean = try%2 == 0
			config.Send, config.PeerClosed = func(datagram []byte) { peer.Receive(bytes.Clone(datagram)) }, func() { heard.Add(1) }
			ours = newDTLS(config)
			config.Send, config.PeerClosed, config.Client, config.Lean = func(datagram []byte) { ours.Receive(bytes.Clone(datagram)) }, nil, true, false
			peer = newDTLS(config)
			peer.start()
			time.Sleep(time.Second)

			ours.Receive([]byte(forged))
			time.Sleep(verifyWithin)
			peer.Close()
			if time.Sleep(3 * verifyWithin); heard.Load() != 1 {
				t.Errorf("it was heard %d times", heard.Load())
			}
			ours.Close()
		})
	}
}
