package frontdoor

import (
	"crypto/tls"
	"fmt"
	"slices"
	"sync/atomic"
)

// Certificate is a door's HTTPS identity, read from files that may be renewed while it runs.
type Certificate struct {
	certFile, keyFile string
	current           atomic.Pointer[tls.Certificate]
}

// LoadCertificate reads a PEM certificate chain and its key.
func LoadCertificate(certFile, keyFile string) (*Certificate, error) {
	c := &Certificate{certFile: certFile, keyFile: keyFile}
	if _, err := c.Reload(); err != nil {
		return nil, err
	}
	return c, nil
}

// Reload reads the files again and reports whether they changed. After an
// error, as when only one has been replaced so far, the old pair stays in use.
func (c *Certificate) Reload() (changed bool, err error) {
	pair, err := tls.LoadX509KeyPair(c.certFile, c.keyFile)
	if err != nil {
		return false, fmt.Errorf("certificate %s with key %s: %w", c.certFile, c.keyFile, err)
	}
	old := c.current.Swap(&pair)
	return old == nil || !slices.Equal(old.Certificate[0], pair.Certificate[0]), nil
}

// Covers reports whether clients would accept the certificate for the host name or address.
func (c *Certificate) Covers(host string) bool {
	return c.current.Load().Leaf.VerifyHostname(host) == nil
}

// TLSConfig returns a configuration that always presents the latest pair.
func (c *Certificate) TLSConfig() *tls.Config {
	return &tls.Config{
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.current.Load(), nil },
		// Small first records let a page be parsed early. An answer is of no use until it is whole, and each record is a system call.
		DynamicRecordSizingDisabled: true,
	}
}
