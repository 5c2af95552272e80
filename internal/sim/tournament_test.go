package sim

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"spillway.example/spillway/internal/control/affinity"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/sim/simnet"
)

func init() {
	schedules["tournament-packs"] = schedule{tournamentPacks, 4}
	schedules["tournament-surge"] = schedule{tournamentSurge, 4}
	schedules["tournament-two-homes-fail"] = schedule{twoHomesFail, 8}
	schedules["tournament-few-stock-viewers"] = schedule{fewStockViewers, 4}
	schedules["tournament-new-door"] = schedule{doorHasJustStarted, 4}
	schedules["tournament-faults"] = schedule{tournamentFaults, 2}
}

// startTournament starts a fleet with so many streams that it is selective. They are matches of their own, or co-streams in one broadcast.
func (w *world) startTournament(edges, seats, streams int, changes ...func(*layout)) (ids []media.StreamID) {
	l := twoEdges(stream{frameRate: 5, bitrates: [...]int{10_000, 20_000, 45_000}}, 400*time.Millisecond, simnet.Path{})
	l.origins, l.relays, l.edges, l.doors, l.seats = 2, 2, edges, oneOf(w, 0, 6), seats
	l.thinning = 900 / float64(seats) // a join takes the same share of an edge as at full size
	for _, change := range changes {
		change(&l)
	}
	w.start(l)
	oneBroadcast := oneOf(w, false, true)
	for i := range streams {
		id := media.StreamID{Broadcast: fmt.Sprint("match-", i, "-", w.random.IntN(1000)), Stream: streamName}
		if oneBroadcast {
			id = media.StreamID{Broadcast: broadcast, Stream: id.Broadcast}
		}
		w.publishAs(id, "")
		ids = append(ids, id)
	}
	time.Sleep(3 * time.Second)
	return ids
}

func (w *world) arriveAt(id media.StreamID, count int, span time.Duration) audience {
	crowd := w.arrive(count, span)
	for _, v := range crowd {
		v.stream = id
	}
	return crowd
}

// carriers returns the edges in service that take a stream's media.
func (w *world) carriers(id media.StreamID) (names []string) {
	for _, edge := range w.edges {
		if !edge.down && slices.Contains(edge.node.Carried(), id) {
			names = append(names, edge.name)
		}
	}
	return names
}

// tournamentPacks has audiences of up to one edge's seats, by Zipf's law. Each must reach three edges at most, also after one has died.
func tournamentPacks(w *world) {
	const seats = 60
	ids := w.startTournament(between(w, 8, 14), seats, 12)
	var first audience
	for _, id := range ids {
		first = append(first, w.arriveAt(id, 1, time.Second)...)
	}
	time.Sleep(2 * time.Second)
	w.expect(first, 0, "a stream's first viewer has no picture in 1 s", func(v *watcher) bool { return len(v.framesIn(span{v.came, v.came + time.Second})) == 0 })
	for i, id := range ids {
		w.arriveAt(id, seats/(i+1)-3, 4*time.Second)
	}
	expectPacked := func(when string) {
		time.Sleep(6 * time.Second)
		for _, id := range ids {
			if names := w.carriers(id); len(names) > affinity.GroupSize {
				w.failf("%s, %v reaches %v", when, id, names)
			}
		}
		w.expect(w.viewers, 0, "no picture "+when, func(v *watcher) bool { return !v.watchesAt(now()) })
	}
	expectPacked("once all have come")
	began := now()
	w.kill(w.edge(first[0].edgeAt(now())))
	for _, id := range ids {
		w.arriveAt(id, 2, 3*time.Second)
	}
	expectPacked("after a death")
	w.expect(w.viewers, 0, "asked again and did not migrate", func(v *watcher) bool { return v.came < began && v.offersIn(since(began)) > 0 })
}

// tournamentSurge takes a stream from no viewers to 15% of the fleet's seats or more, in 10 s or less. All must have a picture in 3 s,
// and the viewers of other streams must keep theirs.
func tournamentSurge(w *world) {
	const seats = 60
	ids := w.startTournament(between(w, 24, 40), seats, 9)
	var others audience
	for _, id := range ids[1:] {
		others = append(others, w.arriveAt(id, 6, time.Second)...)
	}
	time.Sleep(3 * time.Second)
	began, lasts := now(), oneOf(w, 2*time.Second, 10*time.Second)
	crowd := w.arriveAt(ids[0], seats*len(w.edges)*between(w, 15, 20)/100, lasts)
	time.Sleep(lasts + startWithin)
	w.expect(crowd, 0, "no picture in 3 s", func(v *watcher) bool { return len(v.framesIn(span{v.came, v.came + startWithin})) == 0 })
	w.keepPicture(others, since(began), freeze)
	var counts []int
	for _, name := range w.carriers(ids[0]) {
		on, _ := crowd.split(w.edge(name))
		counts = append(counts, len(on))
	}
	w.step("the edges that carry the stream have %v of its viewers", counts)
	if lasts == 10*time.Second && (slices.Max(counts) > seats*2/3 || len(counts) == len(w.edges)) {
		w.failf("of %d edges, those that carry the stream have %v of its viewers", len(w.edges), counts)
	}
}

