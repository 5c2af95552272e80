package sim

import (
	"encoding/json"
	"slices"
	"strings"
	"time"

	"spillway.example/spillway/internal/control/protocol"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/ops/launch"
	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/internal/sim/simnet"
)

func init() {
	schedules["upgrade-and-roll-back"] = schedule{upgradeAndRollBack, 20}
	schedules["upgrade-with-faults"] = schedule{upgradeWithFaults, 20}
	schedules["upgrade-misses-a-node"] = schedule{upgradeMissesANode, 10}
	schedules["upgrade-skips-a-release"] = schedule{upgradeSkipsARelease, 10}
	schedules["upgrade-voters"] = schedule{upgradeVoters, 10}
}

// Three releases in a row. A node drops what is written in a version that it lacks, so a version that is turned on too soon freezes viewers.
var (
	thisRelease      = protocol.ThisRelease()
	nextRelease      = protocol.Range{Oldest: thisRelease.Newest, Newest: thisRelease.Newest + 1}
	releaseAfterNext = protocol.Range{Oldest: nextRelease.Newest, Newest: nextRelease.Newest + 1}
)

const (
	// upgradeGap is the longest that an upgrade may freeze the video.
	upgradeGap = time.Second
	// agreeWithin is how soon a version is turned on once all have it.
	agreeWithin = 12 * time.Second
)

// startForUpgrade starts a fleet of any shape that can spare one node of each role, and seats viewers who stay.
func (w *world) startForUpgrade(changes ...func(*layout)) audience {
	l, _ := w.smallLayout(seats, 3)
	l.origins, l.relays, l.doors = 2, oneOf(w, 0, 2), oneOf(w, 0, 2)
	l.seats, l.thinning, l.viewerPath.Loss, l.senderQuery = 100, 1, 0, oneOf(w, "", "?priority=1")
	for _, change := range changes {
		change(&l)
	}
	w.start(l)
	return w.seat(9, 1)
}

func (w *world) isReady(s *server) bool {
	return askAdmin[status.Readiness](w, s, "/readyz").State == status.Ready
}

// askAdmin gets a page of a node's admin listener. It returns the zero value if the node does not answer.
func askAdmin[T any](w *world, s *server, path string) (answer T) {
	client := httpClient(w.newClient(simnet.Path{Delay: time.Millisecond}))
	client.Timeout = 8 * time.Second
	defer client.CloseIdleConnections()
	operator := must(token.Sign(w.ring, token.Scope{Action: token.Admin, Broadcast: token.AnyBroadcast}, time.Now().Add(time.Hour)))
	response, err := client.Get("http://:" + operator + "@" + s.at(adminPort) + path)
	if err == nil {
		defer response.Body.Close()
		_ = json.NewDecoder(response.Body).Decode(&answer)
	}
	return answer
}

// replace follows the manual: it drains a node, starts it with another release, and waits until it is ready.
func (w *world) replace(s *server, release protocol.Range) {
	s.protocol = release
	w.drain(s)()
	w.awaitReady(s, 5*time.Second)
}

func (w *world) awaitReady(s *server, limit time.Duration) {
	for until := now() + limit; !w.isReady(s); time.Sleep(100 * time.Millisecond) {
		if now() > until {
			w.failf("%s is not ready at %v", s.name, now())
			return
		}
	}
}

func (w *world) inAnyOrder(servers []*server) []*server {
	w.random.Shuffle(len(servers), func(i, j int) { servers[i], servers[j] = servers[j], servers[i] })
	return servers
}

func (w *world) expectProtocol(servers []*server, want protocol.Version) {
	for _, s := range servers {
		if got := s.node.ProtocolInUse(); got != want {
			w.failf("%s writes protocol %d at %v, and not %d", s.name, got, now(), want)
		}
	}
}

func (w *world) serversBut(one *server) []*server {
	return slices.DeleteFunc(w.servers(), func(s *server) bool { return s == one })
}

// upgradeAndRollBack replaces every node twice, with no pause between nodes, while viewers keep coming. Some are stock clients, which never ask again.
func upgradeAndRollBack(w *world) {
	crowd := w.startForUpgrade()
	crowd, began := append(crowd, w.seatMixed(6)...), now()
	for _, s := range w.inAnyOrder(w.servers()) {
		w.expectProtocol(w.servers(), thisRelease.Newest)
		w.arrive(1, time.Second)
		w.replace(s, nextRelease)
	}
	time.Sleep(agreeWithin)
	w.expectProtocol(w.servers(), nextRelease.Newest)
	for _, s := range w.inAnyOrder(w.servers()) {
		w.replace(s, thisRelease)
	}
	time.Sleep(2 * time.Second)
	w.keepPicture(crowd, since(began), upgradeGap)
}

