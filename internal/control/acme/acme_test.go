package acme

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
)

const (
	patience  = time.Minute
	domain    = "door.example"
	directory = "https://127.0.0.1:14000/dir"
)

func TestBadNamesAreRefused(t *testing.T) {
	for _, name := range []string{"door", "*.example.com", "https://a.example.com", "a.example.com:443", "a.example.com/", "a.example.com,b.example.com", "a b.example.com", "192.0.2.1", ".example.com"} {
		if _, err := New(name, directory); err == nil {
			t.Errorf("%q is taken", name)
		}
	}
	if _, err := New(domain, "http://127.0.0.1/dir"); err == nil {
		t.Error("an authority without TLS is taken")
	}
}

// startAuthority runs Pebble, to which every name is 127.0.0.1, and whose certificates last 9 s. The test must have a network of its own.
func startAuthority(t *testing.T) (stop func()) {
	dir, lender := t.TempDir(), httptest.NewTLSServer(nil) // of its certificate
	lender.Close()
	write := func(name string, data []byte) string {
		testkit.Must(0, os.WriteFile(filepath.Join(dir, name), data, 0o600))
		return filepath.Join(dir, name)
	}
	cert := write("cert.pem", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: lender.Certificate().Raw}))
	key := write("key.pem", pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: testkit.Must(x509.MarshalPKCS8PrivateKey(lender.TLS.Certificates[0].PrivateKey))}))
	config := write("pebble.json", fmt.Appendf(nil, `{"pebble":{"listenAddress":"127.0.0.1:14000","certificate":%q,"privateKey":%q,"tlsPort":443,"certificateValidityPeriod":9}}`, cert, key))
	t.Setenv("SSL_CERT_FILE", cert)
	t.Setenv("PEBBLE_VA_NOSLEEP", "1")
	t.Setenv("PEBBLE_WFE_NONCEREJECT", "0")
	programs := map[string]*exec.Cmd{
		"127.0.0.1:8053":  exec.Command("pebble-challtestsrv", "-http01=", "-https01=", "-tlsalpn01=", "-management=127.0.0.1:8055", "-dns01=127.0.0.1:8053", "-defaultIPv6="),
		"127.0.0.1:14000": exec.Command("pebble", "-config="+config, "-dnsserver=127.0.0.1:8053"),
	}
	stop = sync.OnceFunc(func() {
		for _, program := range programs {
			_ = program.Process.Kill()
			_ = program.Wait()
		}
	})
	for _, program := range programs {
		testkit.Must(0, program.Start())
	}
	t.Cleanup(stop)
	for address := range programs {
		testkit.Eventually(t, patience, address+" listens", func() bool {
			conn, err := net.Dial("tcp", address)
			return err == nil && conn.Close() == nil
		})
	}
	return stop
}

func startDoor(t *testing.T, folder, address string) (c *Certificate, stop func()) {
	c = testkit.Must(New(strings.ToUpper(domain), directory))
	c.reviewEvery = 200 * time.Millisecond
	c.Open(folder, netip.MustParseAddrPort(address), slog.New(slog.DiscardHandler))
	server, listener := &http.Server{TLSConfig: c.TLSConfig(), ReadTimeout: patience, ErrorLog: slog.NewLogLogger(slog.DiscardHandler, 0)}, testkit.Must(net.Listen("tcp", address))
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { _ = server.ServeTLS(listener, "", "") })
	running.Go(func() { c.Manage(ctx) })
	stop = func() {
		cancel()
		server.Close()
		running.Wait()
	}
	t.Cleanup(stop)
	return c, stop
}

// shown returns the serial number of the door's certificate for its domain, or "". It asks by address, as a balancer's probe does.
func shown() string {
	conn, err := tls.Dial("tcp", "127.0.0.1:443", &tls.Config{InsecureSkipVerify: true}) //nolint:gosec // Pebble makes a new root at each start
	if err != nil {
		return ""
	}
	defer conn.Close()
	if leaf := conn.ConnectionState().PeerCertificates[0]; leaf.VerifyHostname(domain) == nil && strings.Contains(leaf.Issuer.CommonName, "Pebble") {
		return leaf.SerialNumber.String()
	}
	return ""
}

func TestADoorGetsItsCertificateRenewsItAndKeepsIt(t *testing.T) {
	if testkit.Slow(t); !testkit.OwnNetwork(t, "") {
		return
	}
	stopAuthority, folder := startAuthority(t), t.TempDir()
	unreachable, stop := startDoor(t, t.TempDir(), "127.0.0.1:8080")
	testkit.Eventually(t, patience, "a door at another port says why it has none", func() bool { return strings.Contains(unreachable.Warning(), "connect") })
	stop()

	c, stop := startDoor(t, folder, "127.0.0.1:443")
	var first string
	testkit.Eventually(t, patience, "the door has a certificate", func() bool { first = shown(); return first != "" && c.Warning() == "" })
	testkit.Eventually(t, patience, "it is renewed", func() bool {
		serial := shown()
		if serial == "" {
			t.Fatal("the door has had none for a moment")
		}
		return serial != first
	})
	stop()
	stopAuthority()
	startDoor(t, folder, "127.0.0.1:443")
	testkit.Eventually(t, patience, "it has it after a restart, while the authority is down", func() bool { return shown() != "" })
}

func TestADamagedCertificateIsReplaced(t *testing.T) {
	if testkit.Slow(t); !testkit.OwnNetwork(t, "") {
		return
	}
	startAuthority(t)
	folder := t.TempDir()
	site := filepath.Join(folder, "certificates/127.0.0.1-14000-dir", domain)
	testkit.Must(0, os.MkdirAll(site, 0o700))
	for _, suffix := range []string{".crt", ".key", ".json"} {
		testkit.Must(0, os.WriteFile(filepath.Join(site, domain+suffix), []byte("{}"), 0o600))
	}
	startDoor(t, folder, "127.0.0.1:443")
	testkit.Eventually(t, patience, "the door has a certificate", func() bool { return shown() != "" })
}
