package election

import (
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/catalog"
	"spillway.example/spillway/internal/cascade/feed"
	"spillway.example/spillway/internal/cascade/splice"
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/origin/keyframe"
)

// airing is the state of a sender's latest publication.
type airing struct {
	feed   *feed.Feed
	epoch  wire.Epoch
	cutoff int64          // what the stream's becomes once this publication is proven
	shift  media.Position // from the sender's positions to the stream's
	floor  media.Position // the pictures up to it may have been shown
	latest [media.Tracks]media.Position
	opened keyframe.Layers // the tracks that have had a keyframe above the floor

	taken media.Position // the furthest that a child has said it has got, in the sender's positions

	delay                  time.Duration // what a bidder has asked for
	delayUntil, yieldUntil mono.Time
	askFrom                mono.Time // an earlier keyframe would be of no use to a lost zone's viewers, and would use up their request
}

// goOnAir begins a publication at the first held frame, with an epoch above all that were heard of.
func (s *Sender) goOnAir(now mono.Time, wall time.Time) {
	o, r, key := s.origin, s.record, s.held[0]
	var askFrom mono.Time
	if s.lostEdgesTerm(now) > 0 { // it may be starting at a keyframe of its own
		askFrom = s.followsFrom(now)
	}
	joint := s.candidate.Start(now, wall, key.arrived, key.captured, o.wokeAt)
	o.log.Debug("going on air", "stream", r.Stream, "follows", joint.Follows, "lead", joint.Lead.Duration(), "held", now.Sub(key.arrived))
	r.Epoch = wire.Epoch{
		Number: max(wall.UnixMilli(), r.Epoch.Number+1, s.contest.Epoch.Number+1), Origin: o.name, Publication: o.newID(),
		Ordinal: max(r.Epoch.Ordinal, s.contest.Epoch.Ordinal) + 1,
	}
	if !s.rank.StandsBy { // a sender whose session has outlasted its successor's is no longer replaced
		r.Cutoff = min(r.Cutoff, s.source().Number)
	}
	r.Reach(key.arrived, joint.Start)
	for _, other := range s.contest.senders {
		if other.Airing() {
			other.enter(superseded)
		}
	}
	s.enter(onAir)
	s.campaign, s.standing.outrankedSince = campaign{approachedAt: s.campaign.approachedAt}, 0
	s.airing = airing{epoch: r.Epoch, cutoff: s.provenCutoff(), shift: joint.Start - key.Position, floor: joint.Floor, askFrom: askFrom}
	s.airing.feed = o.feeds.Begin(now, r, catalog.Span{Epoch: r.Epoch, StartedAt: now, FrameAt: key.arrived}, *s.source(), joint)
	s.updateContest(now)
}

// leaveAir ends the sender's publication, if its origin still carries that.
func (s *Sender) leaveAir(now mono.Time) {
	if s.Airing() {
		s.origin.feeds.Finish(now, s.airing.feed)
		s.updateContest(now)
	}
	s.enter(idle)
}

// updateContest lets the origin's other senders know how far this one has got, sooner than a child can say.
func (s *Sender) updateContest(now mono.Time) {
	said := s.airing.feed.OnAir(now)
	s.contest.advance(now, now, &said)
}

// NoteTaken notes how far the origin's publications have got at a child.
func (o *Senders) NoteTaken(report *wire.Report) {
	for i := range report.OnAir {
		said := &report.OnAir[i]
		for _, s := range o.contests.Of(o.feeds.Catalog.Of(said.Stream)).senders {
			if a := &s.airing; s.Airing() && said.Epoch == a.epoch && !said.Starved {
				a.taken = max(a.taken, said.Position-a.shift)
			}
		}
	}
}

// Superseded reports that the sender's publication no longer reaches viewers: a later one exists, or its timeline lies behind what they have seen.
func (s *Sender) Superseded() bool {
	return s.state == superseded || s.Airing() && s.record.Overtakes(s.airing.epoch, s.airing.feed.Position)
}

// giveWay obeys a bid against the publication for as long as it stands. No frame is lost if nothing comes of it.
func (s *Sender) giveWay(now mono.Time, bid wire.Bid) {
	o, a := s.origin, &s.airing
	if now >= a.delayUntil {
		a.delay = 0
	}
	if bid.Delay > 0 {
		_, farthest := o.around.RoundTrips(now, o.name)
		a.delay, a.delayUntil = max(a.delay, bid.Delay+farthest), now.Add(o.timing.BidLife)
	}
	if bid.Yield {
		if s.enter(yielding); now >= a.yieldUntil {
			o.feeds.Catalog.NewsForChildren = true
		}
		a.yieldUntil, a.feed.LeaseEnd = now.Add(o.timing.BidLife), now
	}
}

// flush passes on the frames of a sender on air that need wait no longer.
func (s *Sender) flush(now mono.Time) {
	a := &s.airing
	if s.state == yielding && now >= a.yieldUntil {
		s.enter(onAir)
	}
	if s.state != onAir || s.Superseded() {
		return
	}
	a.feed.LeaseEnd = s.arrivals.leaseEnd
	due := 0
	for ; due < len(s.held) && (now >= a.delayUntil || now.Sub(s.held[due].arrived) >= a.delay); due++ {
		s.forward(now, s.held[due])
	}
	s.held = slices.Delete(s.held, 0, due)
}

// forward moves a frame onto the stream's timeline, and sends it down the tree if its track has opened.
func (s *Sender) forward(now mono.Time, f heldFrame) {
	a, isMain := &s.airing, s.arrivals.isMain(f.Frame)
	f.Position = max(f.Position+a.shift, a.latest[f.Track]+1)
	f.Position += f.Position & 1 // odd CSRCs are publications' names
	a.latest[f.Track] = f.Position
	if f.Key && f.Position.After(a.floor) {
		a.opened |= keyframe.Only(f.Track)
	}
	// Audio that goes on after its video has stopped would leave a standby no moment to begin at, unless it is delayed for that one's bid.
	blocksRival := !isMain && now >= s.arrivals.leaseEnd && s.hasRival(now)
	if a.opened == keyframe.Only(media.Audio) && !isMain {
		f.Alone, f.Layers, blocksRival = true, 1, blocksRival && now >= a.delayUntil
	}
	if !a.opened.Has(f.Track) || blocksRival {
		return
	}
	a.feed.Lag = f.arrived.Sub(f.captured) + splice.UnknownLag
	a.feed.Tracks = wire.Tracks{HasAudio: s.arrivals.audioOnly() || now.Sub(s.arrivals.audioAt) < audioBreak, NoVideo: f.Alone, AudioOnly: f.Alone && f.Layers == 0}
	if f.digest != 0 {
		*a.feed.Keys.Of(f.Track) = wire.Key{Position: f.Position, Digest: f.digest}
	}
	s.origin.feeds.Append(now, f.arrived, a.feed, f.Frame)
	s.updateContest(now)
}
