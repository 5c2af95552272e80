package sim

import (
	"cmp"
	"slices"
	"time"

	"spillway.example/spillway/internal/node"
	"spillway.example/spillway/internal/sim/simnet"
)

// These schedules fill a stated link, and then make it short in each of the ways that an edge has a step for.

func init() {
	schedules["one-busy-neighbour"] = schedule{edgeDiesBesideOneBusyNeighbour, 6}
	schedules["link-is-filled"] = schedule{linkIsFilled, 3}
	schedules["link-leaves-room-for-keyframes"] = schedule{linkLeavesRoomForKeyframes, 2}
	schedules["cores-are-outrun"] = schedule{coresAreOutrun, 4}
	schedules["uneven-links-even-out"] = schedule{unevenLinksEvenOut, 6}
	provoke("busy-calls-starve-handshakes", callsStarveHandshakes, lateStart, 10)
	schedules["scene-cut"] = schedule{sceneCut, 6}
	schedules["scene-cut-is-thinned"] = schedule{sceneCutIsThinned, 4}
	schedules["bitrate-stays-too-high"] = schedule{bitrateStaysTooHigh, 4}
	schedules["when-full-lower"] = schedule{whenFullLower, 4}
	schedules["movers-fit-a-link-on-lower-layers"] = schedule{moversFitOnLowerLayers(statedBits), 6}
	schedules["movers-fit-seats-on-lower-layers"] = schedule{moversFitOnLowerLayers(seats), 6}
}

// tide has keyframes that last as long, at its mean rate, as those of the Tidewater game.
var tide = stream{frameRate: 30, bitrates: [...]int{200_000, 450_000, 1_000_000}, keyRatio: 4}

// statedLink returns edges without doors, whose links carry just what is stated. It also returns how many viewers of a layer use one up.
func (w *world) statedLink(s stream, edges, mbit int) (l layout, fits func(layer int) float64) {
	l = twoEdges(s, between(w, 100*time.Millisecond, 250*time.Millisecond), simnet.Path{Bitrate: float64(mbit) * 1e6, Queue: between(w, 15*time.Millisecond, 100*time.Millisecond)})
	l.edges, l.doors, l.maxMbit = edges, 1, mbit
	const headers = 1.12
	return l, func(layer int) float64 { return l.path.Bitrate / (headers * float64(s.bitrates[layer])) }
}

// linkUse returns the share of the first edge's link that is used for a while from now on.
func (w *world) linkUse(lasting time.Duration) float64 {
	before := w.edges[0].machine.Usage().Bits
	time.Sleep(lasting)
	return (w.edges[0].machine.Usage().Bits - before) / lasting.Seconds() / w.layout.path.Bitrate
}

// addedDelayP99 compares the frames of the viewers on clean links with each one's quickest.
func (w *world) addedDelayP99(during span) time.Duration {
	lag := func(f shown) time.Duration { return f.at - time.Duration(f.number)*w.layout.stream.interval() }
	var delays []time.Duration
	for _, v := range w.viewers.where(func(v *watcher) bool { return v.id%4 == 0 && v.watchesAt(during.from) }) {
		least := lag(slices.MinFunc(v.frames, func(a, b shown) int { return cmp.Compare(lag(a), lag(b)) }))
		for _, f := range v.framesIn(during) {
			delays = append(delays, lag(f)-least)
		}
	}
	slices.Sort(delays)
	return delays[len(delays)*99/100]
}

// overfill brings more viewers than a link carries on their top layer, and returns how much of it is used in the end, and with what delay.
func (w *world) overfill(s stream) (use float64, delay time.Duration) {
	l, fits := w.statedLink(s, 1, between(w, 45, 55))
	w.start(l)
	w.arrive(int(fits(2)*between(w, 1.1, 1.6)), 4*time.Second)
	time.Sleep(18 * time.Second)
	from := now()
	use, delay = w.linkUse(5*groupLength), w.addedDelayP99(since(from))
	w.step("figures: use %.3f, delay %v", use, delay)
	w.neverFreeze(w.viewers, since(0))
	return use, delay
}

func linkIsFilled(w *world) {
	if use, delay := w.overfill(tide); use < 0.9 || delay > 150*time.Millisecond {
		w.failf("%.1f%% of the link is used, with a delay p99 of %v", 100*use, delay)
	}
}

