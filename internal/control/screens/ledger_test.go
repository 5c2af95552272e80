package screens

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"spillway.example/spillway/internal/base/mono"
)

func newLedger() *ledger { return &ledger{id: 1, accounts: map[uint64]*account{}, ended: new(endings)} }

// rounds has each edge send its report some times, and returns the screens that they are told to end.
func rounds(l *ledger, now *mono.Time, count int, edges ...*report) (ended []int64) {
	for range count {
		for _, r := range edges {
			*now = now.Add(reportEvery / 4)
			reply := l.take(*now, *r)
			for _, i := range reply.Excess {
				ended = append(ended, r.Sessions[i].Screen)
			}
			r.After = reply.Stamp
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(ended)))
}

func screen(number int64, limit int) session {
	return session{Account: 7, Screen: number, Opened: number, Screens: limit}
}

func TestAScreenThatHasBeenClosedEndsNoOther(t *testing.T) {
	l, now := newLedger(), mono.Start
	first, second := &report{Sessions: []session{screen(1, 2)}}, &report{Sessions: []session{screen(2, 2)}}
	rounds(l, &now, 3, first, second)
	held := *second // by an edge that is paused as it sends it
	third := &report{Sessions: []session{screen(3, 2)}}
	rounds(l, &now, 1, third)
	l.take(now, held)
	if ended := rounds(l, &now, 5, first, third); ended != nil {
		t.Errorf("%v are ended", ended)
	}
	if ended := rounds(l, &now, 3, first, second, third); !slices.Equal(ended, []int64{1}) {
		t.Errorf("once all three play, %v are ended", ended)
	}
	back := &report{Sessions: []session{{Account: 7, Screen: 1, Opened: 9, Screens: 2}}}
	if now = now.Add(10 * forgetAfter); rounds(l, &now, 1, back) == nil {
		t.Error("the ended screen has come back")
	}
}

func TestTheNewestScreensTokenGivesTheLimit(t *testing.T) {
	for newest, want := range map[int][]int64{1: {1, 2}, 2: {1}, 3: nil} {
		now := mono.Start
		if ended := rounds(newLedger(), &now, 4, &report{Sessions: []session{screen(1, 1), screen(2, 5), screen(3, newest)}}); !slices.Equal(ended, want) {
			t.Errorf("with a limit of %d, %v are ended", newest, ended)
		}
	}
}

func TestAnOwnerThatGoesMovesOnlyItsShareOfTheAccounts(t *testing.T) {
	random, owners, shares := rand.New(rand.NewPCG(1, 2)), make([]*owner, mostOwners), make([]int, mostOwners)
	for i := range owners {
		owners[i] = &owner{seed: random.Uint64()}
	}
	for range 1000 * mostOwners {
		account := random.Uint64()
		was := ownerOf(account, owners)
		if shares[was]++; was > 0 && ownerOf(account, owners[1:]) != was-1 {
			t.Fatalf("account %x has moved", account)
		}
	}
	if slices.Min(shares) < 850 || slices.Max(shares) > 1150 {
		t.Errorf("the shares are %v", shares)
	}
}

// BenchmarkRound is an owner's work on one report from each of 100 edges, with its share of 400,000 viewers.
func BenchmarkRound(b *testing.B) {
	const sessions = 400_000 / mostOwners
	for _, perAccount := range []int{1, 3, sessions} {
		b.Run(fmt.Sprint(perAccount, "-an-account"), func(b *testing.B) {
			l, now, edges := newLedger(), mono.Start, make([]report, 100)
			for i := range sessions {
				edges[i%100].Sessions = append(edges[i%100].Sessions, session{Account: uint64(i / perAccount), Screen: int64(i), Opened: int64(i), Screens: perAccount})
			}
			for b.Loop() {
				for i := range edges {
					now = now.Add(reportEvery / 100)
					edges[i].After = l.take(now, edges[i]).Stamp
				}
			}
		})
	}
}
