package node

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"path"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/placement"
	"spillway.example/spillway/internal/control/secret"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/rtc/transport"
	"spillway.example/spillway/internal/sim/virtual"
)

// leaveUnfinished sends the start of a request, and keeps its connection open.
func (c *cluster) leaveUnfinished(door *Node, start []byte) net.Conn {
	conn := testkit.Must(c.host.Dial(c.Context(), door.plan.http.String()))
	c.Cleanup(func() { conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(ample))
	_, _ = conn.Write(start) // the door may have dropped it already
	return conn
}

func allButTheLastByte(method, path, contentType string, size int) []byte {
	return fmt.Appendf(nil, "%s %s HTTP/1.1\r\nHost: door\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n%s",
		method, path, contentType, size, strings.Repeat("a", size-1))
}

func heapInUse() int {
	runtime.GC()
	runtime.GC() // the first leaves what is pooled
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestATokenIsCheckedBeforeTheBodyHasCome(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	door := c.add("all", "origin,edge")
	for _, path := range []string{"/whep/cup/game", "/whip/cup/game"} {
		conn := c.leaveUnfinished(door, allButTheLastByte("POST", path, "application/sdp", 120_000))
		_ = conn.SetReadDeadline(time.Now().Add(readWithin / 2))
		reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err != nil {
			t.Fatalf("%s: %v", path, err)
		}
		if body, err := io.ReadAll(reply.Body); err != nil || !strings.Contains(string(body), string(signal.Unauthorized)) {
			t.Errorf("%s: %s, %v", path, body, err)
		}
		reply.Body.Close()
	}
}

// It measures the heap, so it runs alone.
func TestUnfinishedRequestsHoldBoundedMemoryAndKeepNobodyOut(t *testing.T) {
	testkit.Slow(t)
	const requests, bound = 2000, 150 << 20
	var fields strings.Builder
	for i := range 2400 {
		fmt.Fprintf(&fields, "%x:\n", i)
	}
	for name, start := range map[string][]byte{
		"offers":              allButTheLastByte("POST", "/whep/cup/game", "application/sdp", 120_000),
		"heads":               []byte("GET /watch/cup HTTP/1.1\n" + fields.String()),
		"heads before bodies": []byte("PATCH /session/all/GUESS HTTP/1.1\nHost: door\nContent-Length: 9\n" + fields.String() + "\n"),
	} {
		t.Run(name, func(t *testing.T) {
			c := newRealCluster(t)
			door := c.add("all", "origin,edge", func(c *Config) { c.Public = true })
			c.publish(door, "game", 0)
			before := heapInUse()
			for range requests {
				c.leaveUnfinished(door, start)
			}
			c.eventually("an offer is taken", func() bool { return c.offer(door, "/whep/cup/game").status == http.StatusCreated })
			grown := heapInUse() - before
			if t.Logf("they hold %d MB", grown>>20); grown > bound {
				t.Errorf("that is over %d MB", bound>>20)
			}
		})
	}
}

func TestATokenForOneStreamOpensNoOther(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		door := c.add("all", "origin,edge")
		c.publish(door, "game", 0)
		c.publish(door, "cam1", 0)
		ask := func(action token.Action, method, path string) response {
			scope := token.Scope{Action: action, Broadcast: "cup", Stream: "cam1"}
			signed := testkit.Must(token.Sign(testkit.Must(secret.Load(c.secretFile)), scope, time.Now().Add(time.Hour)))
			return c.do(method, door.self.URL+path, viewerOffer, "Content-Type", "application/sdp", "Authorization", "Bearer "+signed)
		}
		c.expect(ask(token.Publish, "POST", "/whip/cup/game"), 403, signal.Forbidden)
		c.expect(ask(token.Publish, "POST", "/whip/cup/cam1"), 400, signal.BadOffer) // past the token, since the offer is a viewer's
		c.expect(ask(token.Watch, "POST", "/whep/cup/game"), 403, signal.Forbidden)
		c.expect(ask(token.Watch, "POST", "/whep/cup?streams=cam1,game"), 403, signal.Forbidden)
		c.expect(ask(token.Watch, "POST", "/whep/cup/cam1"), 201, "")
		c.eventually("both are listed", func() bool {
			return strings.Count(c.do("GET", door.self.URL+"/streams/cup", "", "Authorization", "Bearer "+c.token(token.Watch, "cup")).body, ",") == 1
		})
		if got := ask(token.Watch, "GET", "/streams/cup").body; got != `{"streams":["cam1"]}`+"\n" {
			t.Errorf("it is shown %s", got)
		}
	})
}

