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
				others := n.edgesFleet()
				n.edge.SetFleet(others)
				n.edge.SetRoomElsewhere(others.Totals.In(n.plan.Zone).ShareOfRoom())
				n.edge.SetMoverRoomElsewhere(others.Totals.All().ShareOfMoverRoom())
			}
		}
	}()
	return nil
}
