package node

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/cascade/election"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/sim/virtual"
	"spillway.example/spillway/lab/link"
)

func TestRefusalsGiveTheirReasonToAnyPageAndCostNoSeat(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		door, edge := c.add("origin", "origin"), c.add("edge", "edge")
		c.publish(door, "game", 0)
		watch, publish, sdp := c.token(token.Watch, "cup"), c.token(token.Publish, "cup"), "application/sdp"
		for _, r := range []struct {
			method, path, token, contentType, body string
			status                                 int
			reason                                 signal.Reason
		}{
			{"POST", "/whep/cup/game", "", sdp, viewerOffer, 401, signal.Unauthorized},
			{"POST", "/whep/cup/game", "nonsense", sdp, viewerOffer, 401, signal.Unauthorized},
			{"POST", "/whep/cup/game", publish, sdp, viewerOffer, 403, signal.Forbidden},
			{"POST", "/whep/other/game", watch, sdp, viewerOffer, 403, signal.Forbidden},
			{"POST", "/whep/cup/cam1", watch, sdp, viewerOffer, 409, signal.NotLive},
			{"POST", "/whep/cup/game", watch, "text/plain", viewerOffer, 415, signal.UnsupportedType},
			{"POST", "/whep/cup/game", watch, sdp, "hello", 400, signal.BadOffer},
			{"POST", "/whep/cup/game", watch, sdp, strings.Repeat("a", 200<<10), 413, signal.TooLarge},
			{"POST", "/whep/cup/game?layer=%zz", watch, sdp, viewerOffer, 400, signal.BadRequest},
			{"POST", "/whep/cup/a%0Ab", watch, sdp, viewerOffer, 400, signal.BadRequest},
			{"POST", "/whip/cup/game", "", sdp, viewerOffer, 401, signal.Unauthorized},
			{"POST", "/whip/cup/game", watch, sdp, viewerOffer, 403, signal.Forbidden},
			{"POST", "/whip/cup/game", publish, sdp, "hello", 400, signal.BadOffer},
			{"POST", "/whip/cup/game?priority=-1;origin=origin", publish, sdp, "hello", 400, signal.BadRequest},
			{"POST", "/whip/cup/game?priority=-1.", publish, sdp, "hello", 400, signal.BadRequest},
			{"POST", "/whip/cup/game?Priority=-1", publish, sdp, "hello", 400, signal.BadRequest},
			{"POST", "/whip/cup/game?priorty=-1", publish, sdp, "hello", 400, signal.BadRequest},
			{"POST", "/whip/cup/game?prio=-1", publish, sdp, "hello", 400, signal.BadRequest},
			{"POST", "/whip/cup/game?proirity=-1", publish, sdp, "hello", 400, signal.BadRequest},
			{"POST", "/whip/cup/game?priority:-1", publish, sdp, "hello", 400, signal.BadRequest},
			{"POST", "/whip/cup/game?origin=origin?priority=-1", publish, sdp, "hello", 400, signal.BadRequest},
			{"POST", "/whip/cup/game?origin=priority-1&port=1&n=2", publish, sdp, "hello", 400, signal.BadOffer},
			{"GET", "/streams/cup?ticket=%zz", watch, "", "", 400, signal.BadRequest},
			{"PUT", "/whip/cup/game", publish, sdp, "", 405, signal.BadMethod},
			{"GET", "/streams/cup", "", "", "", 401, signal.Unauthorized},
			{"GET", "/metrics", "", "", "", 404, signal.NotFound},
			{"DELETE", "/session/edge/GUESS", "", "", "", 404, signal.NoSession},
			{"DELETE", "/session/nobody/GUESS", "", "", "", 404, signal.NoSession},
		} {
			got := c.do(r.method, door.self.URL+r.path, r.body, "Content-Type", r.contentType, "Authorization", "Bearer "+r.token)
			if got.status != r.status || got.reason != r.reason {
				t.Errorf("%s %s: got %d %s, want %d %s", r.method, r.path, got.status, got.body, r.status, r.reason)
			}
			if got.header.Get("Access-Control-Allow-Origin") != "*" || (got.header.Get("Retry-After") != "") != (r.status == 409) {
				t.Errorf("%s %s: the headers are %v", r.method, r.path, got.header)
			}
		}
		if viewers := edge.edge.Load().Viewers; viewers != 0 {
			t.Errorf("%d seats are taken", viewers)
		}
	})
}

