package sim

import (
	"bytes"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"spillway.example/spillway/internal/edge/lease"
)

func init() {
	schedules["migrate-owner-fails"] = schedule{migrateOwnerFails, 40}
	schedules["migrate-owner-is-cut"] = schedule{migrateOwnerIsCut, 20}
	schedules["migrate-owner-is-deaf"] = schedule{migrateOwnerIsDeaf, 10}
	schedules["migrate-helper-fails"] = schedule{migrateHelperFails, 20}
	schedules["migrate-twice"] = schedule{migrateTwice, 20}
	schedules["migrate-drain"] = schedule{migrateDrain, 20}
	schedules["migrate-change-of-sender"] = schedule{migrateChangeOfSender, 20}
	schedules["migrate-across-a-split"] = schedule{migrateAcrossASplit, 10}
	schedules["migrate-thick"] = schedule{migrateThick, 2}
	schedules["migrate-no-room"] = schedule{migrateNoRoom, 10}
	schedules["migrate-chaos"] = schedule{migrateChaos, 40}
	schedules["migrate-stranded"] = schedule{migrateStranded, 5}
	schedules["migrate-even-out"] = schedule{migrateEvenOut, 4}
	schedules["migrate-two-helpers-fail"] = schedule{migrateTwoHelpersFail, 5}
}

// startMigrating starts an origin and edges that back each other up and have room to spare.
func (w *world) startMigrating(edges int, changes ...func(*layout)) {
	l, _ := w.smallLayout(seats, edges)
	l.sound, l.thinning, l.seats, l.deaf = true, 1, 100, oneOf(w, false, false, true)
	l.viewerPath.Delay, l.viewerPath.Loss = between(w, 5*time.Millisecond, 30*time.Millisecond), 0
	for _, change := range changes {
		change(&l)
	}
	w.start(l)
	time.Sleep(2 * time.Second)
}

// seatMixed seats viewers with either cipher. Half are stock clients, which never ask again.
func (w *world) seatMixed(count int) audience {
	crowd := w.arrive(count, time.Second)
	for _, v := range crowd {
		v.stock, v.browser, v.counterMode = v.id%2 == 0, v.id%2 == 0, oneOf(w, false, true)
	}
	time.Sleep(between(w, 4*time.Second, 4*time.Second+groupLength))
	w.expect(crowd, 0, "no picture although there is room", func(v *watcher) bool { return !v.watchesAt(now()) })
	return crowd
}

// silence takes a node away in one of the ways that other nodes cannot tell apart.
func (w *world) silence(s *server) (mend func()) {
	cut := func(s *server) func() { return w.cut(s, oneOf(w, everyone, nodes, toNodes)) }
	return oneOf(w, w.kill, w.pause, cut)(s)
}

// expectGaps holds every viewer's video and audio to a longest gap, and its audio to the sender's order.
func (w *world) expectGaps(crowd audience, began, video, audio time.Duration) {
	for _, v := range crowd {
		if gap := v.longestGap(since(began)); gap.length() > video+w.pauseWait(v, gap.from) {
			w.failf("viewer %d had no video from %v, which is over %v", v.id, gap, video)
			w.examples = append(w.examples, v)
		}
		sounds := append(slices.Clip(v.sounds), sound{now(), 1 << 31})
		for i, s := range sounds[1:] {
			if last := sounds[i]; s.number <= last.number || s.at > began && s.at-last.at > audio && s.at-last.at > audio+w.pauseWait(v, last.at) {
				w.failf("viewer %d heard %+v after %+v, where %v is the longest gap", v.id, s, last, audio)
				w.examples = append(w.examples, v)
			}
		}
	}
}

// pauseWait is how much longer backups wait for an edge whose machine still takes connections.
const pauseWait = 430 * time.Millisecond

// pauseWait returns how much longer a gap may be that began as the viewer's own edge was paused.
func (w *world) pauseWait(v *watcher, from time.Duration) time.Duration {
	for _, f := range w.faults {
		if f.pauses && f.server.name == v.edgeAt(f.from) && (from-f.from).Abs() < bystanderGap && hasMigrated(v) {
			return pauseWait
		}
	}
	return 0
}

func (w *world) expectMigrations(crowd audience, began time.Duration, count int) {
	tapped := map[netip.Addr]int{}
	for space, used := range w.nonces {
		tapped[space.viewer.Addr()] = max(tapped[space.viewer.Addr()], len(used.latest))
	}
	w.expect(crowd, 0, "the tap on indexes has not seen each of its edges", func(v *watcher) bool { return tapped[v.machine.Addr()] != 1+len(v.migrations) })
	w.expect(crowd, 0, fmt.Sprint("did not migrate ", count, " times"), func(v *watcher) bool { return len(v.migrations) != count })
	w.expect(crowd, 0, "asked again", func(v *watcher) bool { return v.offersIn(since(began)) > 0 })
}

