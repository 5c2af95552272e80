// Package status is what nodes say about themselves, the fleet view that is made of it,
// and the client that fetches both.
package status

import (
	"cmp"
	"time"

	"spillway.example/spillway/internal/control/protocol"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/ops/audience"
)

// State sums a node up in one word.
type State string

// The states of a node.
const (
	Ready       State = "ready"
	Unfed       State = "unfed" // it reaches no origin, or has not caught up since it started
	Draining    State = "draining"
	Unreachable State = "unreachable" // it did not answer the node that gathered the view
	Stopped     State = "stopped"     // it was drained, and has gone
)

// Reports tells whether a node in this state has given a report of its own.
func (s State) Reports() bool { return s != Unreachable && s != Stopped }

// Readiness is the body of /healthz and /readyz.
type Readiness struct {
	Name    string `json:"name"`
	State   State  `json:"state"`
	Members int    `json:"members"` // live nodes that this one knows of, itself included
	// RefusesTokens says that its own front door accepts no token yet, although its other roles may serve.
	RefusesTokens bool `json:"refuses_tokens,omitempty"`
}

// Fleet is the fleet view.
type Fleet struct {
	Time    time.Time `json:"time"`
	Self    string    `json:"self"` // the node that gathered it
	Totals  Audience  `json:"totals"`
	Senders []Sender  `json:"senders"`
	Nodes   []Node    `json:"nodes"` // origins, relays, edges, doors; each by name
	Feeds   []Feed    `json:"feeds"` // of the ingest gateways, by gateway
	// Broadcasts have the largest audience first. CountedBy is the origin that has added them up, and is empty if none has answered.
	Broadcasts []audience.Broadcast `json:"broadcasts"`
	CountedBy  string               `json:"counted_by"`
	Uncounted  []string             `json:"-"` // the edges whose viewers Broadcasts may lack
	// SurvivedDeaths is how many of its largest edges could die now, and leave room for all viewers.
	SurvivedDeaths int `json:"survived_deaths"`
	// ZoneLosses says what the loss of each zone would do now. It is empty unless there are several.
	ZoneLosses []ZoneLoss `json:"zone_losses,omitempty"`
	// Releases has more than one entry while the fleet is upgraded or rolled back.
	Releases       []Release          `json:"releases"`
	ProtocolsInUse []protocol.Version `json:"protocols_in_use"`
}

// Node is one node's report. Counts run from its start.
type Node struct {
	Name    string   `json:"name"`
	Roles   []string `json:"roles"`
	Zone    string   `json:"zone"`
	Version string   `json:"version"`
	HTTP    string   `json:"http"`
	State   State    `json:"state"`
	Drained bool     `json:"drained"` // it is draining, and nobody depends on it any more
	// Machine is the address of its links, which the nodes of one machine share. KnownAs has that machine's name, and the addresses that it announces.
	Machine string   `json:"machine,omitempty"`
	KnownAs []string `json:"known_as,omitempty"`
	// Relayed counts the viewers' connections to its door's TURN relay.
	Relayed int `json:"relayed,omitempty"`
	// Stock is how the sessions of its edge's stock players would fare in a drain.
	Stock Stock `json:"stock,omitzero"`
	// Reserve is the share of its edge's room that is kept for viewers who fail over.
	Reserve float64 `json:"reserve,omitempty"`
	// Protocol is the versions that it speaks to other nodes, and ProtocolInUse the one that it writes now.
	Protocol      protocol.Range   `json:"protocol"`
	ProtocolInUse protocol.Version `json:"protocol_in_use,omitempty"`
	// ZoneOnly says that its door seats viewers only in its zone.
	ZoneOnly bool `json:"zone_only,omitempty"`
	// Records has the patterns, as for path.Match, of the broadcasts that it records.
	Records []string `json:"records,omitempty"`
	// Ordered says of the live broadcasts whose recording an operator has started or stopped whether it records them.
	Ordered map[string]bool `json:"ordered,omitempty"`
	// RecordingFails says that its disk is full, failing or too slow.
	RecordingFails bool `json:"recording_fails,omitempty"`
	// Spooled counts the recordings that need its disk, since its bucket lacks some of them or their webhooks are due.
	Spooled int `json:"spooled,omitempty"`
	// Full is the limit for which its edge refuses newcomers now.
	Full signal.Limit `json:"full,omitempty"`
	// Demand is what its edge's viewers want, as a share of what it carries.
	Demand float64 `json:"demand,omitempty"`
	Audience
	Capacity         Capacity     `json:"capacity,omitzero"`
	Room             Room         `json:"room,omitzero"`
	Parents          []ParentLink `json:"parents"`
	Children         int          `json:"children"`
	RequestsReceived uint64       `json:"requests_received"` // keyframe requests from viewers and children
	Senders          []Sender     `json:"senders"`
	Warnings         []string     `json:"warnings"` // about its host and its files
	Absent           int          `json:"absent"`   // members that it knows of and gossip has given up
	Revocations      Revocations  `json:"revocations"`
	// Feeds are those that it has heard of. The fleet view has them in one list instead.
	Feeds []Feed `json:"feeds,omitempty"`
	Setup *Setup `json:"setup,omitempty"` // nil if it is of release 0.7.1
	// StrandedByRestart says that too few voters run for it to learn again who is revoked.
	StrandedByRestart bool `json:"stranded_by_restart,omitempty"`
}

