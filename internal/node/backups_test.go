package node

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/sim/virtual"
	"spillway.example/spillway/lab/link"
)

// connectInTwoNodes starts two edges, of which one is also the origin, and opens a session at the first. Nobody can arbitrate between them.
func connectInTwoNodes(t *testing.T, origin int) (*migratingFleet, *dial.Conn) {
	f, names := &migratingFleet{cluster: newCluster(t), edges: make([]*Node, 2)}, []string{"near-1", "near-2"}
	f.origin = f.add(names[origin], "origin,edge")
	f.edges[origin], f.edges[1-origin] = f.origin, f.add(names[1-origin], "edge")
	f.publish(f.origin, "game", 32*link.Kbit)
	time.Sleep(3 * time.Second)
	conn := f.open(f.token(token.Watch, "cup"), dial.Options{})
	f.eventually("the session is in a pact", func() bool { return !f.edges[1].backups.Idle() })
	time.Sleep(time.Second)
	return f, conn
}

func TestOneOfTwoNodesHandsItsSessionsToTheOther(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		f, _ := connectInTwoNodes(t, 1)
		if f.edges[0].backups.Stats().Covered != 0 {
			t.Error("the session counts as covered, although a crash would end it")
		}
		f.drain(0)
	})
}

func TestOneOfTwoNodesKeepsItsSessionsWhenTheOtherStops(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		f, conn := connectInTwoNodes(t, 0)
		f.edges[1].Close()
		if time.Sleep(6 * time.Second); conn.Err() != nil || f.edges[0].edge.Stats().Viewers != 1 || !f.edges[0].backups.Idle() {
			t.Errorf("the session has not been freed of its lease: %v", conn.Err())
		}
	})
}