// The longest gaps that an edge's death may cause its own viewers, and those of other edges.
const videoGap, audioGap, bystanderGap = groupLength + 600*time.Millisecond, 500 * time.Millisecond, 250 * time.Millisecond

// migrateOwnerFails takes an edge away, and brings it back at any time after its backups have taken over.
func migrateOwnerFails(w *world) {
	w.pinned = true
	w.startMigrating(between(w, 2, 5))
	crowd := w.seatMixed(12)
	edge, began := w.edge(crowd[0].edgeAt(now())), now()
	own, others := crowd.split(edge)
	mend := w.silence(edge)
	time.Sleep(between(w, 400*time.Millisecond, 4*time.Second))
	if w.faults[0].pauses {
		time.Sleep(pauseWait)
	}
	mend()
	time.Sleep(oneOf(w, 5*time.Second, 5*time.Second, 40*time.Second))
	w.expectMigrations(own, began, 1)
	w.expectGaps(own, began, videoGap, audioGap)
	w.awaitTopLayer(own, groupLength)
	w.expectMigrations(others, began, 0)
	w.expectGaps(others, began, bystanderGap, bystanderGap)
}

// migrateOwnerIsCut cuts an edge from its viewers or from its feed, but not from its backups.
func migrateOwnerIsCut(w *world) {
	w.startMigrating(between(w, 3, 4))
	crowd := w.seatMixed(oneOf(w, 1, 24))
	edge, began := w.edge(crowd[0].edgeAt(now())), now()
	own, others := crowd.split(edge)
	if oneOf(w, true, false) {
		w.cut(edge, oneOf(w, viewers, toViewers, fromViewers))
	} else {
		w.side = map[netip.Addr]int{edge.addr: 1, w.origins[0].addr: 2}
		w.fail(edge, "is cut from the origin", nil)
	}
	time.Sleep(12 * time.Second)
	w.expectGaps(own, began, resumeWithin, resumeWithin)
	w.expectGaps(others, began, bystanderGap, bystanderGap)
}

// migrateOwnerIsDeaf loses what other nodes send to an edge, but not what it sends. One more renewal then gets through, which adds to the gap.
func migrateOwnerIsDeaf(w *world) {
	w.startMigrating(between(w, 2, 4))
	crowd := w.seatMixed(12)
	edge, began := w.edge(crowd[0].edgeAt(now())), now()
	own, _ := crowd.split(edge)
	heal := w.cut(edge, fromNodes)
	time.Sleep(between(w, time.Second, 4*time.Second))
	heal()
	time.Sleep(5 * time.Second)
	w.expectMigrations(own, began, 1)
	w.expectGaps(crowd, began, videoGap, audioGap+lease.RenewInterval)
}

// migrateHelperFails takes away a node that is only a backup or an arbiter to the viewers. They stay covered, as their own edge's death then shows.
func migrateHelperFails(w *world) {
	w.startMigrating(3, func(l *layout) { l.origins, l.senderQuery = 2, "?origin=origin-2" })
	edge := w.edges[0]
	crowd, rest := w.seatMixed(18).split(edge)
	w.leave(rest)
	began, helper := now(), oneOf(w, w.origins[0], w.edges[1])
	mend := oneOf(w, w.silence, w.silence, w.drain)(helper)
	time.Sleep(between(w, time.Second, 3*time.Second))
	if oneOf(w, true, false) {
		mend()
	}
	time.Sleep(4 * time.Second)
	w.expectMigrations(crowd, began, 0)
	w.expectGaps(crowd, began, bystanderGap, bystanderGap)

	w.kill(edge)
	time.Sleep(5 * time.Second)
	w.expectMigrations(crowd, began, 1)
	w.expectGaps(crowd, began, videoGap, audioGap)
}

// migrateTwice takes away a viewer's edge, and then the backup that took over.
func migrateTwice(w *world) {
	w.startMigrating(between(w, 3, 5))
	crowd, began := w.seatMixed(12), now()
	var mends []func()
	for range 2 {
		mends = append(mends, w.silence(w.edge(crowd[0].edgeAt(now()))))
		time.Sleep(between(w, 3*time.Second, 12*time.Second))
	}
	for _, mend := range mends {
		mend()
	}
	time.Sleep(4 * time.Second)
	w.expectMigrations(crowd[:1], began, 2)
	w.expectGaps(crowd, began, videoGap, audioGap)
}

