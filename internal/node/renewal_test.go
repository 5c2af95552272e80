package node

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"spillway.example/spillway/client"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/secret"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/sim/virtual"
)

// firstLocation is a client's transport that notes the path of its first session.
type firstLocation struct{ path atomic.Pointer[string] }

func (l *firstLocation) RoundTrip(r *http.Request) (*http.Response, error) {
	reply, err := http.DefaultClient.Do(r)
	if err == nil && reply.StatusCode == http.StatusCreated {
		l.path.CompareAndSwap(nil, new(reply.Header.Get("Location")))
	}
	return reply, err
}

func TestASessionRunsOnTheTokenThatItWasRenewedTo(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		path, withFile := c.revokedFile()
		origin := c.add("origin", "origin", withFile)
		c.add("edge", "edge", withFile)
		c.publish(origin, "game", 0)
		c.publish(origin, "cam1", 0)
		join := func(holder string) string {
			var first firstLocation
			viewer := testkit.Must(client.Watch(c.Context(), origin.self.URL+"/whep/cup?streams=game,cam1",
				client.WatchOptions{Token: c.tokenFor(holder, token.Watch), HTTPClient: &http.Client{Transport: &first}}))
			c.Cleanup(viewer.Close)
			return origin.self.URL + *first.path.Load()
		}
		renew := func(session, holder, broadcast, stream string) response {
			scope := token.Scope{Action: token.Watch, Broadcast: broadcast, Stream: stream}
			shown := testkit.Must(token.SignFor(testkit.Must(secret.Load(c.secretFile)), holder, scope, time.Now().Add(time.Hour)))
			if listed := c.do(http.MethodGet, origin.self.URL+"/streams/cup", "", "Authorization", "Bearer "+shown); listed.header.Get("Spillway-Only") != stream {
				t.Errorf("the list for %q has the headers %v", stream, listed.header)
			}
			return c.do(http.MethodPatch, session, `{"renew":true}`, "Content-Type", "application/json", "Authorization", "Bearer "+shown)
		}
		expect := func(what, session string, lives bool) {
			if got := c.do(http.MethodGet, session, ""); (got.status == http.StatusNoContent) != lives {
				t.Errorf("%s: the session's status is %d", what, got.status)
			}
		}
		toRevoked, fromRevoked, narrowed, narrowRevoked, refused := join("ann"), join("old"), join("ann"), join("ann"), join("ann")
		c.expect(renew(toRevoked, "bob", "cup", ""), 204, "")
		c.expect(renew(fromRevoked, "ann", "cup", ""), 204, "")
		c.expect(renew(narrowed, "ann", "cup", "cam1"), 204, "")
		c.expect(renew(narrowRevoked, "bob", "cup", "cam1"), 204, "")
		c.expect(renew(refused, "bob", "final", ""), 403, signal.Forbidden)

		c.write(path, "bob\nold\n")
		time.Sleep(2 * time.Second)
		expect("its new token is revoked", toRevoked, false)
		expect("its narrower token is revoked", narrowRevoked, false)
		expect("its old token is revoked", fromRevoked, true)
		expect("a token that it was refused is revoked", refused, true)
		expect("it has just been narrowed", narrowed, true)

		c.expect(renew(refused, "bob", "cup", ""), 403, signal.Revoked)
		time.Sleep(24 * time.Second)
		expect("it was renewed to a revoked token", refused, false)
		expect("it was narrowed, and not replaced", narrowed, false)
		expect("its new token covers it", fromRevoked, true)
	})
}

func TestARenewedTokenFollowsItsSessionToABackupEdge(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		path, withFile := c.revokedFile()
		origin, first, backup := c.add("origin", "origin"), c.add("first", "edge"), c.add("backup", "edge", withFile)
		c.publish(origin, "game", 0)
		time.Sleep(3 * time.Second)
		var location firstLocation
		viewer := testkit.Must(client.Watch(c.Context(), origin.self.URL+"/whep/cup/game?edge=first",
			client.WatchOptions{Token: c.tokenFor("ann", token.Watch), HTTPClient: &http.Client{Transport: stockOffers{&location}}}))
		defer viewer.Close()
		session := origin.self.URL + *location.path.Load()
		time.Sleep(2 * time.Second)
		c.expect(c.do(http.MethodPatch, session, `{"renew":true}`, "Content-Type", "application/json", "Authorization", "Bearer "+c.tokenFor("bob", token.Watch)), 204, "")

		first.Drain()
		c.eventually("the viewer has left", func() bool { return backup.report().Viewers == 1 && first.report().Viewers == 0 })
		c.expect(c.do(http.MethodGet, session, ""), 204, "")
		c.write(path, "bob\n")
		time.Sleep(2 * time.Second)
		c.expect(c.do(http.MethodGet, session, ""), 404, signal.NoSession)
	})
}
