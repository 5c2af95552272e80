// Package message has what owners, backups and arbiters tell each other.
package message

import (
	"time"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge/cache"
	"spillway.example/spillway/internal/edge/egress"
	"spillway.example/spillway/internal/edge/lease"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/repair"
	"spillway.example/spillway/internal/ops/audience"
	"spillway.example/spillway/internal/rtc/offer"
	"spillway.example/spillway/internal/rtc/transport"
	"spillway.example/spillway/internal/rtc/udp"
)

// Messages are MessagePack maps, unless both nodes have the same fields. A node skips the fields that it does not know, and reads missing ones as zero.

// Request is all that an edge has to tell one other node at a time. An empty one asks only how that node is.
type Request struct {
	From   lease.Process
	Claims []lease.Pact `codec:",omitempty"` // for which it asks the node's vote

	// To is the process for which the rest is meant. Any other ignores it.
	To lease.Process
	// Serial counts the sender's requests, and Answered is that of the latest whose reply it has read from this node.
	Serial, Answered uint64

	Begun     []Introduction `codec:",omitempty"`
	Aborted   []HoldID       `codec:",omitempty"` // whose viewers cannot reach the owner, and are to be told so
	Ended     []HoldID       `codec:",omitempty"` // that are no longer needed
	Proposals []Proposal     `codec:",omitempty"`
	Transfers []Transfer     `codec:",omitempty"`
	Renewal   *Renewal       `codec:",omitempty"`
}

// Reply answers a Request.
type Reply struct {
	Process   lease.Process
	Condition Condition
	Votes     []lease.Process `codec:",omitempty"` // one for each claim
	Extends   bool            `codec:",omitempty"` // it heeds a renewal's Extension and a Witnessed lease, which release 0.7.1 does not
	HeedsLeft bool            `codec:",omitempty"` // it heeds a renewal's Left, which release 0.8.0 does not

	Holds      []uint64              `codec:",omitempty"` // one number for each begun session; zero if it does not stand by
	Candidates []transport.Candidate `codec:",omitempty"` // where it stands by; also in the reply to a first call
	Verdicts   []Verdict             `codec:",omitempty"` // one for each proposal
	Answer     lease.Answer          `codec:",omitempty"`
	Contested  bool                  `codec:",omitempty"` // it has claimed the renewed pact, so some votes are used up
	Spent      []HoldID              `codec:",omitempty"` // under which it will never take a session over
	Reached    []Reached             `codec:",omitempty"`
	Unheard    []string              `codec:",omitempty"` // the arbiters of its pacts with the caller, past or present, that it cannot call
}

// Reached tells an owner where a backup has heard a session's viewer.
type Reached struct {
	Hold  HoldID
	Paths []udp.Ends
}

// Condition is how fit an edge is to take sessions over. The zero Condition is that of a node which takes none.
type Condition struct {
	Willing bool // it is an edge that takes part in migrations, and is not draining
	Serving bool // it has a feed, and viewers reach it
	Room    int  // for so many more viewers who are failing over
	Ample   int  `codec:",omitempty"` // for so many of them on the layers that they want
	AtOnce  int  `codec:",omitempty"` // for so many of them before any layer has been lowered
	Lasting int  `codec:",omitempty"` // for so many of them after its own audience has grown; only in a fleet with many streams
	Busy    bool `codec:",omitempty"` // its load could hold its calls up
	// Untried stands in for Serving if only newcomers who never connected speak against that. The fault may be theirs, so it still takes sessions whose viewers it hears.
	Untried bool `codec:",omitempty"`
}

// Renewal renews a pact, and some of its sessions' leases.
type Renewal struct {
	lease.Renewal
	Panel  []Arbiter `codec:",omitempty"` // until the backup has granted a renewal
	Node   string    `codec:",omitempty"` // the owner's name, likewise
	Leases []Lease   `codec:",omitempty"`
	// Left names publications that the pact's sessions may have left, whatever their leases say. It goes only to a backup that HeedsLeft.
	Left []media.PublicationName `codec:",omitempty"`
	// Allowance is how much more patience than usual the backup needs, for the distance between two zones and for the Margin. It goes with the Panel.
	Allowance time.Duration `codec:",omitempty"`
	// Margin is the lease.Margin in that and in the Extension. Release 0.8.0 takes it for distance, and so waits longer for a paused owner.
	Margin time.Duration `codec:",omitempty"`
}

// Arbiter is one node of a pact's panel.
type Arbiter struct {
	Node  string
	Voter lease.Voter
}

