package sim

import (
	"encoding/binary"
	"net/http"
	"net/netip"
	"time"

	"spillway.example/spillway/internal/edge/lease"
	"spillway.example/spillway/internal/rtc/transport"
	"spillway.example/spillway/internal/sim/simnet"
)

func init() {
	schedules["migrate-while-muted"] = schedule{migrateWhileMuted, 10}
	schedules["migrate-without-a-sender"] = schedule{migrateWithoutASender, 6}
	schedules["migrate-a-fourth-time-soon"] = schedule{migrateAFourthTimeSoon, 6}
	schedules["migrate-with-sound-alone"] = schedule{migrateWithSoundAlone, 4}
	schedules["migrate-after-a-rest"] = schedule{migrateAfterARest, 4}
	schedules["migrate-after-a-brief-unmute"] = schedule{migrateAfterABriefUnmute, 10}
	schedules["a-track-twice-wakes-as-its-edge-dies"] = schedule{soundTwiceWakesAsItsEdgeDies, 20}
	schedules["a-track-runs-out-of-jumps"] = schedule{soundRunsOutOfJumps, 10}
	addKnownIssue("four-crashes-without-a-picture", fourCrashesWithoutAPicture, `was not taken over`)
}

// migrateWhileMuted kills a muted viewer's edge more often than its audio's indexes could jump, and once more as the sound returns.
func migrateWhileMuted(w *world) {
	w.startMigrating(3, func(l *layout) { l.doors = 1 })
	crowd, began := w.seatOn(w.edges[0], 1), now()
	choose := w.chooser(crowd[0])
	choose(`{"mute":[true]}`)
	w.crashInTurn(crowd[0], between(w, lease.MaxJumps, 2*lease.MaxJumps))
	choose(`{"mute":[false]}`)
	w.crashSoon(crowd[0])
	w.expectGaps(crowd, began, videoGap, forever)
	w.expectGaps(crowd, now()-time.Second, videoGap, bystanderGap)
}

func (w *world) chooser(v *watcher) func(choice string) {
	client := httpClient(w.newClient(simnet.Path{Delay: time.Millisecond}))
	// A request could otherwise cross the door's closing of an idle connection. A browser repeats such a request, but Go repeats no PATCH.
	client.Transport.(*http.Transport).IdleConnTimeout = 10 * time.Second
	return func(choice string) {
		if status, reply := w.askAbout(v, client, w.frontDoors[0], http.MethodPatch, choice, http.Header{"Content-Type": {"application/json"}}); status/100 != 2 {
			w.failf("%s got %d: %s", choice, status, reply)
		}
	}
}

// migrateAfterABriefUnmute wakes a resting sound too briefly for it to carry a packet.
func migrateAfterABriefUnmute(w *world) {
	w.startMigrating(3, func(l *layout) { l.doors = 1 })
	crowd := w.seatOn(w.edges[0], 1)
	w.expectReadableIndexes()
	time.Sleep(time.Second)
	choose := w.chooser(crowd[0])
	for range 2 {
		choose(`{"mute":[true]}`)
		time.Sleep(2 * time.Second)
		w.crashInTurn(crowd[0], lease.MaxJumps-1)
		choose(`{"mute":[false]}`)
	}
	time.Sleep(2 * time.Second)
	w.expectGaps(crowd, now()-time.Second, videoGap, bystanderGap)
}

// migrateWithoutASender is like migrateWhileMuted, while nobody sends the viewer's stream.
func migrateWithoutASender(w *world) {
	w.startMigrating(3)
	crowd, left := w.seatOn(w.edges[0], 1), now()
	w.sender.leave()
	time.Sleep(time.Second)
	w.crashInTurn(crowd[0], between(w, lease.MaxJumps, 2*lease.MaxJumps))
	w.skipped = now() - left
	w.publish("")
	w.crashSoon(crowd[0])
	w.expectGaps(crowd, now()-time.Second, freeze, bystanderGap)
}

// migrateWithSoundAlone has the video rest beside sound that plays.
func migrateWithSoundAlone(w *world) {
	w.startMigrating(2, w.withSpares)
	crowd := w.seatOn(w.edges[0], 1)
	w.sender.leave()
	for layer := range w.layout.encoders {
		w.layout.encoders[layer].begins = time.Hour
	}
	w.skipped = time.Hour
	w.publish("")
	time.Sleep(resumeWithin)
	began := now()
	w.crashInTurn(crowd[0], 2*lease.MaxJumps)
	w.expectGaps(crowd, began, time.Hour, audioGap)
}

// migrateAfterARest has more crashes follow the return of a sender. Losses must still be repaired, so its RTX must not have jumped too far.
func migrateAfterARest(w *world) {
	w.startMigrating(2, w.withSpares)
	crowd := w.seatOn(w.edges[0], 1)
	w.expectReadableIndexes()
	w.expectRepairs(crowd[0])
	left := now()
	w.sender.leave()
	time.Sleep(time.Second)
	w.crashInTurn(crowd[0], lease.MaxJumps-1)
	w.skipped = now() - left
	w.publish("")
	time.Sleep(resumeWithin)
	w.crashInTurn(crowd[0], lease.MaxJumps-1)
	w.expectRepairs(crowd[0])
}

