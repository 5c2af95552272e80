package sender

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/lab/link"
)

var (
	populationSize = flag.Uint64("links", 500, "how many links BenchmarkPopulations draws for each population")
	populationSeed = flag.Uint64("first-link", 0, "the seed of the first of them")
)

var (
	loudGame  = camera{fps: 60, rates: fullGame.rates, sound: 96e3}
	caster    = camera{fps: 30, rates: []int{300e3, 1500e3, 6e6}}
	thumbnail = camera{fps: 30, rates: []int{300e3}}
	allFour   = []camera{loudGame, thumbnail, thumbnail, thumbnail}
)

// population draws sittings from a seed.
type population func(seed uint64) sitting

func always(length time.Duration, settings link.Settings, cameras ...camera) population {
	return func(seed uint64) sitting {
		// The tick is that of a nearly empty edge, a usual one or a full one.
		tick := [...]time.Duration{10 * ms, 25 * ms, 45 * ms, 70 * ms}[seed%4]
		return sitting{cameras: cameras, link: settings.Drawn(seed), length: length, tick: tick, browser: true, skimming: true}
	}
}

// phones is the audience of scenarios/links/phones.yaml.
func phones(seed uint64) sitting {
	network, cameras := link.WiFi, []camera{loudGame}
	switch share := seed / 4 % 20; {
	case share < 5:
		network = link.FourG
	case share < 7:
		network, cameras = link.FourG, []camera{caster}
	case share < 10:
		network = link.FiveG
	case share < 12:
		network, cameras = link.FiveG, allFour
	case share < 16:
		cameras = allFour
	}
	return always(45*time.Second, link.Settings{Network: network}, cameras...)(seed)
}

// mobile draws slow, lossy links with deep queues. Each carries the lowest layer with a third to spare.
func mobile(seed uint64) sitting {
	random := rand.New(rand.NewPCG(seed, 1))
	between := func(least, most float64) float64 { return least + (most-least)*random.Float64() }
	millis := func(least, most float64) time.Duration { return time.Duration(between(least, most)) * ms }
	lowest := int(between(150e3, 500e3))
	return always(45*time.Second, link.Settings{
		Rate: link.Rate(between(1.34, 3) * float64(lowest+100e3)), Swing: max(between(-6, 8), 1), Queue: millis(500, 3000),
		Delay: millis(30, 150), Jitter: millis(5, 50), Stall: millis(0, 250), Loss: link.Share(between(0.005, 0.05)), Burst: between(1, 4),
	}, camera{fps: 15 << random.IntN(2), rates: []int{lowest, 5 * lowest / 2, 6 * lowest}, keyRatio: between(4, 10), sound: 32e3, crowded: seed%3 == 0})(seed)
}

var populations = map[string]population{
	"phones": phones,
	"mobile": mobile,
	"jitter": always(40*time.Second, link.Settings{Delay: 50 * ms, Rate: 7 * link.Mbit, Queue: 300 * ms, Jitter: 30 * ms, Loss: 0.02, Burst: 4},
		camera{fps: 60, rates: []int{500e3, 4e6}, groups: []int{6}, deaf: true, keyRatio: 12}),
	"snug": always(25*time.Second, link.Settings{Delay: 100 * ms, Rate: 700 * link.Kbit, Queue: 800 * ms, Jitter: 50 * ms, Loss: 0.025, Burst: 3},
		camera{fps: 20, rates: []int{500e3}, groups: []int{4}, crowded: true}),
	"uplink": always(40*time.Second, link.Settings{Delay: 60 * ms, Rate: 2500 * link.Kbit, Jitter: 20 * ms, Loss: 0.02, Burst: 3},
		camera{fps: 20, rates: []int{300e3, 1e6}, keyRatio: 9, uplink: link.Settings{Delay: 80 * ms, Jitter: 40 * ms, Loss: 0.005, Rate: 1900 * link.Kbit, Queue: 600 * ms}}),
	"capped": always(40*time.Second, link.Settings{Delay: 20 * ms, Rate: 2500 * link.Kbit, Queue: 100 * ms, Jitter: 2 * ms},
		camera{fps: 30, rates: []int{500e3, 2e6, 6e6}, sound: 64e3}),
	"mix-thin":     always(40*time.Second, link.Settings{Delay: 20 * ms, Rate: 3500 * link.Kbit, Queue: 200 * ms, Loss: 0.01, Burst: 4}, loudGame),
	"near":         always(40*time.Second, link.Settings{Delay: 5 * ms, Rate: 100 * link.Mbit}, allFour...),
	"bursty":       always(40*time.Second, link.Settings{Delay: 20 * ms, Loss: 0.02, Burst: 4}, allFour...),
	"far-lossy":    always(40*time.Second, link.Settings{Delay: 75 * ms, Loss: 0.05}, caster),
	"busy-thin":    onBusyEdge(thinInABurst, 130*ms, 600e3, 2e6),
	"swamped-thin": onBusyEdge(thinInABurst, 250*ms, 600e3, 2e6),
	"mix-fast":     always(20*time.Second, link.Settings{Delay: 20 * ms, Loss: 0.002}, allFour...),
}

