package election

import (
	"cmp"
	"hash/fnv"
	"iter"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/catalog"
	"spillway.example/spillway/internal/cascade/feed"
	"spillway.example/spillway/internal/cascade/hop"
	"spillway.example/spillway/internal/cascade/splice"
	"spillway.example/spillway/internal/cascade/trail"
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
)

const (
	// MaxSenders is the most senders that one origin takes. Its measured load usually stops it sooner.
	MaxSenders = 1024
	// reportLife is how long a child's word counts that frames are coming, or that it knows what is on air. One report may be lost.
	reportLife = 250 * time.Millisecond
	// carriedLife is how long its word counts that it carries a stream. Several reports may be lost.
	carriedLife = 500 * time.Millisecond
)

// Surroundings is what Senders needs to know of its origin's children.
type Surroundings interface {
	// RoundTrips returns the shortest and the longest round trip to a child that passes word to and from an origin.
	RoundTrips(now mono.Time, origin string) (nearest, farthest time.Duration)
	// SilentZone reports whether an origin's zone has fallen silent as a whole, and how far away it was.
	SilentZone(now mono.Time, origin string) (roundTrip time.Duration, silent bool)
	// HasLongTerms reports whether an edge in that zone has lately had pacts with the long term.
	HasLongTerms(now mono.Time, origin string) bool
	// Unheard reports whether no child may be hearing the origin.
	Unheard() bool
	// Outdone reports whether that has lasted so long that senders should be sent to another origin.
	Outdone(now mono.Time) bool
}

// Senders is an origin's part in elections: all its senders, and what its children say of each stream.
type Senders struct {
	// MaxStreams is the fleet's limit. Only tests lower it.
	MaxStreams int

	name   string // the origin's
	around Surroundings
	feeds  *feed.Set
	timing Timing
	random *rand.Rand
	log    *slog.Logger

	all      []*Sender
	contests catalog.Table[contest]
	warnings rate.Sometimes // paces the log, and nothing else

	informed    reports      // on all streams at once, as in a fleet that is not selective
	selectiveAt mono.Time    // when a child last sent a report that left streams out
	tickedAt    atomic.Int64 // the mono.Time of the origin's latest tick
	wokeAt      mono.Time    // the latest after a pause
}

// reports is an unbroken run of reports from children that know what is on air.
type reports struct{ first, last mono.Time }

func (r *reports) note(now mono.Time) {
	if now.Sub(r.last) > carriedLife {
		r.first = now
	}
	r.last = now
}

func (r *reports) fresh(now mono.Time) bool { return now.Sub(r.last) < reportLife }

// contest is what an origin knows of one stream. All but its own senders comes from its children.
type contest struct {
	splice.Tail
	senders    []*Sender
	sampleLife time.Duration
	informed   reports   // on this stream
	heardAt    mono.Time // when any child last spoke of it
	remedyAt   mono.Time // when an offer was last refused for want of a trail

	deliveringAt mono.Time      // when a child last said that frames are coming
	arrivingAt   mono.Time      // when one that takes them last did
	delivered    bool           // one has ever said so of the tail's sender
	stoppedAt    media.Position // the highest after which a child has had no frame for a lease
	missedAt     mono.Time      // when one that takes them last said that they have stopped
	starvedAt    mono.Time      // when a child last said that frames are sent and do not arrive
}

func (c *contest) carried(now mono.Time) bool { return now.Sub(c.CarriedAt) < carriedLife }

// delivering reports whether frames are known to be coming. If not, that may only be for want of reports.
func (c *contest) delivering(now mono.Time) bool { return now.Sub(c.deliveringAt) < reportLife }

// refreshedLately reports whether a time is that of the latest word on a stream that children report only in its turn.
func (c *contest) refreshedLately(now, at mono.Time) bool {
	return now.Sub(c.heardAt) < 2*refreshInterval+reportLife && c.heardAt.Sub(at) < reportLife
}

// presume takes the latest word on an uncontested stream to hold still, since a change would have been reported at once.
// That is enough to answer an offer. No sender goes on air before there is fresh word.
func (c *contest) presume(now mono.Time) {
	if c.refreshedLately(now, c.CarriedAt) {
		c.CarriedAt = now
	}
	if c.refreshedLately(now, c.deliveringAt) {
		c.deliveringAt = now
	}
}

// advance notes how far a publication has got, and reports whether its epoch is the highest so far.
func (c *contest) advance(now, sentAt mono.Time, said *wire.OnAir) (latest bool) {
	lastSender := c.Source.Sender
	order := c.Update(now, sentAt, said, c.sampleLife)
	if order > 0 {
		c.stoppedAt, c.delivered = 0, c.delivered && said.Sender == lastSender
	}
	return order >= 0
}

