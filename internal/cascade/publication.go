package cascade

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/election"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
)

// Publication is one sender's session at its origin. Its methods may be called from any goroutine.
type Publication struct {
	node  *Node
	inner *election.Sender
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
	p := &Publication{node: n}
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
func (p *Publication) Deliver(frame *media.Frame, captured mono.Time) {
	n := p.node
	var pushed bool
	n.locked(func(now mono.Time) {
		p.inner.Deliver(now, n.config.WallClock(), frame, captured)
		pushed = n.origin.Push()
		n.links.outbox.Flush(now)
	})
	if !pushed {
		n.socket.Wake()
	}
}

// Poll says what the origin must do about the sender. Call it every few milliseconds.
func (p *Publication) Poll(sending election.Sending) (orders election.Orders) {
	var news bool
	p.node.locked(func(now mono.Time) {
		orders, news = p.inner.Poll(now, p.node.config.WallClock(), sending), p.node.origin.HasNews()
	})
	if news {
		p.node.socket.Wake()
	}
	return orders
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
