package treesim

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/lab/link"
)

var (
	stockEncoder = encoding{interval: 40 * time.Millisecond, keyInterval: 2 * time.Second, layers: 2, chunks: 1, chunkSize: truthSize, deaf: true}
	browser      = encoding{interval: 40 * time.Millisecond, keyInterval: time.Hour, layers: 2, chunks: 1, chunkSize: truthSize}
)

// withStandby starts a fleet in which a sender of priority 2 is on air at the first origin, and one of priority 1
// stands by at the second. Neither ever turns to another origin. Every viewer is checked for order, and every encoder for its requests.
func (w *world) withStandby(e encoding, origins int) (primary, standby *sender) {
	w.delay = everywhere(pick(w, []time.Duration{time.Millisecond, 20 * time.Millisecond, 60 * time.Millisecond}))
	w.build(shape{origins: origins, relays: w.random.IntN(3), edges: 3})
	w.run(time.Second)
	// The connections are all standbys of a sender that has none, so that their origins poll as often as real ones.
	clock, same := w.addSender(e), w.random.IntN(2) == 0
	clock.dialAt, clock.silent = w.now.Add(time.Hour), true
	primary = clock.addStandby(w.origins[0], 2, true)
	w.run(w.upTo(2*time.Second) * time.Duration(w.random.IntN(2)))
	standby = clock.addStandby(w.origins[1], 1, same)
	primary.stock, standby.stock = true, true
	pick(w, []*sender{primary, standby}).lag = w.upTo(240 * time.Millisecond)
	w.addViewers()
	w.run(10*time.Second + w.upTo(2*time.Second))
	w.requireStates(primary, standby)
	return primary, standby
}

func (w *world) requireStates(onAir *sender, standbys ...*sender) {
	state := func(s *sender) signal.SenderState {
		if s.session == nil {
			return signal.Ended
		}
		return s.session.state
	}
	w.require(state(onAir) == signal.OnAir, "the sender of priority %d is %s", onAir.rank.Priority, state(onAir))
	for _, s := range standbys {
		w.require(state(s) == signal.StandingBy, "the sender of priority %d is %s", s.rank.Priority, state(s))
	}
}

// breakSender takes a connection off the air in one of the ways that can happen, and returns what mends it.
func (w *world) breakSender(s *sender, kind int) (mend func()) {
	w.awaitReceipt(s)
	w.log("fault").Info("breaking", "origin", s.prefer.Name, "kind", kind%5)
	switch origin := s.prefer; kind % 5 {
	case 0:
		s.silent = true
		return func() { s.silent = false }
	case 1:
		s.leave(true)
		s.dialAt = w.now.Add(time.Hour)
		return func() { s.dialAt = 0 }
	case 2:
		origin.kill()
		return func() { origin.start(); s.leave(false) }
	case 3:
		origin.paused = true
		return origin.wake
	default:
		w.impairAll(origin, link.Settings{Cut: pick(w, []link.Direction{link.Up, link.Down, link.Both})})
		return func() { w.impairAll(origin, link.Settings{}) }
	}
}

func (w *world) askAlways() {
	w.every(100*time.Millisecond, func() {
		if edge := pick(w, w.edges); edge.running() {
			edge.do(func() { edge.asEdge().RequestKeyframe(w.now, w.senders[0].stream, 0) })
		}
	})
}

func TestAStandbyTakesOverAndGivesBack(t *testing.T) {
	eachSeed(t, 40, func(w *world) {
		primary, standby := w.withStandby(stockEncoder, 2)
		w.requireFlow(3*time.Second, 200*time.Millisecond)
		mend := w.breakSender(primary, int(w.seed))
		gap := w.measure(8 * time.Second).stall
		w.require(gap <= stockEncoder.keyInterval+time.Second, "the standby took %v", gap)
		w.requireStates(standby)

		mend()
		gap = w.measure(14 * time.Second).stall
		w.require(gap <= time.Second, "the way back took %v", gap)
		w.requireStates(primary, standby)
	})
}

func TestAStandbyThatMustBeAskedIsAskedOnlyInItsTurn(t *testing.T) {
	eachSeed(t, 40, func(w *world) {
		primary, standby := w.withStandby(browser, 2)
		w.askAlways()
		w.run(3*time.Second + w.upTo(3*time.Second))
		w.require(standby.encoder == primary.encoder || standby.requests == 0 || standby.askedAt < w.now.Add(-3*time.Second), "a standby was asked")
		mend := w.breakSender(primary, int(w.seed))
		gap := w.measure(8 * time.Second).stall
		w.require(gap <= 3*time.Second, "the standby took %v", gap)
		w.requireStates(standby)

		mend()
		gap = w.measure(14 * time.Second).stall
		w.require(gap <= time.Second, "the way back took %v", gap)
		w.requireStates(primary, standby)
	})
}