// Stock counts an edge's viewers whose players may never ask for another session.
type Stock struct {
	Uncovered int `json:"uncovered"` // no backup could take their sessions over now
	Stranded  int `json:"stranded"`  // those of them whose players know other edges, of which none is in service
}

// Setup has those of a node's flags that a check judges.
type Setup struct {
	Voters       int      `json:"voters"`
	VoterNames   []string `json:"voter_names,omitempty"` // of those that it has met; none from release 0.8.0
	ReserveEdges int      `json:"reserve_edges,omitempty"`
	Public       bool     `json:"public,omitempty"`
	NoMigration  bool     `json:"no_migration,omitempty"`
}

// Capacity is what the operator has stated of an edge's path. A rate of zero is unknown.
type Capacity struct {
	Mbit    int `json:"mbit"`
	Packets int `json:"packets"` // a second
}

// Room is what bounds an edge beside its seats, as a drain must know it. A limit of zero is none that is known.
type Room struct {
	MostViewers   int `json:"most_viewers"`          // that it has measured its processor and its path to carry
	MoverSeats    int `json:"mover_seats,omitempty"` // that viewers who fail over may fill on lower layers; zero if that is only the usual quarter more
	MostBitrate   int `json:"most_bitrate"`          // bit/s that its path, as stated or measured, leaves for the viewers' lowest layers
	LowestBitrate int `json:"lowest_bitrate"`        // bit/s that those take now
	MostPackets   int `json:"most_packets"`          // the same two in packets a second, both ways together
	LowestPackets int `json:"lowest_packets"`
	// WantedBitrate is the bit/s that the viewers take on the layers that they want.
	WantedBitrate int `json:"wanted_bitrate,omitempty"`
}

// Revocations sums up the entries that are in force at a node.
type Revocations struct {
	Entries int    `json:"entries"`
	Digest  string `json:"digest"` // the same where the entries are
	// Modified is when the latest file with them was written.
	Modified time.Time `json:"modified,omitzero"`
}

