package sim

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"spillway.example/spillway/internal/client/viewer"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/sim/simnet"
)

func init() {
	schedules["providers-are-congested"] = schedule{providersAreCongested, 8}
	standingFailures["providers-are-congested"] = longGap // in one seed of 200, as the link narrows
	provoke("half-the-audience-is-congested", func(w *world) { w.congestProviders(2, 4) }, longGap, 100, `viewers are frozen|lowered for another|a gap over 1s`)
}

// anyQueue returns a link with a short, a usual or a deep queue, or with a policer.
func (w *world) anyQueue(bitrate float64) simnet.Path {
	path := queues[oneOf(w, slices.Sorted(maps.Keys(queues))...)](w)
	path.Bitrate = bitrate
	w.step("a link has %+v", path)
	return path
}

// frozenShare returns the share of some time that a crowd spent in gaps of over half a second.
func frozenShare(crowd audience, during span) (share float64) {
	for _, v := range crowd {
		for gap := range v.gaps() {
			if gap.length() > freeze/2 && gap.overlaps(during) {
				share += (min(gap.to, during.to) - max(gap.from, during.from)).Seconds()
			}
		}
	}
	return share / during.length().Seconds() / float64(len(crowd))
}

// providersAreCongested has a minority of the viewers behind one or two providers.
func providersAreCongested(w *world) {
	providers := between(w, 1, 2)
	w.congestProviders(providers, between(w, 3, 5)+2*(providers-1))
}

// congestProviders narrows some providers' links to about half of what their viewers take. Each has one viewer in so many, with no prefix in common.
func (w *world) congestProviders(providers, oneIn int) {
	s := stream{frameRate: 30, bitrates: [...]int{100_000, 250_000, 600_000}, keyRatio: between(w, 4, 9)}
	links, behind := make([]*simnet.Bottleneck, providers), map[*simnet.Bottleneck]audience{}
	for i := range links {
		links[i] = simnet.NewBottleneck(simnet.Path{})
	}
	var others audience
	w.vary = func(v *watcher, path *simnet.Path, config *viewer.Config) []*simnet.Bottleneck {
		random := rand.New(rand.NewPCG(*oneSeed, uint64(v.id)))
		path.Delay, config.FeedbackInterval = time.Duration(5+random.IntN(70))*time.Millisecond, time.Duration(50+random.IntN(200))*time.Millisecond
		if provider := v.id / 3 % oneIn; provider < len(links) {
			behind[links[provider]], config.Tap = append(behind[links[provider]], v), nil // a witness would take its loss for a breach
			return links[provider : provider+1]
		}
		others = append(others, v)
		return nil
	}
	l := twoEdges(s, 100*time.Millisecond, simnet.Path{})
	l.edges, l.doors = 1, 1
	w.start(l)
	w.awaitTopLayer(w.seatCalmly(between(w, 80.0, 110)), 2*groupLength)
	began := now()
	for _, link := range links {
		link.SetPath(w.anyQueue(float64(len(behind[link])*s.bitrates[media.MaxLayers-1]) * between(w, 0.35, 0.7)))
	}
	time.Sleep(10 * time.Second)
	settled := now()
	time.Sleep(12 * time.Second)
	for _, link := range links {
		share := frozenShare(behind[link], since(settled))
		if w.step("figures: frozen %.3f", share); share >= 0.05 {
			w.failf("a provider's viewers are frozen %.1f%% of the time", 100*share)
		}
	}
	w.keepPicture(others, since(began), freeze)
	w.expect(others, 0.05, "lowered for another provider's sake", func(v *watcher) bool {
		return slices.ContainsFunc(v.framesIn(since(began)), func(f shown) bool { return f.layer < media.MaxLayers-1 })
	})
}
