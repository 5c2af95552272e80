package node

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/media/timed"
	"spillway.example/spillway/internal/sim/virtual"
	"spillway.example/spillway/lab/senders"
)

func TestAMessageThatOnlyADeadOriginHadIsStillTheLatest(t *testing.T) {
	t.Parallel()
	loseTheOnlyOriginWithAMessage(t, 2)
}

func TestAMessageOutlastsTheOriginAtWhoseDoorItWasPosted(t *testing.T) {
	t.Parallel()
	loseTheOnlyOriginWithAMessage(t, 0)
}

func loseTheOnlyOriginWithAMessage(t *testing.T, door int) {
	virtual.Test(t, func(t *testing.T) {
		c, doors, paths := newMessageFleet(t)
		c.sendGame(0, 2)
		c.sendGame(1, 1)
		c.expect(c.postMessage(doors[0], token.Publish, "1:0"), 204, "")
		paths["one>two"].drops, paths["a>two"].drops = true, true
		c.expect(c.postMessage(c.nodes[door], token.Publish, "2:0"), 204, "")
		time.Sleep(3 * time.Second)
		c.nodes[0].Close()
		paths["a>two"].drops = false
		time.Sleep(15 * time.Second)
		c.wantMessages(c.joinGame(doors[1]), "2:0")
	})
}

func TestAnOriginThatStartsLearnsTheKeysOfEarlierPosts(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		_, edge := c.add("one", "origin"), c.add("edge", "edge")
		first := c.sendGame(0, 2)
		post := func(text string) {
			c.expect(c.do(http.MethodPost, edge.self.URL+"/messages/cup/game", text, "Authorization", "Bearer "+c.token(token.Publish, "cup"), "Idempotency-Key", text), 204, "")
			time.Sleep(6 * time.Second)
		}
		post("1:0")
		post("2:0")
		c.add("two", "origin")
		c.sendGame(2, 1)
		first.Close()
		time.Sleep(6 * time.Second)
		post("1:0")
		c.wantMessages(c.joinGame(edge), "2:0")
	})
}

func TestARecentMessageOutlastsTheOnlyOrigin(t *testing.T) {
	t.Parallel()
	replaceTheOnlyOrigin(t, 5*time.Second)
}

func TestAnOldMessageOutlastsTheOnlyOrigin(t *testing.T) {
	t.Parallel()
	replaceTheOnlyOrigin(t, time.Minute)
}

func replaceTheOnlyOrigin(t *testing.T, after time.Duration) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		origin, edge := c.add("one", "origin"), c.add("edge", "edge")
		sender := c.sendGame(0, 1)
		c.expect(c.postMessage(edge, token.Publish, "1:0"), 204, "")
		time.Sleep(after)
		sender.Close()
		<-origin.Drain()
		origin.Close()
		c.nodes = c.nodes[1:]
		c.add("two", "origin")
		c.sendGame(1, 1)
		c.wantMessages(c.joinGame(edge), "1:0")
	})
}

func TestAMessageOutlastsOriginsThatAllDieAsItIsConfirmed(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c, doors, _ := newMessageFleet(t)
		sender := c.sendGame(0, 1)
		c.expect(c.postMessage(c.nodes[0], token.Publish, "1:0"), 204, "")
		time.Sleep(time.Second)
		c.expect(c.postMessage(c.nodes[0], token.Publish, "2:0"), 204, "")
		c.replaceOrigins(2, sender)
		c.wantMessages(c.joinGame(doors[1]), "2:0")
	})
}

func TestAMessageOutlastsTheReplacementOfEveryNodeInTurn(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		origin, old := c.add("one", "origin"), c.add("old", "edge")
		sender := c.sendGame(0, 1)
		c.expect(c.postMessage(origin, token.Publish, "1:0"), 204, "")
		old.Close()
		c.nodes = c.nodes[:1]
		edge := c.add("edge", "edge")
		time.Sleep(time.Second)
		c.replaceOrigins(1, sender)
		c.wantMessages(c.joinGame(edge), "1:0")
	})
}

func TestAMessageOutlastsAQuickRestartOfTheOnlyNode(t *testing.T) {
	t.Parallel()
	restartTheOnlyNode(t, t.TempDir())
}

func TestAMessageOutlastsTheOnlyNodeWithoutAStateDirectory(t *testing.T) {
	t.Parallel()
	restartTheOnlyNode(t, "")
}

func restartTheOnlyNode(t *testing.T, folder string) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		c.stateHome = t.TempDir()
		keepState := func(config *Config) { config.StateDir = folder }
		only := c.add("all", "origin,edge", keepState)
		sender := c.sendGame(0, 1)
		c.expect(c.postMessage(only, token.Publish, "1:0"), 204, "")
		restartAfter := func(away time.Duration) {
			sender.Close()
			only.Close()
			time.Sleep(away)
			c.nodes = nil
			only = c.add("all", "origin,edge", keepState)
			sender = c.sendGame(0, 1)
		}
		restartAfter(timed.Life / 2)
		c.wantMessages(c.joinGame(only), "1:0")
		restartAfter(timed.Life)
		c.wantMessages(c.joinGame(only))
	})
}

// The disks are copied as the post is answered, so nothing that a node does later can count.
func TestAMessageAndItsKeyOutlastAPowerCutOfEveryNode(t *testing.T) {
	t.Parallel()
	for _, roles := range [][]string{{"origin,edge"}, {"origin", "origin", "edge"}} {
		virtual.Test(t, func(t *testing.T) {
			c, disks := newCluster(t), t.TempDir()
			start := func(home string) (door *Node) {
				c.nodes, c.stateHome = nil, home
				for i, role := range roles {
					door = c.add(fmt.Sprint("n", i), role)
				}
				return door
			}
			door := start(t.TempDir())
			sender := c.sendGame(0, 1)
			post := func(text string) {
				c.expect(c.do(http.MethodPost, door.self.URL+"/messages/cup/game", text, "Authorization", "Bearer "+c.token(token.Publish, "cup"), "Idempotency-Key", text), 204, "")
			}
			post("1:0")
			time.Sleep(2 * timed.Life)
			post("2:0")
			testkit.Must(0, os.CopyFS(filepath.Join(disks, "n0"), os.DirFS(filepath.Join(c.stateHome, "n0"))))
			sender.Close()
			for _, n := range c.nodes {
				n.Close()
			}
			time.Sleep(timed.Life / 2)
			door = start(disks)
			c.sendGame(len(roles)/2, 1)
			post("1:0")
			c.wantMessages(c.joinGame(door), "2:0")
		})
	}
}

// replaceOrigins stops the first nodes and their sender, and sends the game to a new origin.
func (c *cluster) replaceOrigins(count int, sender *senders.Sender) {
	for _, origin := range c.nodes[:count] {
		origin.Close()
	}
	sender.Close()
	c.nodes = c.nodes[count:]
	c.add("new", "origin")
	c.sendGame(len(c.nodes)-1, 1)
}
