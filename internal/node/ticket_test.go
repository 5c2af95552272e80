package node

import (
	"context"
	"io"
	"net/http"
	"path"
	"regexp"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/client"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/secret"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/rtc/transport"
	"spillway.example/spillway/internal/sim/virtual"
)

func (c *cluster) briefToken() string {
	return testkit.Must(token.Sign(testkit.Must(secret.Load(c.secretFile)), token.Scope{Action: token.Watch, Broadcast: "cup"}, time.Now().Add(3*time.Second)))
}

// editedOffers changes each offer on its way to the door.
type editedOffers func(offer string) string

func (edit editedOffers) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method == http.MethodPost {
		offer := edit(string(testkit.Must(io.ReadAll(r.Body))))
		r.Body, r.ContentLength = io.NopCloser(strings.NewReader(offer)), int64(len(offer))
	}
	return http.DefaultTransport.RoundTrip(r)
}

var fingerprintLine = regexp.MustCompile(`a=fingerprint:.*\r\n`)

// naming returns an offer whose sections have the given fingerprints.
func naming(offer string, fingerprints ...string) string {
	return fingerprintLine.ReplaceAllString(offer, "a=fingerprint:"+strings.Join(fingerprints, "\r\na=fingerprint:")+"\r\n")
}

func TestATicketRevivesAnExpiredTokenOnlyForItsOwnCertificate(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		n := c.add("all", "origin,edge")
		c.publish(n, "game", 0)
		url, brief := n.self.URL+"/whep/cup/game", c.briefToken()
		post := func(query, offer string) response {
			return c.do(http.MethodPost, url+query, offer, "Content-Type", "application/sdp", "Authorization", "Bearer "+brief)
		}
		first := c.expect(post("", viewerOffer), http.StatusCreated, "")
		ticket := first.header.Get("Spillway-Ticket")
		time.Sleep(5 * time.Second)

		own, other := viewerIdentity.Fingerprint(), testkit.Must(transport.NewIdentity()).Fingerprint()
		for _, query := range []string{"?ticket=" + ticket, "?avoid=" + ticket, "?ticket=" + ticket + "&replaces=" + path.Base(first.header.Get("Location"))} {
			for _, offer := range []string{
				naming(viewerOffer, other),
				naming(viewerOffer, other, own),
				strings.Replace(naming(viewerOffer, other), "m=", "a=fingerprint:"+own+"\r\nm=", 1),
			} {
				if body := c.expect(post(query, offer), http.StatusUnauthorized, signal.Unauthorized).body; !strings.Contains(body, "another DTLS certificate") {
					t.Errorf("the refusal is %s", body)
				}
			}
			c.expect(post(query, naming(viewerOffer, strings.ToLower(own))), http.StatusCreated, "")
		}

		ctx, cancel := context.WithTimeout(c.Context(), 10*time.Second)
		defer cancel()
		forger := &http.Client{Transport: editedOffers(func(offer string) string { return naming(offer, own) })}
		if viewer, err := client.Watch(ctx, url+"?ticket="+ticket, client.WatchOptions{Token: brief, HTTPClient: forger}); err == nil {
			defer viewer.Close()
			if _, err := viewer.Next(ctx); err == nil {
				t.Error("a stranger who names the certificate, and lacks its key, gets a frame")
			}
		}
	})
}

func TestTheGoClientKeepsMovingOnAnExpiredToken(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c, edges := newCluster(t), map[string]*Node{}
		door := c.add("origin", "origin")
		for _, name := range []string{"a", "b", "c"} {
			edges[name] = c.add(name, "edge")
		}
		c.publish(door, "game", 0)
		viewer := testkit.Must(client.Watch(c.Context(), door.self.URL+"/whep/cup/game", client.WatchOptions{Token: c.briefToken()}))
		defer viewer.Close()
		for range 2 {
			c.play(viewer, 5*time.Second)
			edges[viewer.Stats().Edge].Close()
		}
		c.play(viewer, 5*time.Second)
	})
}
