package node

import (
	"bytes"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/rtc/transport"
	"spillway.example/spillway/internal/sim/virtual"
)

// passiveOffers makes a client the server of its DTLS handshakes.
type passiveOffers struct{ http.RoundTripper }

func (p passiveOffers) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method == http.MethodPost {
		offer := bytes.ReplaceAll(testkit.Must(io.ReadAll(r.Body)), []byte("a=setup:actpass"), []byte("a=setup:passive"))
		r = r.Clone(r.Context())
		r.Body = io.NopCloser(bytes.NewReader(offer))
	}
	return p.RoundTripper.RoundTrip(r)
}

func TestAPassiveStockClientConnectsAndIsCovered(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		f := newMigratingFleet(t)
		f.web = &http.Client{Transport: passiveOffers{http.DefaultTransport}}
		if conn := f.connect(f.token(token.Watch, "cup"), dial.Options{}); !conn.Grant.Answer.Active {
			t.Error("the edge did not start the handshake")
		}
	})
}

// arrivalTimes notes when a client got its latest DTLS datagram, and its first RTP packet.
type arrivalTimes struct {
	dial.Receiver
	lastFlight, firstMedia atomic.Int64
}

func (a *arrivalTimes) Receive(now mono.Time, from transport.Candidate, datagram []byte) {
	if kind := transport.Classify(datagram); kind == transport.KindDTLS {
		a.lastFlight.Store(int64(now))
	} else if kind == transport.KindRTP {
		a.firstMedia.CompareAndSwap(0, int64(now))
	}
	a.Receiver.Receive(now, from, datagram)
}

// Firefox drops media that comes right behind the handshake's last flight.
func TestMediaWaitsAfterAHeldHandshake(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		f, times := newMigratingFleet(t), new(arrivalTimes)
		f.connect(f.token(token.Watch, "cup"), dial.Options{Wire: func(loop *dial.Loop, receiver dial.Receiver) dial.Wire {
			times.Receiver = receiver
			return loop.Wire(times)
		}})
		f.eventually("media comes", func() bool { return times.firstMedia.Load() != 0 })
		if gap := time.Duration(times.firstMedia.Load() - times.lastFlight.Load()); gap < 25*time.Millisecond {
			t.Errorf("media came %v after the last flight", gap)
		}
	})
}
