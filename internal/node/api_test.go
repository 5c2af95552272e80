package node

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/internal/sim/virtual"
)

// api makes a request such as "GET /fleet".
func (c *cluster) api(n *Node, request, body string) response {
	c.Helper()
	method, path, _ := strings.Cut(request, " ")
	return c.do(method, n.adminURL()+status.API+path, body)
}

// answerOf makes a request that must succeed.
func answerOf[Answer any](c *cluster, n *Node, request, body string) (answer Answer) {
	c.Helper()
	testkit.Must(0, json.Unmarshal([]byte(c.expect(c.api(n, request, body), http.StatusOK, "").body), &answer))
	return answer
}

// anyList is a page of any list.
type anyList struct {
	status.Page
	Broadcasts []status.Broadcast
	Streams    []status.Stream
	Senders    []status.Sender
	Usage      []status.Usage
}

func TestTheListsComeInPagesAndNameTheNodesThatAreSilent(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		origin, spare, _, two := c.add("origin", "origin"), c.add("spare", "origin"), c.add("one", "edge"), c.add("two", "edge")
		c.publishAt(origin, "origin", "game", 0)
		c.publishAt(origin, "origin", "cam", 0)
		c.publishLayers(origin, "semi")
		for i := range 7 {
			c.watch(origin, "/whep/cup/game?edge="+[]string{"one", "two"}[i%2])
		}
		time.Sleep(3 * time.Second)
		walk := func(path string) (names []string, last status.Page) {
			for pages := 0; pages == 0 || last.Next != ""; pages++ {
				request := fmt.Sprint("GET ", path, "limit=2&after=", last.Next)
				page := answerOf[anyList](c, origin, request, "")
				for _, b := range page.Broadcasts {
					names = append(names, fmt.Sprint(b.Name, b.Streams, b.Live, b.Viewers))
				}
				for _, s := range page.Streams {
					names = append(names, fmt.Sprint(s.Broadcast, "/", s.Name, len(s.Senders)))
				}
				for _, s := range page.Senders {
					names = append(names, s.Stream)
				}
				for _, s := range answerOf[status.Sessions](c, origin, request, "").Sessions {
					names = append(names, s.Edge)
				}
				last = page.Page
			}
			return names, last
		}
		for path, want := range map[string]string{
			"/broadcasts?": "cup[cam game] true 7,semi[game] true 0", "/streams?": "cup/cam1,cup/game1,semi/game1", "/senders?broadcast=cup&": "cam,game",
			"/sessions?": "one,two,one,two,one,two,one", "/sessions?broadcast=semi&": "",
		} {
			if names, last := walk(path); strings.Join(names, ",") != want || last.Total != len(names) || last.Unreached == nil || len(last.Unreached) > 0 {
				t.Errorf("%s has %q, and %+v", path, names, last)
			}
		}
		spare.Close()
		two.Close()
		time.Sleep(time.Second)
		for path, want := range map[string][]string{"/broadcasts?": {"spare", "two"}, "/streams?": {"spare"}, "/senders?": {"spare"}, "/sessions?": {"two"}, "/usage?": {"spare", "two"}} {
			if _, last := walk(path); !slices.Equal(last.Unreached, want) {
				t.Errorf("%s says that %q did not answer", path, last.Unreached)
			}
		}
	})
}

