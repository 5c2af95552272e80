package sim

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"spillway.example/spillway/internal/node"
	"spillway.example/spillway/internal/ops/status"
)

// An answer of the API that names no node as unreached must be true. Once all nodes are back, no answer may name one.

func init() {
	schedules["stored-answers"] = schedule{storedAnswersThroughStarts, 8}
	schedules["live-answers"] = schedule{liveAnswersThroughDrainsAndCuts, 6}
	schedules["answers-about-edges"] = schedule{answersAboutEdges, 4}
}

// apiAnswer has the fields of all the answers that these schedules read.
type apiAnswer struct {
	status.Sessions
	Usage      []status.Usage
	Streams    []status.Stream
	Broadcasts []status.Broadcast
	Record     *bool
	code       int
}

func (a apiAnswer) whole() bool { return a.code == http.StatusOK && len(a.Unreached) == 0 }

// trustLocalRequests lets a node answer without a token, which it could not check until it had met the voters.
func trustLocalRequests(config *node.Config) { config.Admin = fmt.Sprint("127.0.0.1:", adminPort) }

// newBackOffice returns a function that makes a request such as "GET /usage" at a node, as if from its own machine.
func (w *world) newBackOffice() func(at *server, request, body string) apiAnswer {
	operator := w.operator(w.origins[0])
	return func(at *server, request, body string) (answer apiAnswer) {
		method, path, _ := strings.Cut(request, " ")
		r := must(http.NewRequest(method, "http://"+at.at(adminPort)+status.API+path, strings.NewReader(body)))
		r.Host, r.Close = "localhost", true
		response, err := operator.HTTP.Do(r)
		if err != nil {
			return answer
		}
		defer response.Body.Close()
		if json.NewDecoder(response.Body).Decode(&answer) == nil {
			answer.code = response.StatusCode
		}
		return answer
	}
}

// storedAnswersThroughStarts stops the fleet, by kills or by drains, and starts it in any order. The voters need not be origins.
func storedAnswersThroughStarts(w *world) {
	const recording = "/broadcasts/" + broadcast + "/recording"
	var voters []string
	count := oneOf(w, 1, 3, 3)
	w.keepDisks(func(config *node.Config) {
		if trustLocalRequests(config); voters == nil {
			for _, s := range w.inAnyOrder(w.servers())[:count] {
				voters = append(voters, s.at(gossipPort))
			}
			w.step("the voters are %v", voters)
		}
		config.Join, config.Voters = voters, voters
	})
	l, _ := w.smallLayout(seats, 3)
	l.origins, l.relays, l.thinning = between(w, 1, 3), 2, 1
	w.start(l)
	w.awaitFleet()
	ask := w.newBackOffice()
	var billed int64
	var ordered bool
	check := func(at *server) (whole bool) {
		reading, order := ask(at, "GET /usage", ""), ask(at, "GET "+recording, "")
		if bytes := append(reading.Usage, status.Usage{})[0].Bytes; reading.whole() && bytes < billed {
			w.failf("at %v %s reads %d bytes, after %d", now(), at.name, bytes, billed)
		} else if reading.whole() {
			billed = bytes
		}
		if order.whole() && (order.Record != nil) != ordered {
			w.failf("at %v %s has the wrong order", now(), at.name)
		}
		return reading.whole() && order.whole()
	}
	crowd := w.arrive(3, time.Second)
	time.Sleep(8 * time.Second)
	w.leave(crowd)
	for range 2 {
		at := oneOf(w, w.servers()...)
		if ordered = !ordered; !ask(at, map[bool]string{true: "PUT ", false: "DELETE "}[ordered]+recording, `{"record": false}`).whole() || !check(at) || billed == 0 {
			w.failf("at %v %s has no whole answer, though all nodes run", now(), at.name)
			return
		}
		drains := oneOf(w, false, true)
		for _, s := range w.inAnyOrder(w.servers()) {
			if drains {
				<-s.node.Drain()
			}
			w.kill(s)
		}
		order := w.inAnyOrder(w.servers())
		heal := w.divide(order[:between(w, 0, 3)])
		order = w.inAnyOrder(order)
		for i, s := range order {
			w.boot(s)
			w.step("%s starts", s.name)
			for range between(w, 1, 3) {
				check(oneOf(w, s, oneOf(w, order[:i+1]...)))
				time.Sleep(between(w, 0, 2*time.Second))
			}
		}
		heal()
		w.side = nil
		w.awaitFleet()
		time.Sleep(5 * time.Second)
	}
}

