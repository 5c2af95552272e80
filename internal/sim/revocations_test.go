package sim

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"os"
	"slices"
	"time"

	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/node"
	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/internal/sim/simnet"
)

func init() {
	schedules["revocations"] = schedule{revocationsThroughFaults, 20}
	schedules["revocations-voters-wiped"] = schedule{revocationsOutliveTheVotersDisks, 8}
}

// keepDisks gives each process a copy of its predecessor's state directory, since a killed node's goroutines go on.
func (w *world) keepDisks(change func(*node.Config)) (disks map[*server]string) {
	disks = map[*server]string{}
	w.configure = func(s *server, config *node.Config) {
		if config.StateDir = newDirectory(); disks[s] != "" {
			must(s, os.CopyFS(config.StateDir, os.DirFS(disks[s])))
		}
		disks[s] = config.StateDir
		change(config)
	}
	return disks
}

// revocationsThroughFaults revokes and restores while nodes are down, and restarts the whole fleet in any order, one voter with an old or empty disk.
// No node that has started since a change was confirmed may ever contradict it.
func revocationsThroughFaults(w *world) {
	disks := w.keepDisks(func(config *node.Config) { config.Public = false })
	l, _ := w.smallLayout(seats, 2)
	l.origins, l.thinning = 3, 1
	w.start(l)
	revoked := map[string]bool{} // as confirmed
	for range 3 {
		order := w.inAnyOrder(w.servers())
		restored, backup := oneOf(w, w.origins...), newDirectory()
		if oneOf(w, true, true, false) {
			must(restored, os.CopyFS(backup, os.DirFS(disks[restored])))
		}
		for _, s := range order[:between(w, 0, 2)] {
			oneOf(w, w.kill, w.pause, func(s *server) func() { return w.cut(s, everyone) })(s)
		}
		for range 2 {
			holder := oneOf(w, "ann", "bob", "eve")
			undo := revoked[holder]
			_, err := w.operator(oneOf(w, order[2:]...)).Revoke(context.Background(), status.RevocationRequest{Holders: []string{holder}, Undo: undo})
			w.step("%s is revoked: %v, %v", holder, !undo, err)
			if revoked[holder] = !undo; err != nil {
				delete(revoked, holder)
			}
			if up := len(slices.DeleteFunc(slices.Clone(w.origins), func(s *server) bool { return s.down })); (err == nil) != (up >= 2) {
				w.failf("with %d of 3 voters, the change gave %v", up, err)
			}
		}
		for _, s := range order {
			w.kill(s)
		}
		disks[restored] = backup
		for _, s := range w.inAnyOrder(order) {
			w.boot(s)
			w.step("%s starts", s.name)
			for range between(w, 1, 4) {
				w.expectRevoked(revoked, true)
				time.Sleep(between(w, 0, time.Second))
			}
		}
		time.Sleep(5 * time.Second)
		w.expectRevoked(revoked, false)
	}
}

// revocationsOutliveTheVotersDisks restarts all voters with empty disks, or one with an old disk. If the other nodes run meanwhile, no door may
// contradict a confirmed change at any time. If they are down too, the voters must learn it from the first that is back.
func revocationsOutliveTheVotersDisks(w *world) {
	disks := w.keepDisks(func(config *node.Config) { config.Public = false })
	l, _ := w.smallLayout(seats, 2)
	l.origins, l.thinning = 3, 1
	w.start(l)
	change := func(holder string, undo bool) {
		must(w.operator(w.edges[0]).Revoke(context.Background(), status.RevocationRequest{Holders: []string{holder}, Undo: undo}))
	}
	change("bob", false)
	backup := newDirectory()
	if oneOf(w, true, false) {
		must(backup, os.CopyFS(backup, os.DirFS(disks[w.origins[0]])))
	}
	change("bob", true)
	change("ann", false)
	revoked, othersRun := map[string]bool{"ann": true, "bob": false}, oneOf(w, true, false)
	for _, s := range w.servers() {
		if !othersRun || slices.Contains(w.origins, s) {
			w.kill(s)
		}
	}
	time.Sleep(between(w, 0, 20*time.Second))
	for _, s := range w.inAnyOrder(w.origins) {
		disks[s], backup = backup, newDirectory()
		time.Sleep(oneOf(w, 0, time.Second))
		w.boot(s)
	}
	for range 30 {
		if time.Sleep(100 * time.Millisecond); othersRun {
			w.expectRevoked(revoked, true)
		}
	}
	if !othersRun {
		w.boot(oneOf(w, w.edges...))
	}
	time.Sleep(5 * time.Second)
	w.expectRevoked(revoked, false)
}

// expectRevoked shows each holder's token to every running door.
func (w *world) expectRevoked(revoked map[string]bool, mayDoubt bool) {
	client := httpClient(w.newClient(simnet.Path{Delay: time.Millisecond}))
	for _, s := range slices.DeleteFunc(w.servers(), func(s *server) bool { return s.down }) {
		for _, holder := range slices.Sorted(maps.Keys(revoked)) {
			request := must(http.NewRequestWithContext(context.Background(), http.MethodPost, fmt.Sprint(w.door(s), "/whep/cup/game"), nil))
			request.Header.Set("Authorization", "Bearer "+w.token(holder, token.Watch))
			response, err := client.Do(request)
			must(s, err)
			response.Body.Close()
			want := map[bool]int{true: http.StatusForbidden, false: http.StatusUnsupportedMediaType}[revoked[holder]] // the token is checked before the offer
			if response.StatusCode != want && (!mayDoubt || response.StatusCode != http.StatusServiceUnavailable) {
				w.failf("at %v, %s answers %s with %d, not %d", now(), s.name, holder, response.StatusCode, want)
			}
		}
	}
}
