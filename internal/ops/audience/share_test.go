package audience

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
)

// Two processes of one name run side by side and restart. Each reading reaches one collector, and the collectors merge at random.
// The total must be exact within the bound on lives. Beyond it, or through a collector that keeps no Parts, it must not be too high.
func TestSharesCountEveryLifeOnce(t *testing.T) {
	for seed := range uint64(600) {
		random := rand.New(rand.NewPCG(seed, 0))
		mostLives, dropsParts := []int64{maxLives, 4 * maxLives, maxLives}[seed%3], seed%3 == 2
		records := []Record{newRecord("cup", 0, 0), newRecord("cup", 0, 0), newRecord("cup", 0, 0)}
		running, lives, sessions := []Counts{{Epoch: 1}, {Epoch: 2}}, int64(2), int64(0)
		for range 300 {
			process, record := &running[random.IntN(2)], &records[random.IntN(3)]
			if random.IntN(5) == 0 && lives < mostLives {
				lives++
				*process = Counts{Epoch: lives}
			}
			process.Totals.Sessions++
			sessions++
			before := record.Nodes["edge"].sum().Sessions
			record.take("edge", shareOf(*process))
			if other, known := records[random.IntN(3)].Nodes["edge"]; known && random.IntN(20) == 0 {
				if dropsParts {
					other.Parts, other.Folded = nil, Totals{}
				}
				record.take("edge", other)
			}
			if share := record.Nodes["edge"]; share.sum().Sessions < before || len(share.Parts) >= maxLives {
				t.Fatalf("seed %d: %d sessions have become %+v", seed, before, share)
			}
		}
		records[0].merge(records[1])
		records[0].merge(records[2])
		if got := records[0].Nodes["edge"].sum().Sessions; got > sessions || got < sessions && seed%3 == 0 {
			t.Fatalf("seed %d: %d sessions are counted as %d", seed, sessions, got)
		}
	}
}

func TestRestingBroadcastsAreBoundedAndTheWatchedOneStays(t *testing.T) {
	var register Register
	now := mono.Start
	register.entry("cup", MaxBroadcasts).Totals.WatchTime = time.Minute
	register.Refuse(now, "cup", signal.Full)
	for wave := range 5 {
		for i := range maxRefusedBroadcasts {
			register.Refuse(now, fmt.Sprint("name-", wave, "-", i), signal.Full)
		}
		now = now.Add(RestAfter + time.Second)
		register.Counts(now)
	}
	if records := register.Records(now, kickOff); len(records) != MaxBroadcasts || !slices.ContainsFunc(records, func(r Record) bool { return r.Broadcast == "cup" }) {
		t.Errorf("%d broadcasts rest, or the watched one is gone", len(records))
	}
	if register.Refuse(now, "cup", signal.Full); register.Counts(now)[0].Totals.Refusals[signal.Full] != 2 {
		t.Errorf("after its rest, the broadcast has %+v", register.Counts(now))
	}
	now = now.Add(idleRecordLife + time.Second)
	if register.Counts(now); len(register.Records(now, kickOff)) > 0 {
		t.Error("they are never forgotten")
	}
}