// hear takes what a child says of the stream.
func (c *contest) hear(now, sentAt mono.Time, said *wire.OnAir) {
	if said.Dismissed.Stands {
		c.NoteDismissal(now, said.Dismissed.Priority)
	}
	// A dismissed standby may be a connection that trails by more than the samples went back. Its next session is then measured.
	if c.sampleLife = trail.RepeatWindow; len(c.senders) > 0 || c.ExpectsDismissed(now) {
		c.sampleLife = signal.MaxTrail
	}
	if c.heardAt = now; said.Carried {
		c.CarriedAt = now
	}
	if !c.advance(now, sentAt, said) {
		return
	}
	// A far child is slow to learn that frames have stopped. It counts only if it has had more than one that knows.
	if said.Carried && !said.Delivering && !said.Starved {
		if c.stoppedAt = max(c.stoppedAt, said.Position); !said.Bare {
			c.missedAt = now
		}
	}
	// A child with a bare feed knows only that frames are sent. Those that take them know better whether they arrive.
	if said.Delivering && said.Position > c.stoppedAt && (!said.Bare || now.Sub(c.starvedAt) >= carriedLife) {
		if c.deliveringAt, c.delivered = now, true; !said.Bare {
			c.arrivingAt = now
		}
	}
	if said.Starved && now.Sub(c.arrivingAt) >= reportLife {
		c.starvedAt = now
	}
}

// NewSenders returns the senders of the named origin, which has none yet. The zero Timing means the default.
func NewSenders(name string, around Surroundings, feeds *feed.Set, timing Timing, random *rand.Rand, log *slog.Logger) *Senders {
	return &Senders{
		MaxStreams: catalog.MaxStreams, name: name, around: around, feeds: feeds, timing: cmp.Or(timing, defaultTiming), random: random, log: log,
		warnings: rate.Sometimes{First: 8, Interval: 10 * time.Second},
	}
}

// Len returns how many senders there are.
func (o *Senders) Len() int { return len(o.all) }

// Add takes a sender's offer. Nothing changes for viewers until it goes on air. The error is a *signal.Refusal.
func (o *Senders) Add(now mono.Time, wall time.Time, stream media.StreamID, rank signal.Rank, past signal.Past) (*Sender, error) {
	r := o.feeds.Catalog.Find(stream)
	if len(o.all) >= MaxSenders && (r == nil || o.feeds.Of(r) == nil && len(o.contests.Of(r).senders) == 0) {
		return nil, signal.Refuse(signal.Full, "this origin has its limit of %d senders", MaxSenders)
	}
	if live, _ := o.countStreams(now); live >= o.MaxStreams && (r == nil || !o.live(now, r)) {
		o.warnings.Do(func() { o.log.Warn("refused a sender", "stream", stream, "reason", o.tooManyStreams().Detail) })
		return nil, o.tooManyStreams()
	}
	r = o.feeds.Catalog.Of(stream)
	s := &Sender{origin: o, record: r, contest: o.contests.Of(r), session: o.newID(), rank: rank, resumed: past.Session != ""}
	if o.hearsInTurn(now) && now.Sub(s.contest.heardAt) > hop.RoundInterval {
		s.contest.presume(now)
	}
	source := splice.Source{Source: wire.Source{Sender: s.session, Priority: rank.Priority, Trail: rank.Trail}, SenderAt: now.Add(-past.Age), SessionAt: now}
	if s.resumed {
		source.Sender = senderID(past.Session)
	}
	if rank.Twins != "" {
		source.Twins = senderID(rank.Twins)
	}
	source.Number = number(source, s.contest.Source, r.Cutoff, past, wall)
	s.candidate = splice.NewCandidate(source, rank.StandsBy, r, &s.contest.Tail)
	// A sender that resumes by age alone gets a slightly different number each time, which may fall below its own cutoff.
	s.standing.heedsCutoff = past.Number != 0 || !s.resumed && source.Number < r.Cutoff
	switch {
	case s.outranked(now):
		return nil, s.refusal()
	case s.wasReplaced():
		return nil, errReplaced
	case s.owedRemedy(now):
		s.contest.remedyAt = now
		return nil, errNeedsTrail
	}
	r.Pin()
	if s.needsAsking(now) {
		o.feeds.Catalog.NewsForChildren = true
	}
	o.all, s.contest.senders = append(o.all, s), append(s.contest.senders, s)
	return s, nil
}

func (o *Senders) tooManyStreams() *signal.Refusal {
	return signal.Refuse(signal.Full, "the fleet has its limit of %d live streams", o.MaxStreams)
}

func (o *Senders) newID() wire.PublicationID {
	return 1 + wire.PublicationID(o.random.Int64N(wire.MaxPublicationID-1))
}

// senderID returns the id that all of a sender's sessions share.
func senderID(firstSession string) wire.PublicationID {
	hash := fnv.New64a()
	hash.Write([]byte(firstSession))
	return 1 + wire.PublicationID(hash.Sum64()%(wire.MaxPublicationID-1))
}

