package sim

import (
	"fmt"
	"log/slog"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/ops/status"
)

func init() {
	schedules["zones-calm"] = schedule{zonesCalm, 6}
	schedules["zones-one-is-lost"] = schedule{zoneIsLost(150 * time.Millisecond), 10}
	schedules["zones-nearest-is-lost"] = schedule{zoneIsLost(50 * time.Millisecond), 6} // near enough for backups
	schedules["zones-one-is-unfed"] = schedule{zoneIsUnfed, 8}
	schedules["zones-lone-door"] = schedule{doorFarFromTheTree, 6}
	schedules["zones-upgrade"] = schedule{zonesUpgrade, 4}

	schedules["zones-farthest-is-lost"] = schedule{zoneIsLost(300 * time.Millisecond), 0}
	knownIssues["a-join-across-600-ms-is-too-slow"] = knownIssue{"zones-farthest-is-lost", `a gap over 5s`, 1, 20}
	schedules["zones-full-at-home"] = schedule{zoneIsFull, 1}
	knownIssues["a-far-newcomer-starts-late"] = knownIssue{"zones-full-at-home", lateFirstStart, 1, 20}
	schedules["zones-stock-clients"] = schedule{zoneOfStockClientsIsLost, 6}
}

const zoneCount = 3

// startFarApart starts three zones of two relays and two edges each. The first two have an origin. It seats viewers in all.
func (w *world) startFarApart(changes ...func(*layout)) (byZone map[int]audience) {
	l, _ := w.smallLayout(seats, 2*zoneCount)
	l.origins, l.relays, l.doors, l.seats, l.thinning = 2, 2*zoneCount, oneOf(w, 0, 2*zoneCount), 100, 1
	l.zones = zoning{count: zoneCount, delay: oneOf[time.Duration](w, 50, 100, 150, 225, 300) * time.Millisecond, loss: 0.01}
	l.viewerPath.Loss, l.senderQuery = 0, oneOf(w, "", "?priority=1")
	for _, change := range changes {
		change(&l)
	}
	w.homes = map[netip.Addr]viewerHome{}
	w.start(l)
	for _, s := range w.servers() {
		w.awaitReady(s, 20*time.Second)
	}
	time.Sleep(10 * time.Second)
	byZone = map[int]audience{}
	for zone := 1; zone <= zoneCount; zone++ {
		byZone[zone] = w.arriveIn(zone, 6, time.Second)
	}
	time.Sleep(between(w, 6*time.Second, 6*time.Second+groupLength))
	w.expect(w.viewers, 0, "no picture although there is room", func(v *watcher) bool { return !v.watchesAt(now()) })
	return byZone
}

// doorFarFromTheTree has a zone of which a front door is the only node.
func doorFarFromTheTree(w *world) {
	l, _ := w.smallLayout(seats, 1)
	l.doors, l.zones = 2, zoning{count: 2, delay: between(w, 260*time.Millisecond, 300*time.Millisecond)}
	w.start(l)
	door := w.frontDoors[1]
	w.awaitReady(door, 20*time.Second)
	for range 50 {
		time.Sleep(200 * time.Millisecond)
		w.awaitReady(door, 50*time.Millisecond)
	}
}

// arriveIn brings viewers who live in a zone, and know only its doors.
func (w *world) arriveIn(zone, count int, span time.Duration) audience {
	crowd, doors := w.arrive(count, span), w.frontDoors
	if doors == nil {
		doors = w.edges
	}
	for _, v := range crowd {
		v.given = w.inZone(doors, zone)
		w.network.At(mono.Start.Add(v.came), func() { w.homes[v.machine.Addr()] = viewerHome{zone, v.id%4 == 0} })
	}
	return crowd
}

// zonesCalm has no fault. Gossip suspects nobody, status shows every node, and viewers stay in their zones.
func zonesCalm(w *world) {
	byZone, began := w.startFarApart(func(l *layout) { l.group = oneOf(w, groupLength, time.Hour) }), now()
	for _, s := range w.servers() {
		s.logLevel.Set(slog.LevelDebug)
	}
	for range 10 {
		w.arriveIn(between(w, 1, zoneCount), 1, 0)
		time.Sleep(4 * time.Second)
	}
	view := askAdmin[status.Fleet](w, oneOf(w, w.servers()...), "/fleet.json")
	well := slices.DeleteFunc(view.Nodes, func(n status.Node) bool { return n.State != status.Ready || n.Absent > 0 })
	if len(well) < len(w.servers())-1 { // one call may lose two packets
		w.failf("status shows only %d nodes as ready and in touch with all", len(well))
	}
	if suspicions := strings.Count(w.history.String(), "no acks received"); suspicions > 1 {
		w.failf("gossip raised %d suspicions", suspicions)
	}
	for zone := 1; zone <= zoneCount; zone++ {
		w.expect(byZone[zone], 0, "moved, or is served from another zone", func(v *watcher) bool {
			return v.movedIn(since(began)) || w.zoneOf(w.edge(v.edgeAt(now())).addr) != zone
		})
	}
}

