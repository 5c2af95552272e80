package tree

import (
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/wire"
)

const (
	// childTimeout is the silence after which a child is dropped. It will have dialled afresh by then.
	childTimeout = linkTimeout + unheardLimit
	// repairRate bounds the chunks a second that all children together get on request, at about
	// half a core. A crowd of cold children then waits its turn, and the live stream does not.
	repairRate  = 250_000
	repairBurst = 16 * time.Millisecond
	// leastRepairBurst chunks may go at once at any rate: what a keyframe loses to a short queue.
	leastRepairBurst = 8 * askBurst
)

// child is a parent's side of one link.
type child struct {
	link       LinkID
	greeted    bool // its Hello has been accepted
	name       string
	zone       string
	tier       Tier
	own        bool // it is in this process
	trunk      bool
	active     bool // it asks to be fed
	full       bool // there is no room for it
	drained    bool // it counts as gone
	deaf       bool // it no longer hears us
	streams    int  // how many reach viewers through it
	rtt        time.Duration
	clock      mono.Time // its own, in its latest report
	heardAt    mono.Time // when that came
	unfedAt    mono.Time // until it is greeted: when it connected, or last said that it is unfed
	unseatedAt mono.Time // when it was last not fed
	beatDue    bool
	repairs    uint64
	flow

	request   *wire.Request // its latest
	requestAt mono.Time
}

// repeats reports whether a request is only a copy of the last, and notes it if not.
func (c *child) repeats(now mono.Time, request *wire.Request) bool {
	if now.Sub(c.requestAt) < reorderWait && request.Publication == c.request.Publication && slices.Equal(request.Ranges, c.request.Ranges) {
		return true
	}
	c.request, c.requestAt = request, now
	return false
}

// fed reports whether the child is sent new chunks.
func (c *child) fed() bool { return c.active && !c.full }

// inTouch reports whether the child and its parent hear each other.
func (c *child) inTouch(now mono.Time) bool {
	return c.greeted && !c.deaf && !c.drained && now.Sub(c.heardAt) < silence
}

// downstream is the part of a node that faces its children.
type downstream struct {
	children    []*child // in order of precedence
	childByLink map[LinkID]*child
	waiting     strayQueue
	announceDue bool      // a publication began or ended
	repairedTo  mono.Time // the repairs sent so far use up the rate until then
}

func (n *Node) accept(now mono.Time, link LinkID) {
	c := &child{link: link, heardAt: now, unfedAt: now, flow: flow{leastRTT: maxRTT}}
	n.children, n.childByLink[link] = append(n.children, c), c
}

func (n *Node) dismiss(c *child, refusal string) {
	n.send(c.link, &wire.Goodbye{Refusal: refusal})
	n.Network.Close(c.link)
	n.children = without(n.children, c)
	delete(n.childByLink, c.link)
}

func (n *Node) fromChild(now mono.Time, c *child, message wire.Message) {
	switch message := message.(type) {
	case *wire.Hello:
		n.takeHello(now, c, message)
	case *wire.Report:
		if c.greeted {
			n.takeReport(now, c, message)
		}
	case *wire.Request:
		n.takeRequest(now, c, message)
	case *wire.Goodbye:
		n.seeOff(now, c)
		n.dismiss(c, "")
	default:
		n.counters.Malformed++
	}
}

func (n *Node) takeReport(now mono.Time, c *child, report *wire.Report) {
	if report.Clock < c.clock {
		return
	}
	if report.Drained {
		n.seeOff(now, c)
	}
	turned := report.Active != c.active
	c.beatDue = c.beatDue || turned && report.Active
	c.clock, c.heardAt, c.rtt, c.active, c.deaf = report.Clock, now, report.RTT, report.Active, report.Deaf
	c.trunk, c.streams, c.drained = report.Trunk, report.Streams, report.Drained
	c.sample(report)
	if turned {
		n.seat(c)
	}
	sentAt := now.Add(-c.rtt / 2)
	for i := range report.Heard {
		n.memory.of(report.Heard[i].Stream).hear(now, sentAt, &report.Heard[i])
	}
	n.takeOnAir(now, sentAt, report)
	n.takeServed(sentAt, report.Served)
	for _, request := range report.KeyframeRequests {
		n.counters.KeyframeRequests++
		if f := n.feedByID[request.Publication]; f != nil {
			f.requests++
			n.mergeKeyframeRequest(now, f, request.Layer, request.From, passedRequestLife)
		}
	}
	n.loads.merge(sentAt, report.Loads, true, n.Random)
}

// takeRequest answers from the cache. A request never goes further up:
// what is not here yet is being fetched anyway, and will be pushed.
func (n *Node) takeRequest(now mono.Time, c *child, request *wire.Request) {
	f := n.feedByID[request.Publication]
	if f == nil || !c.greeted || c.full || c.repeats(now, request) {
		return
	}
	cost, burst, credit := n.repairTerms(now, c)
	n.repairedTo = max(n.repairedTo, now.Add(-burst))
	for _, r := range request.Ranges {
		for _, entry := range f.log.between(r.From, r.To) {
			if n.repairedTo >= now.Add(credit) {
				return
			}
			n.repairedTo = n.repairedTo.Add(cost)
			n.counters.RepairsSent++
			c.repairs++
			c.sent++
			n.Network.Send(c.link, entry.chunk.Encoded())
		}
	}
}

// push sends the newly released chunks, child by child, so that each gets them in few sends.
// A queue that overflows drops the end of a burst, which is for the children that matter least.
func (n *Node) push() {
	if n.Tier == Edge {
		return
	}
	for _, f := range n.feeds {
		fresh := f.log.between(f.pushed, f.next)
		if f.pushed = f.next; len(fresh) == 0 {
			continue
		}
		n.uplink.pushed += len(fresh)
		for _, c := range n.children {
			if !c.fed() {
				continue
			}
			for _, entry := range fresh {
				n.Network.Send(c.link, entry.chunk.Encoded())
			}
			c.sent += int64(len(fresh))
			n.counters.ChunksSent += uint64(len(fresh))
		}
	}
}

// sendBeats serves the children whose turn it is, and drops those that have fallen silent.
func (n *Node) sendBeats(now mono.Time, beat, round bool) {
	var message *wire.Beat
	var served []wire.Served
	for _, c := range slices.Backward(n.children) {
		if now.Sub(c.heardAt) > childTimeout {
			n.dismiss(c, "")
			continue
		}
		if due := round || beat && c.active || c.beatDue || n.announceDue; !due || !c.greeted {
			continue
		}
		if message == nil {
			message, served = n.beat(now), n.servedElsewhere(now, false)
		}
		message.Echo, message.Held, message.Loads, message.Served = c.clock, now.Sub(c.heardAt), nil, nil
		message.Full, message.Sent = c.full, c.sent
		if c.active && round || c.beatDue {
			message.Loads = n.loads.sampleFor(now, c.zone)
		}
		// From the first beat on, or an edge would count as fed by an idle origin until it heard this.
		if !c.active || round || c.beatDue {
			message.Served = served
		}
		c.beatDue = false
		n.send(c.link, message)
	}
	n.announceDue = false
}

// beat returns the part of a beat that is the same for every child.
func (n *Node) beat(now mono.Time) *wire.Beat {
	beat := &wire.Beat{FedAge: now.Sub(n.fedAt), Complete: n.complete(now), Publications: len(n.feeds), Claims: n.claims(now), Reached: n.reached(now)}
	for _, f := range n.feeds {
		beat.Offers = append(beat.Offers, f.offer(now))
	}
	return beat
}