// Introduction asks an edge to stand by for a session, in place of any hold that it has on it. For an ICE restart it may keep that hold.
type Introduction struct {
	Description *Description
	// Paths are those that the last process at the edge's address knew. Without any, the viewer has yet to get the answer, and will check by itself.
	Paths    []udp.Ends `codec:",omitempty"`
	Selected bool       `codec:",omitempty"` // the edge's place is the lineup's Selected
}

// Description is what stays the same about a session until ICE is restarted.
type Description struct {
	Session string
	Local   transport.Credentials
	Remote  transport.Remote
	Viewing Packed[Viewing]
	// RestartedFrom is as in transport.Session, so that any owner can answer a restart that is repeated.
	RestartedFrom string `codec:",omitempty"`
	// Stagger is how much longer than others the client waits before it asks again. It is NeverAsks for a stock client.
	Stagger time.Duration

	// A backup subscribes to these at once, without unpacking the Viewing.
	Broadcast string
	Streams   []string
	// NoVideo and NoAudio say for how many of the last Streams the offer has no such line.
	NoVideo, NoAudio int `codec:",omitempty"`
	// OnTerms says that its leases have Terms, so only a backup that Extends may be told of it.
	OnTerms bool `codec:",omitempty"`
}

// NeverAsks is the Stagger of a client that may never ask again.
const NeverAsks = time.Hour

// Viewing is what a session's viewer has asked for, and can play.
type Viewing struct {
	Request signal.WatchRequest // without the offer's text
	Offer   offer.Viewer
}

// HoldID names one lease.Hold of a backup's process.
type HoldID struct {
	Session string
	Number  uint64
}

// Lease asks for a session's next packet lease.
type Lease struct {
	Hold    HoldID
	Limit   uint64
	Lineup  *Lineup            `codec:",omitempty"` // nil if it is the same as in the last Lease
	Path    udp.Ends           // from the owner to the viewer; zero if the owner has never served the session
	Secrets *transport.Secrets `codec:",omitempty"` // nil once the backup has them
	State   Packed[State]
	Added   []string      `codec:",omitempty"` // the streams beyond the Description's, to which the backup subscribes too
	Dropped []int         `codec:",omitempty"` // the lines, of both kinds, whose streams it need not carry
	Terms   *signal.Terms `codec:",omitempty"`

	Number    uint64 // orders one owner's leases, since those that follow no packet have the same limit
	Withdrawn bool   `codec:",omitempty"` // the backup must not take the session over if the owner fails

	// Witnessed lets the owner appeal to the viewer, so a backup that takes over is on probation. It goes only to one that Extends.
	Witnessed bool `codec:",omitempty"`
	// FlagWindow, unless it is zero, has the backup read the viewer's flag so long after the term's end, before it takes over. It too goes only to such a one.
	FlagWindow time.Duration `codec:",omitempty"`

	// While the session is in a pact with its other backup too, this one must also win the Succession.
	Succession Packed[Succession]
	Rank       lease.Rank `codec:",omitempty"`
}

// Succession names a lease.Succession and its arbiters.
type Succession struct {
	Pact  lease.Pact
	Panel []Arbiter
	// Margin is the greater of the two pacts'. A backup that leaves the succession to the other must outwait that one's term.
	Margin time.Duration `codec:",omitempty"`
}

// Proposal asks a backup whether it could serve a session now, and to keep a seat for it.
type Proposal struct {
	Hold HoldID
	// Lags are the ages of the newest frames of the session's streams at the owner. One that the owner does not have is negative.
	Lags     []time.Duration `codec:",omitempty"`
	SeatOnly bool            `codec:",omitempty"` // nobody serves the session, so there is no time to check its viewer
	Partner  string          `codec:",omitempty"` // a session whose seat it may share
	// These are as in a Lease, which a backup that is in no pact does not get.
	Added   []string `codec:",omitempty"`
	Dropped []int    `codec:",omitempty"`
}

// Verdict answers a Proposal.
type Verdict uint32

// The verdicts, worst first.
const (
	Declined Verdict = iota // the backup has no seat, or has never heard the viewer
	Unheard                 // it has a seat, but the viewer has yet to answer its check
	Behind                  // the viewer has answered and the seat is kept, but the backup has yet to catch up with a stream
	Ready
)

// Transfer gives a backup a session at once. Its sender will never send on the session again.
type Transfer struct {
	Lease Lease
	// Inherited marks a session that its sender has won from a failed edge, and has no room for. The Lease is that edge's last.
	Inherited bool          `codec:",omitempty"`
	StopsIn   time.Duration `codec:",omitempty"` // until the last edge that served the session sends nothing; it may be negative
}

