package edge

import (
	"math/rand/v2"
	"slices"
	"testing"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/sim/virtual"
)

// Two viewers with one number would move at once, and one with a number beyond the crowd would wait for nobody.
func TestSeatNumbersAreDenseWhileACrowdGrowsAndTurnsOver(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		const crowd = 60
		r, random := newRig(t, crowd), rand.New(rand.NewPCG(1, 2))
		offer := dial.NewLocal(identity).Offer([]dial.Line{h264Line})
		for range 4 * crowd {
			if seated := r.roster.all(); len(seated) == crowd || len(seated) > 0 && random.IntN(5) == 0 {
				r.roster.remove(seated[random.IntN(len(seated))])
				r.roster.all()
			}
			grant := testkit.Must(r.Watch(request(offer, "game")))
			var numbers []int
			for _, v := range r.roster.all() {
				numbers = append(numbers, v.seating.number)
			}
			if slices.Sort(numbers); numbers[len(numbers)-1] != len(numbers)-1 || len(slices.Compact(numbers)) != r.roster.len() {
				t.Fatalf("%d viewers have the numbers %v", r.roster.len(), numbers)
			}
			if number := r.roster.find(grant.Session).seating.number; int(grant.Stagger/r.joins.MoverGap()) != number {
				t.Fatalf("number %d is to wait %v", number, grant.Stagger)
			}
		}
	})
}

func TestASeatIsNumberedBeforeItsSessionOpensAndFreedIfThatFails(t *testing.T) {
	r := roster{numbered: []bool{true, true}}
	for range 2 {
		v := new(viewer)
		err := r.enter(v, func() error {
			if v.seating.number != 2 {
				t.Errorf("the session opens with seat number %d, want 2", v.seating.number)
			}
			return errFull
		})
		if err == nil {
			t.Error("the failure was lost")
		}
	}
}
