package node

import (
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/sim/virtual"
)

// votersByJoin returns the addresses of three voters that have default state directories, and a function that starts one.
func (c *cluster) votersByJoin() (voters []string, start func(i int) *Node) {
	c.stateHome, voters = c.TempDir(), []string{fixPort(anyPort), fixPort(anyPort), fixPort(anyPort)}
	return voters, func(i int) *Node {
		config := localConfig(fmt.Sprint("node-", i), "origin,edge")
		config.Gossip, config.Join = voters[i], voters
		return c.start(config)
	}
}

func TestANewFleetThatLacksAVoterNamesItEverywhereAndServesOnceItHasRun(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c, log := newCluster(t), testkit.Must(os.Create(filepath.Join(t.TempDir(), "log")))
		c.Cleanup(func() { log.Close() })
		logged := func() string { return string(testkit.Must(os.ReadFile(log.Name()))) }
		voters, start := c.votersByJoin()
		c.log = slog.NewTextHandler(log, nil)
		first := start(0)
		c.log = nil
		time.Sleep(10 * time.Second) // the log names two voters, and must then name one
		start(1)
		time.Sleep(10 * time.Second)
		for place, text := range map[string]string{
			"the log":       logged(),
			"status":        strings.Join(first.revocationWarnings(), "\n"),
			"revoke":        c.do(http.MethodPost, first.adminURL()+"/revocations", `{"holders": ["ann"]}`).body,
			"revoke --list": c.do(http.MethodGet, first.adminURL()+"/revocations", "").body,
		} {
			if strings.Count(text, "No voter answers at "+voters[2]+":") != 1 || !strings.Contains(text, "every node's --join") {
				t.Errorf("%s says %s", place, text)
			}
		}
		for _, r := range []response{c.offer(first, "/whep/cup/game"), c.do(http.MethodGet, first.self.URL+"/readyz", "")} {
			if c.expect(r, http.StatusServiceUnavailable, signal.Unavailable); !strings.Contains(r.body, "start the voters") || strings.Contains(r.body, voters[2]) {
				t.Errorf("the door says %s", r.body)
			}
		}

		third := start(2)
		time.Sleep(5 * time.Second)
		third.Close()
		time.Sleep(time.Minute)
		if _, err := c.askToSend(first, c.token(token.Publish, "cup")); err != nil || !strings.Contains(logged(), "accepts tokens") {
			t.Errorf("a sender gets %v, and the log has %s", err, logged())
		}
	})
}

func TestADrainWarnsOfARestartThatWouldCloseADoor(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		_, start := c.votersByJoin()
		nodes := []*Node{start(0), start(1), start(2)}
		warns := func() bool { return strings.Contains(c.drainRisks(nodes[0], "node-1"), "accepts no token") }
		if time.Sleep(10 * time.Second); warns() {
			t.Error("it warns while every voter runs")
		}
		nodes[2].Close()
		time.Sleep(10 * time.Second)
		warned := warns()
		nodes[1].Close()
		restarted := start(1)
		if time.Sleep(10 * time.Second); !warned || restarted.verifier().Doubt() == nil {
			t.Errorf("it warned: %v, and the restarted node says %v", warned, restarted.verifier().Doubt())
		}
	})
}

func TestAPublicNodeThatAcceptsNoTokenStaysInServiceForItsViewers(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		c.stateHome = t.TempDir()
		c.publish(c.add("voter", "origin,edge"), "game", 0)
		for _, role := range []string{"door", "packager"} {
			for public, want := range map[bool]int{true: http.StatusOK, false: http.StatusServiceUnavailable} {
				config := localConfig(fmt.Sprint(role, "-", public), role)
				config.Join, config.Voters, config.Public = []string{c.nodes[0].fleet.Addr()}, []string{"127.0.0.1:1"}, public
				n := c.start(config)
				time.Sleep(10 * time.Second)
				for _, url := range []string{n.adminURL() + "/readyz?balancer", n.self.URL + "/hls/readyz", n.self.URL + "/streams/cup"} {
					if r := c.do(http.MethodGet, url, "", "Authorization", "Bearer "+c.token(token.Watch, "cup")); r.status != want || n.verifier().Doubt() == nil {
						t.Errorf("%s gives %d %s at %s", config.Name, r.status, r.body, url)
					}
				}
			}
		}
	})
}
