package field

import (
	"flag"
	"math"
	"testing"
	"time"

	"spillway.example/spillway/internal/launch"
	"spillway.example/spillway/lab/audience"
	"spillway.example/spillway/lab/check"
)

var floodLength = flag.Duration("flood", 15*time.Second, "how long each flood goes on between the two looks at the heap")

func TestFloodsGrowNoMemory(t *testing.T) {
	t.Parallel()
	// An unfinished session keeps its seat until it times out, so the heap is level only after that long.
	const warmUp = 15 * time.Second
	for conduct, rogues := range map[audience.Conduct]int{
		audience.FloodNACKs: 4, audience.FloodPLIs: 10, audience.Garbage: 4, audience.HalfHandshake: 40,
	} {
		t.Run(conduct.String(), func(t *testing.T) {
			s := onOwn(t, launch.Config{Origins: 1, Edges: 1, Seats: 1000})
			s.publish(`layers: [{rate: 60kbit}]`)
			v := s.watch(0)
			v.awaitFirst()
			s.flood(conduct, rogues)
			edge := s.fleet.Node("edge-1")

			time.Sleep(warmUp)
			early := s.leastFootprint(edge)
			time.Sleep(*floodLength)
			late := s.leastFootprint(edge)
			t.Logf("%+v, then %+v", early, late)
			if late.seats <= rogues {
				t.Errorf("only %d seats are taken, so the flood has ended", late.seats)
			}
			if late.heap > early.heap*21/20 {
				t.Error("the heap grew by more than a twentieth")
			}
			v.neverMoved()
		})
	}
}

// flood adds viewers who misbehave until the test ends.
func (s stage) flood(conduct audience.Conduct, rogues int) {
	s.Helper()
	crowd, err := audience.Start(audience.Config{Judge: check.NewAudience(time.Now()), Workers: 1})
	s.must(err)
	s.Cleanup(crowd.Close)
	streams := []check.Want{{Stream: "game"}}
	for id := range rogues {
		_, err := crowd.Add(audience.Spec{
			Profile: check.Profile{ID: id, Streams: streams}, Conduct: conduct,
			URL: audience.Endpoint(s.door, s.broadcast, streams, ""), Token: s.fleet.ViewToken,
		})
		s.must(err)
		time.Sleep(50 * time.Millisecond) // so that their retries do not come in waves
	}
}

// leastFootprint looks several times, to leave out whatever was passing through.
func (s stage) leastFootprint(edge *launch.Node) footprint {
	least := footprint{heap: math.MaxInt}
	for range 4 {
		if now := s.footprint(edge); now.heap < least.heap {
			least = now
		}
		time.Sleep(500 * time.Millisecond)
	}
	return least
}
