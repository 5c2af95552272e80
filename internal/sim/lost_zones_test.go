package sim

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"spillway.example/spillway/internal/edge/backup/budget"
	"spillway.example/spillway/internal/node"
	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/internal/sim/simnet"
)

// These schedules have zones that are near enough to carry each other's viewers. The first holds the active origin and most of the edges.

func init() {
	schedules["zone-is-lost"] = schedule{zoneIsLostWithItsSessions, 20}
	schedules["zone-is-lost-beside-narrow-links"] = schedule{zoneIsLostBesideNarrowLinks, 8}
	schedules["zone-is-lost-under-a-thick-stream"] = schedule{zoneIsLostUnderAThickStream, 2}
	schedules["zone-keeps-a-dead-edges-viewers"] = schedule{edgeDiesInAZone, 12}
	schedules["zone-is-cut-off"] = schedule{zoneIsCutOff, 8}
	schedules["zone-is-cut-off-with-its-viewers"] = schedule{func(w *world) { zoneIsCutOffWithItsViewers(w, false) }, 12}
	schedules["zone-is-cut-off-with-its-viewers-unflagged"] = schedule{func(w *world) { zoneIsCutOffWithItsViewers(w, true) }, 6}
	schedules["zone-is-cut-from-one"] = schedule{zoneIsCutFromOneOther, 6}
	schedules["zone-only-is-cut-off"] = schedule{confinedZoneIsCutOff, 3}
	schedules["outlive-zones"] = schedule{outliveZones, 12}
	schedules["zone-is-cut-off-with-the-only-sender"] = schedule{func(w *world) { zoneIsCutOffWithTheOnlySender(w, false) }, 12}
	schedules["zone-is-cut-off-with-the-only-sender-unflagged"] = schedule{func(w *world) { zoneIsCutOffWithTheOnlySender(w, true) }, 6}
	schedules["zone-is-cut-off-and-lost"] = schedule{zoneIsCutOffAndLost, 12}
	schedules["zone-is-lost-with-the-only-sender"] = schedule{zoneIsLostWithTheOnlySender, 12}
}

// zoneLossGap is the longest that the loss of its zone may stop a viewer's video.
const zoneLossGap = 3 * time.Second

// appealGap is the longest that a cut may stop the video of a viewer who goes on by an appeal.
const appealGap = 7 * time.Second

// flagGap is the longest if its edge goes on under its flag.
const flagGap = 600 * time.Millisecond

// cutZoneOff parts the first zone's nodes from all others. If unflagged, its viewers get no ICE check from it until their flags can no longer be raised.
func (w *world) cutZoneOff(unflagged bool) (heal func()) {
	if until := now() + time.Second; unflagged {
		w.skipped = budget.AppealAfter + 2*time.Second // and two receiver reports
		w.network.TooLarge = func(from, to netip.AddrPort, size int) bool {
			return now() < until && size < 150 && w.watching[to.Addr()] && w.side[from.Addr()] == 2
		}
	}
	return w.divide(w.inZone(w.servers(), 1))
}

// startZones starts two or three zones of edges. Otherwise the third has only a voter. The first two have an origin each, with a primary and a standby.
func (w *world) startZones(changes ...func(*layout)) (standby *sender) {
	homes := oneOf(w, []int{1, 1, 1, 2, 2}, []int{1, 1, 1, 2, 2, 3}, []int{1, 1, 2, 2, 3, 3})
	l, _ := w.smallLayout(seats, len(homes))
	l.origins, l.relays, l.sound, l.thinning, l.seats = 2, zoneCount, true, 1, 100
	l.viewerPath.Delay, l.viewerPath.Loss, l.senderQuery = between(w, 5*time.Millisecond, 30*time.Millisecond), 0, "?origin=origin-1&priority=2&encoder=own"
	l.zones = zoning{count: zoneCount, delay: oneOf(w, 0, between(w, 0, 58*time.Millisecond)), placed: map[netip.Addr]int{}}
	for i, edge := range w.newServers("edge", 3, len(homes)) {
		l.zones.placed[edge.addr] = homes[i]
	}
	for _, change := range changes {
		change(&l)
	}
	w.homes = map[netip.Addr]viewerHome{}
	w.start(l)
	for _, s := range w.servers() {
		w.awaitReady(s, 20*time.Second)
	}
	standby = w.publish("?origin=origin-2&priority=1&encoder=own")
	time.Sleep(4 * time.Second)
	return standby
}

