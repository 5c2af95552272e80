package permit

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
)

func (w *world) connectAlone(n *node) *session {
	s := w.connect(n)
	s.lone = true
	return s
}

// The lone connection hears of the other only now and then, if at all.
func TestNoSplitsBringALoneConnectionsRequestsTogetherWithAnothers(t *testing.T) {
	eachSeed(t, 300, func(w *world) {
		w.build(1+w.random.IntN(5), 2)
		anyNode := func() *node { return w.nodes[w.random.IntN(len(w.nodes))] }
		split := func() {
			for _, n := range w.nodes {
				n.side = w.random.IntN(2)
			}
		}
		split()
		w.run(w.upTo(40 * time.Second))
		lone, other := w.connectAlone(anyNode()), w.connect(anyNode())
		w.loss = 0.2 * float64(w.random.IntN(2))
		restarts := w.seed%2 == 0
		for range 30 {
			switch w.random.IntN(6) {
			case 0:
				split()
			case 1:
				lone.lone = !lone.lone
			case 2:
				other.due, lone.asker.Silent = !other.due, w.random.IntN(2) == 0
			case 3:
				if restarts {
					anyNode().start()
				}
			case 4:
				lone.closed, lone.peer = true, nil
				lone.asker.End(w.now, true)
				lone = w.connectAlone(anyNode())
			default:
				other = w.resume(anyNode(), other)
			}
			w.run(w.upTo([]time.Duration{time.Second, 5 * time.Second, ClaimLapse}[w.random.IntN(3)]), func(s *session) {
				if !restarts && w.random.IntN(3) == 0 {
					s.heldTill = w.now.Add(w.upTo(longestTrip))
				}
			})
		}
	})
}

// The majority cannot tell the split from the death of the first origin, so that one must stop. Its last request may still be on its way.
func TestAClaimPassesToTheMajorityOfASplit(t *testing.T) {
	eachSeed(t, 20, func(w *world) {
		w.build(3, 0)
		lone := w.connectAlone(w.nodes[0])
		w.requireAsked(lone, promptly)
		w.nodes[0].side = 1
		other := w.connect(w.nodes[1])
		w.requireUnasked(lone, 12*Spacing)
		w.requireAsked(other, ClaimLapse-20*time.Second)
		w.nodes[0].side, other.due = 0, false
		w.requireAsked(lone, promptly+callTimeout)
	})
}

func TestALoneSenderIsAskedThroughTheSilenceOfAnyOneVoter(t *testing.T) {
	eachSeed(t, 40, func(w *world) {
		w.build(1+w.seed%5, 1)
		lone := w.connectAlone(w.nodes[w.voters])
		w.requireAsked(lone, promptly)
		w.nodes[w.random.IntN(w.voters)].side = 1
		for range 12 {
			w.requireAsked(lone, promptly)
		}
	})
}

func TestVotersThatRestartKeepTheClaimOfAnOriginThatIsCutOff(t *testing.T) {
	eachSeed(t, 10, func(w *world) {
		w.build(3, 1)
		w.requireAsked(w.connectAlone(w.nodes[3]), promptly)
		w.nodes[3].side = 1
		for _, n := range w.nodes[:3] {
			n.start()
			w.run(2 * time.Second)
		}
		w.requireUnasked(w.connect(w.nodes[0]), ClaimLife)
	})
}

func TestOfTwoLoneConnectionsTheLaterIsAskedOnceTheOthersOriginIsSilent(t *testing.T) {
	eachSeed(t, 20, func(w *world) {
		w.build(3, 0)
		w.requireAsked(w.connectAlone(w.nodes[0]), promptly)
		later := w.connectAlone(w.nodes[1])
		w.requireUnasked(later, 10*time.Second)
		w.sessions[0].due = false
		w.run(time.Second)
		w.nodes[0].peer = nil
		w.requireAsked(later, 3*time.Second)
	})
}

func TestALoneSenderThatRestartsDoesNotWaitForItsOldSessionsReceipt(t *testing.T) {
	eachSeed(t, 20, func(w *world) {
		w.build(3, 0)
		old := w.connectAlone(w.nodes[0])
		old.asker.holder.Unranked = true
		w.holdRequest(old, longestTrip)
		old.closed, old.lone = true, false
		w.requireAsked(w.connectAlone(w.nodes[w.seed%2]), promptly)
	})
}

// splitTwoLoneConnections gives the later connection to a side that cannot hear the first, and then moves the split about.
func (w *world) splitTwoLoneConnections(voters int) {
	w.build(voters, 0)
	w.requireAsked(w.connectAlone(w.nodes[0]), promptly)
	w.run(w.upTo(promptly))
	w.nodes[0].side = 1
	w.connectAlone(w.nodes[1])
	w.run(ClaimLife)
	for range 10 {
		for _, n := range w.nodes {
			n.side = w.random.IntN(2)
		}
		w.run(w.upTo(10 * time.Second))
	}
}

func TestTwoLoneConnectionsAreAskedInTurnAcrossASplit(t *testing.T) {
	eachSeed(t, 200, func(w *world) { w.splitTwoLoneConnections(3 + w.random.IntN(3)) })
}

func TestTwoLoneConnectionsAreAskedInTurnAcrossASplitOfTwoVoters(t *testing.T) {
	if !testkit.ExpectFailure(t, "two requests came") {
		eachSeed(t, 1, func(w *world) { w.splitTwoLoneConnections(2) })
	}
}

func TestAStoppedVoterCountsOnlyWhileItIsKnownToBeDown(t *testing.T) {
	eachSeed(t, 10, func(w *world) {
		w.build(1, 1)
		w.nodes[0].peer, w.nodes[1].list.Stopped = nil, []int{0}
		w.requireAsked(w.connectAlone(w.nodes[1]), 10*time.Second)
		w.nodes[1].side, w.nodes[1].list.Stopped = 1, nil
		w.run(2 * time.Second)
		w.nodes[0].start()
		w.connect(w.nodes[0])
		w.run(ClaimLife)
	})
}

func TestASilentSessionsClaimDoesNotHoldUpItsSuccessor(t *testing.T) {
	eachSeed(t, 20, func(w *world) {
		w.build(3, 0)
		old := w.connectAlone(w.nodes[0])
		w.holdRequest(old, longestTrip)
		old.closed, old.asker.Silent = true, true
		w.requireAsked(w.connectAlone(w.nodes[1]), promptly)
	})
}
