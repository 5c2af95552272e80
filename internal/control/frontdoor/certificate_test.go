package frontdoor

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"math/big"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/token"
)

func chainFiles(t *testing.T) (issue func(subject, issuer string) string, write func(path, text string), chainFile, keyFile string) {
	public, private, _ := ed25519.GenerateKey(nil)
	issue = func(subject, issuer string) string {
		named := func(name string) *x509.Certificate {
			return &x509.Certificate{SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: name}, NotAfter: time.Now().Add(time.Hour)}
		}
		der := testkit.Must(x509.CreateCertificate(rand.Reader, named(subject), named(issuer), public, private))
		return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}))
	}
	write = func(path, text string) {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	chainFile, keyFile = filepath.Join(t.TempDir(), "chain"), filepath.Join(t.TempDir(), "key")
	write(keyFile, string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: testkit.Must(x509.MarshalPKCS8PrivateKey(private))})))
	return issue, write, chainFile, keyFile
}

func TestAChainThatIsCutAnywhereLeavesTheGoodOneInUse(t *testing.T) {
	issue, write, chainFile, keyFile := chainFiles(t)
	write(chainFile, issue("old", "first")+issue("first", "root"))
	c := testkit.Must(LoadCertificate(chainFile, keyFile))

	renewed := issue("new", "second") + issue("second", "root")
	for length := range len(renewed) - len("\n") {
		write(chainFile, renewed[:length])
		if changed, err := c.Reload(); changed || err == nil {
			t.Fatalf("%d bytes of %d: changed %v, error %v", length, len(renewed), changed, err)
		}
	}
	write(chainFile, "\ufeff"+strings.ReplaceAll(renewed+"saved by the web team\n", "\n", "\r\n"))
	if changed, err := c.Reload(); !changed || err != nil || len(c.current.Load().Certificate) != 2 {
		t.Errorf("the whole chain, as Notepad saves it: changed %v, error %v", changed, err)
	}

	root, _ := pem.Decode([]byte(issue("root", "root")))
	root.Bytes = bytes.Replace(root.Bytes, []byte{asn1.TagInteger, 1, 1}, []byte{asn1.TagInteger, 1, 0xff}, 1)
	for _, step := range []struct {
		name, chain string
		taken       bool
	}{
		{"a root with a negative serial number", renewed + string(pem.EncodeToMemory(root)), true},
		{"a second intermediate", renewed + issue("root", "older root"), true},
		{"the same without it", renewed, false},
		{"another authority's leaf and its root", issue("newer", "third") + issue("third root", "third root"), false},
		{"a leaf twice", strings.Repeat(issue("newer", "third"), 2), false},
		{"a leaf that its root has issued", issue("newer", "third") + issue("third", "third"), true},
		{"a chain out of order", issue("new", "second") + issue("root", "older root") + issue("second", "root"), true},
		{"a renewal without it", issue("newer", "second") + issue("second", "root"), true},
	} {
		write(chainFile, step.chain)
		if changed, err := c.Reload(); changed != step.taken || (err == nil) != step.taken {
			t.Errorf("%s: changed %v, error %v", step.name, changed, err)
		}
	}
}

func TestRootsThatSignEachOtherDoNotLengthenAChainWithoutEnd(t *testing.T) {
	issue, write, chainFile, keyFile := chainFiles(t)
	write(chainFile, issue("old", "a")+issue("a", "b"))
	c := testkit.Must(LoadCertificate(chainFile, keyFile))
	write(chainFile, issue("new", "b")+issue("b", "a"))
	for range 5 {
		if _, err := c.Reload(); err != nil || len(c.current.Load().Certificate) != 2 {
			t.Fatalf("%d certificates are served, error %v", len(c.current.Load().Certificate), err)
		}
	}
}

// The file is then the same as when an authority has dropped a cross-signature, so it cannot be refused.
func TestARenewalThatIsCutBetweenIntermediatesIsCompletedUntilTheyExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		issue, write, chainFile, keyFile := chainFiles(t)
		write(chainFile, issue("old", "third")+issue("third", "second")+issue("second", "first")+issue("first", "root"))
		c := testkit.Must(LoadCertificate(chainFile, keyFile))
		served := func() (names string) {
			for _, der := range c.current.Load().Certificate {
				names += " " + testkit.Must(x509.ParseCertificate(der)).Subject.CommonName
			}
			return names
		}
		write(chainFile, issue("new", "another third")+issue("another third", "second"))
		if changed, err := c.Reload(); !changed || err != nil || served() != " new another third second first" {
			t.Errorf("changed %v, error %v, serving%s", changed, err, served())
		}
		if _, err := c.Reload(); !token.IsDoubt(err) {
			t.Errorf("the operator is not told that the file is short, and yet in use: %v", err)
		}
		time.Sleep(2 * time.Hour)
		if _, err := c.Reload(); err != nil || served() != " new another third" {
			t.Errorf("once they have expired: error %v, serving%s", err, served())
		}
	})
}

func TestAnExpiredRenewalLeavesTheGoodCertificateInUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		issue, write, chainFile, keyFile := chainFiles(t)
		expired := issue("old", "old")
		time.Sleep(2 * time.Hour)
		write(chainFile, issue("good", "good"))
		c := testkit.Must(LoadCertificate(chainFile, keyFile))
		write(chainFile, expired)
		if changed, err := c.Reload(); changed || err == nil {
			t.Errorf("it is taken up: %v", err)
		}
	})
}