// upgradeWithFaults has nodes fail one after another. Those that die come back with either release, so the new version goes on and off.
func upgradeWithFaults(w *world) {
	crowd := w.startForUpgrade(func(l *layout) { l.protocol = nextRelease })
	var old *server
	for range 6 {
		s := oneOf(w, w.servers()...)
		fault := w.silence
		if old != nil {
			s, fault, old.protocol, old = old, w.kill, nextRelease, nil
		} else if oneOf(w, true, false) {
			fault, s.protocol, old = w.kill, thisRelease, s
		}
		// Another node sleeps through the news.
		sleeper := oneOf(w, slices.DeleteFunc(w.servers(), func(other *server) bool { return other.role == s.role })...)
		mend := fault(s)
		time.Sleep(between(w, 5*time.Second, 8*time.Second))
		wake := w.pause(sleeper)
		mend()
		time.Sleep(between(w, 0, 4*time.Second))
		wake()
		w.awaitReady(s, 8*time.Second)
		time.Sleep(between(w, 5*time.Second, agreeWithin))
	}
	w.await(crowd, time.Second, "no picture after the faults")
}

// upgradeMissesANode leaves one node behind, which gossip has given up. Either only its gossip is blocked, or it wakes afterwards.
func upgradeMissesANode(w *world) {
	crowd := w.startForUpgrade(func(l *layout) { l.relays, l.edges = 3, 4 })
	missed := oneOf(w, w.relays[2], w.edges[3])
	var mend func()
	if oneOf(w, true, false) {
		missed.machine.BlockGossip()
		mend = func() { // only its links show that it is there
			if !slices.ContainsFunc(w.serversBut(missed), func(s *server) bool { return s.node.ProtocolInUse() == thisRelease.Newest }) {
				w.failf("all nodes write a protocol that %s lacks", missed.name)
			}
		}
	} else {
		mend = oneOf(w, w.pause, func(s *server) func() { return w.cut(s, everyone) })(missed)
	}
	time.Sleep(15 * time.Second)
	began := now()
	for _, s := range w.inAnyOrder(w.serversBut(missed)) {
		w.replace(s, nextRelease)
	}
	time.Sleep(agreeWithin)
	mend()
	w.awaitReady(missed, 5*time.Second)
	w.keepPicture(crowd, since(began), upgradeGap)
}

// upgradeSkipsARelease starts a node that shares a version with some members, but none with others. Only that node suffers.
func upgradeSkipsARelease(w *world) {
	crowd, began := w.startForUpgrade(func(l *layout) { l.protocol = nextRelease }), now()
	releases, servers := []protocol.Range{thisRelease, releaseAfterNext}, w.inAnyOrder(w.servers())
	if oneOf(w, true, false) {
		slices.Reverse(releases)
	}
	w.replace(servers[0], releases[0])
	time.Sleep(2 * time.Second)
	stranger := servers[1]
	stranger.protocol = releases[1]
	w.drain(stranger)()
	w.fail(stranger, "is of the wrong release", nil)
	time.Sleep(agreeWithin)
	w.expectProtocol(w.serversBut(stranger), min(releases[0].Newest, nextRelease.Newest))
	if w.isReady(stranger) || !strings.Contains(w.history.String(), "protocol mismatch") {
		w.failf("%s is ready, or no log says why not", stranger.name)
	}
	w.expectAdmission(startWithin)
	w.keepPicture(crowd, since(began), upgradeGap)
}

// upgradeVoters replaces the voters back to back. The encoder makes keyframes only when asked, so newcomers need a permit.
func upgradeVoters(w *world) {
	w.startForUpgrade(func(l *layout) { l.senderQuery, l.group = "?priority=1", time.Hour })
	for _, s := range w.inAnyOrder(launch.ChooseVoters(w.origins, w.relays, w.edges)) {
		w.replace(s, nextRelease)
	}
	time.Sleep(15 * time.Second)
	w.expectAdmission(startWithin)
}
