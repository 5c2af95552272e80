package tree

import (
	"time"

	"spillway.example/spillway/internal/media"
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
	ChunksDuplicate  uint64 // chunks that were already here
	ChunksSent       uint64 // first sends to children
	RepairsAsked     uint64 // chunks asked of parents, seeding included
	RepairsSent      uint64 // chunks sent because a child asked
	KeyframeRequests uint64 // wants received from children or viewers, before merging
	Skips            uint64 // times that chunks were given up
	Switches         uint64 // changes of an edge's feeding relay
	Refusals         uint64 // children turned away
	Malformed        uint64 // authentic messages that could not be read
}

// LinkState says what a link is doing.
type LinkState string

// The states of a link.
const (
	Dialling LinkState = "dialling"
	Active   LinkState = "active"
	Standby  LinkState = "standby"
	Silent   LinkState = "silent"
)

// LinkStats describes a link by the node at its other end.
type LinkStats struct {
	Name    string
	Zone    string
	Tier    Tier
	State   LinkState
	RTT     time.Duration // measured by the child
	Repairs uint64        // chunks asked for on this link
}

// StreamStats describes the publication that a node carries for a stream.
type StreamStats struct {
	ID          media.StreamID
	Origin      string
	Epoch       int64
	Chunks      int64         // the number of the last chunk released
	CachedBytes int           // kept for children
	FrameAge    time.Duration // since the origin's newest frame
}