// due returns the bit/s of video that fit a sitting's link with a third to spare, and whether the lowest layers do.
func (s sitting) due() (rate int, carried bool) {
	spare := int(s.link.Rate) * 3 / 4
	for _, c := range s.cameras {
		rate, spare = rate+c.rates[0], spare-c.rates[0]-c.sound
	}
	main := s.cameras[0].rates
	for _, layer := range slices.Backward(main) {
		if layer-main[0] <= spare || s.link.Rate == 0 {
			return rate + layer - main[0], true
		}
	}
	return rate, false
}

// viewing is what the lab's judge would say of a viewer.
type viewing struct {
	seed                  uint64
	taint                 string // empty if it is clean
	at                    time.Duration
	carried, late         bool
	rate, frozen          float64 // bit/s, and the share of the time
	frozenFixed, buffer   float64 // that share behind a fixed 200 ms; the last playout delay, in ms
	switches, sends, wire float64 // in a minute; in a second; over the bytes of video
	first                 time.Duration
}

func (s sitting) judge(seed uint64) viewing {
	const handshake = 8 // one-way trips: the offer, ICE and DTLS
	r := s.play(seed, nil)
	watched := r.now.Sub(r.joinedAt)
	due, carried := s.due()
	v := viewing{seed: seed, carried: carried, sends: float64(r.sends) / watched.Seconds(), wire: 8 * float64(r.bytes) / watched.Seconds()}
	for _, screen := range r.screens {
		p := &screen.playback
		for layer, rate := range screen.rates {
			v.rate += float64(p.settled[layer]*rate) / float64(screen.fps) / (watched - settlingTime).Seconds()
		}
		v.first, v.late = max(v.first, p.first+handshake*s.link.Delay), v.late || p.late > 0
		v.frozen += p.frozen.Seconds() / watched.Seconds() / float64(len(r.screens))
		v.frozenFixed += screen.fixed.frozen.Seconds() / watched.Seconds() / float64(len(r.screens))
		v.buffer = float64(p.buffer / ms)
		v.switches += float64(p.switches) / watched.Minutes()
		switch {
		case p.first == 0:
			v.taint = "no-picture"
		case p.longest > time.Second && v.taint == "":
			v.taint, v.at = "froze", p.longestAt.Sub(mono.Start)
		case p.late > 0 && v.taint == "":
			v.at = p.lateAt.Sub(mono.Start)
		}
	}
	if watched < settlingTime+time.Second {
		v.rate = float64(due) // too short a stay to tell
	}
	switch {
	case v.taint != "":
	case v.first > 3*time.Second:
		v.taint = "slow-start"
	case v.rate < 0.9*float64(due):
		v.taint = "low-bitrate"
	}
	return v
}

// census sums up the viewers of a population whose links carry their lowest layers.
type census struct {
	viewing                 // the means
	viewers, clean, lateFor int
	unpictured              int                 // of all, whatever their link
	tainted                 map[string][]string // seeds, with the second at which to look
}

func (p population) census(first, links uint64) census {
	viewings, cores := make([]viewing, links), uint64(runtime.GOMAXPROCS(0))
	var running sync.WaitGroup
	for core := range cores {
		running.Go(func() {
			for i := core; i < links; i += cores {
				viewings[i] = p(first + i).judge(first + i)
			}
		})
	}
	running.Wait()
	c := census{tainted: map[string][]string{}}
	for _, v := range viewings {
		c.add(v)
	}
	return c
}

func (c *census) add(v viewing) {
	if v.taint == "no-picture" {
		c.unpictured++
	}
	if !v.carried {
		return
	}
	c.viewers++
	mean := func(sum *float64, value float64) { *sum += (value - *sum) / float64(c.viewers) }
	mean(&c.rate, v.rate)
	mean(&c.frozen, v.frozen)
	mean(&c.frozenFixed, v.frozenFixed)
	mean(&c.buffer, v.buffer)
	mean(&c.switches, v.switches)
	mean(&c.sends, v.sends)
	mean(&c.wire, v.wire)
	c.first = max(c.first, v.first)
	who := fmt.Sprintf("%d@%.1f", v.seed, v.at.Seconds())
	if v.late {
		c.lateFor, c.tainted["late"] = c.lateFor+1, append(c.tainted["late"], who)
	}
	if v.taint == "" {
		c.clean++
	} else {
		c.tainted[v.taint] = append(c.tainted[v.taint], who)
	}
}

