package node

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"path"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/internal/rtc/transport"
	"spillway.example/spillway/internal/sim/virtual"
	"spillway.example/spillway/lab/link"
)

// migratingFleet is an origin with two streams, and three edges. Zones make a session of the first edge go to the second, and then to the third.
type migratingFleet struct {
	*cluster
	origin   *Node
	edges    []*Node
	identity *transport.Identity // the viewer's
	revoked  string              // the file
	web      *http.Client        // the viewer's, if not the usual one
}

func newMigratingFleet(t *testing.T, changes ...func(*Config)) *migratingFleet {
	f := &migratingFleet{cluster: newCluster(t), identity: testkit.Must(transport.NewIdentity()), revoked: filepath.Join(t.TempDir(), "revoked")}
	f.write(f.revoked, "")
	f.origin = f.add("origin", "origin")
	for _, name := range []string{"near-1", "near-2", "far-1"} {
		f.edges = append(f.edges, f.add(name, "edge", append(changes, func(c *Config) {
			c.RevokedFile = f.revoked
			c.Zone, _, _ = strings.Cut(name, "-")
		})...))
	}
	f.publish(f.origin, "game", 32*link.Kbit)
	f.publish(f.origin, "bench", 0)
	time.Sleep(2 * time.Second)
	return f
}

func (f *migratingFleet) awaitCovered(edge *Node) {
	f.Helper()
	f.eventually(edge.plan.Name+" has its session covered", func() bool { return edge.backups.Stats().Covered == 1 })
}

func (f *migratingFleet) ask(viewerToken, query string, options dial.Options) *dial.Granted {
	return testkit.Must(dial.Ask(f.Context(), dial.Call{
		Signaller: dial.Signaller{Token: viewerToken, Client: f.web}, URL: f.origin.self.URL + "/whep/cup/game" + query, Options: options, Identity: f.identity,
		Lines: []dial.Line{{Formats: []dial.Format{{Name: "H264", Parameters: "packetization-mode=1", PayloadType: 96}}}},
	}))
}

// connect opens a session, and waits until it is covered.
func (f *migratingFleet) connect(viewerToken string, options dial.Options) *dial.Conn {
	f.Helper()
	conn := f.open(viewerToken, options)
	f.awaitCovered(f.edges[0])
	return conn
}

// open opens a session at the first edge that never asks again.
func (f *migratingFleet) open(viewerToken string, options dial.Options, changes ...func(*dial.Answer)) *dial.Conn {
	f.Helper()
	granted := f.ask(viewerToken, "?edge=near-1", options)
	for _, change := range changes {
		change(granted.Answer)
	}
	conn := testkit.Must(granted.Connect(f.Context(), ample))
	f.Cleanup(conn.Abandon)
	return conn
}

// drain empties an edge, and requires that the next has taken its one session over.
func (f *migratingFleet) drain(edge int) {
	f.Helper()
	<-f.edges[edge].Drain()
	if next := f.edges[edge+1]; next.backups.Stats().TakenOver != 1 || next.edge.Stats().Viewers != 1 {
		f.Fatalf("%s has %d viewers after %+v", next.plan.Name, next.edge.Stats().Viewers, next.backups.Stats())
	}
}

func (f *migratingFleet) awaitGoodbye(conn *dial.Conn) {
	f.Helper()
	f.eventually("the session ends", func() bool { return conn.Err() != nil })
	if !strings.Contains(conn.Err().Error(), dial.ErrClosedByServer.Error()) {
		f.Fatal(conn.Err())
	}
}

func (f *migratingFleet) restartICE(conn *dial.Conn) response {
	f.Helper()
	return f.expect(f.do(http.MethodPatch, conn.Grant.Location, "a=ice-ufrag:again\r\na=ice-pwd:anotherpasswordofthepeer\r\n",
		"Content-Type", "application/trickle-ice-sdpfrag", "If-Match", "*"), http.StatusOK, "")
}

// stockOffers takes our own flags out of a client's offers, so that a drain migrates its session.
type stockOffers struct{ http.RoundTripper }

func (s stockOffers) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method == http.MethodPost {
		offer := bytes.ReplaceAll(testkit.Must(io.ReadAll(r.Body)), []byte("a=spillway-"), []byte("a=somebody-"))
		r = r.Clone(r.Context())
		r.Body = io.NopCloser(bytes.NewReader(offer))
	}
	return s.RoundTripper.RoundTrip(r)
}

func TestASessionsURLWorksAfterTwoMigrations(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		f := newMigratingFleet(t)
		conn := f.connect(f.token(token.Watch, "cup"), dial.Options{})
		var table bytes.Buffer
		if _ = status.Sum(time.Now(), "", []status.Node{f.edges[0].report()}).WriteTable(&table); !strings.Contains(table.String(), "1 (100%)") {
			t.Errorf("status does not show the coverage:\n%s", &table)
		}
		f.drain(0)
		f.edges[0].Close()
		f.awaitCovered(f.edges[1])
		f.drain(1)

		url := conn.Grant.Location
		f.expect(f.do(http.MethodGet, url, ""), http.StatusNoContent, "")
		f.expect(f.do(http.MethodPatch, url, `{"layer":[0]}`, "Content-Type", "application/json"), http.StatusNoContent, "")
		f.expect(f.do(http.MethodPatch, url, `{"layer":[0,0]}`, "Content-Type", "application/json"), http.StatusBadRequest, signal.BadRequest)
		if _, port, _ := strings.Cut(f.edges[2].endpoint.Addr().String(), ":"); !strings.Contains(f.restartICE(conn).body, " "+port+" typ") {
			t.Error("an ICE restart does not lead to the session's present edge")
		}
		f.expect(f.do(http.MethodDelete, url, ""), http.StatusOK, "")
		f.awaitGoodbye(conn)
	})
}