func linkLeavesRoomForKeyframes(w *world) {
	large := tide
	large.keyRatio = between(w, 8, 10)
	if use, _ := w.overfill(large); use < 0.74 || use > 0.83 {
		w.failf("%.1f%% of the link is used", 100*use)
	}
}

// fillOnTheLowestLayer seats viewers until a link is nearly full, with no layer to fall to.
func (w *world) fillOnTheLowestLayer(disposable float64) audience {
	s := tide
	s.bitrates, s.disposable = [...]int{400_000, 400_000, 400_000}, disposable
	l, fits := w.statedLink(s, 1, between(w, 10, 14))
	w.start(l)
	return w.seatCalmly(fits(0) * between(w, 0.75, 0.9))
}

func (w *world) raiseBitrate(gain float64, lasting time.Duration) {
	w.step("the bitrate is %.1f times as high for %v", gain, lasting)
	w.sender.gain = gain
	time.Sleep(lasting)
	w.sender.gain = 1
}

func (w *world) keepSessions(crowd audience) {
	w.expect(crowd, 0, "sent away by a passing burst", func(v *watcher) bool { return len(v.sessions) != 1 || v.offersIn(since(v.frames[0].at)) > 0 })
}

// noteGaps notes the median and the worst of the viewers' longest gaps, and the share of frames that they were shown.
func (w *world) noteGaps(crowd audience, during span) {
	var gaps []time.Duration
	shown := 0
	for _, v := range crowd {
		gaps, shown = append(gaps, v.longestGap(during).length()), shown+len(v.framesIn(during))
	}
	slices.Sort(gaps)
	w.step("figures: median %v, worst %v, shown %.3f", gaps[len(gaps)/2], gaps[len(gaps)-1], float64(shown)/float64(len(crowd))/float64(during.length()/w.layout.stream.interval()))
}

// sceneCut has bursts of up to 9 s that the link cannot carry.
func sceneCut(w *world) {
	all, began := w.fillOnTheLowestLayer(0), now()
	for range 2 {
		w.raiseBitrate(between(w, 1.5, 2.5), between(w, 3*time.Second, 9*time.Second))
		time.Sleep(between(w, 5*time.Second, 7*time.Second))
	}
	w.noteGaps(all, since(began))
	w.keepSessions(all)
	w.keepPicture(all, since(began), groupLength)
}

// sceneCutIsThinned has a burst that fits without its disposable frames.
func sceneCutIsThinned(w *world) {
	all, began := w.fillOnTheLowestLayer(browsersShare), now()
	w.raiseBitrate(between(w, 1.3, 1.4), 8*time.Second)
	time.Sleep(3 * time.Second)
	w.noteGaps(all, since(began))
	w.keepSessions(all)
	w.expect(all, 0, "skipped the rest of a group", lacksAReferenceSince(began))
	passed := now()
	time.Sleep(2 * groupLength)
	w.expect(all, 0, "lost a frame after the burst", lostAFrameSince(passed))
}

// bitrateStaysTooHigh has a rise that does not pass. In the end the newest viewers must go, so that the others can watch.
func bitrateStaysTooHigh(w *world) {
	all := w.fillOnTheLowestLayer(0)
	slices.SortFunc(all, func(a, b *watcher) int { return cmp.Compare(a.sessions[0].granted, b.sessions[0].granted) })
	w.sender.gain = between(w, 1.6, 2)
	time.Sleep(22 * time.Second)
	settled, oldest := now(), all[:len(all)*2/5]
	time.Sleep(3 * groupLength)
	w.keepSessions(oldest)
	w.expect(oldest, 0, "still loses frames", lostAFrameSince(settled))
}

// whenFullLower brings a second audience to a link that the first has filled on its top layer. Both fit on lower layers, and fare alike.
func whenFullLower(w *world) {
	w.configure = func(_ *server, config *node.Config) { config.WhenFull = "lower" }
	l, fits := w.statedLink(tide, 1, between(w, 10, 14))
	w.start(l)
	first := w.seatCalmly(0.9 * fits(2))
	time.Sleep(8 * time.Second)
	w.arrive(int(between(w, 0.6, 0.75)*fits(0))-len(first), between(w, time.Second, 6*time.Second))
	time.Sleep(20 * time.Second)
	w.expect(w.viewers, 0, "has no picture although all fit", func(v *watcher) bool { return !v.watchesAt(now()) })
	w.expect(first, 0, "keeps its top layer while others have the lowest", func(v *watcher) bool { return v.frames[len(v.frames)-1].layer == 2 })
	w.neverFreeze(w.viewers, since(0))
}