func TestStockClientsFindWhatWHEPAndWHIPPromise(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		n := c.add("all", "origin,edge", func(c *Config) { c.TURN = []string{"turn:me:pass@turn.example.com:3478"} })
		c.publish(n, "game", 0)
		wantLink := func(what string, r response, link string, want bool) {
			if links := strings.Join(r.header.Values("Link"), ","); strings.Contains(links, link) != want {
				t.Errorf("%s has the links %q", what, links)
			}
		}
		for path, needs := range map[string]token.Action{"/whip/cup/game": token.Publish, "/whep/cup/game": token.Watch, "/whep/cup": token.Watch} {
			wantLink("OPTIONS without a token", c.expect(c.do(http.MethodOptions, n.self.URL+path, ""), 200, ""), "ice-server", false)
			for _, has := range []token.Action{token.Publish, token.Watch} {
				answer := c.expect(c.do(http.MethodOptions, n.self.URL+path, "", "Authorization", "Bearer "+c.token(has, "cup")), 200, "")
				wantLink("OPTIONS "+path, answer, `rel="ice-server"; username="me"`, has == needs)
			}
			wantLink("HEAD "+path, c.do(http.MethodHead, n.self.URL+path, ""), `<urn:ietf:params:whep>; rel="profile"`, needs == token.Watch)
		}
		created := c.expect(c.offer(n, "/whep/cup/game"), 201, "")
		wantLink("an answer", created, "<"+created.header.Get("Location")+`>; rel="urn:spillway:whep:session"`, true)
		c.expect(c.do(http.MethodPatch, n.self.URL+created.header.Get("Location"), "v=0", "Content-Type", "application/sdp"), 422, signal.UnexpectedSDP)
	})
}

func TestASessionIsServedAtAnyDoor(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		door := c.add("origin", "origin", func(c *Config) { c.TURN = []string{"turn:me:pass@turn.example.com:3478"} })
		other, edge := c.add("relay", "relay"), c.add("edge", "edge")
		c.publish(other, "game", 0)

		created := c.expect(c.offer(door, "/whep/cup?streams=game,cam1&layer=0"), 201, "")
		for name, want := range map[string]string{
			"Content-Type": "application/sdp", "Spillway-Edge": "edge", "Spillway-Not-Live": "cam1",
			"Link":                          `<turn:turn.example.com:3478>; rel="ice-server"; username="me"; credential="pass"; credential-type="password",<` + other.self.URL + `>; rel="alternate"`,
			"Access-Control-Expose-Headers": "Location, ETag, Link, Retry-After",
		} {
			if got := strings.Join(created.header.Values(name), ","); !strings.HasPrefix(got, want) {
				t.Errorf("%s: got %s, want %s", name, got, want)
			}
		}
		session, etag := other.self.URL+created.header.Get("Location"), created.header.Get("ETag")
		patch := func(ifMatch, body string) response {
			return c.do(http.MethodPatch, session, body, "Content-Type", "application/trickle-ice-sdpfrag", "If-Match", ifMatch)
		}
		const trickle, restart = "a=candidate:1 1 udp 1 127.0.0.1 9 typ host\r\n", "a=ice-ufrag:fresh\r\na=ice-pwd:afreshpasswordof22chars\r\n"
		c.expect(c.do(http.MethodGet, session, ""), 204, "")
		c.expect(patch("", trickle), 428, signal.NeedsETag)
		c.expect(patch(etag, trickle), 204, "")
		c.expect(patch(etag, "nonsense"), 400, signal.BadOffer)
		restarted := c.expect(patch(`"*"`, restart), 200, "")
		if tag := restarted.header.Get("ETag"); tag == etag || !strings.Contains(restarted.body, "a=ice-ufrag:"+strings.Trim(tag, `"`)) {
			t.Errorf("a restart gave the ETag %s and %s", tag, restarted.body)
		}
		c.expect(patch(etag, trickle), 412, signal.StaleETag)
		for _, repeat := range []string{restart, restart + trickle} { // as after a lost reply
			again := c.expect(patch("*", repeat), 200, "")
			if again.body != restarted.body || again.header.Get("ETag") != restarted.header.Get("ETag") {
				t.Errorf("a repeat restarted again: %s", again.body)
			}
		}
		c.expect(patch(restarted.header.Get("ETag"), restart+trickle), 204, "")

		c.expect(c.do(http.MethodPatch, session, `{"layer":[1,0]}`, "Content-Type", "application/json"), 204, "")
		c.expect(c.do(http.MethodPatch, session, `{"layer":[-1,0]}`, "Content-Type", "application/json"), 400, signal.BadRequest)
		c.expect(c.do(http.MethodPatch, session, "", "Content-Type", "text/plain"), 415, signal.UnsupportedType)

		c.expect(c.do(http.MethodDelete, session, ""), 200, "")
		c.eventually("the seat is free", func() bool { return edge.edge.Load().Viewers == 0 })
		c.eventually("the session is gone", func() bool { return c.do(http.MethodDelete, session, "").status == 404 })
	})
}

