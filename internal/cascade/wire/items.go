package wire

import (
	"cmp"
	"time"

	"spillway.example/spillway/internal/control/framing"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/repair"
)

// PublicationID names a publication on every link. Its origin draws it at random, below MaxPublicationID.
type PublicationID int64

// MaxPublicationID keeps an id within seven bytes.
const MaxPublicationID = 1 << 48

// Epoch orders the publications of a stream. The zero Epoch is below all others.
type Epoch struct {
	Number int64 // the origin's wall clock in Unix milliseconds, or one more than it had heard
	Origin string
	// Publication tells apart two epochs that an origin chose alike, before and after a restart.
	Publication PublicationID
	// Ordinal is one more than that of the highest epoch that the origin had heard of. Packagers number their segments with it.
	Ordinal int64
}

// Compare returns -1, 0 or +1 as e is below, equal to or above other.
func (e Epoch) Compare(other Epoch) int {
	return cmp.Or(cmp.Compare(e.Number, other.Number), cmp.Compare(e.Origin, other.Origin),
		cmp.Compare(e.Publication, other.Publication))
}

// Heard is the most that is known of a stream: its highest epoch and its highest position.
type Heard struct {
	Stream   media.StreamID
	Epoch    Epoch
	Cutoff   int64 // senders without a priority that are numbered below it have been replaced, as of that epoch
	Position media.Position
	Age      time.Duration // since the frame at that position
}

func (h *Heard) code(c *framing.Coder) {
	c.Text(&h.Stream.Broadcast)
	c.Text(&h.Stream.Stream)
	framing.Number(c, &h.Epoch.Number)
	c.Text(&h.Epoch.Origin)
	framing.Number(c, &h.Epoch.Publication)
	framing.Number(c, &h.Epoch.Ordinal)
	c.Near(&h.Cutoff, h.Epoch.Number)
	framing.Number(c, &h.Position)
	c.Age(&h.Age)
}

// Offer describes a publication that a parent carries.
type Offer struct {
	Heard                   // of this publication alone
	StartAge  time.Duration // since its first keyframe
	OriginAge time.Duration // since its origin last vouched for it
	Oldest    repair.Seq    // the parent holds every chunk from Oldest up to End
	Seed      repair.Seq    // where a cold child starts, to get the latest group of each layer
	End       repair.Seq    // one past the newest chunk
	Ended     bool          // the sender has left, and End is final
	Starved   bool          // the parent itself does not get the chunks that it is offered
	Bare      bool          // the parent only follows the publication, and holds no chunks
	Tracks
	Lease time.Duration // for how long it counts as delivering, if nothing more is heard
	Source
	Doubt time.Duration // how far its ages may be out, since nobody knows which way of a round trip is the slower
	Lag   time.Duration // how much older than Age its newest picture may be
	// Follows is the publication that its timeline was fitted to, or zero. It places no picture more than Lead later than that one did.
	Follows PublicationID
	Lead    media.Position
	Keys    Keys
	// After is the highest position of the publications before it, or zero. A recorder that has less has missed some frames.
	After media.Position
}

// Keys are a publication's latest samples, one for each track, from which origins measure a standby's trail. One without a digest has not come.
type Keys [media.Tracks]Key

// Key identifies a sample.
type Key struct {
	Position media.Position
	Digest   int64
}

// code gives positions from the publication's newest, which takes fewer bytes.
func (keys *Keys) code(c *framing.Coder, newest media.Position) {
	c.Group(func(c *framing.Coder) {
		count := len(keys)
		for !c.Reading() && count > int(audioTrack)+1 && keys[count-1].Digest == 0 {
			count--
		}
		for i := range count {
			k := &keys[i]
			if framing.Number(c, &k.Digest); k.Digest != 0 {
				back := newest - k.Position
				if framing.Number(c, &back); c.Reading() {
					k.Position = newest - back
				}
			}
		}
	})
}