// migrateDrain drains an edge, which costs no viewer a frame, on paths of any length.
func migrateDrain(w *world) {
	w.startMigrating(between(w, 2, 4), func(l *layout) {
		l.stream.frameRate, l.viewerPath.Delay = 25, between(w, 5*time.Millisecond, 110*time.Millisecond)
	})
	crowd := w.seatMixed(12)
	edge, began := w.edge(crowd[0].edgeAt(now())), now()
	own, _ := crowd.split(edge)
	w.drain(edge)
	time.Sleep(8 * time.Second)
	w.expectMigrations(own, began, 1)
	w.expectUnbrokenSound(crowd, began)
	w.expectGaps(crowd, began, bystanderGap, bystanderGap)
	w.expect(crowd, 0, "lost a frame", func(v *watcher) bool {
		frames := v.framesIn(since(began))
		return int(frames[len(frames)-1].number-frames[0].number) != len(frames)-1
	})
}

func isStock(v *watcher) bool { return v.stock }

// migrateChangeOfSender drains or silences an edge at about the time when another sender, of the same camera, takes the stream.
func migrateChangeOfSender(w *world) {
	w.startMigrating(3, func(l *layout) { l.origins, l.senderQuery = 2, "?origin=origin-1&priority=1" })
	crowd := w.seatMixed(12)
	behind := between(w, 0, 800*time.Millisecond)
	w.publish("?origin=origin-2&priority=0&trail=" + behind.String()).behind = behind
	time.Sleep(4 * time.Second)
	edge, began := w.edge(crowd[0].edgeAt(now())), now()
	own, _ := crowd.split(edge)
	time.AfterFunc(between(w, 0, 2*time.Second), func() {
		w.sender.leave()
		w.fail(w.origins[0], "has lost its sender", nil)
	})
	time.Sleep(between(w, 0, 2*time.Second))
	oneOf(w, w.drain, w.silence)(edge)
	time.Sleep(10 * time.Second)
	w.expectMigrations(own.where(isStock), forever, 1)
	w.expectGaps(crowd, began, resumeWithin, resumeWithin)
}

// migrateAcrossASplit moves sessions to an edge whose origin has the same camera later, and cannot reach the first origin.
func migrateAcrossASplit(w *world) {
	w.startMigrating(2, func(l *layout) {
		l.origins, l.deaf, l.group, l.senderQuery = 2, true, 500*time.Millisecond, "?origin=origin-1&priority=2"
	})
	behind := between(w, 650*time.Millisecond, 800*time.Millisecond)
	w.publish("?origin=origin-2&priority=1&trail=" + behind.String()).behind = behind
	time.Sleep(3 * time.Second)
	// Only the media links are cut. Calls still pass, so the two edges go on backing each other up.
	far := []netip.Addr{w.origins[1].addr, w.edges[1].addr}
	w.network.Dropped = func(from, to netip.AddrPort) bool {
		return to.Addr().As4()[0] == nodeNetwork && from.Addr().As4()[0] == nodeNetwork && slices.Contains(far, from.Addr()) != slices.Contains(far, to.Addr())
	}
	time.Sleep(8 * time.Second)
	crowd, _ := w.seatMixed(16).split(w.edges[0])
	began := now()
	oneOf(w, w.drain, w.kill)(w.edges[0])
	time.Sleep(8 * time.Second)
	w.expectMigrations(crowd.where(isStock), forever, 1)
	w.expectGaps(crowd, began, resumeWithin, resumeWithin)
}

// migrateThick has a stream use up several packet leases, and wrap its sequence numbers, around two migrations on lossy paths.
func migrateThick(w *world) {
	w.startMigrating(3, func(l *layout) {
		l.stream, l.feedback = stream{frameRate: 30, bitrates: [...]int{2e6, 4e6, 12e6}}, 60*time.Millisecond
		l.viewerPath.Loss, l.viewerPath.Bitrate = 0.005, 0
	})
	crowd, began := w.seatMixed(4), now()
	for range 2 {
		time.Sleep(between(w, 10*time.Second, 15*time.Second))
		resume := w.pause(w.edge(crowd[1].edgeAt(now())))
		time.Sleep(time.Second)
		resume()
	}
	time.Sleep(10 * time.Second)
	w.expectMigrations(crowd[1:2], began, 2)
	w.expectGaps(crowd, began, videoGap, freeze)
}

// migrateNoRoom kills one of two full edges. The other takes over only as many as it has seats for, and its own viewers notice nothing.
func migrateNoRoom(w *world) {
	const seats, moverSeats = 8, 2
	w.startMigrating(2, withoutLowerLayers(seats))
	crowd := w.seat(2*seats, 1)
	own, others := crowd.split(w.edges[0])
	began := now()
	w.kill(w.edges[0])
	time.Sleep(6 * time.Second)
	if playing := len(own.watchingAt(now())); playing != moverSeats {
		w.failf("%d of the dead edge's viewers play on, and not %d", playing, moverSeats)
	}
	w.expectGaps(others, began, bystanderGap, bystanderGap)
}