// seatIn seats viewers in a zone. Two in three are stock clients.
func (w *world) seatIn(zone, count int) audience {
	crowd := w.arriveIn(zone, count, time.Second)
	for _, v := range crowd {
		v.stock, v.browser = v.id%3 > 0, v.id%3 == 1
	}
	time.Sleep(between(w, 3*time.Second, 3*time.Second+groupLength))
	w.expect(crowd, 0, "no picture although there is room", func(v *watcher) bool { return !v.watchesAt(now()) })
	return crowd
}

// loseZone takes all of a zone's nodes away within a moment, as its processes' death or a loss of power does.
func (w *world) loseZone(zone int) (mend func()) {
	var mends []func()
	powerless := oneOf(w, true, true, false)
	for _, s := range w.inAnyOrder(w.inZone(w.servers(), zone)) {
		if powerless {
			machine := s.machine
			w.cutOff[machine] = everyone
			mends = append(mends, func() { delete(w.cutOff, machine) })
		}
		mends = append(mends, w.kill(s))
		time.Sleep(between(w, 0, 10*time.Millisecond))
	}
	return func() {
		for _, mend := range mends {
			mend()
		}
	}
}

func (w *world) zoneOfViewer(v *watcher) int { return w.zoneOf(w.edge(v.edgeAt(now())).addr) }

// forecast returns what status says of a zone's loss.
func (w *world) forecast(zone int) (loss status.ZoneLoss) {
	for _, loss = range must(w.operator(w.origins[0]).Fleet(context.Background())).ZoneLosses {
		if loss.Zone == w.zoneName(w.inZone(w.relays, zone)[0]) {
			return loss
		}
	}
	return status.ZoneLoss{}
}

// zoneIsLostWithItsSessions takes any zone away. Its viewers play on as status has said, and no others move.
func zoneIsLostWithItsSessions(w *world) {
	w.startZones()
	crowd, lost := slices.Concat(w.seatIn(1, 9), w.seatIn(2, 3)), oneOf(w, 1, 1, 1, 2, 3)
	others := crowd.where(func(v *watcher) bool { return w.zoneOfViewer(v) != lost })
	if oneOf(w, true, false) { // the others lose the zone before status need have heard of the last joins
		time.Sleep(2 * time.Second)
		if loss := w.forecast(lost); loss.Covered != len(crowd)-len(others) || loss.Obstacle != "" {
			w.failf("status says %+v of a zone with %d viewers", loss, len(crowd)-len(others))
		}
	}
	began := now()
	w.loseZone(lost)
	time.Sleep(8 * time.Second)
	w.expectGaps(crowd, began, zoneLossGap, zoneLossGap)
	w.expect(others, 0, "moved although its zone was well", func(v *watcher) bool { return hasMigrated(v) || v.movedIn(since(began)) })
}

// zoneIsLostUnderAThickStream has the backups send many more packets than their probation allows.
func zoneIsLostUnderAThickStream(w *world) {
	w.startZones(func(l *layout) {
		l.stream, l.feedback, l.viewerPath.Bitrate = stream{frameRate: 30, bitrates: [...]int{6e6, 7e6, 8e6}}, 60*time.Millisecond, 0
	})
	crowd := w.seatIn(1, 3)
	time.Sleep(3 * time.Second)
	began := now()
	w.loseZone(1)
	time.Sleep(18 * time.Second)
	w.expectGaps(crowd, began, zoneLossGap, zoneLossGap)
	w.expectGaps(crowd, began+resumeWithin, freeze, freeze)
}

