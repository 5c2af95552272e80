package transport

import (
	"bytes"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/rtc/handshake"
)

func TestAFloodOfHellosDrawsFewFlightsAndItsHandshakeCanStillEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var flights atomic.Int32
		var latest atomic.Pointer[[]byte]
		config := DTLSConfig{Lean: true, Identity: brittleIdentity, RemoteFingerprint: brittleIdentity.Fingerprint(), Done: func(*Keys, error) {}}
		config.Send = func(datagram []byte) {
			flights.Add(1)
			latest.Store(new(bytes.Clone(datagram)))
		}
		server, client := StartDTLS(config), testkit.Must(handshake.Client(config.Steps()))
		defer server.Close()
		for range 1000 {
			server.Receive(client.Flight())
			time.Sleep(time.Millisecond)
		}
		if sent := flights.Load(); sent < 2 || sent > 15 {
			t.Errorf("1,000 hellos drew %d flights", sent)
		}
		testkit.Must(client.Receive(*latest.Load()))
		server.Receive(client.Flight())
		synctest.Wait()
		if testkit.Must(client.Receive(*latest.Load())); !client.Done() {
			t.Error("the handshake has not ended")
		}
	})
}
