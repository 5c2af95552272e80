package node

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/sim/virtual"
)

func TestAPublicDoorNamesOnlyDoorsThatWouldAdmitTheViewer(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		public := func(c *Config) { c.Public = true }
		closed, door := c.add("origin", "origin"), c.add("a", "edge", public)
		c.publish(closed, "game", 0)
		links := func(method, path, shown string) string {
			r := c.do(method, door.self.URL+path, viewerOffer, "Content-Type", "application/sdp", "Authorization", "Bearer "+shown)
			return doorLinks(r.header)
		}
		link := func(n *Node) string { return "<" + n.self.URL + `>; rel="alternate"` }
		if got := links(http.MethodGet, "/streams/cup", ""); got != "" {
			t.Errorf("a viewer with no token is told of %s", got)
		}
		if got := links(http.MethodGet, "/streams/cup", c.token(token.Watch, "cup")); got != link(closed) {
			t.Errorf("with no other public door, a viewer with a token is told of %q", got)
		}

		other := c.add("b", "edge", public)
		for _, shown := range []string{"", "nonsense", c.token(token.Watch, "cup")} {
			for path, method := range map[string]string{
				"/whep/cup/game?edge=a": http.MethodPost, "/whep/cup/not-live": http.MethodPost, "/streams/cup": http.MethodGet,
			} {
				if got := links(method, path, shown); got != link(other) {
					t.Errorf("%s names %q", path, got)
				}
			}
		}
	})
}

func TestAPrefixMayBeOneOfTheDoorsOwnPaths(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		for _, prefix := range []string{"/streams", "/watch", "/whep", "/assets"} {
			c := newCluster(t)
			n := c.add("all", "origin,edge", func(c *Config) { c.URL, c.Public = "https://example.com"+prefix, true })
			for _, path := range []string{"/streams/cup", "/watch/cup", "/whep/cup/game", "/assets/player/page.js"} {
				c.expect(c.do(http.MethodGet, "http://"+n.plan.http.String()+path, ""), 200, "")
				c.expect(c.do(http.MethodGet, "http://"+n.plan.http.String()+prefix+path, ""), 200, "")
			}
		}
	})
}

// doorLinks returns an answer's links, but for the one that announces the session's extensions.
func doorLinks(header http.Header) string {
	return strings.Join(slices.DeleteFunc(header.Values("Link"), func(link string) bool { return strings.Contains(link, "urn:spillway:whep:session") }), ",")
}
