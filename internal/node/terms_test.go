package node

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"spillway.example/spillway/client"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/control/secret"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/packager/hlstest"
	"spillway.example/spillway/internal/sim/virtual"
	"spillway.example/spillway/lab/link"
	"spillway.example/spillway/lab/senders"
)

// sell signs a token for the broadcast as a ticketing site would, with more claims.
func (c *cluster) sell(claims jwt.MapClaims) string {
	claims["action"], claims["broadcast"], claims["exp"] = "watch", "cup", time.Now().Add(time.Hour).Unix()
	key := testkit.Must(secret.Load(c.secretFile)).Keys(secret.WatchTokens)[0]
	return testkit.Must(jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString(key))
}

func (c *cluster) watchOn(shown string, door *Node, path string, web http.RoundTripper) *client.Viewer {
	viewer := testkit.Must(client.Watch(c.Context(), door.self.URL+path, client.WatchOptions{Token: shown, HTTPClient: &http.Client{Transport: web}}))
	c.Cleanup(viewer.Close)
	return viewer
}

// videoRate returns what a viewer gets of the stream "main" once it has had time to change its layer, in kbit/s.
func (c *cluster) videoRate(viewer *client.Viewer) (kbits int) {
	c.play(viewer, 6*time.Second)
	for until := time.Now().Add(2 * time.Second); time.Now().Before(until); {
		if frame := testkit.Must(viewer.Next(c.Context())); frame.Stream == "main" {
			kbits += len(frame.Data)
		}
	}
	return kbits * 8 / 2000
}

// awaitEnd returns when a viewer has had its last frame, and requires that it is then told the reason.
func (c *cluster) awaitEnd(viewer *client.Viewer, reason signal.Reason) (last time.Time) {
	c.Helper()
	ctx, cancel := context.WithTimeout(c.Context(), time.Minute)
	defer cancel()
	for {
		if _, err := viewer.Next(ctx); err != nil {
			if refusal, ok := errors.AsType[*client.RefusedError](err); !ok || refusal.Reason != string(reason) {
				c.Fatalf("the viewer has ended with %v, want %s", err, reason)
			}
			return last
		}
		last = time.Now()
	}
}

var threeLayers = []senders.Layer{{Rate: 60 * link.Kbit, Height: 90}, {Rate: 200 * link.Kbit, Height: 180}, {Rate: 500 * link.Kbit, Height: 360}}

func TestASessionKeepsToItsRenewedTermsThroughMigrations(t *testing.T) {
	t.Parallel()
	inEachMigration(t, func(f *migratingFleet, migrate func(int)) {
		f.send("main", 0, threeLayers...)
		time.Sleep(3 * time.Second)
		var location firstLocation // with one stream, its viewer could keep the session at an edge that is only cut off
		streams, until := []string{"main", "bench"}, time.Now().Add(55*time.Second).Truncate(time.Second)
		viewer := f.watchOn(f.sell(jwt.MapClaims{"streams": streams, "max_layer": 0, "until": time.Now().Unix() + 15}), f.origin, "/whep/cup?streams=main,bench&edge=near-1", stockOffers{&location})
		session := f.origin.self.URL + *location.path.Load()
		wantRate := func(when string, want int) {
			f.expect(f.do(http.MethodPatch, session, `{"layer":[2]}`, "Content-Type", "application/json"), 204, "")
			if got := f.videoRate(viewer); got < want*2/3 || got > want*3/2 {
				f.Errorf("%s, the viewer gets %d kbit/s, want %d", when, got, want)
			}
		}
		wantRate("at first", 60)
		f.expect(f.renew(session, f.sell(jwt.MapClaims{"streams": streams, "max_layer": 1, "until": until.Unix()}), 1), 204, "")
		wantRate("on a better token", 200)
		for edge := range 2 {
			migrate(edge)
			wantRate("after a migration", 200)
		}
		if last := f.awaitEnd(viewer, signal.TimeUp); until.Sub(last).Abs() > 200*time.Millisecond || viewer.Stats().Sessions != 1 {
			f.Errorf("the last frame came %v after the end, in session %d", last.Sub(until), viewer.Stats().Sessions)
		}
	})
}

