package node

import (
	"bytes"
	"io"
	"net/http"
	"regexp"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/sim/virtual"
)

// pionOffers gives a client's offers an ICE user name fragment like Pion's.
type pionOffers struct{ http.RoundTripper }

func (p pionOffers) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method == http.MethodPost {
		offer := regexp.MustCompile(`ice-ufrag:\w+`).ReplaceAll(testkit.Must(io.ReadAll(r.Body)), []byte("ice-ufrag:UtrxEpHxyQkZaBcd"))
		r = r.Clone(r.Context())
		r.Body = io.NopCloser(bytes.NewReader(offer))
	}
	return p.RoundTripper.RoundTrip(r)
}

func TestBackupsFindAPionClientThatConnectedBeforeCheckingThem(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		f := newMigratingFleet(t)
		f.web = &http.Client{Transport: pionOffers{http.DefaultTransport}}
		f.open(f.token(token.Watch, "cup"), dial.Options{}, func(a *dial.Answer) { a.Candidates, a.Backups = a.Candidates[:1], nil })
		f.awaitCovered(f.edges[0])
		f.drain(0)
	})
}

// Pion checks none of the candidates that it adds after a pair has succeeded.
func TestAnEdgeLeavesAPionClientTimeToCheckItsBackups(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		f := newMigratingFleet(t)
		timeToConnect := func() time.Duration {
			granted := f.ask(f.token(token.Watch, "cup"), "?edge=near-1", dial.Options{})
			time.Sleep(time.Second) // so the wait cannot be counted from the answer
			began := time.Now()
			t.Cleanup(testkit.Must(granted.Connect(t.Context(), ample)).Abandon)
			return time.Since(began)
		}
		usual := timeToConnect()
		f.web = &http.Client{Transport: pionOffers{http.DefaultTransport}}
		if longer := timeToConnect() - usual; longer < 40*time.Millisecond || longer > 100*time.Millisecond {
			t.Errorf("Pion's first check waited %v longer than another client's", longer)
		}
	})
}
