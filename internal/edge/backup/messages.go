package backup

import (
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge/cache"
	"spillway.example/spillway/internal/edge/egress"
	"spillway.example/spillway/internal/edge/lease"
	"spillway.example/spillway/internal/media/repair"
	"spillway.example/spillway/internal/rtc/offer"
	"spillway.example/spillway/internal/rtc/transport"
)

// Request is all that an owner has to tell one other node at a time. An empty one asks only how that node is.
type Request struct {
	Begun   []Description  `codec:",omitempty"`
	Ended   []string       `codec:",omitempty"` // sessions for which the backup is no longer needed
	Renewal *lease.Renewal `codec:",omitempty"`
	Arbiter string         `codec:",omitempty"` // the name of the renewed pact's
	Leases  []Lease        `codec:",omitempty"` // of that pact's sessions
}

// Reply answers a Request.
type Reply struct {
	Process    lease.Process
	Condition  Condition
	Candidates []transport.Candidate `codec:",omitempty"` // where it stands by for all the begun sessions; none if it does not
	Answer     lease.Answer
	Spent      []string `codec:",omitempty"` // the pact's sessions that it will never take over
}

// Condition is how fit an edge is to take sessions over. The zero Condition is that of a node which takes none.
type Condition struct {
	Willing bool // it is an edge that takes part in migrations, and is not draining
	Serving bool // it has a feed, and viewers reach it
	Room    int  // for so many more viewers who are failing over
}

// Claim asks an arbiter for a pact.
type Claim struct {
	Pact     lease.Pact
	Claimant lease.Process
}

// Description is what never changes about a session. A backup is sent it once, before the viewer has the answer.
type Description struct {
	Session string
	Local   transport.Credentials
	Request signal.WatchRequest // without the offer's text
	Offer   offer.Viewer
}

// Lease asks for a session's next packet lease.
type Lease struct {
	Session    string
	Limit      uint64
	HandedOver bool      `codec:",omitempty"` // the owner has stopped for good, and the backup is to take over now
	Later      []Address `codec:",omitempty"` // the session's backups after this one
	State      State
}

// Address names the process that stands by for a session.
type Address struct {
	Node    string
	Process lease.Process
}

// State is where a session stood when its owner asked for a lease.
type State struct {
	Secrets  *transport.Secrets `codec:",omitempty"` // nil once the backup has them
	Reports  uint32             // RTCP packets so far
	Numbered repair.Seq         // the latest transport-wide number
	Choice   uint32             // the serial number of the viewer's latest choice of layers
	Renewed  *signal.Holder     `codec:",omitempty"` // of the token that the session runs on, unless that is its offer's
	Capacity float64            // of the viewer's link, in bit/s; zero if it is not known
	Streams  []Stream
}

// Stream is the state of one of a session's streams.
type Stream struct {
	Layer        int // the highest that the viewer wants
	Muted        bool
	Place        cache.Place
	Video, Audio egress.Numbers
}