func (o *Offer) code(c *framing.Coder) {
	c.Group(o.Heard.code)
	c.Age(&o.StartAge)
	c.Age(&o.OriginAge)
	framing.Number(c, &o.Oldest)
	framing.Number(c, &o.Seed)
	framing.Number(c, &o.End)
	c.Flags(&o.Ended, &o.Starved, &o.HasAudio, &o.AudioOnly, &o.Bare, &o.NoVideo)
	c.Age(&o.Lease)
	o.Source.code(c, o.Epoch)
	c.Age(&o.Doubt)
	c.Age(&o.Lag)
	framing.Number(c, &o.Follows)
	framing.Number(c, &o.Lead)
	o.Keys.code(c, o.Position)
	var back media.Position // which takes fewer bytes
	if o.After != 0 {
		back = o.Position - o.After
	}
	if framing.Number(c, &back); c.Reading() && back != 0 {
		o.After = o.Position - back
	}
}

// Source is the sender of a publication.
type Source struct {
	Sender     PublicationID // the same in all its sessions
	Number     int64         // its place in the order of the stream's senders
	Priority   int
	SenderAge  time.Duration // since its first offer
	SessionAge time.Duration // since this session's
	Trail      signal.Trail
	Skipped    time.Duration // the trail that it went on air with
	Restarted  bool          // its origin, of an earlier release, took it for the last sender and skipped no default trail
	Opening    int64         // the digest of this session's first sample
	Twins      PublicationID // the same for senders that get each frame at the same moment, or zero
	Ahead      Ahead

	unknown string // what a later release says of the sender, which goes wherever the Source is copied
}

// Ahead says how much sooner a sender brought the same frames than the one that it took the stream from.
type Ahead struct {
	By time.Duration
	Of int // the priority of that one, which stays the same when it connects anew
}

func (s *Source) code(c *framing.Coder, epoch Epoch) {
	c.Group(func(c *framing.Coder) {
		framing.Number(c, &s.Sender)
		c.Near(&s.Number, epoch.Number)
		framing.Number(c, &s.Priority)
		c.Age(&s.SenderAge)
		c.Age(&s.SessionAge)
		c.Flags(&s.Trail.Stated, &s.Restarted)
		c.Age(&s.Trail.Length)
		c.Age(&s.Skipped)
		framing.Number(c, &s.Opening)
		framing.Number(c, &s.Twins)
		c.Age(&s.Ahead.By)
		framing.Number(c, &s.Ahead.Of)
		c.Unknown(&s.unknown)
	})
}

// Claim says that a sender is waiting for its stream, with its bid if it makes one. Its origin repeats it
// in every Beat, and relays pass it on without the bid.
type Claim struct {
	Stream  media.StreamID
	Standby PublicationID // the sender, if it has a priority
	Bid
	Dismissed Dismissal
}

// Dismissal names a standby that is being closed for want of a trail. A stock encoder's next session has only its priority in common with that one.
type Dismissal struct {
	Stands   bool
	Priority int
}

func (d *Dismissal) code(c *framing.Coder) {
	c.Flags(&d.Stands)
	framing.Number(c, &d.Priority)
}

func (k *Claim) code(c *framing.Coder) {
	c.Text(&k.Stream.Broadcast)
	c.Text(&k.Stream.Stream)
	framing.Number(c, &k.Standby)
	c.Group(k.Bid.code)
	c.Group(k.Dismissed.code)
}

// Bid says who claims a stream. The zero Bid is nobody's.
type Bid struct {
	Session  PublicationID // drawn for the sender's session; never zero
	Priority int
	// Against is the publication on air, if there is one. Its frames are to wait for Delay, or with Yield for as long as the bid stands.
	Against PublicationID
	Delay   time.Duration
	Yield   bool
}

// Beats reports whether b is the better bid, or the same session's.
func (b Bid) Beats(other Bid) bool {
	return cmp.Or(cmp.Compare(b.Priority, other.Priority), cmp.Compare(b.Session, other.Session)) >= 0
}

func (b *Bid) code(c *framing.Coder) {
	framing.Number(c, &b.Session)
	framing.Number(c, &b.Priority)
	framing.Number(c, &b.Against)
	c.Age(&b.Delay)
	c.Flags(&b.Yield)
}

