package admission

import (
	"cmp"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/base/host"
	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
)

const ms = time.Millisecond

// node has callers come to a queue whose every turn takes the same time, and keeps what became of them.
type node struct {
	*Queue
	step      time.Duration
	offerStep time.Duration // if an offer takes another
	callers   sync.WaitGroup

	mu          sync.Mutex
	took        [Mover + 1][]time.Duration // from the offer to the end of the handshake
	refusals    [Mover + 1][]*signal.Refusal
	connections int
}

type machine struct {
	host.Machine
	cores   int
	backlog time.Duration // of work outside the queue
}

func (m machine) Cores() int { return m.cores }
func (m machine) Yield()     { time.Sleep(m.backlog) }

func run(t *testing.T, cores int, step time.Duration, late bool, script func(*node)) (n *node) {
	synctest.Test(t, func(*testing.T) {
		mono.Restart()
		n = &node{Queue: NewQueue(host.Host{Simulated: machine{cores: cores}}, func() bool { return late }), step: step}
		script(n)
		n.callers.Wait()
		time.Sleep(mostCost)
	})
	return n
}

func (n *node) work(done func()) {
	time.Sleep(n.step)
	done()
}

func (n *node) join(class Class) {
	began := time.Now()
	err := n.Check(class)
	if err == nil {
		err = n.shakeHands(class)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if err != nil {
		n.refusals[class] = append(n.refusals[class], signal.AsRefusal(n.Defer(err)))
	} else {
		n.took[class] = append(n.took[class], time.Since(began))
	}
}

func (n *node) shakeHands(class Class) error {
	join, done, err := n.Offer(class)
	if err != nil {
		return err
	}
	time.Sleep(cmp.Or(n.offerStep, n.step))
	done()
	for range joinTurns - 1 {
		time.Sleep(10 * ms) // a round trip
		n.work(join.Flight())
	}
	return nil
}

// arrive has viewers come evenly over a span.
func (n *node) arrive(class Class, count int, span time.Duration) {
	for i := range count {
		n.callers.Go(func() {
			time.Sleep(span * time.Duration(i) / time.Duration(count))
			n.join(class)
		})
	}
}

// flood has new connections come without a pause.
func (n *node) flood(span time.Duration) {
	for range 2 {
		n.callers.Go(func() {
			for end := time.Now().Add(span); time.Now().Before(end); {
				n.work(n.Connection())
				n.mu.Lock()
				n.connections++
				n.mu.Unlock()
			}
		})
	}
}

func TestAFloodIsAdmittedAsFastAsItCanBeServedAndTheRestAreToldWhy(t *testing.T) {
	for _, c := range []struct {
		cores int
		step  time.Duration
		late  bool
		rate  float64 // of joins
		limit signal.Limit
	}{
		{cores: 1, step: ms / 2, rate: 667, limit: signal.Joins},
		{cores: 1, step: 5 * ms, rate: 67, limit: signal.Processor},
		{cores: 3, step: 5 * ms, rate: 200, limit: signal.Processor},
		{cores: 1, step: ms / 2, late: true, rate: 133, limit: signal.Processor},
	} {
		const span = 20 * time.Second
		n := run(t, c.cores, c.step, c.late, func(n *node) {
			n.arrive(Newcomer, int(3*c.rate*span.Seconds()), span)
		})
		took, refusals := n.took[Newcomer], n.refusals[Newcomer]
		rate, settled := float64(len(took))/span.Seconds(), slices.Max(took[len(took)/2:])
		if limit := refusals[len(refusals)-1].Limit; rate < 0.95*c.rate || rate > 1.15*c.rate || settled > 3*newcomerWait/2 || limit != c.limit {
			t.Errorf("%+v: %.0f a second joined in up to %v, and the rest were refused by %q", c, rate, settled, limit)
		}
	}
}

func TestNewcomersPassARushOfMovers(t *testing.T) {
	n := run(t, 1, 2*ms, false, func(n *node) {
		n.arrive(Mover, 180, 400*ms)
		n.arrive(Newcomer, 100, 2*time.Second)
	})
	if len(n.took[Mover]) != 180 || len(n.took[Newcomer]) != 100 || slices.Max(n.took[Newcomer]) > 200*ms {
		t.Errorf("%d movers joined, and %d newcomers in up to %v", len(n.took[Mover]), len(n.took[Newcomer]), slices.Max(n.took[Newcomer]))
	}
}

func TestTheQueueIsBackloggedDuringARushAndOnlyThen(t *testing.T) {
	run(t, 1, 2*ms, false, func(n *node) {
		after := func(wait time.Duration) bool {
			time.Sleep(wait)
			return n.Backlogged(mono.Now())
		}
		n.arrive(Newcomer, 200, 4*time.Second)
		calm := after(time.Second)
		n.arrive(Mover, 100, 0)
		if rush, later := after(300*ms), after(2*time.Second); calm || !rush || later {
			t.Errorf("backlogged before: %v; in the rush: %v; after it: %v", calm, rush, later)
		}
	})
}

func TestAFloodOfNewcomersKeepsNoMoverOut(t *testing.T) {
	n := run(t, 1, 2*ms, false, func(n *node) {
		n.arrive(Newcomer, 10_000, 10*time.Second)
		time.Sleep(3 * time.Second)
		n.arrive(Mover, 100, 50*ms)
	})
	if took := n.took[Mover]; len(took) != 100 || slices.Max(took) > moverWait+newcomerWait+100*joinTurns*n.step {
		t.Errorf("%d movers joined, in up to %v", len(took), slices.Max(took))
	}
}

func TestMoversWhoWouldWaitTooLongAreRefusedAtOnce(t *testing.T) {
	n := run(t, 1, ms, false, func(n *node) { n.arrive(Mover, 2000, 50*ms) })
	if took := n.took[Mover]; len(took) < 380 || slices.Max(took) > moverWait+100*ms {
		t.Errorf("%d movers joined, in up to %v", len(took), slices.Max(took))
	}
}

func TestAFloodOfConnectionsAndOneOfJoinsEachLeaveTheOtherHalf(t *testing.T) {
	n := run(t, 1, ms, false, func(n *node) {
		n.flood(9 * time.Second)
		n.arrive(Newcomer, 9000, 9*time.Second)
	})
	if joins := len(n.took[Newcomer]); n.connections < 4200 || joins < 1400 {
		t.Errorf("it took %d connections and %d joins", n.connections, joins)
	}
}

func TestANodeWhoseMediaIsLateStillTakesItsStatedConnections(t *testing.T) {
	n := run(t, 1, 600*time.Microsecond, true, func(n *node) { n.flood(time.Second) })
	if n.connections < 300 || n.connections > 450 {
		t.Errorf("it took %d in a second", n.connections)
	}
}

func TestAHandshakeThatHasBegunKeepsItsPlaceButNotForEver(t *testing.T) {
	run(t, 1, ms, false, func(n *node) {
		join, done, _ := n.Offer(Newcomer)
		n.work(done)
		n.arrive(Newcomer, 100, 0)
		for turn := 1; turn <= keptTurns; turn++ {
			time.Sleep(ms / 2)
			began := time.Now()
			n.work(join.Flight())
			if passed := time.Since(began) < 3*ms; passed != (turn < keptTurns) {
				t.Errorf("flight %d took %v", turn, time.Since(began))
			}
		}
	})
}

func TestWorkOutsideTheQueueSlowsItToo(t *testing.T) {
	n := run(t, 1, ms, false, func(n *node) {
		n.host.Simulated = machine{cores: 1, backlog: 4 * ms}
		n.arrive(Newcomer, 3000, 10*time.Second)
	})
	if joined := len(n.took[Newcomer]); joined > 800 {
		t.Errorf("%d joined", joined)
	}
}

func TestMoversAreSpacedByTheCoresOrByAThinPath(t *testing.T) {
	q := NewQueue(host.Host{Simulated: machine{cores: 2}}, nil)
	byCores := q.MoverGap()
	if q.Credits.SetRate(mono.Now(), 50, false); byCores != time.Second/600 || q.MoverGap() != time.Second/50 {
		t.Errorf("they come every %v, and on the path every %v", byCores, q.MoverGap())
	}
}

func TestRetryAfterGrowsWithTheCrowdThatIsRefused(t *testing.T) {
	q, full := NewQueue(host.Host{Simulated: machine{cores: 1}}, nil), signal.RefuseFull(signal.Seats, "")
	first := signal.AsRefusal(q.Defer(full))
	for range 1000 {
		_ = q.Defer(full)
	}
	last, notLive := signal.AsRefusal(q.Defer(full)), signal.Refuse(signal.NotLive, "")
	if first.Wait != time.Second || last.Wait != signal.LongestRetry || full.Wait != 0 || signal.AsRefusal(q.Defer(notLive)) != notLive {
		t.Errorf("the first waits %v and the last %v", first.Wait, last.Wait)
	}
}

// Their offers are all answered before the first flight comes.
func TestMoversAreNotPromisedThePaceOfTheirOffers(t *testing.T) {
	var behind bool
	n := run(t, 1, 3*ms, false, func(n *node) {
		n.offerStep = ms
		n.arrive(Mover, 600, 300*ms)
		time.Sleep(time.Second)
		behind = n.Behind()
	})
	if took := n.took[Mover]; len(took) < 120 || slices.Max(took) > 2*moverWait || !behind {
		t.Errorf("%d movers joined, in up to %v; it was behind: %v", len(took), slices.Max(took), behind)
	}
}
