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
	took        []time.Duration // from the offer to the end of the handshake
	credits     []signal.Credit // as of each refusal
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

func (n *node) join() {
	began := time.Now()
	err := n.shakeHands()
	n.mu.Lock()
	defer n.mu.Unlock()
	if err != nil {
		n.credits = append(n.credits, n.Credits.Grant(mono.Now()))
	} else {
		n.took = append(n.took, time.Since(began))
	}
}

func (n *node) shakeHands() error {
	join, done, err := n.Offer(false)
	if err != nil {
		return err
	}
	time.Sleep(cmp.Or(n.offerStep, n.step))
	done()
	for range 2 {
		time.Sleep(10 * ms) // a round trip
		n.work(join.Flight())
	}
	return nil
}

// arrive has viewers come evenly over a span.
func (n *node) arrive(count int, span time.Duration) {
	for i := range count {
		n.callers.Go(func() {
			time.Sleep(span * time.Duration(i) / time.Duration(count))
			n.join()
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
			n.arrive(int(3*c.rate*span.Seconds()), span)
		})
		took := n.took
		rate, settled := float64(len(took))/span.Seconds(), slices.Max(took[len(took)/2:])
		if limit := n.credits[len(n.credits)/2].Shortfall; rate < 0.95*c.rate || rate > 1.15*c.rate || settled > 2*offerLimit || limit != c.limit {
			t.Errorf("%+v: %.0f a second joined in up to %v, and the rest were refused by %q", c, rate, settled, limit)
		}
	}
}

func TestTheQueueIsBackloggedDuringARushAndOnlyThen(t *testing.T) {
	run(t, 1, 2*ms, false, func(n *node) {
		after := func(wait time.Duration) bool {
			time.Sleep(wait)
			return n.Backlogged(mono.Now())
		}
		n.arrive(200, 4*time.Second)
		calm := after(time.Second)
		n.arrive(100, 0)
		if rush, later := after(300*ms), after(2*time.Second); calm || !rush || later {
			t.Errorf("backlogged before: %v; in the rush: %v; after it: %v", calm, rush, later)
		}
	})
}

func TestAFloodOfConnectionsAndOneOfJoinsEachLeaveTheOtherHalf(t *testing.T) {
	n := run(t, 1, ms, false, func(n *node) {
		n.flood(9 * time.Second)
		n.arrive(9000, 9*time.Second)
	})
	if joins := len(n.took); n.connections < 4200 || joins < 1400 {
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
		join, done, _ := n.Offer(false)
		n.work(done)
		n.arrive(100, 0)
		for turn := 1; turn <= keptFlights+1; turn++ {
			time.Sleep(ms / 2)
			began := time.Now()
			n.work(join.Flight())
			if passed := time.Since(began) < 3*ms; passed != (turn <= keptFlights) {
				t.Errorf("flight %d took %v", turn, time.Since(began))
			}
		}
	})
}

func TestWorkOutsideTheQueueSlowsItToo(t *testing.T) {
	n := run(t, 1, ms, false, func(n *node) {
		n.host.Simulated = machine{cores: 1, backlog: 4 * ms}
		n.arrive(3000, 10*time.Second)
	})
	if joined := len(n.took); joined > 800 {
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
	first := signal.AsRefusal(q.Defer(full, false))
	for range 1000 {
		_ = q.Defer(full, false)
	}
	last, notLive := signal.AsRefusal(q.Defer(full, false)), signal.Refuse(signal.NotLive, "")
	if first.Wait != time.Second || last.Wait != signal.LongestRetry || full.Wait != 0 || signal.AsRefusal(q.Defer(notLive, false)) != notLive {
		t.Errorf("the first waits %v and the last %v", first.Wait, last.Wait)
	}
	reserved := &signal.Refusal{Reason: signal.Full, Limit: signal.Packets, Reserved: true}
	for moved, want := range map[bool]time.Duration{false: signal.LongestRetry, true: time.Second} {
		if wait := signal.AsRefusal(q.Defer(reserved, moved)).Wait; wait != want {
			t.Errorf("failing over: %v; the wait for room that is only reserved is %v", moved, wait)
		}
	}
}

// An offer is far less work than its handshake, and a rush begins with offers alone.
func TestARushIsGrantedOnlyAsFarAsItsHandshakesArePrompt(t *testing.T) {
	n := run(t, 1, 3*ms, false, func(n *node) {
		n.offerStep = ms
		n.arrive(600, 300*ms)
	})
	if len(n.took) < 65 || slices.Max(n.took) > 2*offerLimit {
		t.Errorf("%d joined, in up to %v", len(n.took), slices.Max(n.took))
	}
}

func TestTheWindowShrinksInARushAndOpensAgain(t *testing.T) {
	run(t, 1, 5*ms, false, func(n *node) {
		after := func(wait time.Duration) signal.Credit {
			time.Sleep(wait)
			return n.Credits.Grant(mono.Now())
		}
		n.arrive(400, 2*time.Second)
		early, late := after(300*ms), after(time.Second)
		time.Sleep(time.Second)
		n.arrive(2*usualWindow, 4*time.Second)
		if calm := after(4 * time.Second); early.Scarce || !late.Scarce || late.Offers > usualWindow/3 || calm != (signal.Credit{Offers: usualWindow, Rate: StatedJoins}) {
			t.Errorf("early in the rush %+v, later %+v, and after it %+v", early, late, calm)
		}
	})
}

func TestARefusedMoverDoesNotWaitBehindACrowdOfNewcomers(t *testing.T) {
	q, full := &Queue{cores: 1}, signal.RefuseFull(signal.Estimate, "")
	for range 10_000 {
		_ = q.Defer(full, false)
	}
	if wait := signal.AsRefusal(q.Defer(full, true)).Wait; wait != time.Second {
		t.Errorf("it is told to wait for %v", wait)
	}
}

func TestConnectionsWaitForAHandshakeThatIsOverdue(t *testing.T) {
	const joins, step = 50, 10 * ms
	n := run(t, 1, step, false, func(n *node) {
		n.offerStep = ms / 10
		n.arrive(joins, 0)
		n.flood(3 * time.Second)
	})
	// Until then, connections take half of the time.
	if slowest, limit := slices.Max(n.took), 2*joins*step+overdueAfter/2+100*ms; len(n.took) != joins || slowest > limit {
		t.Errorf("%d joins took up to %v, where all should end within %v", len(n.took), slowest, limit)
	}
	if n.connections < 150 {
		t.Errorf("only %d connections were taken", n.connections)
	}
}