// zoneIsLost takes all nodes of a zone away at once. Its viewers nearly fill the others, whose own viewers stay where they are.
func zoneIsLost(delay time.Duration) func(*world) {
	return func(w *world) {
		byZone, began, lost := w.startFarApart(func(l *layout) { l.seats, l.zones.delay = 6, delay }), now(), between(w, 1, zoneCount)
		fault := oneOf(w, w.kill, func(s *server) func() { return w.cut(s, everyone) })
		for _, s := range w.inZone(w.servers(), lost) {
			fault(s)
		}
		newcomers := w.arriveIn(lost%zoneCount+1, 4, 10*time.Second)
		time.Sleep(25 * time.Second)
		w.expectStarts(newcomers, lost%zoneCount+1)
		w.keepPicture(byZone[lost], since(began), resumeWithin)
		w.keepPicture(byZone[lost], since(began), 2*resumeWithin) // the limit of the known issue
		w.expect(byZone[lost%zoneCount+1], 0, "moved although its edge was well", func(v *watcher) bool { return v.movedIn(since(began)) })
	}
}

// zoneIsFull brings more newcomers than their zone seats, so that most are seated a round trip of 600 ms away.
func zoneIsFull(w *world) {
	w.startFarApart(func(l *layout) { l.seats, l.zones.delay = 6, 300*time.Millisecond })
	newcomers := w.arriveIn(1, 16, 8*time.Second)
	time.Sleep(18 * time.Second)
	w.expect(newcomers, 0, "refused although another zone has room", func(v *watcher) bool { return v.toldWhyIn(since(0)) })
	w.expect(newcomers, 0, "a late start in its own zone, or none in 10 s", func(v *watcher) bool {
		within := 2 * resumeWithin
		if len(v.sessions) > 0 && w.zoneOf(w.edge(v.sessions[0].edge).addr) == 1 {
			within = startWithin
		}
		return len(v.framesIn(span{v.came, v.came + within})) == 0
	})
}

// zoneOfStockClientsIsLost takes away a zone that is 300 ms from the others, and whose viewers never ask again.
func zoneOfStockClientsIsLost(w *world) {
	w.startFarApart(func(l *layout) { l.zones.delay = 150 * time.Millisecond })
	crowd := w.arriveIn(zoneCount, 6, time.Second)
	for _, v := range crowd {
		v.stock = true
	}
	time.Sleep(5 * time.Second)
	began := now()
	for _, s := range w.inZone(w.servers(), zoneCount) {
		w.kill(s)
	}
	time.Sleep(7 * time.Second)
	w.keepPicture(crowd, since(began), resumeWithin)
}

// expectStarts holds the newcomers of a zone to P4. Only one that is seated in another zone may take longer, by two round trips.
func (w *world) expectStarts(newcomers audience, home int) {
	w.expect(newcomers, 0, "a late start that distance does not explain", func(v *watcher) bool {
		wait := span{v.came, v.came + startWithin}
		if len(v.sessions) > 0 && w.zoneOf(w.edge(v.sessions[0].edge).addr) != home {
			wait.to += 4 * w.layout.zones.delay
		}
		return len(v.framesIn(wait)) == 0 && !v.toldWhyIn(span{v.came, v.came + startWithin})
	})
}

// The known issues fail nearly every seed, so they would hide any other failure of the schedule.
// Only they are passed over here, and the schedule bounds whom they strike and for how long.
func TestALostZoneAt600MillisecondsCostsOnlyTime(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	known := regexp.MustCompile(`(?m)^(a gap over 5s|P5 or P6: a long gap without a reason: [1-6] of|P4: neither a picture nor a reason in 3 s: 1 of|` + lateRestart + `: [1-4] of).*\n`)
	for seed := range uint64(10) {
		t.Run(fmt.Sprint(seed+1), func(t *testing.T) {
			t.Parallel()
			if output, _ := run(t, "zones-farthest-is-lost", seed+1, false); known.ReplaceAllString(output, "") != "" {
				t.Error(output)
			}
		})
	}
}

// zoneIsUnfed cuts a zone's relays from every node that could feed them.
func zoneIsUnfed(w *world) {
	w.startFarApart()
	relays := w.inZone(w.relays, between(w, 1, zoneCount))
	w.side = map[netip.Addr]int{}
	for _, s := range slices.Concat(w.origins, w.relays) {
		if w.side[s.addr] = 1; slices.Contains(relays, s) {
			w.side[s.addr] = 2
		}
	}
	w.step("%s and %s lose their parents", relays[0].name, relays[1].name)
	time.Sleep(between(w, 4*time.Second, 15*time.Second))
	w.side = nil
	time.Sleep(15 * time.Second)
}

// zonesUpgrade replaces every node, so that each joins from far away.
func zonesUpgrade(w *world) {
	w.startFarApart()
	for _, s := range w.inAnyOrder(w.servers()) {
		s.protocol = nextRelease
		w.drain(s)()
		w.awaitReady(s, 20*time.Second)
	}
	time.Sleep(agreeWithin)
	w.expectProtocol(w.servers(), nextRelease.Newest)
}