// tournamentFaults has a relay fail, and then an origin with half of the senders, while viewers come.
func tournamentFaults(w *world) {
	ids := w.startTournament(4, 900, 200)
	come := func() {
		for range 20 {
			w.arriveAt(oneOf(w, ids...), 1, 4*time.Second)
		}
		time.Sleep(6 * time.Second)
	}
	come()
	began, first := now(), w.viewers
	oneOf(w, w.kill, w.pause)(oneOf(w, w.relays...))
	come()
	w.keepPicture(first, since(began), freeze)

	// The senders must not all come to the other origin at once. That of the final must.
	final := w.arriveAt(ids[len(ids)-1], 80, time.Second)
	time.Sleep(3 * time.Second)
	failed := slices.IndexFunc(w.origins, func(s *server) bool { return slices.Contains(s.node.Carried(), ids[len(ids)-1]) })
	senders := func() int { return len(w.origins[1-failed].node.Carried()) }
	began, before := now(), senders()
	oneOf(w, w.kill, w.pause, w.drain)(w.origins[failed])
	most := 0
	for range 20 {
		time.Sleep(200 * time.Millisecond)
		most, before = max(most, senders()-before), senders()
	}
	if most > 50 || senders() < len(ids) {
		w.failf("%d senders came within 0.2 s, and %d of %d are live", most, senders(), len(ids))
	}
	w.keepPicture(final, since(began), 1500*time.Millisecond)
	come()
}

// twoHomesFail kills two of the three edges of an audience that the third has no seats for, in a fleet with room to spare.
// In half of the runs the edges' paths are no larger than their seats, and the stream has no lower layer.
func twoHomesFail(w *world) {
	const seats = 24
	id := w.startTournament(8, seats, 9, func(l *layout) {
		if oneOf(w, false, true) {
			w.step("the paths are tight")
			l.stream.bitrates, l.maxMbit, l.thinning = [...]int{100_000, 0, 0}, 4, 0
		}
	})[0]
	crowd := w.arriveAt(id, between(w, seats*11/8, seats*2), 6*time.Second)
	for _, v := range crowd {
		v.stock = true
	}
	time.Sleep(8 * time.Second)
	seated := func(edge *server) int {
		on, _ := crowd.split(edge)
		return len(on)
	}
	busiest := slices.SortedStableFunc(slices.Values(w.edges), func(a, b *server) int { return seated(b) - seated(a) })
	w.step("%d viewers reach %v, and the busiest edges have %d and %d", len(crowd), w.carriers(id), seated(busiest[0]), seated(busiest[1]))
	w.kill(busiest[0])
	w.kill(busiest[1])
	time.Sleep(resumeWithin + time.Second)
	w.expect(crowd, 0, "no picture after the deaths", func(v *watcher) bool { return !v.watchesAt(now()) })
}

// startTightTournament starts a fleet whose paths carry about 21 viewers each, and returns a stream.
func (w *world) startTightTournament() media.StreamID {
	return w.startTournament(8, 24, 9, func(l *layout) { l.stream.bitrates, l.maxMbit, l.thinning = [...]int{100_000, 0, 0}, 4, 0 })[0]
}

// fewStockViewers has a few stock viewers come after many of our own. They must fetch the stream to no further edge, and outlive two of their homes.
func fewStockViewers(w *world) {
	id := w.startTightTournament()
	crowd := w.arriveAt(id, between(w, 16, 20), 6*time.Second)
	time.Sleep(7 * time.Second)
	stock := w.arriveAt(id, 2, time.Second)
	for _, v := range stock {
		v.stock = true
	}
	time.Sleep(4 * time.Second)
	if names := w.carriers(id); len(names) > affinity.GroupSize {
		w.failf("the stream of %d viewers reaches %v", len(crowd)+len(stock), names)
	}
	homes := slices.DeleteFunc(slices.Clone(w.edges), func(s *server) bool { return !slices.Contains(w.carriers(id), s.name) })
	w.arriveAt(id, 10, 2*time.Second) // so that the last home cannot carry them all
	time.Sleep(4 * time.Second)
	first := w.random.IntN(len(homes))
	w.kill(homes[first])
	w.kill(homes[(first+1)%len(homes)])
	time.Sleep(resumeWithin + time.Second)
	w.expect(stock, 0, "no picture after the deaths", func(v *watcher) bool { return !v.watchesAt(now()) })
}

// doorHasJustStarted has viewers come to the door of an edge that is still learning of the fleet's streams.
func doorHasJustStarted(w *world) {
	ids := w.startTournament(8, 60, 9, func(l *layout) { l.doors = 0 })
	restarted := oneOf(w, w.edges...)
	for _, id := range ids {
		w.arriveAt(id, 3, time.Second)
	}
	time.Sleep(2 * time.Second)
	restart := w.kill(restarted)
	time.Sleep(10 * time.Second)
	fedAt := now() + 700*time.Millisecond // as long as the list of thousands of streams takes
	w.network.Dropped = func(_, to netip.AddrPort) bool {
		return to.Addr() == restarted.addr && to.Port() == linkPort && now() < fedAt
	}
	restart()
	for _, id := range ids {
		for _, v := range w.arriveAt(id, 2, 600*time.Millisecond) {
			v.given = []*server{restarted}
		}
	}
	time.Sleep(3 * time.Second)
	for _, id := range ids {
		if names := slices.DeleteFunc(w.carriers(id), func(name string) bool { return name == restarted.name }); len(names) > affinity.GroupSize {
			w.failf("%v reaches %v, beside the edge that has restarted", id, names)
		}
	}
}
