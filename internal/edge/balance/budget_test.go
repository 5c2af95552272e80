package balance

import (
	"math"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/outlier"
)

// spender takes all that the budget of an edge with 4,000 viewers allows.
type spender struct {
	Budget
	now mono.Time
}

func (s *spender) movesIn(span time.Duration, peers outlier.Survey, flees bool) (moves int) {
	for until := s.now.Add(span); s.now < until; {
		s.now = s.now.Add(100 * time.Millisecond)
		s.Step(s.now, 4000, peers, flees)
		moves += s.Take(math.MaxInt32)
	}
	return moves
}

func fleetWith(ailing, short int) outlier.Survey {
	return outlier.Survey{Peers: 79, Ailing: ailing, Short: short, Viewers: 4000 * (79 - ailing - short)}
}

func TestTheBudgetShrinksAsTroubleSpreads(t *testing.T) {
	for _, test := range []struct {
		name  string
		peers outlier.Survey
		flees bool
		moves int
	}{
		{"a calm fleet", fleetWith(0, 0), false, 100},
		{"a short fleet with a new edge", fleetWith(0, 78), false, 100},
		{"one sick edge", fleetWith(0, 0), true, 2000},
		{"one sick edge of two", outlier.Survey{Peers: 1, Viewers: 4000}, true, 2000},
		{"ten sick edges", fleetWith(9, 0), true, 700},
		{"a sick edge among short ones", fleetWith(0, 70), true, 100},
		{"widespread trouble", fleetWith(20, 0), false, 0},
		{"a sick edge in widespread trouble", fleetWith(20, 0), true, 0},
		{"no word of any peer", outlier.Survey{}, true, 0},
	} {
		s := spender{now: mono.Start}
		s.movesIn(time.Second, test.peers, test.flees)
		if moves := s.movesIn(time.Second, test.peers, test.flees); moves != test.moves {
			t.Errorf("with %s, %d viewers moved in a second, and not %d", test.name, moves, test.moves)
		}
	}
}

func TestTheBudgetSavesLittleAndNothingThroughWidespreadTrouble(t *testing.T) {
	s := spender{now: mono.Start}
	s.Refund(1_000_000)
	if moves := s.movesIn(100*time.Millisecond, fleetWith(0, 0), false); moves != 200 {
		t.Errorf("it had saved %d moves", moves)
	}
	s.Refund(200)
	if moves := s.movesIn(time.Second, fleetWith(30, 0), false) + s.movesIn(reopensAfter-100*time.Millisecond, fleetWith(0, 0), false); moves != 0 {
		t.Errorf("%d viewers moved during the trouble, or just after it", moves)
	}
	if moves := s.movesIn(time.Second, fleetWith(0, 0), false); moves != 100 {
		t.Errorf("%d viewers moved in the second after that", moves)
	}
}

func TestOnlyMoversWhoAreStrandedInARowCloseTheBudget(t *testing.T) {
	s := spender{now: mono.Start}
	s.NoteStranded()
	s.NoteArrived()
	if s.NoteStranded(); s.movesIn(time.Second, fleetWith(0, 0), false) == 0 {
		t.Error("slow movers among others have closed it")
	}
	if s.NoteStranded(); s.movesIn(strandedRest, fleetWith(0, 0), false) > 0 || s.movesIn(time.Second, fleetWith(0, 0), false) == 0 {
		t.Error("two in a row have not closed it for just its rest")
	}
}
