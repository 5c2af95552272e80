package overload

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
)

// Joiners on jittery links are sent padding, so that none of their trains finds its link idle and is timed.
func TestACrowdWhoseTrainsArriveUntimedIsNoSilence(t *testing.T) {
	for seed := range uint64(4) {
		for _, loss := range []float64{0, 0.02, 0.1} {
			m := newModel(seed)
			m.smooth = true
			m.link = func(int) link { return link{wait: time.Duration(m.random.IntN(20)) * time.Millisecond} }
			m.seat(crowd)
			m.link = func(int) link { return link{busy: true, loss: loss} }
			m.offer((3+int(seed))*crowd, true)
			if m.run(time.Second); m.everLimited != Lossy(loss) {
				t.Errorf("seed %d: with %.0f%% lost it is held to %+v", seed, 100*loss, m.Path)
			}
		}
	}
}

// limitedAfterALoneWait reports whether a keyframe sets a limit if its only timed train waits so long, among links that scatter by 10 ms.
func limitedAfterALoneWait(wait time.Duration) bool {
	const n = 1000
	p := path{links: links{scatter: 10 * time.Millisecond}, vote: vote{bursts: true}, heardAt: n}
	p.present = n + round
	for before := int64(n - 3); before <= n; before++ {
		p.slot(before).sent = Rate{1e6, 100}
	}
	p.enter(report{sentAt: startOf(n), since: -1, wait: wait, received: 1}, 0)
	p.judge(n, n+round)
	return p.limited()
}

func TestAWaitThatAViewersOwnLinkExplainsOutrunsNoPath(t *testing.T) {
	if limitedAfterALoneWait(40 * time.Millisecond) {
		t.Error("a limit was set")
	}
}

func TestOneViewersLongerWaitOutrunsNoPathEither(t *testing.T) {
	if testkit.ExpectFailure(t, `a limit was set`) {
		return
	}
	if limitedAfterALoneWait(80 * time.Millisecond) {
		t.Error("a limit was set")
	}
}