// moversFitOnLowerLayers kills one of two edges that are full on their top layers. Its stock clients, who never ask again, must all play on.
func moversFitOnLowerLayers(scarce resource) func(*world) {
	return func(w *world) {
		l, fits := w.statedLink(tide, 2, between(w, 12, 18))
		each := int(0.9 * fits(2))
		if l.deaf = oneOf(w, true, false); scarce == seats {
			l.maxMbit, l.path, l.seats = 0, simnet.Path{}, each
		}
		w.start(l)
		for i, v := range w.arrive(2*each, 5*time.Second) {
			v.stock, v.query = i%4 < 2, "?edge="+w.edges[i%2].name
		}
		time.Sleep(between(w, 15*time.Second, 15*time.Second+groupLength))
		movers, others := w.viewers.split(w.edges[0])
		began := now()
		w.kill(w.edges[0])
		time.Sleep(7 * time.Second)
		w.noteGaps(movers, since(began))
		w.neverFreeze(others, since(began))
		w.expectNoOffers(movers, began)
		w.keepPicture(movers, since(began), longestStall)
		before := w.edges[1].machine.Usage().Bits
		time.Sleep(2 * groupLength)
		if used := (w.edges[1].machine.Usage().Bits - before) / (2 * groupLength).Seconds(); used > 1.25*1.2*float64(each*tide.bitrates[2]) {
			w.failf("the edge sends %.0f bit/s, which is more than its seats stand for", used)
		}
	}
}

// coresAreOutrun plays the headline's surge and death with 1.7 times the viewers that the surviving cores carry on their top layer. The edges are the doors too.
func coresAreOutrun(w *world) {
	l := twoEdges(middle, between(w, 50*time.Millisecond, 150*time.Millisecond), simnet.Path{})
	l.edges, l.thinning = between(w, 3, 5), between(w, 25.0, 45)
	l.costs.Kilobyte *= 6 // as for a stream of 6 Mbit/s
	l.costs = slower(l.costs, 1, time.Duration(l.thinning/2))
	l.costs.Message = measured.Message // the calls between nodes do not grow with the viewers that each here stands for
	w.start(l)
	each := l.thinning * (17*l.costs.Send.Seconds() + 135*l.costs.Kilobyte.Seconds() + 7*l.costs.Receive.Seconds())
	viewers := 1.7 * float64(l.edges-1) / each
	w.arrive(int(0.6*viewers), 10*time.Second)
	time.Sleep(20 * time.Second)
	w.arrive(int(0.4*viewers), 10*time.Second)
	time.Sleep(between(w, 4*time.Second, 8*time.Second))
	w.kill(w.edges[0])
	time.Sleep(12 * time.Second)
}

// withoutLowerLayers gives edges so many seats, and a stream whose layers are alike. Viewers who fail over can then fill only a quarter more.
func withoutLowerLayers(seats int) func(*layout) {
	return func(l *layout) {
		top := slices.Max(l.stream.bitrates[:])
		l.seats, l.stream.bitrates = seats, [...]int{top, top, top}
	}
}

// unevenLinksEvenOut has a few viewers too many come to one of two edges, whose links together just carry all on the top layer.
func unevenLinksEvenOut(w *world) {
	l, fits := w.statedLink(tide, 2, between(w, 20, 28))
	l.viewerPath.Loss = 0
	w.start(l)
	for i, share := range []float64{between(w, 1.05, 1.1), 0.7} {
		for _, v := range w.arrive(int(share*fits(2)), 4*time.Second) {
			v.stock, v.query = oneOf(w, true, false), "?edge="+w.edges[i].name
		}
	}
	time.Sleep(4 * time.Second)
	began := now()
	time.Sleep(12 * time.Second)
	w.awaitTopLayer(w.viewers, 0)
	w.neverFreeze(w.viewers, since(0))
	w.expectNoOffers(w.viewers, began+time.Second)
}

// callsStarveHandshakes fills edges whose calls to each other take two thirds of their cores, beside the shard.
func callsStarveHandshakes(w *world) {
	l := twoEdges(middle, between(w, 50*time.Millisecond, 150*time.Millisecond), simnet.Path{})
	l.edges, l.thinning = 5, 42
	l.costs.Kilobyte *= 6
	l.costs = slower(l.costs, 1, 30)
	w.start(l)
	w.arrive(between(w, 110, 130), 10*time.Second)
	time.Sleep(15 * time.Second)
}
