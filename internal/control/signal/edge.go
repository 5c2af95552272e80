package signal

import "spillway.example/spillway/internal/base/mono"

// Edge is what a node has last heard of an edge.
type Edge struct {
	Name, Zone string
	Load
	At            mono.Time // when the edge measured that load, on this node's clock
	ProcessorBusy float64   // the share that its viewers want; known only of the node's own edge
}