func (c *census) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%.1f%% of %d clean; %.2f Mbit/s shown of %.2f sent, %.2f%% frozen behind %.0f ms (%.2f%% behind 200), %.1f switches a minute, %.1f sends a second, slowest start %v",
		100*float64(c.clean)/float64(c.viewers), c.viewers, c.rate/1e6, c.wire/1e6, 100*c.frozen, c.buffer, 100*c.frozenFixed, c.switches, c.sends, c.first.Round(ms))
	for _, taint := range slices.Sorted(maps.Keys(c.tainted)) {
		seeds := c.tainted[taint]
		fmt.Fprintf(&text, "\n  %d %s: %v", len(seeds), taint, seeds[:min(len(seeds), 12)])
	}
	return text.String()
}

// BenchmarkPopulations prints how each population fares, and the seeds of viewers who are not clean. With -links 1 it traces that one.
func BenchmarkPopulations(b *testing.B) {
	for _, name := range slices.Sorted(maps.Keys(populations)) {
		b.Run(name, func(b *testing.B) {
			if *populationSize == 1 {
				populations[name](*populationSeed).trace(*populationSeed)
			}
			c := populations[name].census(*populationSeed, *populationSize)
			b.Log(&c)
		})
	}
}

func (s sitting) trace(seed uint64) {
	fmt.Printf("%+v\n", s.link)
	s.play(seed, func(r *theatre) {
		if at := r.now.Sub(mono.Start); at%(100*ms) == 0 && r.now >= r.joinedAt {
			main, dropped := r.screens[0], r.down.model.Counters()
			fmt.Printf("%6.1f s: budget %8d, layer %d, queue %5v, sent %8d, lost %d, overflowed %d, repaired %d; shown %5v ago, %5v late\n",
				at.Seconds(), r.v.link.Budget(r.now), r.v.streams[0].frames.Rank(), r.v.link.Transit(0).Round(ms), r.bytes,
				dropped.Lost, dropped.Overflowed, r.v.shard.repairs.Load(), r.now.Sub(max(main.shownAt, r.joinedAt)), main.shownAt.Sub(main.filmedAt))
		}
	})
}

func TestViewersOnPhonesAndWiFiAreClean(t *testing.T) {
	testkit.Slow(t)
	for name, want := range map[string]struct{ links, clean uint64 }{
		"phones": {80, 95}, "jitter": {20, 85}, "snug": {100, 90}, "uplink": {40, 90}, "mix-thin": {8, 100},
	} {
		t.Run(name, func(t *testing.T) {
			if c := populations[name].census(0, want.links); uint64(100*c.clean) < want.clean*uint64(c.viewers) || c.unpictured > 0 {
				t.Error(&c)
			}
		})
	}
}

func TestALayerThatJustFitsIsTakenAndKept(t *testing.T) {
	for seed := range uint64(8) {
		r := populations["capped"](seed).play(seed, nil)
		if p := &r.screens[0].playback; p.layer != 1 || p.switches != 1 || p.longest > 300*ms || r.overflowed > 5 {
			t.Errorf("seed %d: %d packets overflowed; %+v", seed, r.overflowed, *p)
		}
	}
}

func TestATickIsOneSendIfTheQueueTakesIt(t *testing.T) {
	// Behind a short queue the sends follow the bytes, and two copies of 96 kbit/s of audio add to a layer of 2 Mbit/s.
	const withCopies = (2e6 + 3*96e3) / (2e6 + 96e3)
	for _, c := range []struct {
		queue          time.Duration
		redundantAudio bool
		mostSends      float64
		mostOverflowed int64
	}{{200 * ms, false, 21, 0}, {200 * ms, true, 21, 0}, {30 * ms, false, 38, 45}, {30 * ms, true, 38 * withCopies, 45}} {
		for seed := range uint64(4) {
			s := populations["mix-thin"](seed)
			s.tick, s.link.Queue = 54*ms, c.queue
			r := s.play(seed, func(r *theatre) { r.edge.shared.Decided().PathShort = !c.redundantAudio })
			if sends := float64(r.sends) / r.now.Sub(r.joinedAt).Seconds(); sends > c.mostSends || r.overflowed > c.mostOverflowed || r.gap > 600*ms {
				t.Errorf("%+v: %.1f sends a second; %+v", c, sends, r.seen)
			}
		}
	}
}