func TestTheAPIRefusesBadInputClearly(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		n := c.add("solo", "origin,edge")
		const onAir = "PUT /broadcasts/cup/streams/game/on-air"
		for _, test := range []struct {
			request, body string
			reason        signal.Reason
			detail        string
		}{
			{"GET /nothing", "", signal.NotFound, "openapi.json"},
			{"POST /sessions", "", signal.BadMethod, "POST"},
			{"GET /sessions?holdr=ann", "", signal.BadRequest, "holdr"},
			{"GET /sessions?limit=0", "", signal.BadRequest, "limit"},
			{"GET /sessions?after=x", "", signal.BadRequest, "after"},
			{"GET /streams?broadcast=a/b", "", signal.BadRequest, "broadcast"},
			{"GET /broadcasts/a%20b/recording", "", signal.BadRequest, "broadcast"},
			{"GET /broadcasts/cup/streams/.x/picture", "", signal.BadRequest, "stream"},
			{"GET /broadcasts/cup/streams/game/picture", "", signal.Unavailable, "packager"},
			{"DELETE /sessions/ann", "", signal.BadRequest, "20 digits"},
			{"DELETE /sessions/0123456789abcdef0123", "", signal.NoSession, "no edge"},
			{onAir, "", signal.BadRequest, "body"},
			{onAir, `{}`, signal.BadRequest, "priority"},
			{onAir, `{"priority": "1"}`, signal.BadRequest, "priority"},
			{onAir, `{"priority": 1} {"priority": 2}`, signal.BadRequest, "body"},
			{onAir, "\ufeff" + `{"priority": 1}`, signal.NotLive, "no working sender"},
			{"PUT /broadcasts/cup/recording", `{"start": true}`, signal.BadRequest, "start"},
			{"PUT /broadcasts/cup/recording", `{"record": true}`, signal.Unavailable, "--record"},
			{"POST /revocations", `{"holders": ["` + strings.Repeat("a", 1<<20) + `"]}`, signal.TooLarge, "large"},
		} {
			if r := c.api(n, test.request, test.body); r.reason != test.reason || r.status != test.reason.Status() || !strings.Contains(r.body, test.detail) {
				t.Errorf("%s %.40s gets %d %.300s", test.request, test.body, r.status, r.body)
			}
		}
		if !n.savedOrders.Empty() {
			t.Errorf("there are the orders %+v", n.savedOrders.All())
		}
		if described := answerOf[struct{ Paths map[string]any }](c, n, "GET /openapi.json", ""); described.Paths["/sessions/{session}"] == nil {
			t.Errorf("the description has %d paths", len(described.Paths))
		}
	})
}

func TestASessionThatAnOperatorEndsDoesNotComeBackThroughItsBackup(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		f := newMigratingFleet(t)
		conn := f.connect(f.token(token.Watch, "cup"), dial.Options{CounterMode: true})
		time.Sleep(time.Second)
		id := answerOf[status.Sessions](f.cluster, f.origin, "GET /sessions", "").Sessions[0].ID
		f.drain(0) // it keeps its name
		f.awaitCovered(f.edges[1])
		f.expect(f.api(f.origin, "DELETE /sessions/"+id, ""), http.StatusNoContent, "")
		f.edges[1].backups.Close()
		f.awaitGoodbye(conn)
		if time.Sleep(3 * time.Second); f.edges[2].backups.Stats().TakenOver != 0 {
			t.Error("the last backup has revived the session")
		}
		f.edges[0].Close()
		f.edges[2].Close()
		f.expect(f.api(f.origin, "DELETE /sessions/"+id, ""), http.StatusServiceUnavailable, signal.Unavailable)
	})
}

func TestOurClientDoesNotAskItsWayBackIntoASessionThatAnOperatorEnded(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		f := newMigratingFleet(t)
		ticket := f.tokenFor("ann", token.Watch)
		first, second := f.watchWith(f.origin, "/whep/cup/game", ticket), f.watchWith(f.origin, "/whep/cup/game", ticket)
		time.Sleep(time.Second)
		f.expect(f.api(f.origin, "DELETE /sessions/"+answerOf[status.Sessions](f.cluster, f.origin, "GET /sessions", "").Sessions[0].ID, ""), http.StatusNoContent, "")
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		var err error
		for err == nil {
			_, err = first.Next(ctx)
		}
		if !strings.Contains(err.Error(), string(signal.ByOperator)) {
			t.Errorf("the viewer is told: %v", err)
		}
		f.play(second, 5*time.Second)
		f.watchWith(f.origin, "/whep/cup/game", ticket) // as after a reload
	})
}

