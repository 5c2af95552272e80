package tree

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/ops/status"
)

// Stats is a snapshot of a node, for operators.
type Stats struct {
	Parents  []LinkStats
	Children []LinkStats
	Streams  []StreamStats
	Counters
}

// Counters only ever rise.
type Counters struct {
	ChunksReceived   uint64 // new chunks from parents
	ChunksSent       uint64 // first sends to children
	RepairsAsked     uint64 // chunks asked of parents, seeding included
	RepairsSent      uint64 // chunks sent because a child asked
	KeyframeRequests uint64 // requests received from children or viewers, before merging
	Skips            uint64 // times that chunks were given up
	Switches         uint64 // changes of the feeding relay
	Refusals         uint64 // children turned away
	Malformed        uint64 // authentic messages that could not be read
}

// LinkStats describes a link by the node at its other end.
type LinkStats struct {
	Name    string
	State   status.LinkState
	RTT     time.Duration // measured by the child
	Repairs uint64        // chunks asked for on this link
}

// StreamStats describes the publication that a node carries for a stream.
type StreamStats struct {
	ID          media.StreamID
	CachedBytes int    // kept for children
	Requests    uint64 // keyframe requests received from children, before merging
}

// Stats returns a snapshot of the node.
func (n *Node) Stats(now mono.Time) Stats {
	stats := Stats{Counters: n.counters, Streams: n.Streams()}
	for _, p := range n.linked {
		l := p.link
		state := linkState(l.answeredAt != 0, l.alive(now), l.active && !l.full)
		stats.Parents = append(stats.Parents, LinkStats{p.Name, state, l.rtt, l.repairs})
	}
	for _, c := range n.children {
		state := linkState(c.greeted, now.Sub(c.heardAt) < unheardLimit, c.fed() && !c.drained)
		stats.Children = append(stats.Children, LinkStats{c.name, state, c.rtt, c.repairs})
	}
	return stats
}

// Streams lists the live publications that the node carries, and the streams that an edge keeps for a waiting sender.
func (n *Node) Streams() []StreamStats {
	var streams []StreamStats
	for _, f := range n.feeds {
		if f.endedAt == 0 {
			streams = append(streams, StreamStats{ID: f.record.stream, CachedBytes: f.log.size(), Requests: f.requests})
		}
	}
	for _, r := range n.memory.records {
		if r.endedAt != 0 {
			streams = append(streams, StreamStats{ID: r.stream})
		}
	}
	return streams
}

func linkState(opened, alive, active bool) status.LinkState {
	switch {
	case !opened:
		return status.Dialling
	case !alive:
		return status.Silent
	case active:
		return status.Active
	}
	return status.Standby
}