// expectReadableIndexes fails the run if an SSRC of its one viewer jumps so far that it seems to go back (RFC 3711, 3.3.1).
func (w *world) expectReadableIndexes() {
	tap, latest := w.network.Tap, map[uint32]uint16{}
	w.network.Tap = func(from, to netip.AddrPort, datagram []byte) {
		if tap(from, to, datagram); !w.watching[to.Addr()] || transport.Classify(datagram) != transport.KindRTP {
			return
		}
		ssrc, seq := binary.BigEndian.Uint32(datagram[8:]), binary.BigEndian.Uint16(datagram[2:])
		if last, seen := latest[ssrc]; seen && int16(seq-last) < -1000 {
			w.failf("an SSRC went from %d to %d at %v", last, seq, now())
		}
		latest[ssrc] = seq
	}
}

// migrateAFourthTimeSoon has a fourth crash follow the third before the viewer can have had a packet on every SSRC.
func migrateAFourthTimeSoon(w *world) {
	w.startMigrating(3, w.withSpares)
	crowd := w.seatOn(w.edges[0], 1)
	w.crashInTurn(crowd[0], lease.MaxJumps-1)
	for range 2 {
		w.kill(w.edge(crowd[0].edgeAt(now())))
		time.Sleep(between(w, 600*time.Millisecond, 900*time.Millisecond))
	}
	w.await(crowd, resumeWithin, "no picture after a fourth crash")
}

// fourCrashesWithoutAPicture has a viewer wait for a keyframe through all of them. Its video then neither rests nor carries a packet.
func fourCrashesWithoutAPicture(w *world) {
	w.startMigrating(3, func(l *layout) { l.deaf, l.group = false, time.Hour })
	crowd := w.seatOn(w.edges[0], 1)
	w.layout.deaf, w.skipped = true, time.Hour
	w.crashInTurn(crowd[0], lease.MaxJumps+1)
	w.expect(crowd, 0, "was not taken over", func(v *watcher) bool { return now()-v.sounds[len(v.sounds)-1].at > freeze })
}

// crashSoon kills a viewer's edge before, while or after it tells its backups of a change.
func (w *world) crashSoon(v *watcher) {
	time.Sleep(between(w, 0, oneOf(w, 100*time.Millisecond, time.Second)))
	w.crashInTurn(v, 1)
}

// soundTwiceWakesAsItsEdgeDies kills each edge just after a resting sound has woken, and been muted again before it has carried a packet.
func soundTwiceWakesAsItsEdgeDies(w *world) {
	w.startMigrating(3, func(l *layout) { l.doors = 1 })
	v := w.seatOn(w.edges[0], 1)[0]
	w.expectReadableIndexes()
	time.Sleep(time.Second)
	choose := w.chooser(v)
	choose(`{"mute":[true]}`)
	time.Sleep(2 * time.Second)
	w.crashInTurn(v, lease.MaxJumps-1)
	for range 2 {
		choose(`{"mute":[false]}`)
		choose(`{"mute":[true]}`)
		time.Sleep(60 * time.Millisecond)
		w.crashInTurn(v, 1)
	}
	choose(`{"mute":[false]}`)
	time.Sleep(2 * time.Second)
	w.expectGaps(audience{v}, now()-time.Second, videoGap, bystanderGap)
}

// soundRunsOutOfJumps has a resting sound wake just before each of two crashes, and never play for long enough that its jumps are forgotten.
// For all that the backup knows, the viewer could not follow another, so it must be told that its session is over.
func soundRunsOutOfJumps(w *world) {
	w.startMigrating(3, func(l *layout) { l.doors = 1 })
	v := w.seatOn(w.edges[0], 1)[0]
	w.expectReadableIndexes()
	choose := w.chooser(v)
	choose(`{"mute":[true]}`)
	time.Sleep(2 * time.Second)
	w.crashInTurn(v, lease.MaxJumps-1)
	wakeAndCrash := func() (restart func()) {
		choose(`{"mute":[false]}`)
		time.Sleep(between(w, 60*time.Millisecond, 200*time.Millisecond))
		return w.kill(w.edge(v.edgeAt(now())))
	}
	restart, migrations := wakeAndCrash(), len(v.migrations)
	w.waitOut(audience{v}, resumeWithin, "was not taken over", func(v *watcher) bool { return len(v.migrations) == migrations })
	choose(`{"mute":[true]}`)
	restart()
	time.Sleep(12 * time.Second)
	wakeAndCrash()
	killed := now()
	time.Sleep(time.Second)
	w.expect(audience{v}, 0, "was not told", func(v *watcher) bool { return v.offersIn(since(killed)) == 0 })
	w.viewers = nil // it is promised no migration
}
