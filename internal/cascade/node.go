// Package cascade carries publications from origins, through relays, to edges.
package cascade

import (
	"errors"
	"net/netip"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/mono"
)

// Node is one role's place in the tree. Its methods may be called from any goroutine.
type Node struct{}

// Start opens the node's socket and begins to dial its parents.
func Start(Config) (*Node, error) { return nil, errors.ErrUnsupported }

// Addr returns the address that children dial.
func (n *Node) Addr() netip.AddrPort { return netip.AddrPort{} }

// Ready reports whether the node can do its job.
func (n *Node) Ready() bool { return false }

// FedAt returns the last moment at which the node reached an origin and was caught up.
func (n *Node) FedAt() mono.Time { return 0 }

// WantKeyframe asks for a keyframe. The want lasts until one arrives, or for 5 s.
func (n *Node) WantKeyframe(media.StreamID, media.Track) {}

// Edges returns a fresh sample, emptiest first, full and closed edges last. Empty means no sample.
func (n *Node) Edges() []EdgeLoad { return nil }

// Stats returns a snapshot.
func (n *Node) Stats() Stats { return Stats{} }

// Close stops the node.
func (n *Node) Close() error { return nil }

// Publish reserves a publication. Errors are *signal.Refusal. End must be called.
func (n *Node) Publish(media.StreamID) (*Publication, error) { return nil, errors.ErrUnsupported }

// Publication is one sender's session at its origin.
type Publication struct{}

// Start fixes the epoch and returns where the timeline begins.
func (p *Publication) Start() media.Position { return 0 }

// Send passes a frame down the tree.
func (p *Publication) Send(*media.Frame) {}

// Wanted has bit 1<<track set for each layer whose keyframe is wanted.
func (p *Publication) Wanted() uint8 { return 0 }

// Superseded reports that the sender must publish again.
func (p *Publication) Superseded() bool { return false }

// End withdraws the publication.
func (p *Publication) End() {}
