package permit

import (
	"slices"
	"testing"
	"time"
)

// promptly is the spacing, and the round trips of a poll, a ballot and a request.
const promptly = Spacing + 500*time.Millisecond

// Faults come at random, and often just as a request leaves. Either one voter or all origins keep their memory, since a fleet
// that has lost all of it cannot tell that from its first start.
func TestNoFaultsBringTwoRequestsTogether(t *testing.T) {
	eachSeed(t, 600, func(w *world) {
		w.build(1+w.random.IntN(5), 2)
		w.run(2 * time.Second)
		origins, spared := w.nodes, w.nodes[:1]
		if w.seed%3 == 0 {
			origins, spared = w.nodes[w.voters:], w.nodes[w.voters:]
		}
		anyOf := func(nodes []*node) *node { return nodes[w.random.IntN(len(nodes))] }
		live := []*session{w.connect(anyOf(origins)), w.connect(anyOf(origins)), w.connect(anyOf(origins))}
		restart := func(n *node) {
			if !slices.Contains(spared, n) {
				n.start()
			}
		}
		calm := w.delay
		w.loss = 0.2 * float64(w.random.IntN(2))
		w.delay = func() time.Duration {
			return w.upTo([]time.Duration{3 * step, 3 * step, 3 * step, 3 * step, roundTimeout, 3 * time.Second}[w.random.IntN(6)])
		}
		strike := func(s *session) {
			s.heldTill = w.now.Add(w.upTo([]time.Duration{step, 6 * time.Second, 6 * time.Second, longestTrip}[w.random.IntN(4)]))
			for range w.random.IntN(3) * w.random.IntN(4) {
				w.at(w.now.Add(w.upTo(time.Second)), func() { restart(anyOf(w.nodes)) })
			}
		}
		for range 100 {
			n, i := anyOf(w.nodes), w.random.IntN(len(live))
			switch w.random.IntN(12) {
			case 0:
				n.side = 1
			case 1:
				n.deaf = true
			case 2:
				n.pausedUntil = w.now.Add(w.upTo(4 * time.Second))
			case 3:
				live[i].due = !live[i].due
			case 4:
				live[i] = w.resume(anyOf(origins), live[i])
			default:
				if n.side, n.deaf = 0, false; live[i].peer != live[i].node.peer {
					live[i] = w.connect(anyOf(origins))
				}
			}
			w.run(w.upTo(3*time.Second), strike)
		}

		w.loss, w.delay = 0, calm
		for _, n := range w.nodes {
			n.side, n.deaf = 0, false
		}
		for _, s := range w.sessions {
			s.due = false
		}
		w.run(Lapse + 5*time.Second)
		w.requireAsked(w.connect(anyOf(origins)), promptly)
	})
}

func TestAFleetThatHasJustStartedOutlivesAMinorityOfItsVoters(t *testing.T) {
	eachSeed(t, 30, func(w *world) {
		w.build(1+2*(w.seed%3), 1)
		w.run(time.Second)
		for _, n := range w.nodes[:w.voters/2] {
			n.peer = nil
		}
		s := w.connect(w.nodes[w.voters])
		for range 5 {
			w.requireAsked(s, promptly)
		}
	})
}

func TestOnlyTheMajoritysSideAsks(t *testing.T) {
	eachSeed(t, 30, func(w *world) {
		w.build(3+w.seed%3, 0)
		w.run(time.Second)
		w.nodes[0].side = 1
		minority, majority := w.connect(w.nodes[0]), w.connect(w.nodes[1])
		for range 20 {
			w.requireAsked(majority, promptly)
		}
		w.require(minority.requests == 0, "the minority has asked")
		w.nodes[0].side, majority.due = 0, false
		w.requireAsked(minority, promptly+roundTimeout)
	})
}

func TestVotersThatRestartOneByOneKeepAnOpenPermitAndGoOnVoting(t *testing.T) {
	eachSeed(t, 30, func(w *world) {
		w.build(2+w.seed%4, 2)
		first := w.connect(w.nodes[w.voters])
		w.holdRequest(first, 15*time.Second)
		first.due = false
		second := w.connect(w.nodes[w.voters+1])
		for _, n := range w.nodes[:w.voters] {
			n.start()
			w.requireUnasked(second, 1500*time.Millisecond)
		}
		w.requireUnasked(second, first.heldTill.Sub(w.now))
		w.requireAsked(second, promptly)
	})
}

