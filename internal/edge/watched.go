package edge

import (
	"maps"
	"slices"
	"sync"

	"spillway.example/spillway/internal/control/affinity"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/rtc/transport"
)

// Watched lists the streams that the edge needs: those of its viewers, and of the sessions that it backs up. It also lists its larger audiences.
func (e *Edge) Watched() (streams []media.StreamID, audiences []affinity.Audience) {
	viewers := map[media.StreamID]int{}
	e.roster.each(func(v *viewer) {
		for _, id := range v.entry.streams {
			viewers[id]++
		}
	})
	capacity := e.capacity()
	for id, count := range viewers {
		streams = append(streams, id)
		if size := affinity.Size(count) * affinity.OneEdge / affinity.Size(capacity); size >= affinity.LeastCounted {
			audiences = append(audiences, affinity.Audience{Stream: id, Size: size})
		}
	}
	e.backedUp.mu.Lock()
	defer e.backedUp.mu.Unlock()
	return slices.AppendSeq(streams, maps.Keys(e.backedUp.sessions)), audiences
}

// capacity returns how many viewers the edge holds: its seats, unless it is near a lower limit of its processor or its path.
func (e *Edge) capacity() int {
	room, viewers := e.control.decided().Newcomers, e.roster.len()
	if lasting := room.Limit == signal.Processor || room.Limit == signal.Bitrate || room.Limit == signal.Packets; lasting && viewers >= room.Viewers/2 {
		return max(min(e.seats, room.Viewers), viewers, 1)
	}
	return max(e.seats, 1)
}

// streamCounts counts the sessions that need each stream. Its zero value is empty.
type streamCounts struct {
	mu       sync.Mutex
	sessions map[media.StreamID]int
}

// holdStreams keeps a backed-up session's streams at the edge until release is called, which may be done more than once.
func (e *Edge) holdStreams(broadcast string, streams []string) (release func()) {
	for _, id := range e.backedUp.add(broadcast, streams, 1) {
		if upstream := e.upstream.Load(); upstream != nil {
			(*upstream).Subscribe(id)
		}
	}
	return sync.OnceFunc(func() { e.backedUp.add(broadcast, streams, -1) })
}

// add changes the counts of a session's streams, and returns those that had none.
func (c *streamCounts) add(broadcast string, streams []string, sessions int) (added []media.StreamID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.sessions == nil {
		c.sessions = map[media.StreamID]int{}
	}
	for _, stream := range streams {
		id := media.StreamID{Broadcast: broadcast, Stream: stream}
		if c.sessions[id] == 0 {
			added = append(added, id)
		}
		if c.sessions[id] += sessions; c.sessions[id] == 0 {
			delete(c.sessions, id)
		}
	}
	return added
}

// releasingWatcher lets go of a standby's streams when it closes.
type releasingWatcher struct {
	transport.StandbyWatcher
	release func()
}

func (w releasingWatcher) Closed() {
	w.release()
	w.StandbyWatcher.Closed()
}
