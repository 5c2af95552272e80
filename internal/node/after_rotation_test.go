package node

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"spillway.example/spillway/client"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/secret"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/rtc/offer"
	"spillway.example/spillway/internal/sim/virtual"
)

// rotateSecret takes the manual's three steps.
func (c *cluster) rotateSecret() {
	old, next := c.secret, secret.Generate()
	for _, secrets := range []string{old + "\n" + next, next + "\n" + old, next} {
		c.write(c.secretFile, secrets)
		time.Sleep(4 * time.Second)
	}
	c.secret = next
}

func TestAViewerKeepsItsFailoverSeatThroughARotation(t *testing.T) {
	t.Parallel()
	moveAfterARotation(t, func(_ *cluster, door *Node) *Node { return door })
}

func TestAViewerKeepsItsFailoverSeatAtADoorThatStartsAfterARotation(t *testing.T) {
	t.Parallel()
	moveAfterARotation(t, func(c *cluster, _ *Node) *Node { return c.add("door", "door", func(c *Config) { c.Public = true }) })
}

// The node that restarts has issued the tickets, and is the only voter.
func TestAViewerKeepsItsFailoverSeatThroughARestartAfterARotation(t *testing.T) {
	t.Parallel()
	moveAfterARotation(t, func(c *cluster, old *Node) *Node {
		config := old.plan.Config
		config.Gossip, config.Link = old.fleet.Addr(), old.self.Link.String()
		old.Close()
		door := c.start(config)
		c.eventually("it has its fleet", func() bool { return len(door.fleet.View().Alive) == 3 })
		time.Sleep(2 * time.Second)
		c.publish(door, "game", 0)
		return door
	})
}

func TestARemovedSecretOpensNoFailoverSeat(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		door, _ := c.fillTwoEdges()
		thief := token.Verifier{Ring: testkit.Must(secret.Parse(c.secret))}
		fingerprint, _ := offer.SoleFingerprint(viewerOffer)
		forged := testkit.Must(thief.SignTicket(token.Ticket{Broadcast: "cup", Edge: "gone", Client: token.ClientID(fingerprint)}, token.Ticket{}, time.Now()))
		c.rotateSecret()
		c.expect(c.move(door, forged), http.StatusServiceUnavailable, signal.Full)
	})
}

func (c *cluster) fillTwoEdges() (door *Node, lastTicket string) {
	fourSeats := func(c *Config) { c.Seats, c.Public = 4, true }
	door = c.add("origin", "origin", func(c *Config) { c.Public = true })
	c.add("a", "edge", fourSeats)
	c.add("b", "edge", fourSeats)
	c.publish(door, "game", 0)
	for range 8 {
		lastTicket = c.sit(door, "/whep/cup/game").header.Get("Spillway-Ticket")
	}
	return door, lastTicket
}

func (c *cluster) move(door *Node, ticket string) response {
	return c.do(http.MethodPost, door.self.URL+"/whep/cup/game?ticket="+ticket, viewerOffer, "Content-Type", "application/sdp")
}

func moveAfterARotation(t *testing.T, nextDoor func(*cluster, *Node) *Node) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		door, ticket := c.fillTwoEdges()
		c.rotateSecret()
		if r := c.move(nextDoor(c, door), ticket); r.status != http.StatusCreated {
			t.Errorf("the mover got %d %s", r.status, r.reason)
		}
	})
}

func TestOurClientsOutlastARollingRestartAfterARotation(t *testing.T) {
	t.Parallel()
	restartAfterARotation(t, 2*time.Second)
}

// Until the edges have met, our clients get no backups.
func TestAFleetsFirstViewersOutlastARollingRestartAfterARotation(t *testing.T) {
	t.Parallel()
	if !testkit.ExpectFailure(t, `a viewer ended: .*unauthorized`) {
		restartAfterARotation(t, 0)
	}
}

func TestOurClientsOutlastARollingRestartAfterTheirSiteHasRemovedItsKey(t *testing.T) {
	t.Parallel()
	restartAfter(t, 2*time.Second, func(c *cluster) (func(*Config), string, func()) {
		key, file := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), filepath.Join(c.TempDir(), "keys.json")
		c.write(file, site{"old": key}.jwks())
		return func(c *Config) { c.TokenKeys = file }, siteToken("EdDSA", "old", key, jwt.MapClaims{"aud": nil}), func() {
			c.write(file, site{"new": ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize))}.jwks())
			time.Sleep(5 * time.Second)
		}
	})
}

func restartAfterARotation(t *testing.T, joinAfter time.Duration) {
	restartAfter(t, joinAfter, func(c *cluster) (func(*Config), string, func()) { return func(*Config) {}, "", c.rotateSecret })
}

// restartAfter voids the viewers' token, which is the fleet's own if it is empty, and then restarts the edges in turn.
func restartAfter(t *testing.T, joinAfter time.Duration, prepare func(*cluster) (configure func(*Config), shown string, void func())) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		configure, shown, void := prepare(c)
		door := c.add("origin", "origin", configure)
		addEdge := func(i int) {
			c.add(fmt.Sprint("edge-", i), "edge", configure, func(c *Config) {
				c.Media, c.Gossip, c.Link = fmt.Sprint("127.0.0.1:", 5000+i), fmt.Sprint("127.0.0.1:", 5010+i), fmt.Sprint("127.0.0.1:", 5020+i)
			})
		}
		for i := range 3 {
			addEdge(i)
		}
		c.publish(door, "game", 0)
		time.Sleep(joinAfter)
		ended := make(chan error, 3)
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		for i := range 3 {
			watch := c.watch
			if shown != "" {
				watch = func(door *Node, path string) *client.Viewer { return c.watchWith(door, path, shown) }
			}
			viewer := watch(door, fmt.Sprint("/whep/cup/game?edge=edge-", i))
			go func() {
				var err error
				for err == nil {
					_, err = viewer.Next(ctx)
				}
				ended <- err
			}()
		}
		time.Sleep(3 * time.Second)
		void()
		for i, edge := range slices.Clone(c.nodes[1:]) {
			c.retire(edge)
			addEdge(i)
			time.Sleep(8 * time.Second)
		}
		if len(ended) > 0 {
			t.Errorf("a viewer ended: %v", <-ended)
		}
	})
}