// Lineup is the edges that a session's client knows, in the order of their ICE priority, lowest first.
type Lineup struct {
	Places []Place
	Owner  int // the index of the edge that sends
	// Selected is the highest place from which an earlier owner has sent. Most clients never select a lower one again.
	// They play what a lower one sends, but send their checks and feedback to this one, and give up after about 25 s without an answer.
	Selected int  `codec:",omitempty"`
	Failures int  `codec:",omitempty"` // takeovers from a failed edge, whose jumps may have added up on an idle SSRC
	Stock    bool `codec:",omitempty"` // its client may not ask again, so even a drain hands it to a lower place
	Follows  bool `codec:",omitempty"` // its client is of a kind that is known to follow a nomination
	// Renominations counts the migrations since a Pion client first went to a lower place. A recent one selects that if its nomination is numbered.
	Renominations uint32 `codec:",omitempty"`
}

// Place is one of a session's edges.
type Place struct {
	Node     string
	Process  lease.Process `codec:",omitempty"` // that stands by there; zero if none does
	Hold     uint64        `codec:",omitempty"`
	Paths    []udp.Ends    `codec:",omitempty"` // from there to the viewer, as far as they are known
	Recalled bool          `codec:",omitempty"` // the process was told of the session later, and is of no use until it has heard the viewer
	Unlisted bool          `codec:",omitempty"` // the edge did not stand by in time for the answer, and has not since
	Ignored  bool          `codec:",omitempty"` // the viewer got its answer while the edge stood by, and did not check it
}

// State is where a session stood when its owner asked for a lease.
type State struct {
	Secrets    *transport.Secrets `codec:"-"` // they travel in the Lease
	Reports    uint32             // RTCP packets so far
	Numbered   repair.Seq         // the latest transport-wide number
	Choice     uint32             // the serial number of the viewer's latest choice of layers
	Renewed    *signal.Holder     `codec:",omitempty"` // of the token that the session runs on, unless that is its offer's
	Capacity   float64            // of the viewer's link, in bit/s; zero if it is not known
	Planned    bool               `codec:",omitempty"` // the owner has chosen to hand the session over, and has not failed it
	Streams    []Stream
	History    audience.History
	Renewal    uint32  `codec:",omitempty"` // the serial number of the latest renewal of its token
	Unmeasured float64 // as bwe.Link.Unmeasured
	Overlap    Overlap
	Changes    signal.ChangeAges `codec:",omitempty"`

	// Late are the streams that the viewer has added since its offer. Release 0.7.1 skips them, and leaves KeepsLines false.
	Late       []Stream `codec:",omitempty"`
	KeepsLines bool     `codec:",omitempty"`
	Added      []string `codec:"-"` // their names, which travel in the Lease
	Dropped    []int    `codec:"-"` // as in the Lease

	Generation lease.Generation `codec:",omitempty"` // of its sender reports
	Witnessed  bool             `codec:"-"`          // its viewer could hear an appeal. That travels in the Lease
	Terms      signal.Terms     `codec:"-"`          // they do too
	Flagged    bool             `codec:"-"`          // its owner may go on under the flag of its viewer. The Lease says that too
}

// LeaseTerms returns the Terms as a Lease has them.
func (s *State) LeaseTerms() *signal.Terms {
	if !s.Terms.Limit() {
		return nil
	}
	return &s.Terms
}

// Overlap ties together two sessions of which one replaces the other.
type Overlap struct {
	Partner string        // empty if there is none
	EndsIn  time.Duration // until the older session is ended; zero for the newer
}

// Stream is the state of one of a session's streams.
type Stream struct {
	Layer        int // the highest that the viewer wants
	Muted        bool
	Place        cache.Place
	Video, Audio egress.Numbers
	Timestamps   []uint32 `codec:",omitempty"` // of the last video frames, newest first, for the backup to repair; only in a hand-over
	Carried      int      // how many layers, from the lowest, the viewer's link has been carrying

	// The owner uses no index of a track that rests, until its backups have a later State.
	VideoRests, AudioRests bool

	// Earlier goes on from Timestamps where frames have been passed over. The two are a cache.Recent.
	Earlier []cache.SentFrame `codec:",omitempty"`
	// VideoJumps and AudioJumps count the takeovers since the viewer is known to have had a packet on each of the track's SSRCs. Release 0.7.1 leaves them zero.
	VideoJumps, AudioJumps uint8 `codec:",omitempty"`

	// These are as in signal.Choice. Only a late stream has its Name here.
	Name            string `codec:",omitempty"`
	Height          int    `codec:",omitempty"`
	Paused, Dropped bool   `codec:",omitempty"`

	Held bool `codec:",omitempty"` // the line waits for room
}
