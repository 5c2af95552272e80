// Package record is what the lab's clients write down during a run: the only
// evidence on which the promises are judged.
//
// Every part of a run (the senders, each shard of the audience, whoever
// injects faults) writes a Record of its own, and Merge joins them.
package record

import (
	"math"
	"slices"
	"time"
)

// Millis is a moment counted from the run's start, or a length of time.
type Millis int32

const (
	// Second is one second.
	Second Millis = 1000
	// Never is later than any run, yet safe to add to.
	Never Millis = math.MaxInt32 / 2
)

// ToMillis converts a duration, rounding down.
func ToMillis(d time.Duration) Millis { return Millis(d.Milliseconds()) }

// Duration converts m to a duration.
func (m Millis) Duration() time.Duration { return time.Duration(m) * time.Millisecond }

// Seconds returns m in seconds.
func (m Millis) Seconds() float64 { return float64(m) / float64(Second) }

func (m Millis) String() string { return m.Duration().String() }

// Span is a stretch of the run.
type Span struct {
	From Millis `json:"from"`
	To   Millis `json:"to"`
}

// Length returns how long s lasts, or zero if it ends before it begins.
func (s Span) Length() Millis { return max(0, s.To-s.From) }

// Contains reports whether t lies in s, ends included.
func (s Span) Contains(t Millis) bool { return s.From <= t && t <= s.To }

// Overlaps reports whether s and o share a moment.
func (s Span) Overlaps(o Span) bool { return s.From <= o.To && o.From <= s.To }

// Within returns the part of s that lies in o. Its length is zero if there is none.
func (s Span) Within(o Span) Span { return Span{max(s.From, o.From), min(s.To, o.To)} }

// Widen returns s starting earlier and ending later.
func (s Span) Widen(before, after Millis) Span { return Span{s.From - before, s.To + after} }

// Record is the evidence of a run, or of one part of it.
type Record struct {
	Start    time.Time `json:"start"`
	Parts    []Part    `json:"parts"`
	Senders  []Sender  `json:"senders,omitempty"`
	Viewers  []Viewer  `json:"viewers,omitempty"`
	Omitted  []Omitted `json:"omitted,omitempty"`
	Tally    Tally     `json:"tally,omitzero"`
	Faults   []Fault   `json:"faults,omitempty"`
	Nodes    []Node    `json:"nodes,omitempty"`
	Machines []Machine `json:"machines,omitempty"`
}

// Part is one lab process's account of its own health.
type Part struct {
	Name    string  `json:"name"`
	Lag     Millis  `json:"lag,omitempty"`     // the longest that it left a packet or a timer waiting
	LagAt   Millis  `json:"lag_at,omitempty"`  // when that was, if it knows
	Dropped int64   `json:"dropped,omitempty"` // packets lost in its own sockets and queues
	Cores   float64 `json:"cores,omitempty"`   // the CPU that it used, on average
	// FastestTrip is the least time from a frame's send stamp to its arrival,
	// less the link's delay. It bounds how far this machine's clock is ahead of
	// the senders'; below zero, the clock is behind by at least that much.
	FastestTrip *time.Duration `json:"fastest_trip,omitempty"`
	// NotesBackups says that its viewers record their sessions' backup edges. Those of 0.6.0 did not.
	NotesBackups bool `json:"notes_backups,omitempty"`
}

// Effect is what a fault means for the promises.
type Effect string

// The effects that a fault can have.
const (
	EdgeDead   Effect = "edge-dead" // killed, paused, cut off either way, or unfed
	EdgeDrain  Effect = "edge-drain"
	EdgeSlow   Effect = "edge-slow" // it excuses nothing
	RelayDead  Effect = "relay-dead"
	OriginDead Effect = "origin-dead"
	CallsCut   Effect = "calls-cut"   // the nodes and all others cannot pass offers to each other
	LinkLoss   Effect = "link-loss"   // on a link between nodes
	ViewerLoss Effect = "viewer-loss" // on the viewers' own links
	BadViewers Effect = "bad-viewers"
	SenderIdle Effect = "sender-idle" // a sender was told to pause or to restart
	Other      Effect = "other"
)

// Fault is something that the lab did to the system. Its span ends when it was undone.
type Fault struct {
	Span
	Name   string   `json:"name"`
	Effect Effect   `json:"effect"`
	Nodes  []string `json:"nodes,omitempty"` // empty if the lab does not know which were hit
	Count  int      `json:"count,omitempty"` // how many nodes were hit
	// Viewers is how many misbehaving viewers it brought.
	Viewers int `json:"viewers,omitempty"`
	// EndsProcess says that the nodes lost their memory, which a pause or a cut leaves them.
	EndsProcess bool `json:"ends_process,omitempty"`
	// Stream is the one whose sender was hit; empty is all.
	Stream string `json:"stream,omitempty"`
	// Group names viewers whose links it narrowed to Rate bit/s.
	Group string `json:"group,omitempty"`
	Rate  int    `json:"rate,omitempty"`
}

// Node is a server process, and what the operating system charged it.
type Node struct {
	Name   string `json:"name"`
	Role   string `json:"role"`
	Zone   string `json:"zone,omitempty"`
	Door   string `json:"door,omitempty"`   // its front door's URL
	Cores  int    `json:"cores,omitempty"`  // that it had to itself
	Shards int    `json:"shards,omitempty"` // if it had no cores to itself, and was given so many shards
	CPU    Series `json:"cpu,omitempty"`    // milliseconds of user and kernel time
	Memory Series `json:"memory,omitempty"` // resident bytes
	Kernel Series `json:"kernel,omitempty"` // the part of CPU that was spent in the kernel
	Queued Series `json:"queued,omitempty"` // milliseconds for which its threads were ready, and waited for a core
	// Crashed says that it ended when no fault had told it to.
	Crashed bool `json:"crashed,omitempty"`
	// LinkDrops counts the packets that the lab's links from its parents lost.
	// Repairs is the node's own count of those that it asked for again, and so no evidence.
	LinkDrops int64 `json:"link_drops,omitempty"`
	Repairs   int64 `json:"repairs,omitempty"`
	// RepairsSoFar is that count as each second began. So its first value is what the node asked for before the run.
	RepairsSoFar Series `json:"repairs_so_far,omitempty"`
	// Carried is what an edge said, now and then, of the streams that it takes. That is no evidence either.
	Carried []Carriage `json:"carried,omitempty"`
	// LinkSent is the bytes that the kernel passed on an edge's shaped link, and LinkOverflows the sends that it dropped there.
	LinkSent      Series `json:"link_sent,omitempty"`
	LinkOverflows int64  `json:"link_overflows,omitempty"`
	// IdleBytes is what the lab's links brought an edge at which nobody watches.
	IdleBytes Series `json:"idle_bytes,omitempty"`
}

// Carriage is the streams whose media an edge took at a moment.
type Carriage struct {
	At      Millis   `json:"at"`
	Streams []string `json:"streams"`
}

// Merge adds another part of the same run to r.
func (r *Record) Merge(o *Record) {
	r.Parts = append(r.Parts, o.Parts...)
	r.Senders = append(r.Senders, o.Senders...)
	r.Viewers = append(r.Viewers, o.Viewers...)
	r.Omitted = append(r.Omitted, o.Omitted...)
	r.Tally.Merge(&o.Tally)
	r.Faults = append(r.Faults, o.Faults...)
	r.Nodes = append(r.Nodes, o.Nodes...)
	r.Machines = append(r.Machines, o.Machines...)
	slices.SortStableFunc(r.Faults, func(a, b Fault) int { return int(a.From - b.From) })
}
