package node

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/secret"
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
	moveAfterARotation(t, false)
}

func TestAViewerKeepsItsFailoverSeatAtADoorThatStartsAfterARotation(t *testing.T) {
	t.Parallel()
	if !testkit.ExpectFailure(t, `the mover got 503 full`) {
		moveAfterARotation(t, true)
	}
}

func moveAfterARotation(t *testing.T, newDoor bool) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		fourSeats := func(c *Config) { c.Seats, c.Public = 4, true }
		door := c.add("origin", "origin", func(c *Config) { c.Public = true })
		c.add("a", "edge", fourSeats)
		c.add("b", "edge", fourSeats)
		c.publish(door, "game", 0)
		var ticket string
		for range 8 {
			ticket = c.sit(door, "/whep/cup/game").header.Get("Spillway-Ticket")
		}
		if c.rotateSecret(); newDoor {
			door = c.add("door", "door", func(c *Config) { c.Public = true })
		}
		if r := c.do(http.MethodPost, door.self.URL+"/whep/cup/game?ticket="+ticket, viewerOffer, "Content-Type", "application/sdp"); r.status != http.StatusCreated {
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

func restartAfterARotation(t *testing.T, joinAfter time.Duration) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		door := c.add("origin", "origin")
		addEdge := func(i int) {
			c.add(fmt.Sprint("edge-", i), "edge", func(c *Config) {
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
			viewer := c.watch(door, fmt.Sprint("/whep/cup/game?edge=edge-", i))
			go func() {
				var err error
				for err == nil {
					_, err = viewer.Next(ctx)
				}
				ended <- err
			}()
		}
		time.Sleep(3 * time.Second)
		c.rotateSecret()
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
