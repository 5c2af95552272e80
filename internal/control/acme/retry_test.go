package acme

import (
	"context"
	"crypto/x509"
	"errors"
	"log/slog"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/caddyserver/certmagic"

	"spillway.example/spillway/internal/base/testkit"
)

// givesUp fails as the library's issuer does when the staging service works and the real one is down.
type givesUp struct{ orders atomic.Int64 }

func (g *givesUp) IssuerKey() string { return "gives-up" }

func (g *givesUp) Issue(context.Context, *x509.CertificateRequest) (*certmagic.IssuedCertificate, error) {
	g.orders.Add(1)
	return nil, certmagic.ErrNoRetry{Err: errors.New("503")}
}

func TestAFirstCertificateIsOrderedAgainAfterTheLibraryHasGivenUp(t *testing.T) {
	c, authority := testkit.Must(New(domain, directory)), new(givesUp)
	c.reviewEvery = 10 * time.Millisecond
	c.Open(t.TempDir(), netip.MustParseAddrPort("127.0.0.1:443"), slog.New(slog.DiscardHandler))
	c.magic.Issuers = []certmagic.Issuer{authority}
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		c.Manage(ctx)
	}()
	testkit.Eventually(t, patience, "it has ordered three times", func() bool { return authority.orders.Load() >= 3 })
	cancel()
	<-ended
}
