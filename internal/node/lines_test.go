package node

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/client"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/control/secret"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/rtc/sdp"
	"spillway.example/spillway/internal/sim/virtual"
)

// wantTracks requires that a viewer soon gets just these, each a stream's name with "+video" or "+audio", and has had one session.
func (c *cluster) wantTracks(viewer *client.Viewer, when string, want ...string) {
	c.Helper()
	var got []string
	for range 2 {
		ctx, cancel := context.WithTimeout(c.Context(), 2*time.Second)
		got = nil
		for frame, err := viewer.Next(ctx); err == nil; frame, err = viewer.Next(ctx) {
			got = append(got, frame.Stream+map[bool]string{false: "+video", true: "+audio"}[frame.Audio()])
		}
		cancel()
	}
	if got = slices.Compact(slices.Sorted(slices.Values(got))); !slices.Equal(got, want) || viewer.Stats().Sessions != 1 {
		c.Errorf("%s, the viewer gets %v in session %d, want %v", when, got, viewer.Stats().Sessions, want)
	}
}

func TestLinesMigrateAsTheViewerLeftThem(t *testing.T) {
	t.Parallel()
	inEachMigration(t, func(f *migratingFleet, migrate func(int)) {
		viewer := f.watch(f.origin, "/whep/cup/game?edge=near-1")
		testkit.Must(0, viewer.SetWishes(f.Context(), client.Wish{Stream: "game", Paused: true}, client.Wish{Stream: "bench"}))
		f.wantTracks(viewer, "at first", "bench+video", "game+audio")
		f.awaitCovered(f.edges[0])
		if !slices.Contains(f.edges[1].Carried(), media.StreamID{Broadcast: "cup", Stream: "bench"}) {
			f.Error("the backup does not carry the added stream")
		}
		migrate(0)
		f.wantTracks(viewer, "after a migration", "bench+video", "game+audio")
		testkit.Must(0, viewer.SetWishes(f.Context(), client.Wish{Stream: "game"}))
		migrate(1)
		f.wantTracks(viewer, "after another", "game+audio", "game+video")
	})
}

func TestABackupLetsGoOfTheStreamsThatAViewerHasDropped(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		f := newMigratingFleet(t)
		viewer := f.watch(f.origin, "/whep/cup/game?edge=near-1")
		f.awaitCovered(f.edges[0])
		for _, stream := range []string{"bench", "game"} {
			testkit.Must(0, viewer.SetWishes(f.Context(), client.Wish{Stream: stream}))
			time.Sleep(2 * time.Second)
			if needed, _ := f.edges[1].edge.Watched(); !slices.Equal(needed, []media.StreamID{{Broadcast: "cup", Stream: stream}}) {
				t.Errorf("the viewer watches %s, and its backup needs %v", stream, needed)
			}
		}
	})
}

func (c *cluster) tokenForGame() string {
	return testkit.Must(token.Sign(testkit.Must(secret.Load(c.secretFile)), token.Scope{Action: token.Watch, Broadcast: "cup", Stream: "game"}, time.Now().Add(time.Hour)))
}

func TestAViewerHearsOnlyOfTheStreamsThatItsTokenAllows(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		f := newMigratingFleet(t)
		f.sendPlain("game.es", 0)
		whole := f.watch(f.origin, "/whep/cup/game")
		limited := testkit.Must(client.Watch(t.Context(), f.origin.self.URL+"/whep/cup/game", client.WatchOptions{Token: f.tokenForGame()}))
		defer limited.Close()
		time.Sleep(5 * time.Second)
		for viewer, want := range map[*client.Viewer][]string{whole: {"game", "bench", "game.es"}, limited: {"game"}} {
			if live, _ := viewer.Live(); !slices.Equal(live, want) {
				t.Errorf("a viewer has heard of %v, want %v", live, want)
			}
		}
		if err := limited.SetWishes(t.Context(), client.Wish{Stream: "bench"}); !errors.Is(err, client.ErrFixedStreams) {
			t.Errorf("wishing for another stream gave %v", err)
		}
	})
}

