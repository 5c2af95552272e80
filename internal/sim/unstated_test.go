package sim

import (
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/sim/simnet"
)

const (
	linkLiesIdle = `of the link is used`
	seatedLeave  = `sent away`
	seatedFreeze = `a gap over 1s`
)

func init() {
	for name, queue := range queues {
		schedules["crowd-fills-"+name], sideEffects["crowd-fills-"+name] = schedule{crowdFillsALink(queue), 0}, linkLiesIdle+"|"+seatedLeave+"|"+seatedFreeze
	}
	knownIssues["a-policer-gives-no-warning"] = knownIssue{"crowd-fills-a-policer", seatedFreeze, 1, 100}
}

// queues are the kinds of bottleneck.
var queues = map[string]func(*world) simnet.Path{
	"a-short-queue": queueOf(12*time.Millisecond, 30*time.Millisecond),
	"a-usual-queue": queueOf(40*time.Millisecond, 120*time.Millisecond),
	"a-deep-queue":  queueOf(400*time.Millisecond, time.Second),
	"a-policer": func(w *world) simnet.Path {
		return simnet.Path{Queue: time.Millisecond, Burst: between(w, 50*time.Millisecond, 200*time.Millisecond)}
	},
}

func queueOf(shortest, longest time.Duration) func(*world) simnet.Path {
	return func(w *world) simnet.Path { return simnet.Path{Queue: between(w, shortest, longest)} }
}

// crowdFillsALink brings more viewers to an idle edge than its unstated link carries on their lowest layers.
func crowdFillsALink(queue func(*world) simnet.Path) func(*world) {
	return func(w *world) {
		s := stream{frameRate: 15, bitrates: [...]int{170_000, 380_000, 850_000}, keyRatio: 2}
		l, fits := w.statedLink(s, 1, between(w, 18, 24))
		path := queue(w)
		path.Bitrate = l.path.Bitrate
		l.path, l.maxMbit, l.sound, l.soundBytes = path, 0, oneOf(w, false, true), 80
		w.start(l)
		w.arrive(int(1.2*fits(0)), between(w, 8*time.Second, 16*time.Second))
		time.Sleep(22 * time.Second)
		if use := w.linkUse(4 * groupLength); use < 0.83 {
			w.failf("%.1f%% %s", 100*use, linkLiesIdle)
		}
		played := w.viewers.where(func(v *watcher) bool { return len(v.frames) > 0 })
		w.expect(played, 0, seatedLeave, func(v *watcher) bool { return v.lostSessionIn(since(v.frames[0].at)) })
		w.keepPicture(played, since(0), freeze)
	}
}

// Each of these faults shows in about one seed of ten. A policer's first overflow is a known issue.
func TestMostCrowdsFillAnUnstatedLinkAndKeepTheirPictures(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	const seeds, tolerated = 6, 8
	failed := map[string]int{}
	for name := range queues {
		for _, output := range runSeeds(t, "crowd-fills-"+name, seeds) {
			for _, fault := range []string{linkLiesIdle, seatedLeave, seatedFreeze} {
				if strings.Contains(output, fault) && (name != "a-policer" || fault != seatedFreeze) {
					failed[fault]++
				}
			}
		}
	}
	for fault, count := range failed {
		if count > tolerated {
			t.Errorf("%d of %d runs failed with %q", count, seeds*len(queues), fault)
		}
	}
}
