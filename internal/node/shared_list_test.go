package node

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/secret"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/sim/virtual"
)

func (c *cluster) sharedList(door *Node, query, shown string) string {
	return c.expect(c.do(http.MethodGet, door.self.URL+"/streams/cup"+query, "", "Authorization", "Bearer "+shown), 200, "").header.Get("Spillway-Shared")
}

func TestViewersWithTheSameRightsShareOneCacheableList(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		door, other := c.add("origin", "origin"), c.add("edge", "edge")
		c.publish(door, "game", 0)
		c.publish(door, "cam1", 0)
		address := c.sharedList(door, "", c.tokenFor("ann", token.Watch))
		if bobs := c.sharedList(other, "", c.tokenFor("bob", token.Watch)); address == "" || bobs != address {
			t.Fatalf("two viewers are given %q and %q", address, bobs)
		}
		c.eventually("both are listed", func() bool { return strings.Count(c.do(http.MethodGet, other.self.URL+address, "").body, ",") == 1 })
		header := c.expect(c.do(http.MethodGet, other.self.URL+address, ""), 200, "").header
		if header.Get("Cache-Control") != "public, max-age=0, s-maxage=1" || header.Get("Link") != "" {
			t.Errorf("the shared list has the header %v", header)
		}

		scope := token.Scope{Action: token.Watch, Broadcast: "cup", Stream: "cam1"}
		narrow := c.sharedList(door, "", testkit.Must(token.Sign(testkit.Must(secret.Load(c.secretFile)), scope, time.Now().Add(time.Hour))))
		if got := c.do(http.MethodGet, door.self.URL+narrow, ""); got.body != `{"streams":["cam1"]}`+"\n" || got.header.Get("Spillway-Only") != "cam1" {
			t.Errorf("a token for one stream is shown %s", got.body)
		}
		for _, forged := range []string{
			strings.TrimSuffix(narrow, "?stream=cam1"), strings.Replace(narrow, "=cam1", "=game", 1), strings.Replace(address, "/cup/", "/final/", 1), "/streams/cup/guess",
		} {
			if got := c.expect(c.do(http.MethodGet, door.self.URL+forged, ""), 404, signal.NotFound); got.header.Get("Cache-Control") != "no-store" {
				t.Errorf("the refusal of %s may be cached", forged)
			}
		}
	})
}

func TestASharedListSaysHowLongItsWaitingCrowdNeeds(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		door, shown := c.add("all", "origin,edge"), c.token(token.Watch, "cup")
		spread := func(query string) int {
			var address string
			for range 300 {
				address = c.sharedList(door, query, shown)
			}
			var list struct {
				SpreadMs int `json:"spread_ms"`
			}
			if err := json.Unmarshal([]byte(c.do(http.MethodGet, door.self.URL+address, "").body), &list); err != nil {
				t.Fatal(err)
			}
			return list.SpreadMs
		}
		if looking, waiting, want := spread(""), spread("?waits=1"), 2000/door.machine.Host.Cores(); looking != 0 || waiting != want {
			t.Errorf("300 pages that look are spread over %d ms, and 300 that wait over %d ms; want 0 and %d", looking, waiting, want)
		}
	})
}
