package sim

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/control/revocation"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/node"
	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/internal/sim/simnet"
)

func init() {
	schedules["revocations-confirmed"] = schedule{confirmationsHold, 12}
	schedules["revocations-door-just-started"] = schedule{aDoorThatHasJustStartedIsNotPassedOver, 4}
	schedules["revocations-only-voter-restored"] = schedule{theOnlyVoterIsRestored, 6}
	schedules["revocations-stateless-edge"] = schedule{anEdgeWithoutADiskStartsWhileTheVotersAreDown, 4}
	schedules["revocations-turned-on"] = schedule{stateDirectoriesAreAddedToARunningFleet, 4}
	schedules["revocations-forgotten-node"] = schedule{allWhoKnewACutOffNodeRestart, 4}
	schedules["revocations-drained-node"] = schedule{aNodeThatWasDrainedAndStoppedIsNotNamed, 1}
	schedules["revocations-missed-drain"] = schedule{aNodeIsDrainedWhileAVoterIsDown, 2}
	schedules["revocations-lone-start"] = schedule{anEdgeWithoutADiskStartsCutOff, 3}
	schedules["revocations-long-list"] = schedule{aLongListIsNotSentAgain, 1}
}

// startKeepingRevocations starts three origins, which are the voters, and two edges. It returns once all accept tokens.
func (w *world) startKeepingRevocations(change func(*node.Config)) (disks map[*server]string) {
	disks = w.keepDisks(func(config *node.Config) {
		config.Public = false
		change(config)
	})
	l, _ := w.smallLayout(seats, 2)
	l.origins, l.thinning, l.noMigration = 3, 1, true
	w.start(l)
	time.Sleep(2 * time.Second)
	return disks
}

func (w *world) revoke(at *server, undo bool, holders ...string) (status.Confirmation, error) {
	confirmed, err := w.operator(at).Revoke(context.Background(), status.RevocationRequest{Holders: holders, Undo: undo})
	w.step("at %s, %s is revoked: %v, but for %v; %v", at.name, holders[0], !undo, confirmed.Unreached, err)
	return confirmed, err
}

