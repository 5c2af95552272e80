// Package shaper limits what leaves some ports with the kernel's own traffic control, as an edge's network link would.
// It works in a network namespace that Isolated made, and so touches nothing else on the machine.
//
// The shapers sit on the stand-in card. On loopback a queue hands its packets to whichever core runs it, which reorders them.
package shaper

import (
	"net/netip"
	"time"

	"spillway.example/spillway/lab/link"
)

// Network is the device on which links are laid. A server behind it binds Inside, and is reached at Outside.
type Network struct {
	Inside, Outside netip.Addr
	Close           func()
}

// Link is one port's way out: a rate, behind a drop-tail queue.
type Link struct {
	Port  uint16
	Rate  link.Rate     // it counts each packet's Ethernet, IP and UDP or TCP headers
	Queue time.Duration // the longest that a packet may wait
}

// Counters is what a link has done since it was laid.
type Counters struct{ Bytes, Dropped int64 }