func TestEndpointsDescribeThemselvesWithoutAToken(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		door := c.add("all", "origin,relay,edge").self.URL
		for _, path := range []string{"/whip/cup/game", "/whep/cup/game", "/whep/cup?streams=a,b"} {
			header := c.expect(c.do(http.MethodOptions, door+path, ""), 200, "").header
			if header.Get("Accept-Post") != "application/sdp" || !strings.Contains(header.Get("Access-Control-Allow-Headers"), "Authorization") {
				t.Errorf("OPTIONS %s: %v", path, header)
			}
			if got := c.expect(c.do(http.MethodHead, door+path, ""), 200, "").header.Get("Content-Type"); got != "application/sdp" {
				t.Errorf("HEAD %s: %s", path, got)
			}
		}
		c.expect(c.do(http.MethodGet, door+"/watch/cup", ""), 200, "")
	})
}

func TestSeatsAreForNewcomersAndAQuarterMoreForTheMoved(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		fourSeats := func(c *Config) { c.Seats = 4 }
		door := c.add("origin", "origin")
		c.add("a", "edge", fourSeats)
		c.add("b", "edge", fourSeats)
		c.publish(door, "game", 0)
		var ticket string
		for i := range 8 {
			header := c.sit(door, "/whep/cup/game?edge=a").header
			if edge := header.Get("Spillway-Edge"); (edge == "a") != (i < 4) {
				t.Errorf("viewer %d is on %s", i, edge)
			}
			ticket = header.Get("Spillway-Ticket")
		}
		if c.expect(c.offer(door, "/whep/cup/game"), 503, signal.Full).header.Get("Retry-After") == "" {
			t.Error("a full fleet names no time to come back")
		}
		c.expect(c.offer(door, "/whep/cup/game?ticket=forged"), 503, signal.Full)
		if edge := c.sit(door, "/whep/cup/game?ticket="+ticket).header.Get("Spillway-Edge"); edge != "a" {
			t.Errorf("a viewer that left b is on %s", edge)
		}
	})
}

