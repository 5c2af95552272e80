package node

import (
	"cmp"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/pressure"
	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/edge/overload"
)

// mediaIsLate reports whether joins should make way.
func (n *Node) mediaIsLate() bool {
	return n.endpoint != nil && pressure.Of(n.endpoint.Lag()) >= pressure.Backlogged
}

// JoinsWait reports whether joins have lately had to wait for the processor.
func (n *Node) JoinsWait() bool { return n.joins.Backlogged(mono.Now()) }

// makeWay has media leave room for the bytes of requests and calls. On a stated path they come first.
// On a learnt path they get only what media can spare, since they may take another.
func (n *Node) makeWay(bytes int) {
	if n.edge != nil {
		n.edge.CountRequest(bytes)
	}
	if n.endpoint != nil && n.plan.statesPath() {
		n.endpoint.MakeWay(bytes)
	}
}

// yieldToGoodbye has media on a learnt path wait for a connection to close. A crowd closes all of its own at once,
// which is over before the overload controller's next sample.
func (n *Node) yieldToGoodbye() {
	const packets = 2 // one each way
	if n.endpoint != nil && !n.plan.statesPath() && !n.endpoint.Yield(mono.Now(), packets) && n.edge != nil {
		n.edge.NoteOverrun(mono.Now())
	}
}

// edgeSize returns what the node tells the fleet that its edge carries.
func (n *Node) edgeSize() fleet.Size {
	p := n.plan
	return fleet.Size{Seats: n.seatsFor(cmp.Or(p.Shards, n.machine.Host.Cores())), Mbit: p.MaxMbit, Packets: p.MaxPackets}
}

// watchRoom tells an edge of the room on others, and of the room to keep for them, until the node closes.
func (n *Node) watchRoom() error {
	if n.edge == nil {
		return nil
	}
	stop := make(chan struct{})
	n.onClose(func() { close(stop) })
	go func() {
		var view *fleet.View
		for ticks := time.Tick(overload.Interval); ; {
			select {
			case <-stop:
				return
			case <-ticks:
				if latest := n.fleet.View(); latest != view && n.plan.ReserveEdges > 0 {
					view = latest
					n.edge.SetReserve(view.Reserve(n.plan.Zone, n.plan.ReserveEdges))
				}
				n.edge.SetFleet(n.edgesFleet())
				n.edge.SetRoomElsewhere(n.roomElsewhere())
				n.edge.SetMoverRoomElsewhere(n.moverRoomElsewhere())
			}
		}
	}()
	return nil
}

// roomElsewhere returns this edge's share of the room that the other edges of the zone are known to have.
// Each edge that is short counts on that room, and the viewers who found it taken would move for nothing.
func (n *Node) roomElsewhere() int {
	const uncertainPart = 6 // an edge's estimate of its seats swings by about a sixth, so one that is full often shows that much room
	seats, sharers := 0, 1
	for _, edge := range n.lowest().Edges() {
		switch load := edge.Load; {
		case edge.Name == n.plan.Name || edge.Zone != n.plan.Zone:
		case load.Short:
			sharers++
		case load.HasRoom(false) && !load.Doubted:
			seats += max(load.Seats-load.Seats/uncertainPart-load.Viewers, 0)
		}
	}
	return (seats + sharers - 1) / sharers
}

// moverRoomElsewhere returns how many more moved viewers the other edges, of any zone, are known to have room for.
func (n *Node) moverRoomElsewhere() (seats int) {
	for _, edge := range n.lowest().Edges() {
		if load := edge.Load; edge.Name != n.plan.Name && load.HasRoom(true) && !load.Doubted {
			seats += load.Limit(true) - load.Viewers
		}
	}
	return seats
}