// The ballot reaches the second voter only after the first has granted it, restarted and called the second.
func TestARestartedVoterWaitsForBallotsThatAreStillOnTheirWay(t *testing.T) {
	eachSeed(t, 10, func(w *world) {
		w.build(3, 0)
		w.run(2 * time.Second)
		ballot := func(voter int, session string) bool {
			reply := w.nodes[voter].peer.Answer(w.now, Call{Kind: Ballot, List: "list", To: voter, Record: Record{Holder{Session: session, First: session}, 1, Lapse}})
			return reply.State == Ready && reply.Wait == 0
		}
		w.require(ballot(0, "a"), "the first voter refuses")
		w.nodes[0].start()
		w.run(roundTimeout - step)
		w.nodes[1].side = 1
		w.require(ballot(1, "a"), "the second voter refuses")
		w.run(time.Second)
		w.require(!ballot(0, "b"), "the first voter has forgotten the permit")
	})
}

func TestAnOnlyVoterThatRestartsWaitsOutWhatItMayHaveGranted(t *testing.T) {
	eachSeed(t, 10, func(w *world) {
		w.build(1, 1)
		w.holdRequest(w.connect(w.nodes[1]), 20*time.Second)
		w.sessions[0].due = false
		w.nodes[0].start()
		s := w.connect(w.nodes[0])
		w.requireUnasked(s, longestTrip)
		w.requireAsked(s, Lapse-longestTrip+promptly)
	})
}

func TestAPermitThatItsOriginLeftOpenEndsWithTheSendersNextSessionOrLapses(t *testing.T) {
	eachSeed(t, 20, func(w *world) {
		w.build(3, 0)
		primary := w.connect(w.nodes[0])
		w.holdRequest(primary, w.upTo(longestTrip))
		w.nodes[0].peer = nil
		standby := w.connect(w.nodes[1])
		if w.requireUnasked(standby, 5*time.Second); w.seed%2 == 0 {
			w.resume(w.nodes[2], primary).due = false
		} else {
			w.requireUnasked(standby, Lapse-6*time.Second)
		}
		w.requireAsked(standby, promptly)
	})
}

func TestOnlyTheSendersGoodbyeIsAReceipt(t *testing.T) {
	eachSeed(t, 10, func(w *world) {
		w.build(3, 0)
		primary := w.connect(w.nodes[0])
		w.holdRequest(primary, 20*time.Second)
		primary.closed, primary.peer = w.seed%2 == 0, nil
		primary.asker.End(w.now, primary.closed)
		standby := w.connect(w.nodes[1])
		if !primary.closed {
			w.requireUnasked(standby, Lapse-time.Second)
		}
		w.requireAsked(standby, promptly)
	})
}

func TestADeadPathOrADeafOriginTakesNoPermit(t *testing.T) {
	eachSeed(t, 20, func(w *world) {
		w.build(3, 0)
		primary := w.connect(w.nodes[0])
		w.requireAsked(primary, promptly)
		w.run(time.Second)
		primary.silent, w.nodes[0].deaf = w.seed%2 == 0, w.seed%2 == 1
		for range 500 {
			w.run(step)
			w.require(!primary.asker.Busy(), "it has asked for a permit")
		}
		w.requireAsked(w.connect(w.nodes[1]), promptly)
	})
}

func TestTwoAskersTakeTurns(t *testing.T) {
	eachSeed(t, 40, func(w *world) {
		delay := w.upTo(80 * time.Millisecond)
		w.delay = func() time.Duration { return delay }
		w.build(2+w.seed%2, 0)
		a, b := w.connect(w.nodes[0]), w.connect(w.nodes[1])
		w.run(time.Minute)
		w.require(min(a.requests, b.requests) >= 10, "they asked %d and %d times", a.requests, b.requests)
	})
}

func TestAStandbyThatKeepsReconnectingBarsNobody(t *testing.T) {
	eachSeed(t, 5, func(w *world) {
		w.build(3, 0)
		primary := w.connect(w.nodes[0])
		for range 20 {
			w.connect(w.nodes[1]).due = false
			w.run(time.Second)
		}
		standby := w.connect(w.nodes[1])
		for range 20 {
			standby.due = false
			w.run(time.Second)
			standby = w.resume(w.nodes[1], standby)
		}
		w.require(primary.requests >= 16, "the primary was asked %d times in 40 s", primary.requests)
	})
}