func TestChoicesThatASessionRefuses(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		f := newMigratingFleet(t)
		open := func(viewerToken string, lines bool) func(body string, headers ...string) response {
			local := dial.NewLocal(f.identity)
			local.Lines = lines
			grant := testkit.Must(dial.Signaller{Token: viewerToken}.Post(t.Context(), f.origin.self.URL+"/whep/cup/game", local.Offer(viewerLines)))
			return func(body string, headers ...string) response {
				return f.do(http.MethodPatch, grant.Location, body, append([]string{"Content-Type", "application/json", "Authorization", "Bearer " + viewerToken}, headers...)...)
			}
		}
		const addBench = `{"streams":["game","bench"]}`
		whole := f.token(token.Watch, "cup")
		f.expect(open(f.tokenForGame(), true)(addBench), http.StatusForbidden, signal.Forbidden)
		f.expect(open(whole, false)(addBench), http.StatusForbidden, signal.Forbidden)

		narrowed := open(whole, true)
		f.expect(narrowed(`{"renew":true}`, "Authorization", "Bearer "+f.tokenForGame()), http.StatusNoContent, "")
		f.expect(narrowed(addBench), http.StatusForbidden, signal.Forbidden)

		patch := open(whole, true)
		for _, body := range []string{
			`{"streams":["bench"]}`, `{"streams":["game","game"]}`, `{"streams":["game","a/b"]}`, `{"streams":["game","1","2","3","4","5","6","7","8"]}`,
			`{"drop":[true]}`, `{"pause":[true,true]}`, `{"pause":[1]}`, `{"height":[-1]}`, `{"after":[1]}`, `{"pause":[true],"renew":true}`,
		} {
			f.expect(patch(body), http.StatusBadRequest, signal.BadRequest)
		}
		if lines := f.expect(patch(addBench), http.StatusNoContent, "").header.Get("Spillway-Lines"); lines != "2" {
			t.Errorf("the session has %q lines", lines)
		}
	})
}

func TestAStreamIsAddedOnlyWhileTheSessionsTokenCouldMoveItsViewer(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		f := newMigratingFleet(t)
		ring := testkit.Must(secret.Load(f.secretFile))
		sign := func(life time.Duration) string {
			return testkit.Must(token.Sign(ring, token.Scope{Action: token.Watch, Broadcast: "cup"}, time.Now().Add(life)))
		}
		// A session that has moved on a token with a few seconds of its grace left stands for one that has played for six hours.
		old := sign(-6*time.Hour + 10*time.Second)
		_, holder, err := f.origin.verifier().Read(old, token.Scope{Action: token.Watch, Broadcast: "cup"}, time.Now().Add(-7*time.Hour))
		ticket := testkit.Must(f.origin.verifier().SignTicket(token.Ticket{Broadcast: "cup", Edge: "far-1", Holder: holder, Client: token.ClientID(f.identity.Fingerprint())}, token.Ticket{}, time.Now()))
		if err != nil {
			t.Fatal(err)
		}
		session := f.join(old, "?ticket="+ticket)
		add := func(shown, streams string) response {
			return f.do(http.MethodPatch, session.Grant.Location, `{"streams":[`+streams+`]}`, "Content-Type", "application/json", "Authorization", "Bearer "+shown)
		}
		f.expect(add("", `"game","bench"`), http.StatusUnauthorized, signal.Unauthorized)
		f.expect(add(sign(time.Hour), `"game","bench"`), http.StatusUnauthorized, signal.Unauthorized)
		f.expect(add(old, `"game","bench"`), http.StatusNoContent, "")
		time.Sleep(12 * time.Second)
		f.expect(add(old, `"game","bench","cam1"`), http.StatusUnauthorized, signal.Unauthorized)
		f.expect(add(old, `"game","bench"`), http.StatusNoContent, "")
	})
}

// join opens a session of the game that may add streams, and never asks again.
func (f *migratingFleet) join(viewerToken, query string) *dial.Conn {
	f.Helper()
	f.web = &http.Client{Transport: withLines{}}
	conn := testkit.Must(f.ask(viewerToken, query, dial.Options{}).Connect(f.Context(), ample))
	f.Cleanup(conn.Abandon)
	return conn
}

type withLines struct{}

func (withLines) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method == http.MethodPost {
		offer := bytes.Replace(testkit.Must(io.ReadAll(r.Body)), []byte("\r\nm="), []byte("\r\na="+sdp.Lines+"\r\nm="), 1)
		r.Body, r.ContentLength = io.NopCloser(bytes.NewReader(offer)), int64(len(offer))
	}
	return http.DefaultClient.Do(r)
}