// Audience describes the viewers of one edge, or of all.
type Audience struct {
	Viewers          int                      `json:"viewers"`
	Seats            int                      `json:"seats"`                        // the fleet's are those of edges that are ready
	Withheld         int                      `json:"withheld,omitempty"`           // those of the seats that no newcomer can have, for want of link or processor, or for the reserve
	Covered          int                      `json:"covered,omitempty"`            // viewers whose session a backup edge could take over now, and keep
	CoveredInInterim int                      `json:"covered_in_interim,omitempty"` // others, whom a backup could serve only until their own edge is back
	CoveredAbroad    int                      `json:"covered_abroad,omitempty"`     // viewers whose session a backup in another zone could take over, if this one were lost
	Frozen           int                      `json:"frozen"`                       // viewers who are sent no picture of a stream that has one
	TooThin          int                      `json:"too_thin"`                     // viewers whose link cannot carry the lowest layers
	Layers           [media.MaxLayers]int     `json:"layers"`                       // streams being watched on each layer, lowest first
	BelowBest        [media.MaxLayers]int     `json:"below_best"`                   // the same, by how many better layers their senders have
	Leaving          int                      `json:"leaving"`                      // viewers who may have a session at another edge too. The fleet's Viewers has each once
	FirstFrame       Percentiles              `json:"first_frame_ms"`
	ViewerRepairs    uint64                   `json:"viewer_repairs"` // packets sent to viewers again
	Refusals         map[signal.Reason]uint64 `json:"refusals"`       // given to clients by the front door
}

// InService returns the number of viewers at which newcomers are refused.
func (a Audience) InService() int { return a.Seats - a.Withheld }

// Percentiles of a time, in milliseconds. The fleet's are those of its worst edge.
type Percentiles = audience.Percentiles

// ParentLink is a node's link to a parent.
type ParentLink struct {
	Name    string    `json:"name"`
	State   LinkState `json:"state"`
	RTT     float64   `json:"rtt_ms"`
	Repairs uint64    `json:"repairs"`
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

// Sender is a publication, as its origin sees it.
type Sender struct {
	Broadcast        string             `json:"broadcast"`
	Stream           string             `json:"stream"`
	Origin           string             `json:"origin"`
	Holder           string             `json:"holder"`  // the name in its token, or else that token's fingerprint
	Address          string             `json:"address"` // where its media comes from
	State            signal.SenderState `json:"state"`
	Quiet            float64            `json:"quiet_ms"`                 // since its latest media
	Priority         *int               `json:"priority,omitempty"`       // nil if it gave none
	Trail            float64            `json:"trail_ms"`                 // what its trail would add to the gap, if it took over now
	TrailUnstated    bool               `json:"trail_unstated,omitempty"` // it gives no trail=
	StatedTrail      int64              `json:"stated_trail_ms,omitempty"`
	NeedsTrail       bool               `json:"needs_trail,omitempty"` // it seems to be another encoder than the one on air, and so cannot do without
	Chosen           bool               `json:"chosen,omitempty"`      // an operator wants it on air, whatever its priority
	Codec            string             `json:"codec"`
	Layers           []Layer            `json:"layers"`
	RequestsReceived uint64             `json:"requests_received"` // keyframe requests that reached the origin
	RequestsPassed   uint64             `json:"requests_passed"`   // those that it passed to the sender
	Repairs          uint64             `json:"repairs"`
	Warnings         []string           `json:"warnings"`
	SlowToStart      bool               `json:"slow_to_start"`           // by its warnings, viewers would wait over 3 s for its keyframe
	AudioBitrate     int                `json:"audio_bitrate,omitempty"` // bit/s
	AudioPackets     int                `json:"audio_packets,omitempty"` // a second
	// Twins is the same for the sessions of one encoder that say so. It is NoTwins for any other, and empty if the origin is of release 0.8.0.
	Twins string `json:"twins,omitempty"`

	from source // Sum finds it
}

// NoTwins is the Twins of a sender that names none.
const NoTwins = "none"

// Rank returns the sender's priority, which is 0 if it gave none.
func (s Sender) Rank() int { return *cmp.Or(s.Priority, new(0)) }

// Layer is one video layer of a sender.
type Layer struct {
	Width   int `json:"width"`
	Height  int `json:"height"`
	Bitrate int `json:"bitrate"`           // bit/s
	Packets int `json:"packets,omitempty"` // a second
	// KeyframeBytes is the size of its latest keyframe. It is zero if the origin is of a release that does not say.
	KeyframeBytes int `json:"keyframe_bytes"`
	// Codec is set if the sender has layers in several.
	Codec string `json:"codec,omitempty"`
}
