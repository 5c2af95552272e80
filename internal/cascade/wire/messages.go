package wire

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/affinity"
	"spillway.example/spillway/internal/control/framing"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
)

// Hello opens a link. The child repeats it until a Beat or a Goodbye answers.
type Hello struct {
	Mismatch error // is not sent. The reader sets it if the child's protocol versions do not fit the fleet's
	Name     string
	Zone     string
	Tier     uint8
	Clock    mono.Time // the child's, to be echoed
	Unfed    bool      // the child has no other parent, and may take a standby's place
	Twin     bool      // it has its parent's name, and yet is in another process
	// Whom it means to reach. Another node may have that one's address by now.
	Parent     string
	ParentTier uint8
	Demand     // so that the first beat has the offers that it needs
}

func (*Hello) tag() byte { return tagHello }

func (h *Hello) code(c *framing.Coder) {
	c.Text(&h.Name)
	c.Text(&h.Zone)
	framing.Number(c, &h.Tier)
	framing.Number(c, &h.Clock)
	c.Flags(&h.Unfed, &h.Twin)
	c.Text(&h.Parent)
	framing.Number(c, &h.ParentTier)
	h.Demand.code(c)
}

func (h *Hello) write(w *framing.Writer) { h.writeItems(w) }

func (h *Hello) read(c *framing.Coder, tag byte) { h.readItem(c, tag) }

// Goodbye closes a link.
type Goodbye struct {
	Refusal string // why the child is turned away; empty for an orderly close
}

func (*Goodbye) tag() byte { return tagGoodbye }

func (g *Goodbye) code(c *framing.Coder) { c.Text(&g.Refusal) }

// Beat is a parent's heartbeat.
type Beat struct {
	Echo         mono.Time     // the latest Clock from the child
	Held         time.Duration // how long ago the parent received it
	FedAge       time.Duration // since the parent last reached an origin and was caught up
	Complete     bool          // it reaches every origin that it expects to
	Full         bool          // its link has no room to feed this child
	Sent         int64         // chunks sent on this link so far
	Publications int           // how many Offers there are, over all datagrams of this beat
	Children     int           // how many the parent feeds
	Selective    bool          // the fleet has so many streams that each node takes only those that it wants
	Partial      bool          // there may be live streams without an Offer here
	Unlisted     bool          // there may be live streams that its directory does not list yet
	Arbitrate    bool          // an origin lacks arbiters, so the child is to follow every stream
	Saves        bool          // Report.SaveFor reaches the origins through it, and they heed that. Release 0.8.0 does not
	Directory    int64         // the number of the latest change to the parent's directory
	Changes      []Change      // the next ones that this child lacks
	Offers       []Offer
	Audiences    []affinity.Audience // the large ones
	Asks         []media.StreamID    // a selective origin has senders waiting for these, and needs word of them in every Report
	Claims       []Claim
	Served       []Served
	Reached      []Reached // only from a relay
	Loads        []Load
	Totals       signal.Totals // of the whole fleet, if that is large
	Past         []Heard       // for a child with Patterns: some of the publications that have had no frames for a while, each stream's oldest first
}

func (*Beat) tag() byte { return tagBeat }

func (b *Beat) code(c *framing.Coder) {
	framing.Number(c, &b.Echo)
	c.Age(&b.Held)
	c.Age(&b.FedAge)
	c.Flags(&b.Complete, &b.Full, &b.Selective, &b.Partial, &b.Unlisted, &b.Arbitrate, &b.Saves)
	framing.Number(c, &b.Sent)
	framing.Number(c, &b.Publications)
	framing.Number(c, &b.Children)
	framing.Number(c, &b.Directory)
}

func (b *Beat) write(w *framing.Writer) {
	framing.WriteItems(w, tagChange, b.Changes, (*Change).code)
	framing.WriteItems(w, tagOffer, b.Offers, (*Offer).code)
	framing.WriteItems(w, tagReached, b.Reached, (*Reached).code)
	framing.WriteItems(w, tagServed, b.Served, (*Served).code)
	framing.WriteItems(w, tagWant, b.Asks, codeStream)
	framing.WriteItems(w, tagAudience, b.Audiences, codeAudience)
	framing.WriteItems(w, tagClaim, b.Claims, (*Claim).code)
	framing.WriteItems(w, tagTotal, b.Totals, codeTotal)
	framing.WriteItems(w, tagLoad, b.Loads, (*Load).code)
	framing.WriteItems(w, tagHeard, b.Past, (*Heard).code)
}

func (b *Beat) read(c *framing.Coder, tag byte) {
	switch tag {
	case tagChange:
		framing.ReadItem(c, &b.Changes, (*Change).code)
	case tagWant:
		framing.ReadItem(c, &b.Asks, codeStream)
	case tagAudience:
		framing.ReadItem(c, &b.Audiences, codeAudience)
	case tagClaim:
		framing.ReadItem(c, &b.Claims, (*Claim).code)
	case tagServed:
		framing.ReadItem(c, &b.Served, (*Served).code)
	case tagReached:
		framing.ReadItem(c, &b.Reached, (*Reached).code)
	case tagOffer:
		framing.ReadItem(c, &b.Offers, (*Offer).code)
	case tagLoad:
		framing.ReadItem(c, &b.Loads, (*Load).code)
	case tagTotal:
		framing.ReadItem(c, (*[]signal.Total)(&b.Totals), codeTotal)
	case tagHeard:
		framing.ReadItem(c, &b.Past, (*Heard).code)
	default:
		c.SkipItem()
	}
}

