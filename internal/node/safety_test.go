package node

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"fmt"
	"math/big"
	"net"
	"net/http"
	"net/netip"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/secret"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/internal/sim/virtual"
)

func TestTheSecretRotatesWithoutDroppingAViewer(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		door := c.add("origin", "origin")
		c.add("edge", "edge")
		c.publish(door, "game", 0)
		viewer, oldToken := c.watch(door, "/whep/cup/game"), c.token(token.Watch, "cup")

		old, next := c.secret, secret.Generate()
		for _, secrets := range []string{old + "\n" + next, next + "\n" + old, next} {
			c.write(c.secretFile, secrets)
			want := testkit.Must(secret.Parse(secrets)).Keys(secret.Tokens)
			for _, n := range c.nodes {
				c.eventually("the file is read again", func() bool { return slices.EqualFunc(n.ring.Keys(secret.Tokens), want, bytes.Equal) })
			}
			c.play(viewer, 300*time.Millisecond)
			c.expect(c.offer(door, "/whep/cup/game"), 201, "")
		}
		if stats := viewer.Stats(); stats.Sessions != 1 {
			t.Errorf("the viewer had %d sessions", stats.Sessions)
		}
		c.expect(c.do(http.MethodGet, door.self.URL+"/streams/cup", "", "Authorization", "Bearer "+oldToken), 401, signal.Unauthorized)
		c.add("late", "edge")
		c.watch(door, "/whep/cup/game?edge=late")
	})
}

func TestANodeWithoutTheSecretGetsNothing(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c, strangers := newCluster(t), newCluster(t)
		origin := c.add("origin", "origin")
		c.publish(origin, "game", 0)

		// The stranger's fleet has an origin of the same name, whose link leads to ours.
		config := localConfig("stranger", "edge")
		config.Join = []string{origin.fleet.Addr(), strangers.add("origin", "origin").fleet.Addr()}
		tap := newTap(origin.self.Link)
		config.Via = map[string]string{"origin": tap.address}
		stranger := strangers.start(config)
		c.eventually("our origin answers the stranger's handshake", func() bool { return tap.answered })
		time.Sleep(time.Second)

		if stats := stranger.lowest().Stats(); stats.ChunksReceived != 0 || stranger.state() != status.Unfed {
			t.Errorf("the stranger is %s, with %+v", stranger.state(), stats)
		}
		if members, children := len(origin.fleet.View().Alive), origin.report().Children; members != 1 || children != 0 {
			t.Errorf("the origin knows %d members and has %d children", members, children)
		}
		c.expect(c.do(http.MethodGet, stranger.adminURL()+"/readyz", ""), 503, "")
		c.expect(c.do(http.MethodGet, stranger.adminURL()+"/healthz", ""), 200, "")
	})
}

func TestSessionURLsCannotBeGuessed(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		door := c.add("all", "origin,edge")
		c.publish(door, "game", 0)
		const prefix, bits = 8, 5 // a character of base 32
		seen := map[string]bool{}
		for range 50 {
			created := c.expect(c.offer(door, "/whep/cup/game"), 201, "")
			id := path.Base(created.header.Get("Location"))
			if len(id)*bits < 128 || seen[id[:prefix]] || strings.Contains(created.body, id) {
				t.Fatalf("the session %s is short, like another, or in its answer", id)
			}
			seen[id[:prefix]] = true
		}
	})
}

func TestNothingIsSentToAnAddressThatAnOfferMerelyNames(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		door := c.add("all", "origin,edge", func(c *Config) { c.Public = true })
		c.publish(door, "game", 0)
		named := virtual.Machine().Open(0, func(_ netip.AddrPort, datagram []byte) {
			t.Errorf("the address got %d bytes without passing a check", len(datagram))
		}).Addr()
		candidate := fmt.Sprintf("a=candidate:1 1 udp 2130706431 %s %d typ host\r\n", named.Addr(), named.Port())

		// A passive offer has the node start the handshake, which is its best excuse to send first.
		offer := strings.ReplaceAll(viewerOffer, "a=setup:actpass\r\n", "a=setup:passive\r\n"+candidate)
		header := c.expect(c.do(http.MethodPost, door.self.URL+"/whep/cup/game", offer, "Content-Type", "application/sdp"), 201, "").header
		c.expect(c.do(http.MethodPatch, door.self.URL+header.Get("Location"), candidate,
			"Content-Type", "application/trickle-ice-sdpfrag", "If-Match", header.Get("ETag")), 204, "")

		time.Sleep(1500 * time.Millisecond)
	})
}