// zoneIsLostBesideNarrowLinks leaves two edges whose links carry all viewers only on lower layers.
func zoneIsLostBesideNarrowLinks(w *world) {
	w.startZones(func(l *layout) {
		l.edges, l.maxMbit, l.path, l.sound = 5, 5, simnet.Path{Bitrate: 5.2e6, Queue: 100 * time.Millisecond}, false
		l.stream = stream{frameRate: 10, bitrates: [...]int{60_000, 120_000, 240_000}}
		for i, edge := range w.newServers("edge", 3, l.edges) {
			l.zones.placed[edge.addr] = 1 + i/3
		}
	})
	crowd := slices.Concat(w.seatIn(1, 18), w.seatIn(1, 18), w.seatIn(2, 22))
	time.Sleep(between(w, 8*time.Second, 10*time.Second))
	if loss := w.forecast(1); loss.Obstacle != "" || loss.HighestLayer == nil || *loss.HighestLayer == 2 {
		w.failf("status says %+v", loss)
	}
	began := now()
	w.loseZone(1)
	time.Sleep(10 * time.Second)
	w.expectGaps(crowd.where(isStock), began, zoneLossGap, forever)
}

// edgeDiesInAZone takes one edge away. Its viewers stay in their zone, and then outlive that too.
func edgeDiesInAZone(w *world) {
	w.startZones()
	crowd := w.seatIn(1, 9)
	began := now()
	w.silence(w.edge(crowd[0].edgeAt(now())))
	time.Sleep(5 * time.Second)
	roundTrip := 2 * w.layout.zones.delay // to the arbiters of the succession
	w.expectGaps(crowd, began, videoGap+roundTrip, audioGap+2*roundTrip+secondDelay)
	w.expect(crowd, 0, "has left its zone", func(v *watcher) bool { return w.zoneOfViewer(v) != 1 })
	began = now()
	for _, s := range w.inZone(w.servers(), 1) {
		w.cut(s, everyone)
	}
	time.Sleep(6 * time.Second)
	w.expectGaps(crowd, began, zoneLossGap, zoneLossGap)
}

// zoneIsCutOff parts the first zone's nodes from all others. Both sides have a sender, and viewers reach both.
func zoneIsCutOff(w *world) {
	w.startZones()
	crowd, began := slices.Concat(w.seatIn(1, 9), w.seatIn(2, 3)), now()
	w.divide(w.inZone(w.servers(), 1))
	time.Sleep(8 * time.Second)
	crowd = append(crowd, w.seatIn(1, 3)...)
	w.expectGaps(crowd[:12], began, zoneLossGap, zoneLossGap)
	w.expectGaps(crowd[:9], began, flagGap, flagGap)
}

// zoneIsCutOffWithItsViewers parts the first zone, its sender and its viewers from all else, for any time. Stock clients go on by an appeal,
// or at their backups if the cut heals first. They are then as well covered as before.
func zoneIsCutOffWithItsViewers(w *world, unflagged bool) {
	w.startZones()
	crowd := w.seatIn(1, 9)
	time.Sleep(3 * time.Second)
	began, heal := now(), w.cutZoneOff(unflagged)
	for _, v := range crowd {
		w.side[v.machine.Addr()] = 2
	}
	time.Sleep(oneOf(w, between(w, time.Second, 4*time.Second), between(w, 2*time.Second, 8*time.Second), between(w, 8*time.Second, 35*time.Second)))
	if !unflagged {
		w.expectGaps(crowd, began, flagGap, flagGap)
	}
	heal()
	time.Sleep(8 * time.Second)
	w.expectGaps(crowd.where(isStock), began, appealGap, resumeWithin+time.Second)
	w.expectLiveness(crowd)
}

// zoneIsCutOffWithTheOnlySender parts the first zone's nodes from all others, which have no sender, for any time. Viewers reach both sides.
// Stock clients go on by an appeal, and are as well covered as before once the cut has healed.
func zoneIsCutOffWithTheOnlySender(w *world, unflagged bool) {
	w.startZones().leave()
	crowd := w.seatIn(1, 9)
	time.Sleep(3 * time.Second)
	began, heal := now(), w.cutZoneOff(unflagged)
	time.Sleep(oneOf(w, between(w, time.Second, 4*time.Second), between(w, 10*time.Second, 35*time.Second)))
	if !unflagged {
		w.expectGaps(crowd, began, flagGap, flagGap)
	}
	heal()
	time.Sleep(10 * time.Second)
	w.expectGaps(crowd.where(isStock), began, resumeWithin, forever)
	w.expectLiveness(crowd)
}

