package node

import (
	"encoding/json"
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/client"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/sim/virtual"
)

// askToSend makes the offer of a sender that has nothing to send.
func (c *cluster) askToSend(door *Node, shown string) (*dial.Granted, error) {
	line := viewerLines[0]
	line.Send = true
	return dial.Ask(c.Context(), dial.Call{Signaller: dial.Signaller{Token: shown}, URL: door.self.URL + "/whip/cup/game", Lines: []dial.Line{line}})
}

func (c *cluster) connectSender(door *Node, shown string) *dial.Conn {
	conn := testkit.Must(testkit.Must(c.askToSend(door, shown)).Connect(c.Context(), time.Second))
	c.Cleanup(conn.Abandon)
	return conn
}

func TestASendersStatusSaysWhyItWasClosed(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		origin, door := c.add("origin", "origin", func(config *Config) { config.StateDir = t.TempDir() }), c.add("edge", "edge")
		wantReason := func(conn *dial.Conn, reason signal.Reason) {
			time.Sleep(2 * time.Second)
			var status signal.SenderStatus
			r := c.do(http.MethodGet, conn.Grant.Location, "", "Accept", "application/json")
			if json.Unmarshal([]byte(r.body), &status) != nil || status.State != signal.Ended || status.Reason != reason {
				t.Errorf("in place of %s, the status is %d %s", reason, r.status, r.body)
			}
		}
		c.eventually("the fleet knows that it is new", func() bool { return origin.verifier().Doubt() == nil && door.verifier().Doubt() == nil })
		revoked := c.connectSender(door, c.tokenFor("ann", token.Publish))
		c.expect(c.do(http.MethodPost, door.adminURL()+"/revocations", `{"holders": ["ann"]}`), http.StatusOK, "")
		wantReason(revoked, signal.Revoked)
		drained := c.connectSender(door, c.token(token.Publish, "cup"))
		origin.Drain()
		wantReason(drained, signal.Draining)
	})
}

func TestASendersOfferIsRefusedInTimeWhileNoOriginAnswers(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c, doors, paths := newMessageFleet(t)
		c.sendGame(0, 1)
		paths["a>one"].shut(time.Minute)
		paths["a>two"].shut(time.Minute)
		began := time.Now()
		if _, err := c.askToSend(doors[0], c.token(token.Publish, "cup")); err == nil || time.Since(began) > 2550*time.Millisecond {
			t.Errorf("after %v the answer is %v", time.Since(began), err)
		}
		check := c.do(http.MethodGet, doors[1].self.URL+"/whip/cup/game?check", "", "Authorization", "Bearer "+c.token(token.Publish, "cup"))
		if exposed := check.header.Get("Access-Control-Expose-Headers"); !strings.Contains(exposed, "Spillway-Origins") {
			t.Errorf("a page can read only %s", exposed)
		}
	})
}

func TestASenderWhoseDoorHasGoneEndsItsSessionAtAnother(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		origin, door := c.add("all", "origin,edge"), c.add("edge", "edge")
		c.add("other", "edge")
		time.Sleep(2 * time.Second)
		conn := c.connectSender(door, c.token(token.Publish, "cup"))
		door.Close()
		conn.Fail()
		if time.Sleep(200 * time.Millisecond); len(origin.origin.Stats().Senders) > 0 {
			t.Error("the origin still has the sender")
		}
	})
}

func TestWatchReturnsARefusalAndNotALaterDoorsSilence(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		origin := c.add("origin", "origin", func(config *Config) { config.CallVia = map[string]string{"edge": fixPort(anyPort)} })
		c.add("edge", "edge", func(config *Config) { config.URL = "http://" + fixPort(anyPort) })
		time.Sleep(2 * time.Second)
		_, err := client.Watch(c.Context(), origin.self.URL+"/whep/cup/game", client.WatchOptions{Token: c.token(token.Watch, "cup")})
		if _, refused := errors.AsType[*client.RefusedError](err); !refused {
			t.Errorf("it returns %v", err)
		}
	})
}