func TestTheAdminListenerNeedsATokenOffLoopback(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		base := c.add("all", "origin,edge", func(c *Config) { c.Admin = "0.0.0.0:0" }).adminURL()
		good := c.token(token.Admin, token.AnyBroadcast)
		for _, path := range []string{"/", "/metrics", "/debug/pprof/", "/fleet.json"} {
			c.expect(c.do(http.MethodGet, base+path, ""), 401, signal.Unauthorized)
			c.expect(c.do(http.MethodGet, base+path, "", "Authorization", "Bearer "+c.token(token.Publish, token.AnyBroadcast)), 403, signal.Forbidden)
			c.expect(c.do(http.MethodGet, base+path, "", "Authorization", "Bearer "+good), 200, "")
			c.expect(c.do(http.MethodGet, base+path, "", "Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte("me:"+good))), 200, "")
		}
		// A browser asks for another password only after a 401.
		typed := "Basic " + base64.StdEncoding.EncodeToString([]byte("me:"+c.token(token.Metrics, token.AnyBroadcast)))
		c.expect(c.do(http.MethodGet, base+"/", "", "Authorization", typed), 401, signal.Unauthorized)
		c.expect(c.do(http.MethodGet, base+"/fleet.json", "", "Authorization", typed), 403, signal.Forbidden)
		// The fleet page learns by this whether to offer a drain.
		c.expect(c.do(http.MethodOptions, base+"/api/v1/nodes", "", "Authorization", "Bearer "+c.token(token.Read, token.AnyBroadcast)), 403, signal.Forbidden)
		if got := c.do(http.MethodOptions, base+"/api/v1/nodes", "", "Authorization", "Bearer "+good).status; got == 403 {
			t.Errorf("OPTIONS with an admin token gives %d", got)
		}
	})
}

func TestAnotherSitesPageCannotUseTheAdminListener(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		n := c.add("all", "origin,edge")
		drain := n.adminURL() + "/nodes/all/drain"
		c.expect(c.do(http.MethodPost, drain, "", "Sec-Fetch-Site", "cross-site"), 403, signal.Forbidden)
		c.expect(c.do(http.MethodPost, drain, "", "Origin", "http://example.com"), 403, signal.Forbidden)
		c.expect(c.do(http.MethodPost, drain, "", "Host", "rebound.example.com"), 401, signal.Unauthorized)
		if got := c.do(http.MethodGet, drain, "").status; got != 405 || n.state() != status.Ready {
			t.Errorf("GET gave %d, and the node is %s", got, n.state())
		}
	})
}

func TestACertificateIsRenewedWithoutARestart(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		certFile, keyFile := filepath.Join(t.TempDir(), "cert"), filepath.Join(t.TempDir(), "key")
		issue := func() *x509.CertPool {
			public, private, _ := ed25519.GenerateKey(nil)
			template := &x509.Certificate{SerialNumber: big.NewInt(1), IPAddresses: []net.IP{{127, 0, 0, 1}}, NotAfter: time.Now().Add(time.Hour)}
			der := testkit.Must(x509.CreateCertificate(rand.Reader, template, template, public, private))
			c.write(certFile, string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})))
			c.write(keyFile, string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: testkit.Must(x509.MarshalPKCS8PrivateKey(private))})))
			roots := x509.NewCertPool()
			roots.AddCert(testkit.Must(x509.ParseCertificate(der)))
			return roots
		}
		first := issue()
		n := c.add("all", "origin,edge", func(c *Config) { c.TLSCert, c.TLSKey = certFile, keyFile })
		trusted := func(roots *x509.CertPool) bool {
			door := netip.MustParseAddrPort(strings.TrimPrefix(n.self.URL, "https://"))
			conn := tls.Client(testkit.Must(c.host.Dial(c.Context(), door.String())), &tls.Config{RootCAs: roots, ServerName: door.Addr().String()})
			defer conn.Close()
			return conn.Handshake() == nil
		}
		c.write(keyFile, "half written")
		if _, err := n.plan.certificate.Reload(); err == nil || !trusted(first) {
			t.Errorf("a bad file (%v) displaced the certificate", err)
		}
		second := issue()
		c.eventually("the new certificate is shown", func() bool { return trusted(second) })
	})
}
