// Package signal holds what a front door asks of an origin or an edge, and what it hears back.
package signal

import (
	"time"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/timed"
)

// MaxStreams is the most streams in one viewer session.
const MaxStreams = 8

// MaxLines is the most streams that a session can have had, with those that it has dropped.
const MaxLines = 16

// LongestInLine is how long a front door may hold an offer back, from when it reached the machine. That leaves time to join within the 3 s that it is promised.
const LongestInLine = 1610 * time.Millisecond

// PublishRequest is an authorised WHIP offer.
type PublishRequest struct {
	Stream media.StreamID
	Rank   Rank
	Past   Past
	Apart  bool // it is not to share an origin with another sender of its stream
	Holder Holder
	Offer  string

	// ExactMarkers is the sender's word that it sets the RTP marker on the last packet of each whole picture, and on no other.
	ExactMarkers bool

	// Label is a name that the sender gives itself. It is not to share an origin with a sender of its stream whose label is ApartFrom.
	Label, ApartFrom string
	// From is the IP address from which the sender made its offer, if the door knows that.
	From string
	// Message is the stream's latest timed message at any origin, for this sender's keyframes to carry too.
	Message timed.Message
	// MayTurn is set for Chromium, which drops the frames of a turned camera unless it may send them as they are.
	// Other senders turn those themselves, which HLS and recordings need.
	MayTurn bool `codec:",omitempty"`
}

// LongestOverlap is how long two sessions may share a seat. It allows for two of the longest groups that an edge carries.
const LongestOverlap = 25 * time.Second

// WatchRequest is an authorised WHEP offer.
type WatchRequest struct {
	Broadcast string
	Holder    Holder
	Streams   []Subscription // one per video line of the offer
	Moved     bool           // the viewer showed a valid ticket from another session
	Replaces  string         // a session on this edge, whose seat the new one takes over
	Door      string         // the node that passes the offer on
	Partial   bool           // no edge that gets all the streams has a seat, so one that gets some will do
	Offer     string
	// Waited is how long the door has been looking for an edge, if the viewer moves without names. Such a viewer can use any keyframe since its request.
	Waited time.Duration `codec:",omitempty"`
	// PlayoutDelay is how long the viewer's browser is to buffer. Zero leaves that to the edge.
	PlayoutDelay time.Duration `codec:",omitempty"`
	// Vouched says that the viewer's ticket names only edges that the door knows of. So it comes from no part of the fleet that has gone unnoticed.
	Vouched bool `codec:",omitempty"`
	// Follows says that the viewer is to be told which streams are live. With Open it may add streams, since its token is for several.
	Follows, Open bool `codec:",omitempty"`
	// Chromium says that the request's User-Agent is of that family of browsers.
	Chromium bool `codec:",omitempty"`
	// Unpinned says that the viewer has not asked for this edge by name, so it may be asked to move to its Home zone, or to an emptier edge.
	Unpinned bool   `codec:",omitempty"`
	Home     string `codec:",omitempty"`
	// Device is the kind that the request's User-Agent names, for the operator's figures.
	Device string `codec:",omitempty"`
	Terms  Terms  `codec:"-"`
	// VideoLines and AudioLines are those of the Offer, once offer.CountLines has counted them on this node.
	VideoLines, AudioLines int `codec:"-"`
}

// The limits of WatchRequest.PlayoutDelay. At zero, a browser would stop keeping audio and video in step.
const (
	MinPlayoutDelay = 10 * time.Millisecond
	MaxPlayoutDelay = 2 * time.Second
)

// Subscription is what a viewer wants of one stream.
type Subscription struct {
	Stream string
	Layer  int     // the highest layer wanted; 0 is the lowest
	After  *uint32 // the last RTP timestamp seen, if the viewer is resuming
	// Seen and Heard are the last video and audio frames that it has played, if it knows their publications.
	Seen, Heard media.Sighting `codec:",omitempty"`
	// Muted says that its audio is not to be sent until the viewer asks for it.
	Muted bool `codec:",omitempty"`
	// Paused says the same of its video.
	Paused bool `codec:",omitempty"`
	// Height, unless it is zero, is how many pixels high the video is shown. The lowest layer that has so many is the highest wanted.
	Height int `codec:",omitempty"`
}

