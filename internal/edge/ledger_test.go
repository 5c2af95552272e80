package edge

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/overload"
)

func TestMigrationsBeginAsFastAsTheirRoomAllows(t *testing.T) {
	const migrationGap, offerGap = 2 * time.Millisecond, 25 * time.Millisecond
	room, none := overload.Rate{Bits: 1, Packets: 1}, overload.Rate{Packets: -1}
	for name, c := range map[string]struct {
		proven, forOffers overload.Rate
		asksAgain         bool
		perSecond         int
	}{
		"proven room":                         {room, room, true, 500},
		"unproven room, a stock client":       {none, room, false, 40},
		"unproven room, one that asks itself": {none, room, true, 0},
		"no room":                             {none, none, false, 0},
	} {
		var l ledger
		l.settle(overload.Spare{Movers: c.forOffers, Migrations: c.proven, MigrationGap: migrationGap})
		admit := func(at time.Duration) (count int) {
			for count < 1000 && l.admitMigration(mono.Start.Add(at), c.asksAgain, offerGap) == nil {
				count++
			}
			return count
		}
		burst, later := admit(0), 0
		for at := migrationBurst; at <= time.Second; at += migrationBurst {
			later += admit(at)
		}
		if burst > c.perSecond/20+1 || later != c.perSecond {
			t.Errorf("%s: %d at once and %d in the next second, want %d a second", name, burst, later, c.perSecond)
		}
	}
}

func TestCopiesOfAudioAreBookedOnlyInRoomThatNewcomersCouldHave(t *testing.T) {
	var l ledger
	l.settle(overload.Spare{Newcomers: overload.Rate{Bits: 100e3, Packets: 100}, Movers: overload.Rate{Bits: 1e9, Packets: 1e6}, Learnt: overload.Rate{Bits: 1e9, Packets: 1e6}})
	extra := overload.Rate{Bits: 70e3}
	if first, second := l.bookExtra(extra), l.bookExtra(extra); !first || second || l.booked != extra {
		t.Errorf("it booked the first: %v, the second: %v, and has %+v", first, second, l.booked)
	}
}