// liveAnswersThroughDrainsAndCuts walks through the sessions while edges are drained, and asks a relay that has started beyond a cut.
func liveAnswersThroughDrainsAndCuts(w *world) {
	w.keepDisks(trustLocalRequests)
	w.startMigrating(3, func(l *layout) { l.origins, l.deaf = between(w, 1, 2), false })
	w.awaitFleet()
	crowd := w.arrive(10, time.Second)
	for _, v := range crowd {
		v.stock, v.browser = true, true
	}
	time.Sleep(6 * time.Second)
	ask, limit := w.newBackOffice(), oneOf(w, 3, 200)
	walk := func(at *server) (ids []string, whole bool) {
		for page, first := (apiAnswer{}), true; first || page.Next != ""; first = false {
			if page = ask(at, fmt.Sprint("GET /sessions?limit=", limit, "&after=", page.Next), ""); !page.whole() {
				return nil, false
			}
			for _, session := range page.Sessions.Sessions {
				ids = append(ids, session.ID+string(session.End))
			}
		}
		return ids, true
	}
	everybody, _ := walk(w.origins[0])
	if len(everybody) != len(crowd) {
		w.failf("%d of %d viewers are listed", len(everybody), len(crowd))
		return
	}
	check := func(at *server, length time.Duration) (whole bool) {
		for until := now() + length; now() < until; time.Sleep(between(w, 10*time.Millisecond, 100*time.Millisecond)) {
			var ids []string
			if ids, whole = walk(at); whole && !slices.Equal(ids, everybody) {
				w.failf("at %v %s lists %d of %d sessions", now(), at.name, len(ids), len(everybody))
				return whole
			}
		}
		return whole
	}
	for _, edge := range w.inAnyOrder(w.edges)[:2] {
		restart := w.drain(edge)
		check(w.origins[0], 4*time.Second)
		restart()
		w.awaitFleet()
		if !check(w.origins[0], 4*time.Second) {
			w.failf("at %v the list is not whole, though all nodes run", now())
		}
	}
	// The count is that of the latest round, which a paused edge has missed.
	paused := w.edge(crowd[0].edgeAt(now()))
	counted := 0
	time.AfterFunc(between(w, 2*time.Second, 3*time.Second), w.pause(paused))
	for until := now() + 8*time.Second; now() < until; time.Sleep(100 * time.Millisecond) {
		if list := ask(w.origins[0], "GET /broadcasts", ""); list.whole() {
			if counted = list.Broadcasts[0].Viewers; counted != len(crowd) {
				w.failf("at %v the fleet counts %d of %d viewers", now(), counted, len(crowd))
				break
			}
		}
	}
	if counted == 0 {
		w.failf("no count has been whole")
	}
	// It is no seed and no voter, so nobody else misses it.
	stranger := w.newServers("relay", 2, 1)[0]
	w.boot(stranger)
	w.cutOff[stranger.machine] = nodes
	check(stranger, 3*time.Second)
	if streams := ask(stranger, "GET /streams", ""); streams.whole() && len(streams.Streams) == 0 {
		w.failf("%s says that there is no stream", stranger.name)
	}
	for _, request := range []string{"DELETE /sessions/" + everybody[0], "GET /nodes/" + w.edges[0].name, "GET /broadcasts/" + broadcast} {
		if code := ask(stranger, request, "").code; code != http.StatusServiceUnavailable {
			w.failf("%s answers %s with %d", stranger.name, request, code)
		}
	}
	// A session that ends just after a migration is no longer listed by the edge that it has left.
	<-w.edge(crowd[0].edgeAt(now())).node.Drain()
	w.leave(crowd)
	time.Sleep(time.Second)
	everybody = nil
	check(w.origins[0], time.Second)
}

// answersAboutEdges asks the only origin while an edge is cut from it, and as one starts again after a crash.
func answersAboutEdges(w *world) {
	w.keepDisks(trustLocalRequests)
	w.startMigrating(3, func(l *layout) { l.origins, l.relays, l.deaf = 1, 2, false })
	w.awaitFleet()
	crowd := w.arrive(6, time.Second)
	for _, v := range crowd {
		v.stock, v.browser = true, true
	}
	time.Sleep(6 * time.Second)
	ask, origin := w.newBackOffice(), w.origins[0]
	first := ask(origin, "GET /sessions", "")
	w.kill(w.edge(crowd[0].edgeAt(now())))()
	var list apiAnswer
	for until := now() + 6*time.Second; now() < until; time.Sleep(between(w, 5*time.Millisecond, 50*time.Millisecond)) {
		if list = ask(origin, "GET /sessions", ""); list.whole() && len(list.Sessions.Sessions) != len(first.Sessions.Sessions) {
			w.failf("at %v the list has %d of %d sessions", now(), len(list.Sessions.Sessions), len(first.Sessions.Sessions))
			return
		}
	}
	if !list.whole() || len(list.Sessions.Sessions) != len(crowd) || !ask(origin, "GET /usage", "").whole() {
		w.failf("at %v an answer is not whole, though all nodes run", now())
	}
	apart := w.edge(crowd[0].edgeAt(now()))
	w.cutLink(origin, apart)
	if reading := ask(origin, "GET /usage", ""); !slices.Equal(reading.Unreached, []string{apart.name}) {
		w.failf("the usage lacks what %s has sent, and names %v", apart.name, reading.Unreached)
	}
}