func TestASeatedViewerKeepsItsSeatForOtherStreamsButNeverHasTwo(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		door := c.add("origin", "origin")
		c.add("edge", "edge", func(c *Config) { c.Seats = 1 })
		c.publish(door, "game", 0)
		replacing := func(old response) string {
			return "/whep/cup?streams=game,cam1&ticket=" + old.header.Get("Spillway-Ticket") + "&replaces=" + path.Base(old.header.Get("Location"))
		}
		replace := func(old response) response { return c.offer(door, replacing(old)) }
		first := c.sit(door, "/whep/cup/game")
		c.expect(c.offer(door, "/whep/cup/game?replaces=GUESS&ticket="+first.header.Get("Spillway-Ticket")), 503, signal.Full)
		second := c.expect(c.sit(door, replacing(first)), 201, "")
		c.expect(replace(first), 503, signal.Full)
		c.expect(replace(second), 503, signal.Full)
		c.expect(c.do(http.MethodDelete, door.self.URL+first.header.Get("Location"), ""), 200, "")
		c.eventually("the second can be replaced in turn", func() bool { return replace(second).status == http.StatusCreated })
	})
}

func TestAViewerThatHasNotPlayedAvoidsAnEdgeButIsNoMover(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		door := c.add("origin", "origin")
		for _, name := range []string{"a", "b"} {
			c.add(name, "edge", func(c *Config) { c.Seats = 4 })
		}
		c.publish(door, "game", 0)
		ticket := c.sit(door, "/whep/cup/game?edge=a").header.Get("Spillway-Ticket")
		for i := range 7 {
			if edge := c.sit(door, "/whep/cup/game?avoid="+ticket).header.Get("Spillway-Edge"); (edge == "b") != (i < 4) {
				t.Errorf("viewer %d is on %s", i, edge)
			}
		}
		c.expect(c.offer(door, "/whep/cup/game?avoid="+ticket), 503, signal.Full)
	})
}

func TestADoorIsReadyWhileItReachesAnEdgeAndIsNotDraining(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		door := c.add("origin", "origin")
		c.expect(c.do(http.MethodGet, door.self.URL+"/readyz", ""), 503, signal.Unavailable)
		edge := c.add("edge", "edge")
		for _, n := range c.nodes {
			c.eventually(n.plan.Name+" is ready", func() bool { return c.do(http.MethodGet, n.self.URL+"/readyz", "").status == http.StatusOK })
		}
		<-edge.Drain()
		c.expect(c.do(http.MethodGet, edge.self.URL+"/readyz", ""), 503, signal.Draining)
	})
}

func TestAClientOnHTTPSIsToldOfNoPlainDoor(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		door := c.add("origin", "origin", func(c *Config) { c.Public = true })
		c.add("plain", "edge", func(c *Config) { c.Public = true })
		c.add("secure", "edge", func(c *Config) { c.URL, c.Public = "https://secure.example.com", true })
		for _, field := range []string{
			"Origin: https://live.example.com", "X-Forwarded-Proto: https", "X-Forwarded-Proto: HTTPS, http", "Accept: */*",
			"Forwarded: for=192.0.2.1;proto=https", `Forwarded: for=192.0.2.1;proto="https"`, "Forwarded: Proto=HTTPS, proto=http",
		} {
			name, value, _ := strings.Cut(field, ": ")
			links := c.expect(c.do(http.MethodGet, door.self.URL+"/streams/cup", "", name, value), 200, "").header.Values("Link")
			if all := strings.Join(links, ","); !strings.Contains(all, "<https:") || strings.Contains(all, "<http:") != (name == "Accept") {
				t.Errorf("with %s: %s", field, all)
			}
		}
	})
}

func TestAPrefixInTheURLWorksWhetherOrNotTheBalancerStripsIt(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		n := c.add("all", "origin,edge", func(c *Config) { c.URL = "https://example.com/events/live/" })
		host := "http://" + n.plan.http.String()
		n.self.URL = host + "/events/live"
		c.publish(n, "game", 0)
		location := c.expect(c.offer(n, "/whep/cup/game"), 201, "").header.Get("Location")
		if !strings.HasPrefix(location, "/events/live/session/") {
			t.Fatalf("the session is at %s", location)
		}
		c.expect(c.do(http.MethodGet, host+location, ""), 204, "")
		c.expect(c.do(http.MethodGet, host+strings.TrimPrefix(location, "/events/live"), ""), 204, "")
		for page, script := range map[string]string{"/watch/cup": "../assets/player/page.js", "/publish/cup/cam1": "../../assets/publish/page.js"} {
			if html := c.expect(c.do(http.MethodGet, n.self.URL+page, ""), 200, "").body; !strings.Contains(html, `"`+script) || strings.Contains(html, `"/assets`) {
				t.Errorf("%s links out of the prefix: %s", page, html)
			}
			c.expect(c.do(http.MethodGet, n.self.URL+path.Join(path.Dir(page), script), ""), 200, "")
		}
	})
}

func TestAZoneOnlyDoorSeatsNobodyInAnotherZone(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		origin := c.add("origin", "origin")
		near := c.add("near", "edge", func(c *Config) { c.Seats, c.Zone, c.ZoneOnly = 1, "here", true })
		far := c.add("far", "edge", func(c *Config) { c.Seats, c.Zone = 10, "there" })
		c.publish(origin, "game", 0)
		ticket := c.sit(far, "/whep/cup/game").header.Get("Spillway-Ticket")
		if edge := c.sit(near, "/whep/cup/game?edge=far").header.Get("Spillway-Edge"); edge != "near" {
			t.Errorf("the viewer is on %s", edge)
		}
		for _, query := range []string{"", "?edge=far", "?avoid=" + ticket} {
			c.expect(c.offer(near, "/whep/cup/game"+query), 503, signal.Full)
		}
	})
}

