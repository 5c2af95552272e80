package cascade

import (
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/election"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
)

// maxOrdersAge is far less than any of the election's times, which allow for round trips.
const maxOrdersAge = 20 * time.Millisecond

// Publication is one sender's session at its origin. Its methods may be called from any goroutine.
// Only Approach waits for the tree's turn. A shard that did so would leave hundreds of senders unread.
type Publication struct {
	node   *Node
	stream media.StreamID
	inner  *election.Sender
	number int64 // the sender's

	keyframes atomic.Int64                     // how many have been delivered
	question  atomic.Pointer[election.Sending] // of a Poll that waits for the turn
	answer    atomic.Pointer[orders]           // to the last such
	passedOn  int64                            // the keyframes that the tree has had; it belongs to the turn
	latest    orders                           // it belongs to the caller of Poll
}

// orders are what the election said at one moment.
type orders struct {
	election.Orders
	at        mono.Time
	keyframes int64 // those that it had been given
}

// TakesSenders reports whether the origin is ready, or may be the last node alive.
func (n *Node) TakesSenders() (takes bool) {
	n.locked(func(now mono.Time) { takes = n.origin != nil && n.origin.TakesSenders(now) })
	return takes
}

// Publish reserves a publication, which changes nothing until it starts, and must be ended.
// The error is a *signal.Refusal: the origin has its limit of senders, is cut off from the fleet, or has a sender on air that this one may not displace.
func (n *Node) Publish(stream media.StreamID, rank signal.Rank) (*Publication, error) {
	return n.Resume(stream, rank, signal.Past{})
}

// Resume is Publish for a sender that may have had a session before.
func (n *Node) Resume(stream media.StreamID, rank signal.Rank, past signal.Past) (*Publication, error) {
	if n.origin == nil {
		return nil, signal.Refuse(signal.Unavailable, "this node is not an origin")
	}
	p := &Publication{node: n, stream: stream}
	var err error
	n.locked(func(now mono.Time) {
		if p.inner, err = n.origin.Publish(now, n.config.WallClock(), stream, rank, past); err == nil {
			p.number = p.inner.Number()
		}
	})
	if err != nil {
		return nil, err
	}
	return p, nil
}

// Name gives the session's name, by which the sender's later sessions will refer to its first. It returns the sender's number.
func (p *Publication) Name(session string) (number int64) {
	p.node.handOver(func(mono.Time, time.Time) { p.inner.Name(session) })
	return p.number
}

// Approach reports whether the sender's handshake must wait, as election.Sender.Approach does.
func (p *Publication) Approach() (waits bool) {
	p.node.locked(func(now mono.Time) { waits = p.inner.Approach(now) })
	p.node.socket.Wake()
	return waits
}

// Deliver takes the sender's next frame, as election.Sender.Deliver does. The frame is the publication's from then on.
func (p *Publication) Deliver(frame *media.Frame, captured mono.Time) {
	if frame.Key && frame.Track != media.Audio {
		p.keyframes.Add(1)
	}
	keyframes := p.keyframes.Load()
	p.node.handOver(func(now mono.Time, wall time.Time) {
		p.inner.Deliver(now, wall, frame, captured)
		p.passedOn = keyframes
	})
}

// errand is a sender's call into the tree.
type errand func(now mono.Time, wall time.Time)

// handOver runs an errand if the turn is free, and otherwise leaves it to whoever has the turn. Errands keep their order.
func (n *Node) handOver(e errand) {
	n.errands.Put(e)
	if n.turn.TryLock() {
		n.endTurn()
	}
}

// runErrands runs the waiting errands, and gives their frames' chunks to the outbox. The caller has the turn.
func (n *Node) runErrands() (took time.Duration) {
	waiting := n.errands.Take()
	if len(waiting) == 0 {
		return 0
	}
	now, wall := mono.Now(), n.config.WallClock()
	for _, e := range waiting {
		e(now, wall)
	}
	if !n.origin.Push() {
		n.socket.Wake()
	}
	n.links.outbox.Flush(now)
	return mono.Now().Sub(now)
}

// Poll says what the origin must do about the sender. Call it every few milliseconds, from one goroutine at a time.
// While another has the turn, it repeats the latest orders, less what may no longer hold.
func (p *Publication) Poll(sending election.Sending) election.Orders {
	n := p.node
	if !n.turn.TryLock() {
		return p.pollLater(sending)
	}
	defer n.endTurn()
	n.load.tree.Add(int64(n.runErrands()))
	if p.latest = p.poll(mono.Now(), n.config.WallClock(), sending); n.origin.HasNews() {
		n.socket.Wake()
	}
	return p.latest.Orders
}

// poll asks the election. The caller has the turn.
func (p *Publication) poll(now mono.Time, wall time.Time, sending election.Sending) orders {
	given := p.inner.Poll(now, wall, sending)
	given.MostWatched = p.node.origin.MostWatched(p.stream)
	return orders{given, now, p.passedOn}
}

// pollLater leaves the question to whoever has the turn, and makes do with the last answer.
func (p *Publication) pollLater(sending election.Sending) election.Orders {
	if p.question.Swap(&sending) == nil {
		p.node.handOver(func(now mono.Time, wall time.Time) { p.answer.Store(new(p.poll(now, wall, *p.question.Swap(nil)))) })
	}
	if answer := p.answer.Swap(nil); answer != nil && answer.at >= p.latest.at {
		p.latest = *answer
	}
	given := p.latest.Orders
	if p.latest.keyframes != p.keyframes.Load() {
		given.Wanted = 0 // a keyframe may have met that want
	}
	if mono.Now().Sub(p.latest.at) >= maxOrdersAge {
		given.MayAsk, given.Wanted = false, 0
	}
	return given
}

// Paused returns the longest that the process has stood still since the publication was reserved.
func (p *Publication) Paused() time.Duration { return p.inner.Paused(mono.Now()) }

// End withdraws the publication.
func (p *Publication) End() {
	p.node.handOver(func(now mono.Time, _ time.Time) { p.inner.End(now) })
	p.node.socket.Wake()
}
