package node

import (
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/revocation"
	"spillway.example/spillway/internal/control/secret"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/internal/sim/virtual"
)

func TestRevokingThroughTheAdminAPI(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c, folder := newCluster(t), t.TempDir()
		voter, edge := c.add("voter", "origin", func(c *Config) { c.StateDir = folder }), c.add("edge", "edge")
		c.eventually("the fleet knows that it is new", func() bool { return voter.verifier().Doubt() == nil && edge.verifier().Doubt() == nil })
		c.publishLayers(voter, "cup")
		shared, operator := c.token(token.Watch, "cup"), status.Client{URL: edge.adminURL()}
		c.watchWith(edge, "/whep/cup/game", shared)
		c.watchWith(edge, "/whep/cup/game", c.tokenFor("Eve", token.Watch))
		stays := c.watchWith(edge, "/whep/cup/game", c.tokenFor("ann", token.Watch))
		post := func(body string) response { return c.do(http.MethodPost, edge.adminURL()+"/revocations", body) }
		for _, bad := range []string{
			``, `{}`, `{"holders": ["ann", "two words"]}`, `{"holders": ["ann"], "restore": true}`, `{"holders": ["ann"]} {"holders": ["bob"]}`,
			`{"holders": ["ann"], "note": "` + strings.Repeat("x", 201) + `"}`, `{"holders": ["ann"` + strings.Repeat(`, "ann"`, revocation.MaxBatch) + `]}`,
		} {
			c.expect(post(bad), 400, signal.BadRequest)
		}
		c.expect(post(`{"holders": ["ann"], "undo": true}`), 404, signal.NotFound)
		if answer := c.expect(post("\ufeff"+`{"holders": ["eve", "`+shared+`"]}`), 200, ""); strings.Contains(answer.body, shared) {
			t.Error("the answer has the token")
		}
		if c.play(stays, 500*time.Millisecond); edge.edge.Stats().Viewers != 1 {
			t.Errorf("%d viewers are left", edge.edge.Stats().Viewers)
		}

		for batch := range 2 { // a newcomer must fetch several pages
			names := make([]string, revocation.MaxBatch)
			for i := range names {
				names[i] = fmt.Sprint(strings.Repeat("𐐀", 120), batch, "-", i)
			}
			testkit.Must(operator.Revoke(c.Context(), status.RevocationRequest{Holders: names, Note: strings.Repeat("x", revocation.MaxNoteBytes)}))
		}
		c.expect(post(`{"holders": ["EVE"], "undo": true}`), 200, "")
		late := c.add("late", "edge")
		c.eventually("it has caught up", func() bool { return late.verifier().Doubt() == nil })
		if got := late.describeRevocations(); got != voter.describeRevocations() || got.Entries != len(testkit.Must(operator.Revocations(c.Context())).Revoked) || got.Entries != 1001 {
			t.Errorf("a new node has %+v", got)
		}
		c.watchWith(late, "/whep/cup/game", c.tokenFor("eve", token.Watch))

		testkit.Must(0, os.RemoveAll(folder))
		if answer := c.expect(post(`{"holders": ["bob"]}`), 503, signal.Unavailable); !strings.Contains(answer.body+fmt.Sprint(voter.report().Warnings), "cannot write its revocations") {
			t.Errorf("a voter without its disk gives %s", answer.body)
		}
	})
}

// A voter that starts waits for running nodes to call.
func TestANodeThatIsAboutToKnowWhoIsRevokedIsNotReadyAndHoldsAnOffer(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c, folder := newCluster(t), t.TempDir()
		n := c.add("all", "origin,edge", func(c *Config) { c.StateDir = folder })
		c.expect(c.do(http.MethodGet, n.adminURL()+"/readyz", ""), http.StatusServiceUnavailable, "")
		if _, err := c.askToSend(n, c.token(token.Publish, "cup")); err != nil {
			t.Errorf("the first offer got %v", err)
		}
		c.expect(c.do(http.MethodGet, n.adminURL()+"/readyz", ""), http.StatusOK, "")
	})
}

func TestANodeWhoseSeedGoesByAnotherAddressLearnsWhoIsRevoked(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c, folders := newCluster(t), []string{t.TempDir(), t.TempDir()}
		voter := c.add("voter", "origin", func(c *Config) { c.StateDir = folders[0] })
		c.eventually("the voter has caught up", func() bool { return voter.verifier().Doubt() == nil })
		testkit.Must(status.Client{URL: voter.adminURL()}.Revoke(c.Context(), status.RevocationRequest{Holders: []string{"eve"}}))
		edge := c.add("edge", "edge", func(config *Config) {
			config.StateDir, config.Join = folders[1], []string{c.forward(voter.fleet.Addr())}
		})
		c.eventually("the edge has caught up", func() bool { return edge.verifier().Doubt() == nil })
		if err := edge.verifier().CheckHolder(signal.Holder{Name: "eve"}); err == nil || edge.fleet.Voters()[0].Name != "" {
			t.Errorf("it says %v, with the voters %v", err, edge.fleet.Voters())
		}
		c.expect(c.do(http.MethodPost, edge.adminURL()+"/revocations", `{"holders": ["bob"]}`), http.StatusServiceUnavailable, signal.Unavailable)
	})
}