func TestAFallOntoAShortQueueCostsOneGroup(t *testing.T) {
	s := sitting{
		cameras: []camera{{fps: 30, rates: []int{200e3, 900e3}}}, tick: 45 * ms, reportEvery: 50 * ms,
		link: link.Settings{Delay: 5 * ms}, later: link.Settings{Delay: 5 * ms, Rate: 400 * link.Kbit, Queue: 80 * ms},
	}
	if seen := s.runs(100); seen.stalls > 0 || seen.drifts > 0 {
		t.Errorf("%+v", seen)
	}
}

func TestALowerLayerBeginsWithoutTheDebtOfTheHigher(t *testing.T) {
	s := sitting{cameras: []camera{thinGame}, link: clearLink, later: thinLink(450)}
	r := s.play(1, func(r *theatre) {
		if stream := &r.v.streams[0]; stream.rank == 1 {
			r.v.repairs.budget = -1000 * repairCost
		}
	})
	if r.v.streams[0].rank != 0 || r.v.repairs.budget < 0 {
		t.Errorf("on layer %d it owes %d repairs", r.v.streams[0].rank, -r.v.repairs.budget/repairCost)
	}
}

func TestAnOldSessionOnTheSameLinkIsSoonForgotten(t *testing.T) {
	for _, shared := range []time.Duration{500 * ms, time.Second, 2 * time.Second} {
		s := sitting{cameras: []camera{thinGame, thinCam}, link: thinLink(620), shared: shared}
		if seen := s.runs(5); seen.stalls > 0 || seen.frames < 5*24*45*9/10 {
			t.Errorf("after %v: %+v", shared, seen)
		}
	}
}

func TestARoomyLinkNeedsOnlyAThirdOfItsReports(t *testing.T) {
	for seed := range uint64(4) {
		s := populations["mix-fast"](seed)
		skimmed := s.play(seed, nil)
		s.skimming = false
		if read := s.play(seed, nil); 2*skimmed.unread < skimmed.reports || skimmed.bytes > read.bytes+read.bytes/500 || skimmed.frames < read.frames-10 {
			t.Errorf("seed %d: with %d of %d reports unread %+v; with none %+v", seed, skimmed.unread, skimmed.reports, skimmed.seen, read.seen)
		}
	}
}

func TestThePlayoutDelayFreezesNoMoreThanAFixedOne(t *testing.T) {
	testkit.Slow(t)
	const slack = 0.0005 // of the time
	for name, ratio := range map[string]float64{"near": 1, "mix-fast": 1, "mix-thin": 1, "bursty": 1, "phones": 1, "far-lossy": 0.25, "snug": 0.6} {
		if c := populations[name].census(0, 20); c.frozen > ratio*c.frozenFixed+slack {
			t.Errorf("%s: %v", name, &c)
		}
	}
}

func TestANearViewerOfAnIdleEdgeIsAskedForAShortDelay(t *testing.T) {
	s := populations["near"](0)
	s.tick, s.length = 4*ms, 15*time.Second
	if v := s.judge(1); v.buffer > 70 || v.frozen > v.frozenFixed {
		t.Errorf("%+v", v)
	}
}

func TestParameterSetsDoNotMakeALinkLookSlow(t *testing.T) {
	const carried = 2.5e6 * 1180 / (1180 + 28) // without IP and UDP
	s := sitting{
		cameras: []camera{{fps: 30, rates: []int{500e3}, preamble: true}}, tick: 4 * ms, length: 12 * time.Second, browser: true,
		link: link.Settings{Delay: 20 * ms, Rate: 2500 * link.Kbit, Queue: 100 * ms},
	}
	for seed := range uint64(8) {
		if got := s.play(seed, nil).v.link.Capacity(); got < 0.98*carried || got > 1.03*carried {
			t.Errorf("seed %d: it is measured at %.0f bit/s, and carries %.0f", seed, got, carried)
		}
	}
}

// justFits is the viewer of e2e/browser/links.test.js.
var justFits = sitting{
	cameras: []camera{{fps: 30, rates: []int{500e3, 2e6, 6e6}, sound: 32e3, preamble: true}}, tick: 4 * ms, browser: true,
	link: link.Settings{Delay: 20 * ms, Rate: 2500 * link.Kbit, Queue: 100 * ms},
}

// A young stream's measured rate is too high until just after its second keyframe, so the rise comes at its third or fourth.
func TestALayerThatJustFitsIsTakenByAYoungStreamsFourthKeyframe(t *testing.T) {
	for seed := range uint64(8) {
		justFits.play(seed, func(r *theatre) {
			if r.now == mono.Start {
				r.screens[0].frame = 0
			}
			if rank := r.v.streams[0].rank; r.now.Sub(mono.Start) == 6100*ms && rank != 1 {
				t.Errorf("seed %d: it is on layer %d", seed, rank)
			}
		})
	}
}