// NoteTick says that the origin is running, after a pause of the given length or none.
func (o *Senders) NoteTick(now mono.Time, pause time.Duration) {
	if pause > 0 {
		o.wokeAt = now
		for _, s := range o.all {
			s.longestPause.Store(max(s.longestPause.Load(), int64(pause)))
		}
	}
	o.tickedAt.Store(int64(now))
}

// TakeReport takes what a child's arbiter says.
func (o *Senders) TakeReport(now, sentAt mono.Time, report *wire.Report) {
	if report.Selective {
		o.selectiveAt = now
	} else if report.Fed {
		o.informed.note(now)
	}
	for i := range report.OnAir {
		said := &report.OnAir[i]
		r := o.feeds.Catalog.Of(said.Stream)
		if report.Selective { // each record's own turn in the reports comes too seldom for the next timeline to go by
			r.Reach(sentAt.Add(-said.Age), said.Position)
		}
		c := o.contests.Of(r)
		if c.hear(now, sentAt, said); report.Fed {
			c.informed.note(now)
		}
		for _, s := range c.senders {
			if s.Airing() && said.Bid.Against == s.airing.feed.ID {
				s.giveWay(now, said.Bid)
			}
			if !report.Deaf {
				s.hear(now, sentAt, said)
			}
		}
	}
}

// hearsInTurn reports whether children leave uncontested streams out of most reports. They may do so before this origin knows the fleet to be selective.
func (o *Senders) hearsInTurn(now mono.Time) bool {
	return o.feeds.Selective() || now.Sub(o.selectiveAt) < carriedLife
}

// Asks lists the streams of which a selective origin needs word in every report: those with a sender that is off the air, and
// those that have stopped reaching a child that carries them. That child needs to know whether others still hear of them.
// If those are many, it hears of most only in their turn.
// Any other origin asks only for the cutoffs of senders that may have been replaced.
func (o *Senders) Asks(now mono.Time) (list []media.StreamID) {
	if !o.hearsInTurn(now) {
		for _, s := range o.all {
			if s.needsAsking(now) {
				list = append(list, s.record.Stream)
			}
		}
		return list
	}
	missed := 0
	for _, r := range o.feeds.Catalog.Records() {
		if c := o.contests.Of(r); slices.ContainsFunc(c.senders, func(s *Sender) bool { return !s.Airing() }) {
			list = append(list, r.Stream)
		} else if now.Sub(c.missedAt) < carriedLife && missed < hop.MaxRepeats {
			list, missed = append(list, r.Stream), missed+1
		}
	}
	return list
}

// Claims lists for the children the senders that are waiting, with their bids.
func (o *Senders) Claims(now mono.Time) (list []wire.Claim) {
	for _, s := range o.all {
		if claim, waits := s.claim(now); waits {
			list = append(list, claim)
		}
	}
	return list
}

// Awaited lists the streams that a sender here is waiting to continue. Such a stream stays live through a takeover.
func (o *Senders) Awaited(now mono.Time) (list []wire.Listing) {
	for _, s := range o.all {
		if s.waiting() && now.Sub(s.contest.CarriedAt) < feed.LongestGroup+s.candidate.Trail() {
			alone := s.arrivals.audioOnly()
			list = append(list, wire.Listing{Stream: s.record.Stream, Awaited: true, Tracks: wire.Tracks{HasAudio: s.contest.HasAudio, NoVideo: alone, AudioOnly: alone}})
		}
	}
	return list
}

// live reports whether the fleet carries a stream, as far as the origin knows.
func (o *Senders) live(now mono.Time, r *catalog.Record) bool {
	c := o.contests.Of(r)
	return (c.carried(now) || o.hearsInTurn(now) && c.refreshedLately(now, c.CarriedAt)) && !c.Ended || o.feeds.Of(r).Live()
}

// LiveStreams yields the streams that are live in the fleet.
func (o *Senders) LiveStreams(now mono.Time) iter.Seq[media.StreamID] {
	return func(yield func(media.StreamID) bool) {
		for _, r := range o.feeds.Catalog.Records() {
			if o.live(now, r) && !yield(r.Stream) {
				return
			}
		}
	}
}

// countStreams returns how many streams are live in the fleet, and the one that began last.
func (o *Senders) countStreams(now mono.Time) (live int, last *catalog.Record) {
	for _, r := range o.feeds.Catalog.Records() {
		if !o.live(now, r) {
			continue
		}
		if live++; last == nil || o.contests.Of(r).Epoch.Compare(o.contests.Of(last).Epoch) > 0 {
			last = r
		}
	}
	return live, last
}

// EnforceLimit ends a sender that was admitted while another origin took the fleet's last place. It returns how many streams are live.
func (o *Senders) EnforceLimit(now mono.Time) (live int) {
	live, last := o.countStreams(now)
	if live > o.MaxStreams && now.Sub(last.Carried.StartedAt) > 2*carriedLife {
		for _, s := range o.contests.Of(last).senders {
			s.standing.surplus = s.standing.surplus || s.Airing()
		}
	}
	return live
}
