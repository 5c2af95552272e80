package tree

import (
	"cmp"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/media"
)

// A node that lacks a stream cannot tell whether all do, as when its origin has died or has a bad uplink. Only if
// they do not have its viewers anything to gain by moving. So nodes say which streams reach viewers through them, and
// parents pass the best such word down. An edge gives up only the viewers of a stream that it lacks,
// and only for an edge that gets more streams, so one always stays.

// servedLife is how old such word may be. It takes the same ways as a load.
const servedLife = loadLife

// lackedAfter is how far behind a stream must be to be worth a mention. An edge acts only later.
const lackedAfter = missedAfter / 2

// served is the best word that a stream reaches viewers somewhere.
type served struct {
	origin  string
	at      mono.Time // when that node last had all of it
	streams int       // how many it gets
}

func (s *served) stands(now mono.Time) bool { return s.at != 0 && now.Sub(s.at) < servedLife }

// takeServed merges what was said at the given time.
func (n *Node) takeServed(sentAt mono.Time, list []wire.Served) {
	for _, item := range list {
		best := &n.memory.of(item.Stream).served
		said := served{origin: item.Origin, at: sentAt.Add(-item.Age), streams: item.Streams}
		lead := said.at.Sub(best.at)
		if lead > trailLimit || said.streams == best.streams && lead > 0 || said.streams > best.streams && lead > -trailLimit {
			*best = said
		}
	}
}

// gets reports whether the feed's chunks arrive, or would if its sender had any.
func (f *feed) gets(now mono.Time) bool {
	return f.endedAt == 0 && !f.hunger.starved && now.Sub(f.record.gotAt) < readyWithin
}

func (n *Node) streamsGot(now mono.Time) (streams int) {
	for _, f := range n.feeds {
		streams += count(f.gets(now))
	}
	return streams
}

// serves returns how many streams reach viewers through the node, or zero if it is no place for them to go.
func (n *Node) serves(now mono.Time) int {
	streams := n.streamsGot(now)
	open := n.Tier == Edge && !n.load.Closed || slices.ContainsFunc(n.children, func(c *child) bool {
		return c.fed() && c.inTouch(now) && c.streams >= streams
	})
	return streams * count(open && n.Ready(now))
}

// servedHere lists the streams that the node gets, and that this parent does not. One from
// the node's own process is left out: that it arrives says nothing of its origin's uplink.
func (n *Node) servedHere(now mono.Time, l *parentLink, streams int) (list []wire.Served) {
	for _, f := range n.feeds {
		r, held := f.record, l.offers[f.id]
		known := held != nil && l.relay && f.vouchedAt.Sub(held.vouchedAt) < trailLimit
		level := f.position-f.released < media.Ticks(readyWithin) // it may have all of what a parent has that is itself far behind
		if origin := r.taken.epoch.Origin; streams > 0 && f.gets(now) && level && origin != n.Name && !known {
			list = append(list, wire.Served{Stream: r.stream, Origin: origin, Age: now.Sub(r.gotAt), Streams: streams})
		}
	}
	return list
}

// servedElsewhere lists what the node has heard: for its children all of it, and for its parents only of the streams
// that it lacks itself. Some edge may hear of those by no other way than through such a parent.
func (n *Node) servedElsewhere(now mono.Time, lackedOnly bool) (list []wire.Served) {
	for _, r := range n.memory.records {
		if s := &r.served; s.stands(now) && (!lackedOnly || s.at.Sub(r.gotAt) > lackedAfter) {
			list = append(list, wire.Served{Stream: r.stream, Origin: s.origin, Age: now.Sub(s.at), Streams: s.streams})
		}
	}
	return list
}

// matchesOthers reports whether another node is known to serve viewers, and none to get more streams than this one.
func (n *Node) matchesOthers(now mono.Time) bool {
	most := 0
	for _, r := range n.memory.records {
		most = max(most, r.served.streams*count(r.served.stands(now)))
	}
	return most > 0 && n.streamsGot(now) >= most
}

// behindOn returns how much longer the node has gone without a stream than one that gets more streams.
func (r *record) behindOn(now mono.Time, streams int) time.Duration {
	if !r.served.stands(now) || r.served.streams <= r.othersGot(now, streams) {
		return 0
	}
	return max(r.served.at.Sub(r.gotAt), 0)
}

// othersGot returns how many of the streams that the node gets are not this one.
func (r *record) othersGot(now mono.Time, streams int) int {
	return streams - count(r.feed != nil && r.feed.gets(now))
}

// behindOthers returns how far the node as a whole is behind. An edge is only if it has nothing else
// to serve. A relay answers only for what it is offered: its children fetch the rest themselves.
func (n *Node) behindOthers(now mono.Time) (longest time.Duration) {
	streams := n.streamsGot(now)
	for _, r := range n.memory.records {
		offered := r.feed != nil && now.Sub(r.feed.hunger.offeredAt) < beatInterval && now.Sub(r.feed.vouchedAt) < missedAfter
		if n.Tier == Edge && r.othersGot(now, streams) == 0 || n.Tier != Edge && offered {
			longest = max(longest, r.behindOn(now, streams))
		}
	}
	return longest
}

// reviewLacks moves each stream's fedAt up. One that the node has only just heard of gets time to arrive.
func (n *Node) reviewLacks(now mono.Time) {
	streams := n.streamsGot(now)
	for _, r := range n.memory.records {
		r.fedAt = max(cmp.Or(r.fedAt, now), now.Add(-r.behindOn(now, streams)))
	}
}

// Lacks returns the streams that viewers would get elsewhere and do not get here, and since when.
func (n *Node) Lacks(now mono.Time) (lacks map[media.StreamID]mono.Time) {
	for _, r := range n.memory.records {
		if r.fedAt != 0 && now.Sub(r.fedAt) > lackedAfter {
			if lacks == nil {
				lacks = map[media.StreamID]mono.Time{}
			}
			lacks[r.stream] = r.fedAt
		}
	}
	return lacks
}