// migrateEvenOut crowds an edge with migrated sessions, and then offers room elsewhere. Evening out must not end a stock client's session.
func migrateEvenOut(w *world) {
	l, capacity := w.smallLayout(statedBits, 2)
	l.viewerPath.Loss = 0
	w.start(l)
	time.Sleep(2 * time.Second)
	crowd, began := w.seatMixed(capacity*6/10), now()
	restart := w.kill(w.edges[0])
	time.Sleep(3 * time.Second)
	restart()
	time.Sleep(40 * time.Second)
	w.expectGaps(crowd.where(isStock), began, videoGap, forever)
}

// killHelpers kills the idle one of two origins together with all edges but one, and returns that edge's viewers.
func (w *world) killHelpers(edges int) audience {
	w.startMigrating(edges, func(l *layout) { l.origins, l.senderQuery = 2, "?origin=origin-2" })
	crowd, rest := w.seatMixed(16).split(w.edges[0])
	w.leave(rest)
	w.kill(w.origins[0])
	for _, edge := range w.edges[1:] {
		w.kill(edge)
	}
	return crowd
}

// migrateStranded has an edge lose its right to send for good. Our clients ask again, and stock clients are told to.
func migrateStranded(w *world) {
	crowd, began, refused, tap := w.killHelpers(3), now(), map[netip.Addr]bool{}, w.network.Tap
	w.network.Tap = func(from, to netip.AddrPort, datagram []byte) {
		tap(from, to, datagram)
		refused[to.Addr()] = refused[to.Addr()] || bytes.Contains(datagram, []byte("Forbidden"))
	}
	time.Sleep(4 * time.Second)
	w.expect(crowd.where(isStock), 0, "got no STUN error 403", func(v *watcher) bool { return !refused[v.machine.Addr()] })
	time.Sleep(2 * time.Second)
	w.expectGaps(crowd.where(func(v *watcher) bool { return !v.stock }), began, resumeWithin, resumeWithin)
	w.viewers = crowd.where(func(v *watcher) bool { return !v.stock }) // P6 does not hold for stock clients once most of the fleet is gone
}

func migrateTwoHelpersFail(w *world) {
	crowd, began := w.killHelpers(2), now()
	time.Sleep(4 * time.Second)
	w.expectGaps(crowd, began, freeze, forever)
}

// migrateChaos has faults of all nodes overlap, many of them about as long as a lease. No index or frame is repeated, and clients that ask again recover.
func migrateChaos(w *world) {
	w.startMigrating(between(w, 2, 4), func(l *layout) { l.origins, l.viewerPath.Loss = 2, oneOf(w, 0, 0.02) })
	crowd := w.seatMixed(12)
	var all sync.WaitGroup
	for _, s := range w.servers() {
		all.Go(func() {
			for range between(w, 0, 3) {
				time.Sleep(between(w, 0, 3*time.Second))
				mend := oneOf(w, w.pause, w.silence, w.anyEdgeFault)(s)
				time.Sleep(between(w, 150*time.Millisecond, oneOf(w, 600*time.Millisecond, 3*time.Second)))
				mend()
			}
		})
	}
	all.Wait()
	time.Sleep(2 * time.Second)
	w.await(crowd.where(func(v *watcher) bool { return !v.stock }), 15*time.Second, "no picture 17 s after the trouble ended")
	w.expectGaps(crowd, 0, forever, forever)
	w.viewers = crowd.where(func(v *watcher) bool { return !v.stock }) // a stock client may have lost its edge and both backups
}

func TestTheTapNoticesAReusedIndex(t *testing.T) {
	owner, backup, viewer := netip.MustParseAddr("10.0.3.1"), netip.MustParseAddr("10.0.3.2"), netip.MustParseAddrPort("100.0.0.1:1")
	for name, packet := range map[string]func(index, tag string) string{
		"RTP":      func(index, tag string) string { return "\x80\x60" + index + "timessrc" + tag },
		"GCM RTCP": func(index, tag string) string { return "\x80\xc8..ssrc.." + tag + "\x80\x00" + index },
		"CM RTCP":  func(index, tag string) string { return "\x80\xc8..ssrc\x80\x00" + index + tag },
	} {
		seen := nonces{}
		reused := func(from netip.Addr, index, tag string) bool {
			return seen.reused(from, viewer, []byte(packet(index, tag)))
		}
		if first := reused(owner, "01", "aaaaaaaaaa"); first || reused(owner, "01", "aaaaaaaaaa") || reused(backup, "02", "cccccccccc") {
			t.Errorf("%s: a copy or a new index counts as reuse", name)
		}
		if !reused(backup, "01", "eeeeeeeeee") {
			t.Errorf("%s: reuse goes unnoticed", name)
		}
	}
}
