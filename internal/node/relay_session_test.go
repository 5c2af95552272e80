package node

import (
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/internal/sim/virtual"
)

func TestADoorKnowsThatARelayedSessionHasEndedOnlyFromItsEdge(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c, paths := newCluster(t), valves{}
		door := c.add("origin", "origin", paths.to(c, "edge"), func(c *Config) { c.StateDir = t.TempDir() })
		c.add("edge", "edge")
		c.publish(door, "game", 0)
		var location firstLocation
		c.play(c.watchOn(c.tokenFor("eve", token.Watch), door, "/whep/cup/game", &location), time.Second)
		session := strings.TrimPrefix(*location.path.Load(), "/session/")
		for _, cut := range []bool{true, false} {
			if paths["origin>edge"].drops = cut; door.door.SessionEnded(session) {
				t.Errorf("a session that plays has ended, with the edge cut off: %v", cut)
			}
		}
		time.Sleep(5 * time.Second)
		testkit.Must(status.Client{URL: door.adminURL()}.Revoke(c.Context(), status.RevocationRequest{Holders: []string{"eve"}}))
		c.eventually("the revoked session has ended", func() bool { return door.door.SessionEnded(session) })
	})
}

func TestARevokedViewersPassEndsAlthoughOneOfItsBackupsIsGone(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		door := c.add("origin", "origin", func(c *Config) { c.StateDir = t.TempDir() })
		c.add("one", "edge")
		c.add("two", "edge")
		c.publish(door, "game", 0)
		backup := c.add("three", "edge")
		time.Sleep(5 * time.Second)
		var location firstLocation
		c.play(c.watchOn(c.tokenFor("eve", token.Watch), door, "/whep/cup/game?edge=one", &location), time.Second)
		backup.Close()
		time.Sleep(5 * time.Second)
		_, _ = status.Client{URL: door.adminURL()}.Revoke(c.Context(), status.RevocationRequest{Holders: []string{"eve"}})
		if time.Sleep(30 * time.Second); !door.door.SessionEnded(strings.TrimPrefix(*location.path.Load(), "/session/")) {
			t.Error("the revoked session still counts")
		}
	})
}

func TestALostEdgeEndsNoPassOfASessionThatPlays(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		door := c.add("origin", "origin")
		edge := c.add("one", "edge")
		backup := c.add("two", "edge")
		c.publish(door, "game", 0)
		time.Sleep(5 * time.Second)
		var location firstLocation
		c.play(c.watchOn(c.tokenFor("eve", token.Watch), door, "/whep/cup/game?edge=one", &location), time.Second)
		session := strings.TrimPrefix(*location.path.Load(), "/session/")
		backup.Close()
		if time.Sleep(10 * time.Second); door.door.SessionEnded(session) {
			t.Error("a session that plays gets no relay")
		}
		edge.Close()
		if time.Sleep(10 * time.Second); !door.door.SessionEnded(session) {
			t.Error("a session whose edges have all gone gets a relay")
		}
	})
}