func TestAListOfStreamsHoldsForOffersListsAndLateLines(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		f := newMigratingFleet(t)
		f.publish(f.origin, "cam1", 0)
		time.Sleep(time.Second)
		shown := f.sell(jwt.MapClaims{"streams": []string{"game", "cam1"}})
		bearer := []string{"Authorization", "Bearer " + shown}
		f.expect(f.do(http.MethodPost, f.origin.self.URL+"/whep/cup?streams=game,bench", viewerOffer, append(bearer, "Content-Type", "application/sdp")...), 403, signal.Forbidden)
		listed := f.do(http.MethodGet, f.origin.self.URL+"/streams/cup", "", bearer...)
		shared := f.origin.self.URL + listed.header.Get("Spillway-Shared")
		for _, list := range []response{listed, f.do(http.MethodGet, shared, "")} {
			if !strings.HasPrefix(list.body, `{"streams":["game","cam1"]`) || list.header.Get("Spillway-Only") != "cam1,game" {
				t.Errorf("the list is %s with %v", list.body, list.header)
			}
		}
		f.expect(f.do(http.MethodGet, strings.Replace(shared, "cam1", "bench", 1), ""), 404, signal.NotFound)

		var location firstLocation
		viewer := f.watchOn(shown, f.origin, "/whep/cup/game?edge=near-1", &location)
		f.awaitCovered(f.edges[0])
		f.edges[0].backups.Close()
		f.eventually("the backup has the session", func() bool { return f.edges[1].backups.Stats().TakenOver == 1 })
		time.Sleep(time.Second)
		f.edges[0].Close()
		f.play(viewer, 5*time.Second)
		if live, _ := viewer.Live(); !slices.Equal(live, []string{"game", "cam1"}) {
			t.Errorf("the viewer has heard of %v", live)
		}
		testkit.Must(0, viewer.SetWishes(t.Context(), client.Wish{Stream: "cam1"}))
		f.wantTracks(viewer, "on another of its streams", "cam1+video")
		if err := viewer.SetWishes(t.Context(), client.Wish{Stream: "cam1"}, client.Wish{Stream: "bench"}); !strings.Contains(fmt.Sprint(err), "only for the streams cam1,game") {
			t.Errorf("wishing for another stream gave %v", err)
		}
		f.expect(f.do(http.MethodPatch, f.origin.self.URL+*location.path.Load(), `{"streams":["game","cam1","bench"]}`, append(bearer, "Content-Type", "application/json")...), 403, signal.Forbidden)
		f.wantTracks(viewer, "after that", "cam1+video")
	})
}

func TestASessionWithoutTermsIsReplacedToTakeSome(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		f := newMigratingFleet(t)
		conn := f.connect(f.token(token.Watch, "cup"), dial.Options{})
		f.expect(f.renew(conn.Grant.Location, f.sell(jwt.MapClaims{"until": 1}), 1), 403, signal.TimeUp)
		f.expect(f.renew(conn.Grant.Location, f.sell(jwt.MapClaims{"max_layer": 0}), 2), 204, "")
		time.Sleep(signal.LongestOverlap)
		f.awaitGoodbye(conn)
	})
}

func TestAnAccountKeepsItsNewestScreens(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		log := filepath.Join(t.TempDir(), "sessions")
		f := newMigratingFleet(t, func(c *Config) { c.SessionLog = log })
		ann, bob := f.sell(jwt.MapClaims{"sub": "Ann Lee", "screens": 2}), f.sell(jwt.MapClaims{"sub": "bob", "screens": 1})
		var screens []*client.Viewer
		for _, edge := range []string{"near-1", "far-1"} {
			screens = append(screens, f.watchOn(ann, f.origin, "/whep/cup/game?edge="+edge, nil))
			time.Sleep(time.Second)
		}
		other := f.watchOn(bob, f.origin, "/whep/cup/game", nil)
		// An offer that never connects is no screen, and nor is a move.
		f.expect(f.do(http.MethodPost, f.origin.self.URL+"/whep/cup/game", viewerOffer, "Authorization", "Bearer "+ann, "Content-Type", "application/sdp"), 201, "")
		f.retire(f.edges[0])
		f.play(screens[0], 10*time.Second)

		screens = append(screens, f.watchOn(ann, f.origin, "/whep/cup/bench", nil))
		began := time.Now()
		if took := f.awaitEnd(screens[0], signal.TooManyScreens).Sub(began); took > 5*time.Second {
			t.Errorf("the oldest screen has played for %v more", took)
		}
		for _, viewer := range append(screens[1:], other) {
			f.play(viewer, 5*time.Second)
		}
		if lines := string(testkit.Must(os.ReadFile(log))); strings.Count(lines, `"too-many-screens"`) != 1 {
			t.Errorf("the session log is %s", lines)
		}
	})
}

