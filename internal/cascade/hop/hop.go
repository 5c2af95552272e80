// Package hop has what the two ends of a link between nodes share: the network, the timing of the protocol and the statistics.
package hop

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/topology"
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/ops/status"
)

// The timing that a parent and its child both rely on.
const (
	// BeatInterval is how often a node runs its timers, and sends a beat to each child that it feeds.
	// It is also how long the loss of the newest chunk can go unnoticed.
	BeatInterval = 50 * time.Millisecond
	// RoundInterval is how often children report, standbys get a beat, and loads move one hop.
	RoundInterval = 2 * BeatInterval
	// LinkTimeout is the silence after which a child dials again, since its parent may have restarted.
	LinkTimeout = time.Second
	// DialTimeout allows for the four round trips of a handshake and a Hello, and for some lost packets.
	DialTimeout = 2500 * time.Millisecond
	// ReportTimeout is how long a parent may go without a report before its beats stop counting,
	// since it would not hear requests either. Four reports in a row may be lost.
	ReportTimeout = 500 * time.Millisecond
	// MaxRTT is the longest round trip that is believed. A longer one means that a node was paused.
	// It leaves some room for jitter above the 600 ms that a link may have.
	MaxRTT = 650 * time.Millisecond
	// FarRTT is the round trip from which a link counts as long.
	FarRTT = 160 * time.Millisecond
	// StandingQueue is the growth of a round trip that counts as a queue on the path.
	StandingQueue = 30 * time.Millisecond
	// ReorderWait is how long a child waits for a missing chunk before it asks for it.
	ReorderWait = 10 * time.Millisecond
	// RequestBurst is the most chunks that a child asks for at once. The answers fit a socket buffer of 208 kB beside live traffic.
	RequestBurst = 48
)

// LinkID names a link. The Network chooses it, and never uses it twice.
type LinkID uint64

// Network carries a node's messages, authenticated but unreliable. Its methods must not call the node.
type Network interface {
	// Dial begins a link to a parent. If that succeeds, the node's Connected is called.
	Dial(topology.Peer) LinkID
	// Send must not keep the message.
	Send(link LinkID, message []byte)
	// Push is Send for messages that never change, and which it may therefore keep. The link must lead to a child.
	Push(link LinkID, messages [][]byte)
	// SetLossy says whether a child's link loses or reorders packets. Otherwise its messages may share datagrams.
	SetLossy(link LinkID, lossy bool)
	// Close forgets a link, after sending what was passed to Send.
	Close(LinkID)
}

// Port is where a node's parts send messages and count them.
type Port struct {
	Network
	Encoder  wire.Encoder
	Counters Counters
	Lateness Lateness
}

// Write encodes a message and sends it, in as many datagrams as it needs.
func (p *Port) Write(link LinkID, message wire.Message) {
	p.Encoder.Encode(message, func(data []byte) { p.Send(link, data) })
}

// ManyStreams is how many streams a link may concern before its messages between rounds are brief: they then hold only what has changed.
const ManyStreams = 20

// Pacer decides when a link's next beat or report goes. One with news goes ahead of its time, but since
// each takes a look at every stream, the link first rests for a time that grows with their number.
type Pacer struct {
	news      bool
	restUntil mono.Time
}

// Due reports whether to send now, given whether it is the regular time and whether there is news.
func (p *Pacer) Due(now mono.Time, regular, news bool) bool {
	p.news = p.news || news
	return regular || p.news && now >= p.restUntil
}

// Sent says that a message about so many streams has gone. Below ManyStreams there is no rest, and at 1,000 it lasts a beat.
func (p *Pacer) Sent(now mono.Time, streams int) {
	p.news, p.restUntil = false, now.Add(time.Duration(streams/ManyStreams)*time.Millisecond)
}

// Counters are a node's totals. They only ever rise.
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

// Stats describes a link by the node at its other end.
type Stats struct {
	Name    string
	State   status.LinkState
	RTT     time.Duration // measured by the child
	Repairs uint64        // chunks asked for on this link
}

// State names the state of a link for operators.
func State(opened, alive, active bool) status.LinkState {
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
