package treesim

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
)

// skewOrigins sets each origin's wall clock up to ten minutes wrong.
func (w *world) skewOrigins() {
	for _, origin := range w.origins {
		origin.skew = w.upTo(20*time.Minute) - 10*time.Minute
	}
}

// stopWhenReplaced has a sender give up once it is told so, as our publishers do.
func (w *world) stopWhenReplaced(s *sender) {
	w.every(10*time.Millisecond, func() {
		if s.refusal != nil && signal.AsRefusal(s.refusal).Reason == signal.Replaced {
			s.dialAt = mono.Never
		}
	})
}

func TestAReplacedSenderStaysOffTheAirAfterItsSuccessorHasGone(t *testing.T) {
	eachSeed(t, 24, func(w *world) {
		rank := []signal.Rank{plain, {Priority: 1, StandsBy: true}, backup}[w.seed%3]
		older, newer := w.inTurn(stockEncoder, plain, rank)
		w.skewOrigins()
		older.leave(false)
		older.dialAt, newer.encoder, newer.dialAt = mono.Never, new(encoder), 0
		w.run(8 * time.Second)
		w.requireStates(newer)
		newer.leave(true)
		newer.dialAt = mono.Never
		if w.run(15*time.Second + w.upTo(time.Minute)); w.seed%2 == 0 { // only relays and edges are left to remember
			for _, origin := range w.origins {
				origin.kill()
				origin.start()
			}
			w.run(5 * time.Second)
		}
		older.dialAt = 0
		w.stopWhenReplaced(older)
		if w.run(5 * time.Second); rank == backup { // a backup replaces nobody
			w.requireStates(older)
			return
		}
		w.requireReplaced(older)

		older.first, older.refusal, older.dialAt = signal.Past{}, nil, 0 // its user starts it again
		w.run(5 * time.Second)
		w.requireStates(older)
	})
}

func TestASenderThatHasWaitedForADoorDisplacesOnlyAnOlderOne(t *testing.T) {
	eachSeed(t, 20, func(w *world) {
		onAir, waiting := w.inTurn(stockEncoder, plain, plain) // the first began 4 to 7 s ago
		w.skewOrigins()
		winner, loser, waited := waiting, onAir, w.upTo(2*time.Second)
		if w.seed%2 == 0 {
			winner, loser, waited = onAir, waiting, 7500*time.Millisecond
		}
		waiting.encoder, waiting.beganAt, waiting.dialAt = new(encoder), w.now.Add(-waited), 0
		w.stopWhenReplaced(loser)
		w.run(8 * time.Second)
		w.requireStates(winner)
		w.requireReplaced(loser)
	})
}

func TestOfTwoSendersThatBeginTogetherExactlyOneStays(t *testing.T) {
	eachSeed(t, 20, func(w *world) {
		w.build(small)
		w.run(3 * time.Second)
		w.skewOrigins()
		senders := w.connect(stockEncoder, plain, plain)
		senders[1].encoder, senders[1].dialAt = new(encoder), w.now.Add(w.upTo(100*time.Millisecond))
		w.after(w.upTo(2*time.Second), func() { pick(w, senders).leave(true) })
		w.stopWhenReplaced(senders[0])
		w.stopWhenReplaced(senders[1])
		w.run(12 * time.Second)
		stays, goes := senders[0], senders[1]
		if stays.session == nil {
			stays, goes = goes, stays
		}
		w.requireStates(stays)
		w.requireReplaced(goes)
	})
}
