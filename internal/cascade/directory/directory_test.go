package directory

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/media"
)

func TestACopyThatHasTheLatestChangeIsRightWhateverWasLostOrReordered(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var parent, child Directory
	replica, now := new(Replica), mono.Start
	var acknowledged int64
	var inFlight [][]wire.Change
	compared := 0
	for step := range 20_000 {
		now = now.Add(50 * time.Millisecond)
		if random.IntN(2) == 0 { // the names move on, so that ended streams pile up unless they are tidied away
			parent.Put(wire.Listing{Stream: media.StreamID{Stream: fmt.Sprint(step/4 + random.IntN(100))}, Ended: random.IntN(4) == 0})
		}
		parent.Put(wire.Listing{Stream: media.StreamID{Stream: fmt.Sprint(step/4 - 400)}, Ended: true})
		if step%5000 == 4000 {
			child.Close(now, replica)
			replica, acknowledged, inFlight = new(Replica), 0, nil
		}
		inFlight = slices.AppendSeq(inFlight, slices.Chunk(parent.ChangesAfter(acknowledged), 30))
		inFlight = slices.DeleteFunc(inFlight, func(datagram []wire.Change) bool {
			if random.IntN(2) == 0 {
				child.Apply(replica, datagram)
			}
			return random.IntN(2) == 0
		})
		if random.IntN(3) == 0 {
			acknowledged = replica.Version()
		}
		parent.Tidy(now, acknowledged)
		child.Tidy(now, child.Version())
		if step%20 == 0 && replica.Version() == parent.Version() && len(child.closed) == 0 {
			compared++
			if child.Len() != parent.Len() || slices.ContainsFunc(parent.All(), func(l wire.Listing) bool { return !child.Lists(l.Stream) }) {
				t.Fatalf("step %d: the child's %d streams are not the parent's %d", step, child.Len(), parent.Len())
			}
		}
	}
	if kept := max(len(parent.entries), len(child.entries)); compared < 100 || kept > 3*parent.Len() {
		t.Errorf("the copy was complete %d times; %d entries are kept for %d streams", compared, kept, parent.Len())
	}
}
