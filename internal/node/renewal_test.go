package node

import (
	"fmt"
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

// firstLocation is a client's transport that notes the path and the ticket of its first session.
type firstLocation struct{ path, ticket atomic.Pointer[string] }

func (l *firstLocation) RoundTrip(r *http.Request) (*http.Response, error) {
	reply, err := http.DefaultClient.Do(r)
	if err == nil && reply.StatusCode == http.StatusCreated {
		l.path.CompareAndSwap(nil, new(reply.Header.Get("Location")))
		l.ticket.CompareAndSwap(nil, new(reply.Header.Get("Spillway-Ticket")))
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

func (c *cluster) renew(session, shown string, serial int) response {
	return c.do(http.MethodPatch, session, fmt.Sprintf(`{"renew":true,"serial":%d}`, serial), "Content-Type", "application/json", "Authorization", "Bearer "+shown)
}

func TestARenewalKeepsItsOrderAndGivesATicketAtEveryEdgeOfASession(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		path, withFile := c.revokedFile()
		origin, first, backup := c.add("origin", "origin", withFile), c.add("first", "edge", withFile), c.add("backup", "edge", withFile)
		c.publish(origin, "game", 0)
		time.Sleep(3 * time.Second)
		var location firstLocation
		old, latest := c.tokenFor("old", token.Watch), c.tokenFor("latest", token.Watch)
		viewer := testkit.Must(client.Watch(c.Context(), origin.self.URL+"/whep/cup/game?edge=first",
			client.WatchOptions{Token: old, HTTPClient: &http.Client{Transport: stockOffers{&location}}}))
		defer viewer.Close()
		session := origin.self.URL + *location.path.Load()
		want := origin.verifier().ReadTicket(*location.ticket.Load(), "cup", time.Now())
		check := func() {
			t.Helper()
			ticket := c.expect(c.renew(session, latest, 2), 204, "").header.Get("Spillway-Ticket")
			c.write(path, "old\n")
			time.Sleep(2 * time.Second)
			c.expect(c.renew(session, c.tokenFor("late", token.Watch), 1), 400, signal.BadRequest)
			c.expect(c.renew(session, old, 2), 400, signal.BadRequest)
			got := origin.verifier().ReadTicket(ticket, "cup", time.Now())
			if want.Holder = got.Holder; got != want || got.Holder.Name != "latest" {
				t.Errorf("the new ticket is %+v, and not %+v", got, want)
			}
		}
		check()
		first.Drain()
		c.eventually("the viewer has left", func() bool { return backup.report().Viewers == 1 && first.report().Viewers == 0 })
		want.Played = token.Stay{}
		check()
		c.write(path, "latest\n")
		time.Sleep(2 * time.Second)
		c.expect(c.do(http.MethodGet, session, ""), 404, signal.NoSession)
	})
}

func TestASenderIsShownWithTheHolderOfItsRenewedToken(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		n := c.add("all", "origin,edge")
		var location firstLocation
		sender := testkit.Must(client.Publish(c.Context(), n.self.URL+"/whip/cup/game",
			client.PublishOptions{Token: c.tokenFor("ann", token.Publish), Audio: true, HTTPClient: &http.Client{Transport: &location}}))
		defer sender.Close()
		c.eventually("the sender is listed", func() bool { return len(n.report().Senders) == 1 })
		c.expect(c.renew(n.self.URL+*location.path.Load(), c.tokenFor("bob", token.Publish), 0), 204, "")
		if got := n.report().Senders[0].Holder; got != "bob" {
			t.Errorf("its holder is shown as %s", got)
		}
	})
}
