package node

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"math/big"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/sim/virtual"
	"spillway.example/spillway/lab/link"
	"spillway.example/spillway/lab/senders"
)

func TestADoorThatAcceptsNoTokenIsNotReadyAndSaysWhyToAScrape(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c, folder := newCluster(t), t.TempDir()
		voter := c.add("voter", "origin,edge", func(c *Config) { c.StateDir = folder })
		config := localConfig("door", "door")
		config.Join, config.Voters = []string{voter.fleet.Addr()}, []string{"127.0.0.1:1"}
		door := c.start(config)
		c.eventually("the door is fed", door.fed)
		get := func(path, shown string) response {
			return c.do(http.MethodGet, door.adminURL()+path, "", "Host", "door.example", "Authorization", "Bearer "+shown)
		}
		if got := get("/readyz", ""); got.status != http.StatusServiceUnavailable {
			t.Errorf("its probe gets %d %s", got.status, got.body)
		}
		metrics := get("/metrics", c.tokenFor("prometheus", token.Metrics)).body
		if c.wantLines(metrics, "spillway_revocation_store_bad 1"); strings.Contains(metrics, "spillway_members") {
			t.Error("a token that may be revoked reads all metrics")
		}
		c.expect(get("/metrics", "forged"), http.StatusUnauthorized, signal.Unauthorized)
		c.expect(get("/fleet.json", c.tokenFor("operator", token.Admin)), http.StatusServiceUnavailable, signal.Unavailable)
	})
}

func TestADrainWarnsOfAnotherEdgesLimitOnPackets(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		origin := c.add("origin", "origin")
		c.add("wide", "edge")
		c.add("narrow", "edge", func(c *Config) { c.MaxPackets = 100 })
		c.publish(origin, "game", 0)
		for range 12 {
			c.watch(origin, "/whep/cup/game?edge=wide")
		}
		time.Sleep(5 * time.Second)
		if fleet := c.survey(origin); len(fleet.DrainRisks("wide")) == 0 || fleet.SurvivedDeaths > 0 || len(fleet.DrainRisks("narrow")) > 0 {
			t.Errorf("the risks are %q, and %d deaths are survived, in %+v", fleet.DrainRisks("wide"), fleet.SurvivedDeaths, fleet.Nodes)
		}
	})
}

func TestADoorStaysInServiceWhileTheFleetHasNoOrigin(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		origin, edge, door := c.add("origin", "origin"), c.add("edge", "edge"), c.add("door", "door")
		probe := func(path string) int { return c.do(http.MethodGet, door.adminURL()+path, "").status }
		origin.Close()
		if time.Sleep(ample); probe("/readyz") != http.StatusServiceUnavailable || probe("/readyz?balancer") != http.StatusOK {
			t.Errorf("without an origin, the probes get %d and %d", probe("/readyz"), probe("/readyz?balancer"))
		}
		edge.Close()
		if time.Sleep(ample); probe("/readyz?balancer") != http.StatusServiceUnavailable {
			t.Error("a door that reaches nobody is in service")
		}
	})
}

func TestStatusWarnsOfAStandbyAtItsPrimarysOrigin(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		one := c.add("one", "origin,edge")
		c.publishWithPriority(one, 2)
		c.publishWithPriority(one, 1)
		warns := func() bool { return strings.Contains(fmt.Sprint(c.survey(one).Nodes), "the standby of cup/game") }
		if time.Sleep(5 * time.Second); warns() {
			t.Error("it warns although there is no other origin")
		}
		c.add("two", "origin")
		c.eventually("it warns", warns)
	})
}

func (c *cluster) publishWithPriority(door *Node, priority int) {
	sender := testkit.Must(senders.Start(c.Context(),
		senders.Options{Doors: []string{door.self.URL}, Broadcast: "cup", Token: c.token(token.Publish, "cup")},
		senders.Config{Stream: "game", Priority: &priority, FrameRate: 15, Layers: []senders.Layer{{Rate: 100 * link.Kbit}}, Keyframes: senders.Keyframes{Every: time.Second}}))
	c.Cleanup(sender.Close)
}

func TestAnEdgesRoomLeavesOutItsReserve(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		reserving := func(c *Config) { c.Seats, c.ReserveEdges = 8, 1 }
		origin, one, two := c.add("origin", "origin"), c.add("one", "edge", reserving), c.add("two", "edge", reserving)
		c.publish(origin, "game", 0)
		time.Sleep(5 * time.Second)
		for _, edge := range []*Node{one, two} {
			c.wantLines(c.do(http.MethodGet, edge.adminURL()+"/metrics", "").body, "spillway_room 5", "spillway_seats 8")
			for range 5 {
				c.watch(origin, "/whep/cup/game?edge="+edge.plan.Name)
			}
		}
		c.expect(c.offer(origin, "/whep/cup/game"), http.StatusServiceUnavailable, signal.Full)
	})
}

func TestANodeWarnsOfAnAddressAtWhichClientsFail(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c, pair := newCluster(t), filepath.Join(t.TempDir(), "tls.pem")
		public, private, _ := ed25519.GenerateKey(nil)
		leaf := &x509.Certificate{SerialNumber: big.NewInt(1), DNSNames: []string{"other.example"}, NotAfter: time.Now().Add(time.Minute)}
		c.write(pair, string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: testkit.Must(x509.CreateCertificate(rand.Reader, leaf, leaf, public, private))}))+
			string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: testkit.Must(x509.MarshalPKCS8PrivateKey(private))})))
		balanced := func(c *Config) { c.URL = "https://live.example" }
		door := c.add("door", "origin,edge", balanced, func(c *Config) { c.TLSCert, c.TLSKey = pair, pair })
		c.wantLines(fmt.Sprint(c.add("packager", "packager", balanced).report().Warnings), "give --hls-url")
		if warnings := fmt.Sprint(door.report().Warnings); !strings.Contains(warnings, "does not name live.example") || strings.Contains(warnings, "valid only") {
			t.Errorf("it warns %s", warnings)
		}
		time.Sleep(time.Minute)
		c.wantLines(fmt.Sprint(door.report().Warnings), "valid only")
	})
}