// Choice is a viewer's change to its session. Each list has an item for each stream, one for all, or none to change nothing.
type Choice struct {
	Layer []int  // the highest wanted
	Mute  []bool // as Subscription.Muted
	// Serial, unless it is zero, numbers the viewer's choices, so that one which a slow door brings late is ignored.
	Serial uint32

	Pause  []bool `codec:",omitempty"` // as Subscription.Paused
	Height []int  `codec:",omitempty"` // as Subscription.Height
	Drop   []bool `codec:",omitempty"` // nothing of the stream is wanted, and no room is kept for it
	// Streams names the session's streams in order, and then any that are to be added. After is as in a Subscription, and counts only for those.
	Streams []string  `codec:",omitempty"`
	After   []*uint32 `codec:",omitempty"`
	// Lapsed says that no stream may be added, since the session's token no longer admits to any. The edge's own node sets it.
	Lapsed bool `codec:"-" json:"-"`
}

// Grant is an accepted offer.
type Grant struct {
	Session string // unguessable; names the session on the node that holds it
	Serial  uint64 // of a viewer's offer, by which its edge can later say that it never connected
	Resume  string // for a sender to give as resume= in its later offers
	Answer  string
	NotLive []string // streams that were asked for and will start when their sender does
	Keyless []string // and those that are live, but will start only at their next keyframe to reach the edge
	Backups []string // the edges to which a viewer's session may migrate
	// Fingerprint is that of the DTLS certificate which a viewer must show.
	Fingerprint string
	// MinBitrate is what the pictures' lowest layers take together, in bit/s. A viewer that gets less can tell that its link is too thin.
	MinBitrate int
	// Stagger is when the viewer's turn to move would come, if this edge died and one other like it had to take everyone.
	Stagger time.Duration
}

// seatsPerMover seats give room for one moved viewer more.
const seatsPerMover = 4

// Load is an edge's occupancy, as front doors hear of it.
type Load struct {
	Seats   int  // the limit for newcomers, lower while it is under strain; moved viewers may fill a quarter more
	Viewers int  // seats taken, offers still connecting included
	Closed  bool // it refuses whatever its seats: draining or unfed
	Short   bool // it keeps viewers below the layers that they asked for
	Queued  bool `codec:",omitempty"` // a newcomer would wait in line, so any other edge with room is quicker
	Doubted bool // viewers have lately failed to reach it, or fared badly there, so any other edge is a better choice
	// LongTerms says that some of its pacts have a lease.Margin, so its backups would begin later.
	LongTerms bool `codec:",omitempty"`
	// Shortage is what keeps newcomers from seats that are free. The tree's hints leave it out.
	Shortage Limit
	// Credit is for the door that has called. The hints leave it out too.
	Credit Credit `codec:",omitempty"`
	// Left is nil unless the path or the processor limits the edge before its seats do. The hints leave it out too.
	Left   *Left  `codec:",omitempty"`
	Health Health `codec:",omitempty"`
	// Unknown holds the fields that a later release has added to a hint, so that the tree passes them on.
	Unknown string `codec:"-"`
}

// Rate is traffic a second.
type Rate struct{ Bits, Packets float64 }

// Left is the highest rate of its lowest layers at which an edge would admit one more viewer. It is infinite where there is no limit.
type Left struct{ Newcomer, Mover Rate }

// Limit returns the number of viewers at which a newcomer, or a moved viewer, is turned away.
func (l Load) Limit(moved bool) int {
	if moved {
		return l.Seats + l.Seats/seatsPerMover
	}
	return l.Seats
}

// Filled returns the load with so few seats that it has no room for a newcomer, or even for a moved viewer.
func (l Load) Filled(moved bool) Load {
	if l.Seats = min(l.Seats, l.Viewers); moved {
		l.Seats = min(l.Seats, l.Viewers*seatsPerMover/(seatsPerMover+1))
	}
	return l
}

// HasRoom reports whether the edge would admit a newcomer, or a moved viewer, who takes the mean of its viewers.
func (l Load) HasRoom(moved bool) bool { return !l.Closed && l.Viewers < l.Limit(moved) }

// HasRoomFor is HasRoom for a viewer whose lowest layers need some rate, which is zero if it is not known.
func (l Load) HasRoomFor(moved bool, needs Rate) bool {
	if l.Left == nil || needs == (Rate{}) || l.Closed || l.Queued && !moved {
		return l.HasRoom(moved)
	}
	left := l.Left.Newcomer
	if moved {
		left = l.Left.Mover
	}
	return needs.Bits <= left.Bits && needs.Packets <= left.Packets
}