func TestAMoverIsNotToldOfTheDoorsThatItHasFled(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		door := c.add("origin", "origin")
		doors := map[string]string{}
		for _, name := range []string{"a", "b", "c", "d"} {
			doors[name] = c.add(name, "edge").self.URL
		}
		c.publish(door, "game", 0)
		var ticket, links string
		for _, edge := range []string{"a", "b", "c"} {
			header := c.expect(c.offer(door, "/whep/cup/game?edge="+edge+"&ticket="+ticket), 201, "").header
			ticket, links = header.Get("Spillway-Ticket"), doorLinks(header)
		}
		if want := "<" + doors["d"] + `>; rel="alternate"`; links != want {
			t.Errorf("got %s, want %s", links, want)
		}
	})
}

func TestAStreamIsListedOnlyOnceItCanBeWatched(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		public, game := func(c *Config) { c.Public = true }, media.StreamID{Broadcast: "cup", Stream: "game"}
		n := c.add("all", "origin,edge", public)
		listed := func() bool { return strings.Contains(c.do(http.MethodGet, n.self.URL+"/streams/cup", "").body, "game") }
		publication := testkit.Must(n.trees[0].Publish(game, signal.Rank{}))
		defer publication.End()
		publication.Deliver(&media.Frame{Codec: media.H264}, 0) // a delta, which no viewer can start at
		publication.Poll(election.Sending{})
		if c.expect(c.offer(n, "/whep/cup/game"), 409, signal.NotLive); listed() {
			t.Error("it is listed before its first keyframe")
		}
		publication.Deliver(&media.Frame{Codec: media.H264, Key: true, Position: 3000, Payloads: [][]byte{{0x65, 0x88}}}, 0)
		c.eventually("it is listed", func() bool { publication.Poll(election.Sending{}); return listed() })
		c.expect(c.offer(n, "/whep/cup/game"), 201, "")

		// A cold edge is not sent a group this long and large, so it has the stream without a keyframe.
		position := media.Position(3000)
		for range 40 {
			position += media.Second / 2
			publication.Deliver(&media.Frame{Codec: media.H264, Position: position, Payloads: slices.Repeat([][]byte{make([]byte, 1000)}, 30)}, 0)
		}
		n = c.add("cold", "edge", public)
		servedBy := func() string {
			return c.expect(c.offer(n, "/whep/cup/game?edge=cold"), 201, "").header.Get("Spillway-Edge")
		}
		c.eventually("the cold edge has heard of it", func() bool {
			publication.Poll(election.Sending{})
			return len(n.lowest().Streams()) == 1 && n.edge.Publication(game) != nil
		})
		if !listed() {
			t.Error("a door that seats its viewers on another edge does not list it")
		}
		if edge := servedBy(); edge != "all" {
			t.Errorf("a viewer was seated on %q, which has no keyframe", edge)
		}
		publication.Deliver(&media.Frame{Codec: media.H264, Key: true, Position: position + 3000, Payloads: [][]byte{{0x65, 0x88}}}, 0)
		c.eventually("the cold edge has the keyframe", func() bool { publication.Poll(election.Sending{}); return n.edge.Live(game) != nil })
		if edge := servedBy(); edge != "cold" {
			t.Errorf("the cold edge has a keyframe, and a viewer was seated on %q", edge)
		}
	})
}

func TestEveryDoorListsAllStreamsWithTheMainPictureFirst(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		public := func(c *Config) { c.Public = true }
		idle, busy, edge := c.add("idle", "origin", public), c.add("busy", "origin"), c.add("edge", "edge", public)
		<-idle.Drain()
		c.publish(busy, "cam1", 0)
		c.publish(busy, "game", 32*link.Kbit)
		for _, door := range []*Node{idle, edge} {
			c.eventually(door.plan.Name+" lists both", func() bool {
				return c.do(http.MethodGet, door.self.URL+"/streams/cup", "").body == `{"streams":["game","cam1"]}`+"\n"
			})
		}
		c.expect(c.do(http.MethodPost, edge.self.URL+"/whip/cup/game", "", "Content-Type", "application/sdp"), 401, signal.Unauthorized)
	})
}
