package webhook

import (
	"math/rand/v2"
	"strconv"
	"testing"
)

// Each node is on one of two sides or has stopped, and each side may or may not know of each stop.
func TestOnlyOneSideOfAnySplitHasThePanel(t *testing.T) {
	const states = 6
	for size, cases := 1, states; size <= panelSize; size, cases = size+1, cases*states {
		for code := range cases {
			var seats panel
			reached, knowsStop := [2]map[string]bool{{}, {}}, [2]map[string]bool{{}, {}}
			running, known := 0, true
			for i, rest := 0, code; i < size; i, rest = i+1, rest/states {
				name, state := strconv.Itoa(i), rest%states
				if seats = append(seats, name); state < 2 {
					reached[state][name], running = true, running+1
				} else {
					knowsStop[0][name], knowsStop[1][name], known = state&1 != 0, state >= 4, known && state == 5
				}
			}
			sends := func(side int) bool {
				return seats.without(func(name string) bool { return knowsStop[side][name] }).sidesWith(reached[side])
			}
			if running > 0 && (sends(0) && sends(1) || known && !sends(0) && !sends(1)) {
				t.Fatalf("sides that reach %v and know that %v have stopped send: %v and %v", reached, knowsStop, sends(0), sends(1))
			}
		}
	}
}

func TestTheStandInsOutlastAnyOneOfThreeZones(t *testing.T) {
	for seed := range uint64(200) {
		random, names := rand.New(rand.NewPCG(seed, 0)), []string{"a", "b", "c"}
		for i := range random.IntN(12) {
			names = append(names, string("aaaabcd"[random.IntN(7)])+strconv.Itoa(i))
		}
		random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
		seats := spread(names, func(name string) string { return name[:1] })
		for _, lost := range []byte("abcd") {
			reached := map[string]bool{}
			for _, name := range names {
				reached[name] = name[0] != lost
			}
			if len(seats) == 0 || !seats.sidesWith(reached) {
				t.Errorf("of %v, %v stand in, which fails without zone %c", names, seats, lost)
			}
		}
	}
}
