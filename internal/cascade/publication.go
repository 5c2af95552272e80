package cascade

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/election"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
)

// maxOrdersAge is far less than any of the election's times, which allow for round trips.
const maxOrdersAge = 20 * time.Millisecond

// Publication is one sender's session at its origin. Its methods may be called from any goroutine.
type Publication struct {
	node   *Node
	stream media.StreamID
	inner  *election.Sender

	orders    election.Orders // the latest; they belong to the caller of Poll
	orderedAt mono.Time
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
	if n.locked(func(now mono.Time) { p.inner, err = n.origin.Publish(now, n.config.WallClock(), stream, rank, past) }); err != nil {
		return nil, err
	}
	return p, nil
}

// Name gives the session's name, by which the sender's later sessions will refer to its first. It returns the sender's number.
func (p *Publication) Name(session string) (number int64) {
	p.node.locked(func(mono.Time) { number = p.inner.Name(session) })
	return number
}

// Approach reports whether the sender's handshake must wait, as election.Sender.Approach does.
func (p *Publication) Approach() (waits bool) {
	p.node.locked(func(now mono.Time) { waits = p.inner.Approach(now) })
	p.node.socket.Wake()
	return waits
}

// Deliver takes the sender's next frame, as election.Sender.Deliver does. The frame is the publication's from then on.
// It never waits for the turn: whoever has that passes the frame on.
func (p *Publication) Deliver(frame *media.Frame, captured mono.Time) {
	p.node.frames.Put(delivery{p.inner, frame, captured})
	if p.node.turn.TryLock() {
		p.node.endTurn()
	}
}

// delivery is a frame that waits for the turn.
type delivery struct {
	sender   *election.Sender
	frame    *media.Frame
	captured mono.Time
}

// passOnFrames gives the waiting frames to the tree, and their chunks to the outbox. The caller has the turn.
func (n *Node) passOnFrames() {
	waiting := n.frames.Take()
	if len(waiting) == 0 {
		return
	}
	now, wall := mono.Now(), n.config.WallClock()
	for _, d := range waiting {
		d.sender.Deliver(now, wall, d.frame, d.captured)
	}
	if !n.origin.Push() {
		n.socket.Wake()
	}
	n.links.outbox.Flush(now)
	n.load.tree.Add(int64(mono.Now().Sub(now)))
}

// Poll says what the origin must do about the sender. Call it every few milliseconds, from one goroutine at a time.
// Rather than wait for the turn, it repeats orders that are less than maxOrdersAge old.
func (p *Publication) Poll(sending election.Sending) election.Orders {
	n := p.node
	if !n.turn.TryLock() {
		if mono.Now().Sub(p.orderedAt) < maxOrdersAge && p.orders.Wanted == 0 { // a keyframe may just have met that want
			return p.orders
		}
		n.turn.Lock()
	}
	defer n.endTurn()
	n.passOnFrames()
	p.orderedAt = mono.Now()
	if p.orders = p.inner.Poll(p.orderedAt, n.config.WallClock(), sending); n.origin.HasNews() {
		n.socket.Wake()
	}
	p.orders.MostWatched = n.origin.MostWatched(p.stream)
	return p.orders
}

// Paused returns the longest that the process has stood still since the publication was reserved.
func (p *Publication) Paused() (pause time.Duration) {
	p.node.locked(func(now mono.Time) { pause = p.inner.Paused(now) })
	return pause
}

// End withdraws the publication.
func (p *Publication) End() {
	p.node.locked(p.inner.End)
	p.node.socket.Wake()
}