// Report is a child's heartbeat.
type Report struct {
	Brief     bool          // is not sent. It has the writer leave out what can wait for the next round
	OwnOnly   bool          // likewise, for the streams that come from other origins than the addressee
	Clock     mono.Time     // the child's, to be echoed
	RTT       time.Duration // as the child measures it
	Late      time.Duration // how much of that may be its own delay; as a rule zero
	SaveFor   time.Duration // for how long a keyframe would come too early for a failed edge's viewers; as a rule zero
	Active    bool          // the child wants new chunks pushed, rather than only standing by
	Deaf      bool          // it has stopped hearing the parent
	Fed       bool          // it is in touch with the origins, so it knows what is on air. Unless the fleet is selective, OnAir has all of that
	Drained   bool          // it is an edge that will never have a viewer again
	Trunk     bool          // it is a relay that has no parents but the origins
	Arbiter   bool          // it is one of the trunks that always follow every stream
	Selective bool          // as in Beat, so OnAir leaves out most streams
	Dropping  bool          // it has just stood still or its own socket has overflowed, so its counts say nothing of the link
	Uncounted bool          // in a large fleet, another parent feeds it too, and counts its load
	Received  int64         // chunks that have come on this link so far
	Lost      int64         // those that a beat has counted, and that have not
	Streams   int           // its score: higher the more streams reach viewers through it, and zero if none do
	Directory int64         // it has the parent's directory up to this change
	Demand
	Audiences        []affinity.Audience // at the child, or below it; only to a parent that feeds it
	Served           []Served
	KeyframeRequests []KeyframeRequest
	Heard            []Heard
	OnAir            []OnAir // only to an origin
	Loads            []Load
	Totals           signal.Totals // of the edges below a relay, in a large fleet
}

func (*Report) tag() byte { return tagReport }

func (r *Report) code(c *framing.Coder) {
	framing.Number(c, &r.Clock)
	c.Age(&r.RTT)
	c.Flags(&r.Active, &r.Deaf, &r.Fed, &r.Trunk, &r.Drained, &r.Arbiter, &r.Selective, &r.Dropping, &r.Uncounted)
	framing.Number(c, &r.Received)
	framing.Number(c, &r.Lost)
	framing.Number(c, &r.Streams)
	framing.Number(c, &r.Directory)
	r.Demand.code(c)
}

func (r *Report) write(w *framing.Writer) {
	if r.Late > 0 {
		framing.WriteItems(w, tagLate, []time.Duration{r.Late}, codeAge)
	}
	if r.SaveFor > 0 {
		framing.WriteItems(w, tagSaveFor, []time.Duration{r.SaveFor}, codeAge)
	}
	writeRequests(w, r.KeyframeRequests)
	r.writeItems(w)
	framing.WriteItems(w, tagAudience, r.Audiences, codeAudience)
	framing.WriteItems(w, tagOnAir, r.OnAir, (*OnAir).code)
	framing.WriteItems(w, tagServed, r.Served, (*Served).code)
	framing.WriteItems(w, tagHeard, r.Heard, (*Heard).code)
	framing.WriteItems(w, tagTotal, r.Totals, codeTotal)
	framing.WriteItems(w, tagLoad, r.Loads, (*Load).code)
}

func (r *Report) read(c *framing.Coder, tag byte) {
	switch tag {
	case tagLate:
		c.Group(func(c *framing.Coder) { codeAge(&r.Late, c) })
	case tagSaveFor:
		c.Group(func(c *framing.Coder) { codeAge(&r.SaveFor, c) })
	case tagKeyframeRequest, tagHighKeyframeRequest:
		framing.ReadItem(c, &r.KeyframeRequests, (*KeyframeRequest).code)
	case tagWant, tagResume, tagPattern:
		r.readItem(c, tag)
	case tagAudience:
		framing.ReadItem(c, &r.Audiences, codeAudience)
	case tagOnAir:
		framing.ReadItem(c, &r.OnAir, (*OnAir).code)
	case tagServed:
		framing.ReadItem(c, &r.Served, (*Served).code)
	case tagHeard:
		framing.ReadItem(c, &r.Heard, (*Heard).code)
	case tagLoad:
		framing.ReadItem(c, &r.Loads, (*Load).code)
	case tagTotal:
		framing.ReadItem(c, (*[]signal.Total)(&r.Totals), codeTotal)
	default:
		c.SkipItem()
	}
}

func codeAge(age *time.Duration, c *framing.Coder) { c.Age(age) }

// Request asks for chunks from the parent's cache: to repair a loss, to resume or to be seeded.
type Request struct {
	Publication PublicationID
	Ranges      []Range
}

func (*Request) tag() byte { return tagRequest }

func (r *Request) code(c *framing.Coder) { framing.Number(c, &r.Publication) }

func (r *Request) write(w *framing.Writer) { framing.WriteItems(w, tagRange, r.Ranges, (*Range).code) }

func (r *Request) read(c *framing.Coder, tag byte) {
	if tag != tagRange {
		c.SkipItem()
		return
	}
	framing.ReadItem(c, &r.Ranges, (*Range).code)
}