// zoneIsCutOffAndLost has cuts of any length raise the viewers' flags. Those are down again by the time that the zone is lost.
func zoneIsCutOffAndLost(w *world) {
	w.startZones()
	crowd := w.seatIn(1, 9)
	for range between(w, 1, 3) {
		heal := w.cutZoneOff(false)
		time.Sleep(oneOf(w, between(w, 100*time.Millisecond, time.Second), between(w, time.Second, 4*time.Second)))
		heal()
		time.Sleep(between(w, 12*time.Second, 15*time.Second))
	}
	began := now()
	w.loseZone(1)
	time.Sleep(6 * time.Second)
	w.expectGaps(crowd, began, resumeWithin, resumeWithin)
}

// zoneIsLostWithTheOnlySender has another sender begin some time after the loss. The backups have waited for that.
func zoneIsLostWithTheOnlySender(w *world) {
	w.startZones().leave()
	crowd := w.seatIn(1, 9)
	time.Sleep(3 * time.Second)
	began := now()
	w.loseZone(1)
	w.sender.leave()
	time.Sleep(between(w, 500*time.Millisecond, 10*time.Second))
	w.skipped = now() - began
	w.publish("?origin=origin-2&priority=3&encoder=own") // the last one may still seem to be on air
	time.Sleep(8 * time.Second)
	w.expectGaps(crowd, began, w.skipped+resumeWithin, forever)
}

// zoneIsCutFromOneOther cuts the first zone from the second, and not from the third. Nobody moves.
func zoneIsCutFromOneOther(w *world) {
	w.startZones()
	crowd, began := w.seatIn(1, 9), now()
	w.side = map[netip.Addr]int{}
	for _, s := range w.servers() {
		w.side[s.addr] = w.zoneOf(s.addr) % zoneCount
	}
	w.fail(w.origins[1], "is cut from the first zone", nil)
	time.Sleep(8 * time.Second)
	w.expect(crowd, 0, "migrated", hasMigrated)
	w.expectGaps(crowd, began, zoneLossGap, zoneLossGap)
}

// confinedZoneIsCutOff cuts off a zone that keeps its viewers to itself, together with them.
func confinedZoneIsCutOff(w *world) {
	w.configure = func(_ *server, config *node.Config) { config.ZoneOnly = true }
	w.startZones()
	crowd, began := w.seatIn(1, 9), now()
	w.divide(slices.Concat(w.inZone(w.servers(), 2), w.inZone(w.servers(), 3)))
	for _, v := range crowd {
		w.side[v.machine.Addr()] = 1
	}
	time.Sleep(8 * time.Second)
	w.expect(crowd, 0, "migrated", hasMigrated)
	w.expectGaps(crowd, began, freeze, freeze)
}

// outliveZones draws lost zones among the faults of single edges, while more viewers join. After a calm period, all outlive their edge or their zone.
func outliveZones(w *world) {
	w.startZones(func(l *layout) { l.sound, l.senderQuery = false, "?priority=2&encoder=own" })
	var crowd audience
	for range between(w, 1, 2) {
		crowd = append(crowd, w.seatIn(between(w, 1, 2), 3).where(isStock)...)
		var mend func()
		if between(w, 1, 3) == 1 {
			mend = oneOf(w, w.anyEdgeFault, w.drain)(w.edge(oneOf(w, crowd...).edgeAt(now())))
		} else {
			mend = w.loseZone(between(w, 1, zoneCount))
		}
		time.Sleep(between(w, 200*time.Millisecond, 8*time.Second))
		mend()
		time.Sleep(between(w, 8*time.Second, 10*time.Second))
	}
	crowd = w.viewers
	if oneOf(w, true, false) {
		w.expectLiveness(crowd)
		return
	}
	time.Sleep(calmPeriod)
	w.expect(crowd, 0, "is not served after a calm period", func(v *watcher) bool { return !v.watchesAt(now()) })
	began := now()
	w.loseZone(w.zoneOfViewer(oneOf(w, crowd...)))
	time.Sleep(resumeWithin + time.Second)
	w.expectGaps(crowd, began, resumeWithin, forever)
}
