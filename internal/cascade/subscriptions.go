package cascade

import (
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/directory"
	"spillway.example/spillway/internal/cascade/tree"
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/media"
)

const (
	// watchedInterval is how often an edge lists the streams that its viewers need, and counts their audiences.
	// A surge goes on filling its first homes until doors have heard those counts.
	watchedInterval = 200 * time.Millisecond
	// Fetch looks every fetchPoll whether the streams have come, for up to fetchWait. That leaves a front door time to try another edge.
	fetchPoll, fetchWait = 10 * time.Millisecond, time.Second
)

// liveList is a copy of an edge's directory.
type liveList struct {
	version  int64
	listings []wire.Listing
}

// copyDirectory returns a copy of d, which is last if nothing has changed since that was made.
func copyDirectory(d *directory.Directory, last *liveList) *liveList {
	if last != nil && last.version == d.Version() {
		return last
	}
	return &liveList{d.Version(), d.All()}
}

// Directory returns every live stream that an edge knows of. The slice is shared and must not be changed.
func (n *Node) Directory() []wire.Listing {
	if live := n.current().live; live != nil {
		return live.listings
	}
	return nil
}

// Listed is Directory in a fleet with so many streams that an edge carries only those that it has subscribed to. In any other fleet it returns nil.
func (n *Node) Listed() []wire.Listing {
	if !n.current().selective {
		return nil
	}
	return n.Directory()
}

// ServedElsewhere reports whether another node has a stream that the edge has tried to fetch.
func (n *Node) ServedElsewhere(stream media.StreamID) (served bool) {
	n.locked(func(now mono.Time) { served = n.edge.ServedElsewhere(now, stream) })
	return served
}

// Fetch subscribes an edge to the streams that a viewer asks for. It waits until those that are live and were not
// carried have arrived, and startable holds for them. It returns at once for streams that the edge has had for a while.
func (n *Node) Fetch(streams []media.StreamID, startable func(media.StreamID) bool) {
	subscribed := n.current().subscribed
	awaited := slices.DeleteFunc(slices.Clone(streams), func(stream media.StreamID) bool { return subscribed[stream] })
	for deadline := mono.Now().Add(fetchWait); len(awaited) > 0; time.Sleep(fetchPoll) {
		n.locked(func(now mono.Time) {
			awaited = slices.DeleteFunc(awaited, func(stream media.StreamID) bool {
				stage := n.edge.Subscribe(now, stream)
				return stage == tree.Settled || stage == tree.Fetched && startable(stream) || now >= deadline
			})
		})
		if len(awaited) == 0 {
			return
		}
		n.socket.Wake()
	}
}

// Subscribe is Fetch for one stream, without the wait. It never blocks.
func (n *Node) Subscribe(stream media.StreamID) {
	n.inbox.post(func(now mono.Time) { n.edge.Subscribe(now, stream) })
}
