package wire

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
)

// Hello opens a link. The child repeats it until a Beat or a Goodbye answers.
type Hello struct {
	Version int
	Name    string // the fields below it are read only if the version matches
	Zone    string
	Tier    uint8
	Clock   mono.Time // the child's, to be echoed
	Unfed   bool      // the child has no other parent, and may take a standby's place
	Twin    bool      // it has its parent's name, and yet is in another process
	// Whom it means to reach. Another node may have that one's address by now.
	Parent     string
	ParentTier uint8
}

func (*Hello) tag() byte { return tagHello }

func (h *Hello) code(c *coder) {
	number(c, &h.Version)
	c.text(&h.Name)
	if h.Version != Version {
		return
	}
	c.text(&h.Zone)
	number(c, &h.Tier)
	number(c, &h.Clock)
	c.flags(&h.Unfed, &h.Twin)
	c.text(&h.Parent)
	number(c, &h.ParentTier)
}

// Goodbye closes a link.
type Goodbye struct {
	Refusal string // why the child is turned away; empty for an orderly close
}

func (*Goodbye) tag() byte { return tagGoodbye }

func (g *Goodbye) code(c *coder) { c.text(&g.Refusal) }

// Beat is a parent's heartbeat.
type Beat struct {
	Echo         mono.Time     // the latest Clock from the child
	Held         time.Duration // how long ago the parent received it
	FedAge       time.Duration // since the parent last reached an origin and was caught up
	Complete     bool          // it reaches every origin that it expects to
	Full         bool          // its link has no room to feed this child
	Sent         int64         // chunks sent on this link so far
	Publications int           // how many Offers there are, over all datagrams of this beat
	Offers       []Offer
	Claims       []Claim
	Served       []Served
	Reached      []Reached // only from a relay
	Loads        []Load
}

func (*Beat) tag() byte { return tagBeat }

func (b *Beat) code(c *coder) {
	number(c, &b.Echo)
	c.age(&b.Held)
	c.age(&b.FedAge)
	c.flags(&b.Complete, &b.Full)
	number(c, &b.Sent)
	number(c, &b.Publications)
}

func (b *Beat) write(p *packer) {
	writeItems(p, tagOffer, b.Offers)
	writeItems(p, tagReached, b.Reached)
	writeItems(p, tagServed, b.Served)
	writeItems(p, tagClaim, b.Claims)
	writeItems(p, tagLoad, b.Loads)
}

func (b *Beat) read(c *coder, tag byte) {
	switch tag {
	case tagClaim:
		readItem(c, &b.Claims)
	case tagServed:
		readItem(c, &b.Served)
	case tagReached:
		readItem(c, &b.Reached)
	case tagOffer:
		readItem(c, &b.Offers)
	case tagLoad:
		readItem(c, &b.Loads)
	default:
		c.failed = true
	}
}

// Report is a child's heartbeat.
type Report struct {
	Clock            mono.Time     // the child's, to be echoed
	RTT              time.Duration // as the child measures it
	Active           bool          // the child wants new chunks pushed, rather than only standing by
	Deaf             bool          // it has stopped hearing the parent
	Fed              bool          // it is in touch with the origins, so what it leaves out of OnAir is not on air
	Drained          bool          // it is an edge that will never have a viewer again
	Trunk            bool          // it is a relay that has no parents but the origins
	Received         int64         // chunks that have come on this link so far
	Lost             int64         // those that a beat has counted, and that have not
	Streams          int           // how many reach viewers through it
	Served           []Served
	KeyframeRequests []KeyframeRequest
	Heard            []Heard
	OnAir            []OnAir // only to an origin
	Loads            []Load
}

func (*Report) tag() byte { return tagReport }

func (r *Report) code(c *coder) {
	number(c, &r.Clock)
	c.age(&r.RTT)
	c.flags(&r.Active, &r.Deaf, &r.Fed, &r.Trunk, &r.Drained)
	number(c, &r.Received)
	number(c, &r.Lost)
	number(c, &r.Streams)
}

func (r *Report) write(p *packer) {
	writeItems(p, tagKeyframeRequest, r.KeyframeRequests)
	writeItems(p, tagOnAir, r.OnAir)
	writeItems(p, tagServed, r.Served)
	writeItems(p, tagHeard, r.Heard)
	writeItems(p, tagLoad, r.Loads)
}

func (r *Report) read(c *coder, tag byte) {
	switch tag {
	case tagKeyframeRequest:
		readItem(c, &r.KeyframeRequests)
	case tagOnAir:
		readItem(c, &r.OnAir)
	case tagServed:
		readItem(c, &r.Served)
	case tagHeard:
		readItem(c, &r.Heard)
	case tagLoad:
		readItem(c, &r.Loads)
	default:
		c.failed = true
	}
}

// Request asks for chunks from the parent's cache: to repair a loss, to resume or to be seeded.
type Request struct {
	Publication PublicationID
	Ranges      []Range
}

func (*Request) tag() byte { return tagRequest }

func (r *Request) code(c *coder) { number(c, &r.Publication) }

func (r *Request) write(p *packer) { writeItems(p, tagRange, r.Ranges) }

func (r *Request) read(c *coder, tag byte) {
	if tag != tagRange {
		c.failed = true
		return
	}
	readItem(c, &r.Ranges)
}
