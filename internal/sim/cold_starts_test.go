package sim

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/node"
	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/internal/rtc/transport"
	"spillway.example/spillway/internal/sim/simnet"
)

func init() {
	schedules["revocations-cold-start"] = schedule{aColdStartLacksAMachine, 12}
	schedules["revocations-cold-start-of-twelve"] = schedule{twelveNodesStartWithoutAVoter, 2}
	schedules["revocations-keepers-replaced"] = schedule{theOtherKeepersAreReplaced, 3}
	schedules["revocations-lease"] = schedule{aCutOffDoorsLeaseEnds, 2}
}

// startWithDisks starts three origins, which are the voters, and the given other nodes. It returns once five of their disks keep the list.
func (w *world) startWithDisks(relays, edges int, changes ...func(*layout)) (disks map[*server]string) {
	disks = w.keepDisks(func(config *node.Config) { config.Public, config.Voters = false, config.Join })
	l, _ := w.smallLayout(seats, edges)
	l.origins, l.relays, l.thinning, l.noMigration = 3, relays, 1, true
	for _, change := range changes {
		change(&l)
	}
	w.start(l)
	time.Sleep(4 * time.Second)
	return disks
}

// coldStart stops every node, and starts some of them again. None may contradict a confirmed change meanwhile.
func (w *world) coldStart(starting []*server, revoked map[string]bool, whileDown func()) {
	for _, s := range w.servers() {
		if !s.down {
			w.kill(s)
		}
	}
	whileDown()
	for _, s := range w.inAnyOrder(starting) {
		w.boot(s)
		w.step("%s starts", s.name)
		time.Sleep(between(w, 0, 500*time.Millisecond))
	}
	for range 8 {
		w.expectRevoked(revoked, true)
		time.Sleep(500 * time.Millisecond)
	}
}

// aColdStartLacksAMachine confirms a change while two nodes are away. Then the fleet starts with one node on a disk from before that, and
// others missing, beyond a cut or on empty disks. With only one such other, every door must serve.
func aColdStartLacksAMachine(w *world) {
	disks := w.startWithDisks(0, between(w, 2, 3))
	must(w.revoke(w.edges[0], false, "bob"))
	order := w.inAnyOrder(w.servers())
	away, restored := order[:2], order[2]
	if oneOf(w, true, false) { // the worst: no voter that starts has the change
		voters := w.inAnyOrder(w.origins)
		order = slices.Concat(voters[:1], w.edges[:1], voters[1:], w.edges[1:])
		away, restored = order[:2], order[2]
	} else if slices.Contains(w.origins, away[0]) && slices.Contains(w.origins, away[1]) {
		away = away[:1]
	}
	backup := copyOf(disks[restored])
	for _, s := range away {
		w.kill(s)
	}
	must(w.revoke(restored, true, "bob"))
	must(w.revoke(restored, false, "ann"))
	revoked, lost := map[string]bool{"ann": true, "bob": false}, order[3:3+oneOf(w, 1, 1, 2)]
	starting, heal := w.servers(), func() {}
	w.step("%s has an old disk, and %d are lost from %s on", restored.name, len(lost), lost[0].name)
	switch fate := oneOf(w, "missing", "missing", "cut", "empty"); {
	case fate == "cut":
		heal = w.divide(lost)
	case fate == "empty" && len(lost) == 1:
		disks[lost[0]] = newDirectory()
	default:
		starting = slices.DeleteFunc(starting, func(s *server) bool { return slices.Contains(lost, s) })
	}
	w.coldStart(starting, revoked, func() { disks[restored] = backup })
	time.Sleep(5 * time.Second)
	for _, s := range starting {
		if len(lost) == 1 && s != lost[0] && !w.accepts(s, "bob") {
			w.failf("at %v, %s does not serve", now(), s.name)
		}
	}
	w.expectRevoked(revoked, true)
	heal()
	for _, s := range lost {
		if !slices.Contains(starting, s) {
			w.boot(s)
		}
	}
	time.Sleep(10 * time.Second)
	for _, s := range w.servers() {
		if w.accepts(s, "ann") || !w.accepts(s, "bob") {
			w.failf("at %v, with every node back, %s does not follow the list", now(), s.name)
		}
	}
}

func twelveNodesStartWithoutAVoter(w *world) {
	w.startWithDisks(3, 6)
	revoked := map[string]bool{"ann": true, "bob": false}
	must(w.revoke(w.edges[0], false, "ann"))
	w.coldStart(append(w.inAnyOrder(w.origins)[1:], slices.Concat(w.relays, w.edges)...), revoked, func() {})
	time.Sleep(3 * time.Second)
	w.expectRevoked(revoked, false)
	must(w.revoke(w.edges[0], false, "eve"))
}