func TestUsageOutlastsTheRestartOfEveryNodeAndTheLossOfEveryDisk(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c, disks := newCluster(t), map[string]string{}
		add := func(name, role string) *Node {
			if disks[name] == "" {
				disks[name] = t.TempDir()
			}
			return c.add(name, role, func(config *Config) { config.StateDir = disks[name] })
		}
		usageAt := func(n *Node) status.Usage { return answerOf[anyList](c, n, "GET /usage?broadcast=cup", "").Usage[0] }
		one, edge := add("one", "origin"), add("edge", "edge")
		c.eventually("the node knows that its fleet is new", func() bool { return edge.verifier().Doubt() == nil })
		c.publish(one, "game", 0)
		c.comeAndGo(edge, "/whep/cup/game", 3)
		first, sent := usageAt(edge), int64(edge.endpoint.Stats().Bytes)
		if first.Sessions != 3 || first.WatchSeconds < 13 || first.WatchSeconds > 17 || first.Bytes > sent || first.Bytes < sent*9/10 {
			t.Fatalf("three viewers were sent %d bytes in 5 s, and have used %+v", sent, first)
		}
		one.Close()
		edge.Close()
		c.nodes, disks["edge"] = nil, ""
		one, edge = add("one", "origin"), add("edge", "edge")
		if got := usageAt(edge); got != first {
			t.Errorf("after a restart, %+v has become %+v", first, got)
		}
		c.publish(one, "game", 0)
		c.comeAndGo(edge, "/whep/cup/game", 2)
		second := usageAt(one)
		if second.Sessions != 5 || second.Bytes < first.Bytes*3/2 || second.First != first.First {
			t.Errorf("with two more viewers, %+v has become %+v", first, second)
		}
		disks["two"] = t.TempDir()
		c.write(filepath.Join(disks["two"], "usage.log"), "not a ledger\nat all\n")
		two := add("two", "origin")
		if aside := testkit.Must(filepath.Glob(disks["two"] + "/usage.log.damaged-*")); len(aside) != 1 || !strings.Contains(fmt.Sprint(two.report().Warnings), aside[0]) {
			t.Errorf("a damaged ledger is kept as %q, with the warnings %q", aside, two.report().Warnings)
		}
		time.Sleep(65 * time.Second)
		one.Close()
		edge.Close()
		if got := usageAt(two); got != second {
			t.Errorf("at an origin that came later, %+v has become %+v", second, got)
		}
	})
}

func TestAReadTokenChangesNothingAndTravelsByTLS(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c, dir, key := newCluster(t), t.TempDir(), testkit.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
		template := &x509.Certificate{DNSNames: []string{"solo.example"}, NotAfter: time.Now().Add(time.Hour)}
		chain := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: testkit.Must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))})
		file, roots := filepath.Join(dir, "admin.pem"), x509.NewCertPool()
		c.write(file, string(chain)+string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: testkit.Must(x509.MarshalPKCS8PrivateKey(key))})))
		roots.AppendCertsFromPEM(chain)
		n := c.add("solo", "origin,edge", func(config *Config) { config.AdminCert, config.AdminKey = file, file })
		transport := http.DefaultTransport.(*http.Transport).Clone()
		transport.TLSClientConfig = &tls.Config{RootCAs: roots, ServerName: "solo.example"}
		defer transport.CloseIdleConnections()
		for request, want := range map[string]int{
			"GET /": 200, "GET /metrics": 200, "GET /api/v1/fleet": 200, "GET /api/v1/sessions": 200, "GET /fleet.json": 200, "GET /debug/pprof/": 403,
			"POST /api/v1/nodes/solo/drain": 403, "POST /nodes/solo/drain": 403, "PUT /api/v1/broadcasts/cup/recording": 403, "DELETE /api/v1/sessions/0123456789abcdef0123": 403,
		} {
			method, path, _ := strings.Cut(request, " ")
			r := testkit.Must(http.NewRequestWithContext(t.Context(), method, strings.Replace(n.adminURL(), "http", "https", 1)+path, nil))
			r.Host = "solo.example"
			r.Header.Set("Authorization", "Bearer "+c.tokenFor("dashboard", token.Read))
			reply, err := transport.RoundTrip(r)
			if err != nil {
				t.Fatal(err)
			}
			if reply.Body.Close(); reply.StatusCode != want {
				t.Errorf("%s gets %s", request, reply.Status)
			}
		}
		c.expect(c.api(n, "GET /fleet", ""), http.StatusBadRequest, "") // that was not by TLS
	})
}