func TestAZoneOnlyDoorSpeaksForItsZoneAlone(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		origin := c.add("origin", "origin", func(c *Config) { c.Zone, c.ZoneOnly = "studio", true })
		abroad := c.add("abroad", "edge", func(c *Config) { c.Seats, c.Zone, c.ZoneOnly = 1, "there", true })
		left := c.add("left", "edge", func(c *Config) { c.Zone = "home" })
		spare := c.add("spare", "edge", func(c *Config) { c.Zone = "home" })
		c.publish(origin, "game", 0)
		c.watch(abroad, "/whep/cup/game")
		ticket := c.expect(c.offer(left, "/whep/cup/game?edge=left"), 201, "").header.Get("Spillway-Ticket")
		c.eventually("the tree has told of the spare edge's room", func() bool {
			return slices.ContainsFunc(abroad.hints(), func(hint placement.Candidate) bool { return hint.Name == "spare" && hint.Load.HasRoom(true) })
		})
		refused := c.expect(c.offer(abroad, "/whep/cup/game?avoid="+ticket), 503, signal.Unavailable)
		if first := refused.header.Get("Link"); !strings.Contains(first, spare.self.URL+">") {
			t.Errorf("a viewer from another zone is sent to %s", first)
		}
		c.expect(c.do(http.MethodGet, origin.self.URL+"/readyz", ""), 503, signal.Unavailable)
		c.expect(c.do(http.MethodGet, abroad.self.URL+"/readyz", ""), 200, "")
	})
}

func TestEachAnswerGivesItsViewerALaterTurnToMove(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		door := c.add("all", "origin,edge", func(c *Config) { c.Public, c.MaxMbit = true, 20 })
		c.publish(door, "game", 0)
		var staggers []int
		c.eventually("four viewers are seated", func() bool {
			if r := c.offer(door, "/whep/cup/game"); r.status == http.StatusCreated {
				staggers = append(staggers, testkit.Must(strconv.Atoi(r.header.Get("Spillway-Stagger"))))
			}
			return len(staggers) == 4
		})
		if !slices.IsSorted(staggers) || staggers[3] < 40 { // the processor alone would space them by 3 ms
			t.Errorf("they are to wait %v ms", staggers)
		}
	})
}

func TestRequestsAndCallsCountAgainstAStatedRate(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		const offers, packetsEach = 5, 50
		c := newCluster(t)
		origin := c.add("origin", "origin", func(c *Config) { c.Public = true })
		edge := c.add("edge", "edge", func(c *Config) { c.Public, c.MaxMbit = true, 1000 })
		for _, door := range []*Node{edge, origin} {
			before := edge.endpoint.Work(0).Bytes
			c.eventually("the edge has counted the offers at "+door.plan.Name, func() bool {
				c.do("POST", "http://"+door.plan.http.String()+"/whep/cup/game", strings.Repeat("a", packetsEach*1400), "Content-Type", "application/sdp")
				return edge.endpoint.Work(0).Bytes-before >= offers*packetsEach*transport.LeastCharge
			})
		}
	})
}

func TestAFullZoneSendsAMoverWhereThereIsRoom(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		in := func(zone string, seats int) func(*Config) {
			return func(c *Config) { c.Zone, c.Seats, c.ZoneOnly = zone, seats, true }
		}
		origin := c.add("origin", "origin", in("studio", 1))
		full, empty := c.add("full", "edge", in("b", 1)), c.add("empty", "edge", in("c", 10))
		left, drained := c.add("left", "edge", in("a", 10)), c.add("drained", "edge", in("a", 10))
		c.publish(origin, "game", 0)
		c.watch(full, "/whep/cup/game")
		ticket := c.expect(c.offer(left, "/whep/cup/game?edge=left"), 201, "").header.Get("Spillway-Ticket")
		drained.Drain()
		c.eventually("it is sent to the third zone first", func() bool {
			return strings.Contains(c.offer(full, "/whep/cup/game?avoid="+ticket).header.Get("Link"), empty.self.URL+">")
		})
	})
}

func TestTheFirstOtherDoorIsInTheViewersZoneHoweverSmall(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		in := func(zone string) func(*Config) { return func(c *Config) { c.Zone = zone } }
		origin := c.add("origin", "origin", in("studio"))
		one, two := c.add("one", "edge", in("a")), c.add("two", "edge", in("a"))
		c.publish(origin, "game", 0)
		first := func(r response, want *Node, of string) {
			if link := r.header.Get("Link"); !strings.Contains(link, want.self.URL+">") {
				t.Errorf("%s is first sent to %s", of, link)
			}
		}
		granted := c.expect(c.offer(two, "/whep/cup/game?edge=one"), 201, "")
		ticket := granted.header.Get("Spillway-Ticket")
		first(granted, two, "a viewer that came by the other door")
		first(c.expect(c.offer(two, "/whep/cup/game?ticket="+ticket), 201, ""), one, "one that has moved to that door's edge")
	})
}
