package frontdoor

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/asn1"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/control/token"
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
	pair, err := c.read()
	if err != nil {
		return false, fmt.Errorf("certificate %s with key %s: %w", c.certFile, c.keyFile, err)
	}
	old := c.current.Swap(&pair)
	return old == nil || !slices.EqualFunc(old.Certificate, pair.Certificate, bytes.Equal), nil
}

// read refuses a chain that was cut short, of which crypto/tls would use the rest in silence.
func (c *Certificate) read() (tls.Certificate, error) {
	chain, chainErr := readPEM(c.certFile)
	key, keyErr := readPEM(c.keyFile)
	if err := cmp.Or(chainErr, keyErr); err != nil {
		return tls.Certificate{}, err
	}
	pair, err := tls.X509KeyPair(chain, key)
	if err != nil {
		return pair, err
	}
	for _, der := range pair.Certificate { // not parsed, since clients take some that crypto/x509 does not
		if _, err := asn1.Unmarshal(der, new(asn1.RawValue)); err != nil {
			return pair, fmt.Errorf("a certificate is cut short or damaged: %w", err)
		}
	}
	old := c.current.Load()
	if old == nil {
		return pair, nil
	}
	if err := checkDates(pair.Leaf); err != nil && checkDates(old.Leaf) == nil {
		return pair, err
	}
	// A file that was cut between two certificates looks like one whose authority has dropped a cross-signature.
	// The longer chain serves both, so a renewal is completed with the intermediates that are in use.
	own := extend([]*x509.Certificate{pair.Leaf}, pair.Certificate[1:])
	lacking := extend(own, old.Certificate[1:])[len(own):]
	alone := !selfIssued(pair.Leaf) && issuerAmong(pair.Leaf, pair.Certificate[1:]) == nil
	for _, intermediate := range lacking {
		pair.Certificate = append(pair.Certificate, intermediate.Raw)
	}
	if len(lacking) > 0 && slices.EqualFunc(old.Certificate, pair.Certificate, bytes.Equal) {
		return pair, token.Doubt("it is in use, with an intermediate of the last chain that it lacks; give the full chain, or restart the node to drop that")
	}
	if alone && len(extend([]*x509.Certificate{old.Leaf}, old.Certificate[1:])) > 1 {
		return pair, errors.New("the chain lacks an intermediate that the one in use has; give the full chain, or restart the node to drop it")
	}
	return pair, nil
}

// extend carries a path on towards a root, with the intermediates among some certificates. It stops at one that would lead back into it.
func extend(path []*x509.Certificate, among [][]byte) []*x509.Certificate {
	for {
		next := issuerAmong(path[len(path)-1], among)
		if next == nil || selfIssued(next) || selfIssued(path[len(path)-1]) ||
			slices.ContainsFunc(path, func(c *x509.Certificate) bool { return bytes.Equal(c.RawSubject, next.RawIssuer) }) {
			return path
		}
		path = append(path, next)
	}
}

// issuerAmong returns the unexpired certificate that has issued another, or nil.
func issuerAmong(c *x509.Certificate, among [][]byte) *x509.Certificate {
	for _, der := range among {
		if next, err := x509.ParseCertificate(der); err == nil && bytes.Equal(c.RawIssuer, next.RawSubject) && time.Now().Before(next.NotAfter) {
			return next
		}
	}
	return nil
}

func selfIssued(c *x509.Certificate) bool { return bytes.Equal(c.RawSubject, c.RawIssuer) }

// readPEM returns a file whose blocks are all whole. Text may stand between them.
func readPEM(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	// A chain that was put together from several files may have a byte order mark in each.
	content = bytes.ReplaceAll(content, []byte("\ufeff"), nil)
	blocks, rest := 0, content
	for block, after := pem.Decode(rest); block != nil; block, after = pem.Decode(rest) {
		blocks, rest = blocks+1, after
	}
	const begin = "-----BEGIN "
	rest = bytes.TrimSpace(rest)
	if lastLine := string(rest[bytes.LastIndexByte(rest, '\n')+1:]); bytes.Count(content, []byte(begin)) > blocks || lastLine != "" && strings.HasPrefix(begin, lastLine) {
		return nil, fmt.Errorf("%s is cut short or damaged: it has an unfinished PEM block", path)
	}
	return content, nil
}

// CheckDates returns an error if clients would reject the certificate for its dates now.
func (c *Certificate) CheckDates() error { return checkDates(c.current.Load().Leaf) }

func checkDates(leaf *x509.Certificate) error {
	if now := time.Now(); now.Before(leaf.NotBefore) || now.After(leaf.NotAfter) {
		return fmt.Errorf("it is valid only from %s to %s", leaf.NotBefore.Format(time.RFC3339), leaf.NotAfter.Format(time.RFC3339))
	}
	return nil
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