// forward returns an address whose connections lead to another, as through a NAT.
func (c *cluster) forward(to string) string {
	listener := testkit.Must(c.host.Listen(netip.MustParseAddrPort(anyPort)))
	c.Cleanup(func() { listener.Close() })
	pass := func(to, from net.Conn) {
		defer to.Close()
		_, _ = io.Copy(to, from) // until either end closes
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			if far, err := c.host.Dial(c.Context(), to); err == nil {
				go pass(near, far)
				go pass(far, near)
			}
		}
	}()
	return listener.Addr().String()
}

func TestAFleetWithoutStateDirectoriesConfirmsNoRevocation(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		n := c.add("all", "origin,edge")
		c.wantLines(c.expect(c.do(http.MethodPost, n.adminURL()+"/revocations", `{"holders": ["eve"]}`), 400, signal.BadRequest).body, "--state-dir,")
	})
}

func TestANodeDoesNotStartOnStateThatItCannotTrust(t *testing.T) {
	const released = `{"version":1,"state":{"entries":[{"key":"eve","holder":"Eve","stamp":1799418000000}]}}`
	config := localConfig("all", "origin")
	config.StateDir = t.TempDir()
	start := func(content string) (*Node, error) {
		testkit.Must(0, os.WriteFile(filepath.Join(config.StateDir, "revocations.json"), []byte(content), 0o600))
		return Start(config, testkit.Must(secret.Parse(secret.Generate())), slog.New(slog.DiscardHandler))
	}
	for content, want := range map[string]string{"": "damaged", "{}": "damaged", released[:60]: "damaged", `{"version":2,"state":[]}`: "has format 2"} {
		if _, err := start(content); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%q gives %v", content, err)
		}
	}
	n := testkit.Must(start(released))
	defer n.Close()
	if _, err := start(released); !strings.Contains(fmt.Sprint(err), "another node is using") || n.describeRevocations().Entries != 1 {
		t.Errorf("the first node has %+v, and a second gives %v", n.describeRevocations(), err)
	}
}

func TestAnEdgeThatHasNotCaughtUpServesNobodyOnItsList(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c, folder := newCluster(t), t.TempDir()
		voter := c.add("voter", "origin", func(c *Config) { c.StateDir = folder })
		edge := c.add("edge", "edge", func(c *Config) { c.Voters = []string{"127.0.0.1:1"} })
		c.eventually("the voter has caught up", func() bool { return voter.verifier().Doubt() == nil })
		c.publishLayers(voter, "cup")
		c.watchWith(voter, "/whep/cup/game", c.tokenFor("eve", token.Watch))
		stays := c.watchWith(voter, "/whep/cup/game", c.tokenFor("ann", token.Watch))
		confirmed := testkit.Must(status.Client{URL: voter.adminURL()}.Revoke(c.Context(), status.RevocationRequest{Holders: []string{"eve"}}))
		if c.play(stays, time.Second); edge.verifier().Doubt() == nil || len(confirmed.Unreached) > 0 || edge.edge.Stats().Viewers != 1 {
			t.Errorf("the edge has %d viewers and the doubt %v, and the command named %v", edge.edge.Stats().Viewers, edge.verifier().Doubt(), confirmed.Unreached)
		}
	})
}

func TestAnUndoNamesTheNodesWhoseFileStillHasTheHolder(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c, folder := newCluster(t), t.TempDir()
		path, withFile := c.revokedFile()
		c.write(path, "Ann\n")
		voter := c.add("voter", "origin", func(c *Config) { c.StateDir = folder })
		c.add("edge", "edge", withFile)
		c.eventually("the voter has caught up", func() bool { return voter.verifier().Doubt() == nil })
		for i, want := range []string{"map[]", "map[ann:[edge]]"} {
			confirmed := testkit.Must(status.Client{URL: voter.adminURL()}.Revoke(c.Context(), status.RevocationRequest{Holders: []string{"ann", "bob"}, Undo: i == 1}))
			if got := fmt.Sprint(confirmed.InFiles); got != want {
				t.Errorf("got %s, and not %s", got, want)
			}
		}
	})
}

func TestARevocationWithALengthEndsAtEveryNode(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		voter, edge := c.add("voter", "origin", func(c *Config) { c.StateDir = t.TempDir() }), c.add("edge", "edge")
		c.eventually("the fleet knows that it is new", func() bool { return voter.verifier().Doubt() == nil && edge.verifier().Doubt() == nil })
		post := func(body string) response { return c.do(http.MethodPost, edge.adminURL()+"/revocations", body) }
		for _, bad := range []string{`"seconds": 59`, `"seconds": -60`, `"seconds": "1h"`, `"seconds": 60, "undo": true`} {
			c.expect(post(`{"holders": ["ann"], `+bad+`}`), 400, signal.BadRequest)
		}
		c.expect(post(`{"holders": ["ann"], "seconds": 60}`), 200, "")
		for _, want := range []int{http.StatusForbidden, http.StatusOK} {
			time.Sleep(31 * time.Second)
			listed := testkit.Must(status.Client{URL: edge.adminURL()}.Revocations(c.Context())).Revoked
			for _, door := range c.nodes {
				got := c.do(http.MethodGet, door.self.URL+"/streams/cup", "", "Authorization", "Bearer "+c.tokenFor("ann", token.Watch))
				if got.status != want || (len(listed) == 1 && time.Until(listed[0].Until) < 30*time.Second) != (want == http.StatusForbidden) {
					t.Errorf("%s answers %d, want %d, and the list is %v", door.plan.Name, got.status, want, listed)
				}
			}
		}
	})
}
