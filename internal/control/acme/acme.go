// Package acme gets a front door's certificate from an authority, and renews it (RFC 8555).
// The authority checks the domain by a TLS handshake with the door itself (RFC 8737), so no other port is needed.
package acme

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/netip"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/caddyserver/certmagic"
	"github.com/mholt/acmez/v3"
	"go.uber.org/zap"
)

// Certificate is that of one domain. It is safe for concurrent use.
type Certificate struct {
	domain, directory string
	// reviewEvery is how often its age is looked at; tests shorten it. It is renewed when a third of its life is left, or when its authority asks.
	reviewEvery time.Duration

	magic   *certmagic.Config     // nil until Open
	failure atomic.Pointer[error] // of the latest order
	cache   *certmagic.Cache
}

// New checks a domain, and the URL of an authority's directory.
func New(domain, directory string) (*Certificate, error) {
	domain = strings.ToLower(domain)
	if parsed, err := url.Parse("//" + domain); err != nil || parsed.Hostname() != domain || !strings.Contains(domain, ".") ||
		strings.ContainsAny(domain, "*,") || certmagic.SubjectIsIP(domain) || !certmagic.SubjectQualifiesForCert(domain) {
		return nil, fmt.Errorf("--acme: %.100q is not one host's name, such as a.example.com", domain)
	}
	if parsed, err := url.Parse(directory); err != nil || parsed.Scheme != "https" || parsed.Host == "" {
		return nil, errors.New("--acme-directory: give a URL like https://acme.example.com/directory")
	}
	return &Certificate{domain: domain, directory: directory, reviewEvery: certmagic.DefaultRenewCheckInterval}, nil
}

// Open keeps the account and the certificate in a folder. The door listens at the address. Nothing is asked of the authority until Manage.
func (c *Certificate) Open(folder string, door netip.AddrPort, log *slog.Logger) {
	quiet := zap.NewNop()
	c.cache = certmagic.NewCache(certmagic.CacheOptions{
		GetConfigForCert: func(certmagic.Certificate) (*certmagic.Config, error) { return c.magic, nil }, RenewCheckInterval: c.reviewEvery, Logger: quiet,
	})
	c.magic = certmagic.New(c.cache, certmagic.Config{
		Storage: &certmagic.FileStorage{Path: folder}, Logger: quiet, OCSP: certmagic.OCSPConfig{DisableStapling: true},
		DefaultServerName: c.domain, FallbackServerName: c.domain,
		OnEvent: func(_ context.Context, event string, data map[string]any) error {
			c.note(event, data, log)
			return nil
		},
	})
	// The library answers a challenge at an address of its own, unless that is taken.
	c.magic.Issuers = []certmagic.Issuer{certmagic.NewACMEIssuer(c.magic, certmagic.ACMEIssuer{
		CA: c.directory, Agreed: true, DisableHTTPChallenge: true, ListenHost: door.Addr().String(), AltTLSALPNPort: int(door.Port()), Logger: quiet,
	})}
}

func (c *Certificate) note(event string, data map[string]any, log *slog.Logger) {
	switch event {
	case "cert_obtained":
		c.failure.Store(nil)
		log.Info("the door has a new certificate", "domain", c.domain)
	case "cert_failed":
		err := fmt.Errorf("%v", data["error"])
		c.failure.Store(&err)
		log.Error("the door gets no certificate, and will try again", "domain", c.domain, "error", err)
	}
}

// Manage loads the certificate or orders one, and keeps it renewed until the context ends. The door must be serving.
func (c *Certificate) Manage(ctx context.Context) {
	defer c.cache.Stop()
	discarding := c.discardIfDamaged(ctx)
	// The library retries most failures itself, but gives some up, and reviews only the certificates that it has.
	for c.magic.ObtainCertAsync(ctx, c.domain) != nil {
		select {
		case <-ctx.Done():
			return
		case <-time.After(min(c.reviewEvery, time.Minute)):
		}
	}
	if err := errors.Join(discarding, c.magic.ManageAsync(ctx, []string{c.domain})); err != nil {
		c.failure.Store(&err)
	}
	<-ctx.Done()
}

// discardIfDamaged deletes a stored certificate that cannot be loaded. The library would neither replace nor report it.
func (c *Certificate) discardIfDamaged(ctx context.Context) error {
	stored, err := c.magic.CacheManagedCertificate(ctx, c.domain)
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		c.cache.Remove([]string{stored.Hash()}) // or it would not be renewed before the next review
		return nil
	}
	return c.magic.Storage.Delete(ctx, certmagic.StorageKeys.CertsSitePrefix(c.magic.Issuers[0].IssuerKey(), c.domain))
}

// TLSConfig returns a configuration that presents the latest certificate, and answers the authority's challenges.
func (c *Certificate) TLSConfig() *tls.Config {
	return &tls.Config{GetCertificate: c.magic.GetCertificate, NextProtos: []string{"h2", "http/1.1", acmez.ACMETLS1Protocol}, DynamicRecordSizingDisabled: true}
}

// Warning says why clients cannot use the door, or soon will not. It is empty if they can.
func (c *Certificate) Warning() string {
	if failure := c.failure.Load(); failure != nil {
		return fmt.Sprintf("it gets no new certificate for %s, whose port 443 must lead to this door alone: %v", c.domain, *failure)
	}
	if len(c.cache.AllMatchingCertificates(c.domain)) == 0 {
		return "it has no certificate for " + c.domain + " yet"
	}
	return ""
}