func TestARevocationEndsAMigratedSession(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		f := newMigratingFleet(t)
		viewerToken := f.token(token.Watch, "cup")
		conn := f.connect(viewerToken, dial.Options{CounterMode: true})
		f.drain(0)
		f.awaitCovered(f.edges[1])
		f.write(f.revoked, viewerToken+"\n")
		f.awaitGoodbye(conn)
		time.Sleep(time.Second)
		f.edges[1].Close()
		if time.Sleep(time.Second); f.edges[2].backups.Stats().TakenOver != 0 {
			t.Error("the last backup has revived the session")
		}
	})
}

func TestAMigratedSessionHearsItsViewersGoodbye(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		f := newMigratingFleet(t)
		conn := f.connect(f.token(token.Watch, "cup"), dial.Options{})
		f.drain(0)
		time.Sleep(time.Second)
		conn.Grant.Location += "-elsewhere" // so that its DELETE ends nothing
		conn.Close()
		if time.Sleep(500 * time.Millisecond); f.edges[1].endpoint.Stats().Sessions != 0 {
			t.Error("the session goes on")
		}
	})
}

func TestSeveralStreamsPlayOnThroughTwoMigrations(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		f := newMigratingFleet(t)
		viewer := f.watch(f.origin, "/whep/cup?streams=game,bench&edge=near-1")
		for i, edge := range f.edges[:2] {
			f.play(viewer, time.Second)
			f.awaitCovered(edge)
			edge.backups.Close() // to the others it is dead, while it can still reach the viewer
			f.play(viewer, 3*time.Second)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			tracks := map[[2]string]bool{}
			for frame, err := viewer.Next(ctx); err == nil; frame, err = viewer.Next(ctx) {
				tracks[[2]string{frame.Stream, frame.Codec}] = true
			}
			if cancel(); len(tracks) != 3 || f.edges[i+1].edge.Stats().Viewers != 1 || f.edges[i+1].edge.Movers() != 0 {
				t.Fatalf("after migration %d, the viewer gets %v, and has asked again %d times", i+1, tracks, f.edges[i+1].edge.Movers())
			}
		}
	})
}

// Such a session must get a drain's goodbye, and not be left to a backup that cannot reach it.
func TestASessionThatCannotMigrateIsNotCovered(t *testing.T) {
	t.Parallel()
	for name, connect := range map[string]func(*migratingFleet, string) *dial.Conn{
		"first-candidate-only": func(f *migratingFleet, viewerToken string) *dial.Conn {
			conn := f.open(viewerToken, dial.Options{}, func(a *dial.Answer) { a.Candidates, a.Backups = a.Candidates[:1], nil })
			if time.Sleep(time.Second); f.edges[0].backups.Stats().Covered != 0 || f.edges[0].backups.Idle() {
				f.Error("the session should be in a pact, and not count as covered")
			}
			return conn
		},
		"restarted-but-never-checked": func(f *migratingFleet, viewerToken string) *dial.Conn {
			conn := f.connect(viewerToken, dial.Options{})
			f.restartICE(conn)
			return conn
		},
	} {
		t.Run(name, func(t *testing.T) {
			virtual.Test(t, func(t *testing.T) {
				f := newMigratingFleet(t)
				conn := connect(f, f.token(token.Watch, "cup"))
				if time.Sleep(5 * time.Second); f.edges[0].backups.Stats().Covered != 0 || !f.edges[0].backups.Idle() {
					t.Error("the session is still in a pact")
				}
				<-f.edges[0].Drain()
				f.awaitGoodbye(conn)
			})
		})
	}
}

func TestZoneOnlyKeepsBackupsInTheZone(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		f := newMigratingFleet(t, func(c *Config) { c.ZoneOnly = true })
		if url := f.connect(f.token(token.Watch, "cup"), dial.Options{}).Grant.Location; !strings.Contains(url, "/near-1+near-2/") {
			t.Error(url)
		}
	})
}

func TestATicketFollowsItsSessionToABackup(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		f := newMigratingFleet(t, func(c *Config) { c.Seats = 1 })
		viewerToken := f.token(token.Watch, "cup")
		grant := f.connect(viewerToken, dial.Options{}).Grant
		f.drain(0)
		ask := func(query string) string {
			next := f.ask(viewerToken, "?ticket="+grant.Ticket+query, dial.Options{})
			defer f.do(http.MethodDelete, next.Location, "")
			return next.Node
		}
		if edge := ask("&replaces=" + path.Base(grant.Location)); edge != "near-2" {
			t.Errorf("it replaces its session at %s, and not on its seat", edge)
		}
		f.expect(f.do(http.MethodDelete, grant.Location, ""), http.StatusOK, "")
		for range 8 {
			if time.Sleep(time.Second / 2); ask("&from=near-2") != "far-1" {
				t.Error("it is sent back to the edge that it is leaving")
			}
		}
	})
}