// OnAir tells an origin what its child has of a stream. Origins do not hear from each other.
type OnAir struct {
	Heard // of the publication last carried
	Source
	Doubt      time.Duration // how far the ages may be out
	Carried    bool          // it has not ended
	Delivering bool          // its frames are coming
	Starved    bool          // they are sent, and do not arrive
	HasAudio   bool          // as in its offer
	Bare       bool          // the child takes no chunks of it, so it cannot tell whether they would arrive
	Available  bool          // it is bare, but viewers could ask for it through this child
	Keys       Keys
	Standby    PublicationID // one that the child has lately heard of
	Bid        Bid           // the best that the child has lately heard
	Dismissed  Dismissal     // the last that it has lately heard of
}

func (a *OnAir) code(c *framing.Coder) {
	c.Group(a.Heard.code)
	a.Source.code(c, a.Epoch)
	c.Age(&a.Doubt)
	c.Flags(&a.Carried, &a.Delivering, &a.Starved, &a.HasAudio, &a.Bare, &a.Available)
	a.Keys.code(c, a.Position)
	framing.Number(c, &a.Standby)
	c.Group(a.Bid.code)
	c.Group(a.Dismissed.code)
}

// Served says that a stream reaches viewers through some node.
type Served struct {
	Stream  media.StreamID
	Origin  string
	Age     time.Duration // since that node last had all of it
	Streams int           // that node's score, as in Report
	Bare    bool          // it only has word of the stream, and could fetch it
}

func (s *Served) code(c *framing.Coder) {
	c.Text(&s.Stream.Broadcast)
	c.Text(&s.Stream.Stream)
	c.Text(&s.Origin)
	c.Age(&s.Age)
	framing.Number(c, &s.Streams)
	c.Flags(&s.Bare)
}

// Reached says when a relay last had word from an origin.
type Reached struct {
	Origin string
	Age    time.Duration
}

func (r *Reached) code(c *framing.Coder) {
	c.Text(&r.Origin)
	c.Age(&r.Age)
}

// KeyframeRequest asks for a keyframe of one layer. It is repeated in every Report until one comes.
type KeyframeRequest struct {
	Publication PublicationID
	Layer       media.TrackID
	From        repair.Seq // any keyframe with a chunk at or after this number will do
}

func (w *KeyframeRequest) code(c *framing.Coder) {
	framing.Number(c, &w.Publication)
	framing.Number(c, &w.Layer)
	framing.Number(c, &w.From)
	c.Require(w.Layer < media.VideoTracks)
}

// writeRequests gives those for slots that protocol 5 lacks a tag of their own, since its nodes would refuse the whole report.
func writeRequests(w *framing.Writer, requests []KeyframeRequest) {
	for i, request := range requests {
		tag := tagKeyframeRequest
		if request.Layer >= media.MaxLayers {
			tag = tagHighKeyframeRequest
		}
		framing.WriteItems(w, tag, requests[i:i+1], (*KeyframeRequest).code)
	}
}

// Load is one edge's occupancy.
type Load struct {
	Name string
	Zone string
	signal.Load
	Parted string        // an origin that it takes to be on the other side of a cut
	Age    time.Duration // since the edge measured it
}

func (l *Load) code(c *framing.Coder) {
	c.Text(&l.Name)
	c.Text(&l.Zone)
	framing.Number(c, &l.Seats)
	framing.Number(c, &l.Viewers)
	c.Flags(&l.Closed, &l.Doubted, &l.Short, &l.Queued, &l.LongTerms)
	c.Text(&l.Parted)
	c.Age(&l.Age)
	c.MayEnd()
	framing.Number(c, &l.Health.Standing)
	framing.Number(c, &l.Health.Watching)
	framing.Number(c, &l.Health.Troubled)
	framing.Number(c, &l.Health.Size)
	framing.Number(c, &l.Health.Welcomes)
	c.Flags(&l.Health.Settled, &l.Health.CutOff)
	c.Unknown(&l.Unknown)
}

// Range is the chunks from From up to, but not including, To.
type Range struct{ From, To repair.Seq }

func (r *Range) code(c *framing.Coder) {
	framing.Number(c, &r.From)
	framing.Number(c, &r.To)
}