// theOtherKeepersAreReplaced loses the two nodes that keep the list beside the voters. The next two must take their place, also
// for a start at which the first two are back, and a voter has a disk from their time.
func theOtherKeepersAreReplaced(w *world) {
	disks := w.startWithDisks(2, 2)
	voters := w.inAnyOrder(w.origins)
	backup := copyOf(disks[voters[0]])
	for _, relay := range w.relays {
		oneOf(w, w.kill, w.drain)(relay)
	}
	time.Sleep(80 * time.Second)
	w.kill(voters[1])
	must(w.revoke(w.edges[0], false, "ann"))
	revoked := map[string]bool{"ann": true, "bob": false}
	w.coldStart(slices.Concat(voters[:2], w.relays), revoked, func() { disks[voters[0]] = backup })
	for _, edge := range w.edges {
		w.boot(edge)
	}
	time.Sleep(7 * time.Second)
	w.expectRevoked(revoked, false)
}

// aCutOffDoorsLeaseEnds has a door that is cut off warn, and then refuse all but a viewer who fails over and a sender that reconnects.
func aCutOffDoorsLeaseEnds(w *world) {
	const lease = 96 * time.Second
	w.startWithDisks(0, 2, func(l *layout) { l.revocations.Lease = lease })
	far, client := w.edges[0], httpClient(w.newClient(simnet.Path{Delay: time.Millisecond}))
	offer := func(holder string, action token.Action, path, body string) (header http.Header, detail string) {
		request := must(http.NewRequestWithContext(context.Background(), http.MethodPost, w.door(far)+path, strings.NewReader(body)))
		request.Header.Set("Authorization", "Bearer "+w.token(holder, action))
		request.Header.Set("Content-Type", "application/sdp")
		response, err := client.Do(request)
		must(far, err)
		defer response.Body.Close()
		text := make([]byte, 500)
		size, _ := response.Body.Read(text)
		return response.Header, fmt.Sprint(response.StatusCode, " ", string(text[:size]))
	}
	formats := []dial.Format{{Name: "VP8", PayloadType: 96}}
	viewer, stranger := dial.NewLocal(identity()).Offer([]dial.Line{{Formats: formats}}), dial.NewLocal(must(transport.NewIdentity())).Offer([]dial.Line{{Formats: formats}})
	sender := strings.ReplaceAll(viewer, "a=recvonly", "a=sendonly")
	seated, _ := offer("bob", token.Watch, "/whep/cup/game", viewer)
	sent, _ := offer("sam", token.Publish, "/whip/cup/second", sender)
	warns := func() bool {
		report := must(w.operator(far).Fleet(context.Background()))
		return slices.ContainsFunc(report.Nodes, func(n status.Node) bool {
			return n.Name == far.name && strings.Contains(fmt.Sprint(n.Warnings), "admit")
		})
	}
	warnedEarly, heal := warns(), w.cut(far, nodes)
	if time.Sleep(lease / 4); warnedEarly || !warns() || !w.accepts(far, "eve") {
		w.failf("at %v, the cut-off door must warn, and still serve", now())
	}
	time.Sleep(lease * 3 / 4)
	if confirmed := must(w.revoke(w.origins[0], false, "ann")); !slices.Contains(confirmed.Unreached, far.name) {
		w.failf("the command named %v", confirmed.Unreached)
	}
	for _, try := range []struct {
		holder     string
		action     token.Action
		path, body string
		refused    bool
	}{
		{"ann", token.Watch, "/whep/cup/game", viewer, true},
		{"ann", token.Watch, "/whep/cup/game?ticket=" + seated.Get("Spillway-Ticket"), viewer, true},
		{"bob", token.Watch, "/whep/cup/game?ticket=" + seated.Get("Spillway-Ticket"), stranger, true},
		{"bob", token.Watch, "/whep/cup/game?ticket=" + seated.Get("Spillway-Ticket"), viewer, false},
		{"ann", token.Publish, "/whip/cup/second?resume=MADEUP:1", sender, true},
		{"sam", token.Publish, "/whip/cup/second", sender, false},
		{"sue", token.Publish, "/whip/cup/third?resume=" + sent.Get("Spillway-Resume"), sender, false},
	} {
		if _, detail := offer(try.holder, try.action, try.path, try.body); strings.Contains(detail, "who is revoked") != try.refused {
			w.failf("after the lease, %s got %s at %.40s", try.holder, detail, try.path)
		}
	}
	heal()
	time.Sleep(10 * time.Second)
	w.expectRevoked(map[string]bool{"ann": true, "eve": false}, false)
}