func TestOneTicketKeepsNoSecondSessionForLong(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		f := newMigratingFleet(t)
		shown := f.sell(jwt.MapClaims{"sub": "ann", "screens": 1})
		sessions := []*dial.Conn{f.join(shown, "")}
		for range 4 {
			time.Sleep(time.Second)
			sessions = append(sessions, f.join(shown, "?ticket="+sessions[0].Grant.Ticket))
		}
		for _, step := range []struct {
			wait time.Duration
			left int
		}{{5 * time.Second, 2}, {signal.LongestOverlap, 1}} {
			time.Sleep(step.wait)
			for i, session := range sessions {
				if (session.Err() == nil) != (i >= len(sessions)-step.left) {
					t.Errorf("with %d to be left, session %d has %v", step.left, i, session.Err())
				}
			}
		}
	})
}

func TestHLSKeepsToATokensTerms(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		f := &migratingFleet{cluster: newCluster(t)}
		f.origin = f.add("solo", "origin,edge,packager", func(c *Config) { c.Record = t.TempDir() })
		f.send("game", 0, threeLayers...)
		time.Sleep(30 * time.Second)
		get := func(name string, claims jwt.MapClaims) response {
			return f.getHLS(f.origin, name+"token="+f.sell(claims))
		}
		f.expect(get("index.m3u8?", jwt.MapClaims{"sub": "ann", "screens": 1}), 403, signal.Forbidden)
		if list := f.do(http.MethodGet, f.origin.self.URL+"/streams/cup", "", "Authorization", "Bearer "+f.sell(jwt.MapClaims{"sub": "ann", "screens": 1})); strings.Contains(list.body, "hls") {
			t.Errorf("a token with screens is told %s", list.body)
		}
		f.expect(f.do(http.MethodGet, f.origin.self.URL+"/streams/cup?only=hls", "", "Authorization", "Bearer "+f.sell(jwt.MapClaims{"sub": "ann", "screens": 1})), 403, signal.Forbidden)
		f.expect(get("index.m3u8?", jwt.MapClaims{"streams": []string{"cam1", "cam2"}}), 403, signal.Forbidden)
		f.expect(get("index.m3u8?", jwt.MapClaims{"until": time.Now().Unix()}), 403, signal.TimeUp)
		if got := f.expect(get("access?", jwt.MapClaims{"until": time.Now().Unix() + 4}), 204, "").header.Get("Cache-Control"); got != "max-age=3" {
			t.Errorf("4 s before the end, a cache is told %q", got)
		}

		medium := jwt.MapClaims{"max_layer": 1}
		for index, prefix := range map[string]string{"index.m3u8?": "", "recording.m3u8?": "recorded-"} {
			text := f.expect(get(index, medium), 200, "").body
			if strings.Count(text, "RESOLUTION") != 2 || strings.Contains(text, "x360") || strings.Count(text, "max_layer=1") != 2 {
				t.Errorf("the index is %s", text)
			}
			f.expect(get(hlstest.Address(text, prefix+"video1.m3u8")+"&", medium), 200, "")
			top := hlstest.Address(get(index, jwt.MapClaims{}).body, prefix+"video2.m3u8") + "&"
			f.expect(get(top, jwt.MapClaims{}), 200, "")
			f.expect(get(top, medium), 403, signal.Forbidden)
			f.expect(get(top+"max_layer=2&", medium), 403, signal.Forbidden)
			if edited := get(top+"max_layer=1&", jwt.MapClaims{}); prefix != "" { // or a cache would have it under the other's address
				f.expect(edited, 403, signal.Forbidden)
			} else { // an index may have given this address before the sender changed
				f.expect(edited, 404, signal.NotFound)
			}
		}
		for query, status := range map[string]int{"": 403, "max_layer=2&": 403, "max_layer=1&": 204, "max_layer=0&": 204, "max_layer=x&": 400} {
			if got := get("access?"+query, medium); got.status != status {
				t.Errorf("access?%s gives %d, want %d", query, got.status, status)
			}
		}
	})
}