func TestDifferingListsGrantNothing(t *testing.T) {
	eachSeed(t, 2, func(w *world) {
		w.build(3, 1)
		if odd := &w.nodes[3].list; w.seed == 0 {
			odd.ID = "other"
		} else {
			odd.Rivalled = true
		}
		w.requireUnasked(w.connect(w.nodes[3]), 2*Lapse)
	})
}

// Its origin reaches no other voter. But the rest are no majority, or have been seen to stop, or the encoder is its own.
func TestALoneSenderNeedsNoMajorityAndWaitsForEachReceipt(t *testing.T) {
	eachSeed(t, 300, func(w *world) {
		w.build(min(2+w.seed%3, 3), 0)
		w.nodes[0].side = 1
		s := w.connect(w.nodes[0])
		if s.asker.own = w.seed%3 == 2; w.seed%3 == 1 {
			w.nodes[1].peer, w.nodes[0].list.Stopped = nil, []int{1}
		}
		s.lone, w.askedAt = true, w.now // its last session was asked until now
		for range 5 {
			hold := w.upTo([]time.Duration{time.Second, longestTrip}[w.random.IntN(2)])
			w.holdRequest(s, hold)
			w.requireAsked(s, hold+10*step)
			w.requireAsked(s, promptly)
		}
	})
}

func TestASenderThatAnswersNoChecksIsAskedOnceInEachLapse(t *testing.T) {
	eachSeed(t, 20, func(w *world) {
		w.build(1, 0)
		s := w.connect(w.nodes[0])
		s.lone = true
		w.run(w.upTo(6 * time.Second))
		s.silent, s.requests = true, 0
		w.run(4*Lapse, func(*session) { s.heldTill = w.now.Add(w.upTo(longestTrip) * time.Duration(w.random.IntN(2))) })
		w.require(s.requests >= 3, "it was asked %d times", s.requests)
	})
}

func TestALoneSendersOpenRequestBarsAConnectionThatJoinsIt(t *testing.T) {
	eachSeed(t, 10, func(w *world) {
		w.build(3, 0)
		first := w.connect(w.nodes[0])
		first.lone = true
		w.holdRequest(first, 5*time.Second)
		first.lone, first.due = false, false
		second := w.connect(w.nodes[1])
		w.requireUnasked(second, 5*time.Second)
		w.requireAsked(second, promptly)
	})
}

// The voters take themselves for a new fleet, until an origin that knew their predecessors reaches them.
func TestVotersThatAllRestartWaitOnceAnOriginTellsThemSo(t *testing.T) {
	eachSeed(t, 20, func(w *world) {
		w.build(2+w.seed%4, 2)
		holder, survivor := w.nodes[w.voters], w.nodes[w.voters+1]
		w.holdRequest(w.connect(holder), 20*time.Second)
		holder.peer, survivor.side = nil, 1
		for _, n := range w.nodes[:w.voters] {
			n.start()
		}
		w.run(w.upTo(5 * time.Second))
		survivor.side = 0
		s := w.connect(survivor)
		w.requireUnasked(s, 25*time.Second)
		w.requireAsked(s, 10*time.Second)
	})
}

func TestASenderThatIsFurtherAwayThanARoundLastsIsAsked(t *testing.T) {
	eachSeed(t, 20, func(w *world) {
		w.build(3, 0)
		s := w.connect(w.nodes[0])
		s.trip = roundTimeout/2 + w.upTo(time.Second)
		for range 5 {
			w.requireAsked(s, promptly+4*s.trip)
		}
	})
}

func TestADistantSenderIsAskedAgainOneRoundTripAfterTheSpacing(t *testing.T) {
	eachSeed(t, 20, func(w *world) {
		w.build(3, 0)
		s := w.connect(w.nodes[0])
		s.trip = 25 * step // each way
		w.requireAsked(s, 10*time.Second)
		for range 5 {
			w.requireAsked(s, Spacing+2*s.trip+20*step) // the rest is for the poll and the ballot
		}
	})
}