// show makes a request with a holder's token at a node's door.
func (w *world) show(s *server, holder, method, path, contentType, body string) (code int, location string) {
	request := must(http.NewRequestWithContext(context.Background(), method, w.door(s)+path, strings.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+w.token(holder, token.Watch))
	request.Header.Set("Content-Type", contentType)
	response, err := httpClient(w.newClient(simnet.Path{Delay: time.Millisecond})).Do(request)
	must(s, err)
	response.Body.Close()
	return response.StatusCode, response.Header.Get("Location")
}

// accepts reports whether a door takes a holder's token, which it checks before the offer.
func (w *world) accepts(s *server, holder string) bool {
	code, _ := w.show(s, holder, http.MethodPost, "/whep/cup/game", "", "")
	return code == http.StatusUnsupportedMediaType
}

// openAndRenew opens a session at an edge, perhaps on somebody else's token, and renews it to a holder's. It returns "" if either is refused.
func (w *world) openAndRenew(edge *server, holder string) (session string) {
	offer := dial.NewLocal(identity()).Offer([]dial.Line{{Formats: []dial.Format{{Name: "VP8", PayloadType: 96}}}})
	code, session := w.show(edge, oneOf(w, holder, "guest"), http.MethodPost, "/whep/cup/game?edge="+edge.name, "application/sdp", offer)
	if code != http.StatusCreated || !strings.Contains(session, edge.name) {
		return ""
	}
	if code, _ = w.show(edge, holder, http.MethodPatch, session, "application/json", `{"renew":true}`); code != http.StatusNoContent {
		return ""
	}
	return session
}

func (w *world) lives(edge *server, session string) bool {
	code, _ := w.show(edge, "guest", http.MethodGet, session, "", "")
	return code == http.StatusNoContent
}

func copyOf(disk string) string {
	path := newDirectory()
	return must(path, os.CopyFS(path, os.DirFS(disk)))
}

// damaged returns a copy of a disk with one bit changed. If a node would not start on that, the file is moved away, as its error advises.
func (w *world) damaged(disk string) string {
	path := filepath.Join(copyOf(disk), "revocations.json")
	content := must(os.ReadFile(path))
	content[w.random.IntN(len(content))] ^= 1 << w.random.IntN(3)
	must(path, os.WriteFile(path, content, 0o600))
	if _, err := revocation.Open(path); err != nil {
		return newDirectory()
	}
	return filepath.Dir(path)
}

// confirmationsHold revokes and restores while one node is away, just after another has restarted on its own disk or an old, empty or damaged one.
// Every node that a confirmation does not name must at once refuse the holder, and have ended its sessions. The rest must follow when they are back.
func confirmationsHold(w *world) {
	disks := w.startKeepingRevocations(func(*node.Config) {})
	revoked, backups, watched := map[string]bool{"buyer-0": false, "buyer-1": false}, []string{newDirectory()}, 0
	for range 5 {
		order, holder := w.inAnyOrder(w.servers()), oneOf(w, "buyer-0", "buyer-1")
		away, restarted, undo := order[0], order[1], revoked[holder]
		backups = append(backups, copyOf(disks[restarted]))
		running, fault := order[1:], oneOf(w, w.kill, w.pause, nil, nil)
		if fault == nil {
			running, fault = order, func(s *server) func() { return w.cut(s, nodes) }
		}
		mend := fault(away)
		time.Sleep(oneOf(w, 0, 15*time.Second))
		restart := oneOf(w, w.kill, w.drain)(restarted)
		disks[restarted] = oneOf(w, disks[restarted], oneOf(w, backups...), w.damaged(disks[restarted]))
		restart()
		time.Sleep(between(w, 0, 2*time.Second))

		sessions := map[*server]string{}
		for _, edge := range w.edges {
			if !undo && slices.Contains(running, edge) {
				sessions[edge] = w.openAndRenew(edge, holder)
			}
		}
		confirmed, err := w.revoke(oneOf(w, restarted, order[2]), undo, holder)
		for _, s := range running {
			if err != nil || slices.Contains(confirmed.Unreached, s.name) {
				continue
			}
			if code, _ := w.show(s, holder, http.MethodPost, "/whep/cup/game", "", ""); code != http.StatusServiceUnavailable && (code == http.StatusForbidden) == undo {
				w.failf("at %v, %s was not named, and answers %s with %d", now(), s.name, holder, code)
			}
			if session := sessions[s]; session != "" {
				if watched++; w.lives(s, session) {
					w.failf("at %v, %s was not named, and still has the session of %s", now(), s.name, holder)
				}
			}
		}
		mend()
		time.Sleep(10 * time.Second)
		if revoked[holder] = !undo; err != nil {
			must(w.revoke(restarted, undo, holder))
		}
		w.expectRevoked(revoked, false)
	}
	w.step("%d sessions had to end", watched)
}

// aDoorThatHasJustStartedIsNotPassedOver revokes as soon as a node that had left accepts tokens again, which is before gossip has told the others.
func aDoorThatHasJustStartedIsNotPassedOver(w *world) {
	w.startKeepingRevocations(func(*node.Config) {})
	asked, restarted := w.edges[0], w.edges[1]
	for round := range 4 {
		<-restarted.node.Drain()
		restarted.node.Close()
		restart, holder := w.kill(restarted), fmt.Sprint("buyer-", round)
		time.Sleep(between(w, 2*time.Second, 3*time.Second))
		for restart(); !w.accepts(restarted, holder); {
			time.Sleep(time.Millisecond)
		}
		if confirmed := must(w.revoke(asked, false, holder)); len(confirmed.Unreached) > 0 || w.accepts(restarted, holder) {
			w.failf("at %v, %s may still be admitted; the command named %v", now(), holder, confirmed.Unreached)
		}
		time.Sleep(3 * time.Second)
	}
}

// aNodeThatWasDrainedAndStoppedIsNotNamed restarts a voter in between, to which the drained node is then new.
func aNodeThatWasDrainedAndStoppedIsNotNamed(w *world) {
	w.startKeepingRevocations(func(*node.Config) {})
	<-w.edges[1].node.Drain()
	w.kill(w.origins[0])()
	time.Sleep(20 * time.Second)
	w.kill(w.edges[1])
	time.Sleep(20 * time.Second)
	if confirmed := must(w.revoke(w.edges[0], false, "ann")); len(confirmed.Unreached) > 0 {
		w.failf("the command named %v", confirmed.Unreached)
	}
}

// theOnlyVoterIsRestored starts the only voter on a backup that lacks a revocation, while the other nodes run.
func theOnlyVoterIsRestored(w *world) {
	disks := w.startKeepingRevocations(func(config *node.Config) { config.Voters, config.Join = config.Join[:1], config.Join[:1] })
	voter := w.origins[0]
	must(w.revoke(voter, false, "bob"))
	backup := copyOf(disks[voter])
	must(w.revoke(voter, false, "ann"))
	restart := w.kill(voter)
	time.Sleep(oneOf(w, 0, 20*time.Second) + between(w, 0, time.Second))
	disks[voter] = backup
	restart()
	for range 60 {
		w.expectRevoked(map[string]bool{"ann": true}, true)
		time.Sleep(50 * time.Millisecond)
	}
	w.expectRevoked(map[string]bool{"ann": true, "eve": false}, false)
}

// anEdgeWithoutADiskStartsWhileTheVotersAreDown has only another such edge to learn from that somebody may be revoked.
func anEdgeWithoutADiskStartsWhileTheVotersAreDown(w *world) {
	w.startKeepingRevocations(func(config *node.Config) {
		if config.Join = append(config.Join, w.edges[0].at(gossipPort)); slices.Contains(config.Role, "edge") {
			config.StateDir = ""
		}
	})
	must(w.revoke(w.edges[0], false, "ann"))
	for _, voter := range w.origins {
		oneOf(w, w.kill, w.drain)(voter)
	}
	time.Sleep(40 * time.Second)
	w.kill(w.edges[1])()
	for range 10 {
		time.Sleep(200 * time.Millisecond)
		w.expectRevoked(map[string]bool{"ann": true}, true)
	}
}

// aLongListIsNotSentAgain restarts the voters while a distant edge is cut off, so that it has lost its place in their lists.
func aLongListIsNotSentAgain(w *world) {
	w.startKeepingRevocations(func(*node.Config) {})
	for batch := range 24 {
		names := make([]string, revocation.MaxBatch)
		for i := range names {
			names[i] = fmt.Sprint("buyer-", batch, "-", i)
		}
		must(w.revoke(w.origins[0], false, names...))
	}
	far := w.edges[0]
	heal := w.cut(far, nodes)
	far.machine.SetPath(simnet.Path{Delay: 100 * time.Millisecond})
	for _, voter := range w.origins {
		w.kill(voter)()
		time.Sleep(4 * time.Second)
	}
	must(w.revoke(w.origins[0], false, "ann"))
	time.Sleep(5 * time.Second)
	heal()
	time.Sleep(4 * time.Second)
	w.expectRevoked(map[string]bool{"ann": true}, false)
}

// stateDirectoriesAreAddedToARunningFleet restarts one node after another with a state directory. If a voter is dead, only an edge gets one.
// The door that is not restarted must never close.
func stateDirectoriesAreAddedToARunningFleet(w *world) {
	added := false
	w.startKeepingRevocations(func(config *node.Config) {
		if !added {
			config.StateDir = ""
		}
	})
	added = true
	restart := func(s *server) {
		w.kill(s)()
		for range 20 {
			if time.Sleep(50 * time.Millisecond); !w.accepts(w.edges[0], "ann") {
				w.failf("at %v, after the start of %s, a running door refuses a good token", now(), s.name)
			}
		}
		w.expectRevoked(map[string]bool{"ann": false}, false)
	}
	voters := w.inAnyOrder(w.origins)
	w.kill(voters[0])
	time.Sleep(oneOf(w, 0, 15*time.Second))
	restart(w.edges[1])
	for _, voter := range voters {
		restart(voter)
	}
	must(w.revoke(w.edges[0], false, "ann"))
	w.expectRevoked(map[string]bool{"ann": true}, false)
}

func allWhoKnewACutOffNodeRestart(w *world) {
	w.startKeepingRevocations(func(*node.Config) {})
	far, rest := w.edges[0], append(slices.Clone(w.origins), w.edges[1])
	w.cut(far, nodes)
	for _, s := range rest {
		w.kill(s)
	}
	for _, s := range rest {
		w.boot(s)
	}
	time.Sleep(5 * time.Second)
	if confirmed := must(w.revoke(rest[0], false, "ann")); !slices.Contains(confirmed.Unreached, far.name) && w.accepts(far, "ann") {
		w.failf("a forgotten node was not named")
	}
}

func aNodeIsDrainedWhileAVoterIsDown(w *world) {
	w.startKeepingRevocations(func(*node.Config) {})
	restart := w.kill(w.origins[2])
	w.drain(w.edges[1])
	time.Sleep(15 * time.Second)
	restart()
	time.Sleep(10 * time.Second)
	if confirmed := must(w.revoke(w.origins[0], false, "ann")); slices.Contains(confirmed.Unreached, w.edges[1].name) {
		w.failf("a drained node was named")
	}
}

func anEdgeWithoutADiskStartsCutOff(w *world) {
	w.startKeepingRevocations(func(config *node.Config) {
		if slices.Contains(config.Role, "edge") {
			config.StateDir = ""
		}
	})
	must(w.revoke(w.origins[0], false, "ann"))
	w.kill(w.edges[0])
	w.boot(w.edges[0])
	w.cut(w.edges[0], nodes)
	if time.Sleep(5 * time.Second); w.accepts(w.edges[0], "ann") {
		w.failf("the cut-off node accepts a revoked token")
	}
}