func TestThreeConnectionsKeepOrderThroughRandomFaults(t *testing.T) {
	eachSeed(t, 40, func(w *world) {
		e := pick(w, []encoding{stockEncoder, browser, thin})
		primary, standby := w.withStandby(e, 3)
		third := w.senders[0].addStandby(w.origins[2], w.random.IntN(2), true)
		third.stock, third.lag = true, w.upTo(240*time.Millisecond)
		w.askAlways()
		for _, s := range []*sender{primary, standby, third} {
			at := w.upTo(2 * time.Second)
			for range 4 {
				lasts := 100*time.Millisecond + w.upTo(pick(w, []time.Duration{time.Second, 5 * time.Second}))
				w.after(at, func() { w.after(lasts, w.breakSender(s, w.random.IntN(5))) })
				at += lasts + 100*time.Millisecond + w.upTo(6*time.Second)
			}
		}
		w.run(65 * time.Second)
		w.requireStates(primary, standby, third)
		w.requireFlow(3*time.Second, 300*time.Millisecond)
	})
}

func TestAConnectionThatIsFarBehindSkipsAsFarForward(t *testing.T) {
	eachSeed(t, 10, func(w *world) {
		e := stockEncoder
		e.keyInterval = pick(w, []time.Duration{400 * time.Millisecond, time.Second, 2 * time.Second})
		primary, standby := w.withStandby(e, 2)
		mend := w.breakSender(primary, 0)
		w.run(4 * time.Second)
		primary.delay = w.upTo(2 * time.Second)
		mend()
		gap := w.measure(14 * time.Second).stall
		w.require(gap <= primary.delay+time.Second, "the way back took %v, with a delay of %v", gap, primary.delay)
		w.requireStates(primary, standby)
	})
}

func TestSoundAloneHasStandbysToo(t *testing.T) {
	eachSeed(t, 10, func(w *world) {
		primary, standby := w.withStandby(encoding{interval: 20 * time.Millisecond, deaf: true}, 2)
		heard := &w.edges[0].sink.tracks(primary.stream)[media.Audio]
		mend := w.breakSender(primary, int(w.seed))
		w.run(4 * time.Second)
		w.requireStates(standby)
		mend()
		w.run(12 * time.Second)
		w.requireStates(primary, standby)
		w.require(heard.stall < 1200*time.Millisecond && w.now.Sub(heard.arrivedAt) < 100*time.Millisecond, "the sound stopped for %v", heard.stall)
	})
}

func TestAmongEqualsTheOneOnAirStays(t *testing.T) {
	eachSeed(t, 5, func(w *world) {
		primary, standby := w.withStandby(stockEncoder, 2)
		equal := w.senders[0].addStandby(pick(w, w.origins), primary.rank.Priority, false)
		w.requireFlow(12*time.Second, 200*time.Millisecond)
		w.requireStates(primary, standby, equal)
	})
}

func TestASenderWithoutPriorityNeverStandsBy(t *testing.T) {
	eachSeed(t, 10, func(w *world) {
		w.build(shape{origins: 2, relays: 2, edges: 2})
		w.run(time.Second)
		first := w.addSender(stockEncoder)
		w.addViewers()
		w.run(3 * time.Second)
		first.silent = true // both number their pictures by one clock, so they must not send the same one
		w.run(100 * time.Millisecond)
		second := first.addStandby(pick(w, w.origins), 0, false)
		second.rank = signal.Rank{}
		w.after(200*time.Millisecond, func() { first.silent = false })
		for first.session != nil && w.failure == nil && w.elapsed() < 6*time.Second {
			w.run(10 * time.Millisecond)
		}
		w.requireReplaced(first)

		first.dialAt = w.now.Add(time.Hour)
		ranked := first.addStandby(pick(w, w.origins), 1, false)
		gap := w.measure(12 * time.Second).stall
		w.require(gap <= time.Second, "the takeover took %v", gap)
		w.requireStates(ranked)
		w.requireReplaced(second) // which is trying again and again
	})
}
