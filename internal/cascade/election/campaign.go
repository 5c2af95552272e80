package election

import (
	"cmp"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/hold"
	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/feed"
	"spillway.example/spillway/internal/cascade/hop"
	"spillway.example/spillway/internal/cascade/splice"
	"spillway.example/spillway/internal/cascade/trail"
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge/lease"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/origin/keyframe"
)

const (
	// heldAudio is how much audio is kept for a sender that is off the air.
	heldAudio = 700 * time.Millisecond
	// periodicSlack is how late a periodic keyframe may be before it is worth asking for one.
	periodicSlack = 250 * time.Millisecond
)

// campaign is the state of a sender that is off the air.
type campaign struct {
	bid         wire.Bid  // zero unless it is bidding
	askingSince mono.Time // since when the bid has needed a keyframe to be asked for, or zero
	restUntil   mono.Time // it makes no bid until then
	delaySince  mono.Time // since when the bid has had the sender on air delay its frames, or zero
	yieldSince  mono.Time // since when it has had that sender yield, or zero

	namedSince, namedAt mono.Time // the first and last of an unbroken run of reports that name its bid as the best
	rivalAt             mono.Time // when a child last told of another sender's bid
	keyHeldSince        mono.Time // since when it has held a keyframe to start at, or zero

	approachedAt mono.Time // when its handshake began
	bidsAhead    bool      // it bids before its first frame
}

type heldFrame struct {
	*media.Frame
	arrived, captured mono.Time
	digest            int64 // zero unless it is a sample
}

// hear takes what a child says of the sender's stream.
func (s *Sender) hear(now, sentAt mono.Time, said *wire.OnAir) {
	c, named := &s.campaign, said.Bid.Session == s.session
	rivalBids := said.Bid.Session != 0 && !named
	if s.noteOtherSenders(now, said, rivalBids); rivalBids {
		c.rivalAt = now
	}
	if sentAt.Sub(c.namedAt) > keyframe.Window {
		c.namedSince = 0
	}
	if hold.While(&c.namedSince, named, now); named {
		c.namedAt = max(c.namedAt, sentAt)
	}
}

// isNamed reports whether the children have the sender's bid for the best.
func (s *Sender) isNamed(now mono.Time) bool {
	return s.campaign.namedSince != 0 && now.Sub(s.campaign.namedAt) < s.origin.timing.BidLife
}

// hasRival reports whether another sender's bid stands.
func (s *Sender) hasRival(now mono.Time) bool {
	return now.Sub(s.campaign.rivalAt) < s.origin.timing.BidLife
}

// needsAsking reports whether the children must be asked about the sender's stream, since their reports may leave out what it needs to know.
func (s *Sender) needsAsking(now mono.Time) bool {
	return s.origin.hearsInTurn(now) || !s.Airing() && s.mayBeReplaced()
}

// informed returns the reports that tell the origin who has the sender's stream.
func (s *Sender) informed(now mono.Time) *reports {
	if s.needsAsking(now) {
		return &s.contest.informed
	}
	return &s.origin.informed
}

// vacant reports whether the origin knows that viewers get no frames of the stream.
func (s *Sender) vacant(now mono.Time) bool {
	o, quietSince := s.origin, s.informed(now).first
	if !s.contest.Ended {
		quietSince = max(quietSince, s.contest.deliveringAt)
	}
	local := o.feeds.Of(s.record)
	return s.informed(now).fresh(now) && s.informed(now).last.Sub(quietSince) >= o.timing.VacantAfter && (!local.Live() || now >= local.LeaseEnd)
}

// lag returns how long the sender's next keyframe is likely to take from capture.
func (s *Sender) lag() time.Duration {
	return max(s.arrivals.frameLag, s.arrivals.keyLag) + s.candidate.Trail()
}

// claim returns what the origin tells its children of the sender, if it is waiting.
func (s *Sender) claim(now mono.Time) (claim wire.Claim, waits bool) {
	claim = wire.Claim{Stream: s.record.Stream, Bid: s.campaign.bid}
	if s.campaign.bidsAhead && s.approaches(now) {
		claim.Bid = s.challenge(now)
		claim.Delay = s.delayFor(now, s.origin.timing.FirstLag)
		return claim, true
	}
	if s.rank.StandsBy && !s.rank.OwnEncoder {
		claim.Standby = s.source().Sender
	}
	if s.standing.dismissedSince != 0 {
		claim.Dismissed = wire.Dismissal{Stands: true, Priority: s.rank.Priority}
	}
	return claim, s.waiting() || claim.Dismissed.Stands
}

// reviseBid moves a standby to bidding if it has a claim on the stream.
func (s *Sender) reviseBid(now mono.Time, sending Sending) {
	o, c := s.origin, &s.campaign
	if c.askingSince != 0 && now.Sub(c.askingSince) > o.timing.ClaimLife+s.candidate.Trail() {
		c.restUntil = now.Add(o.timing.ClaimRest)
	}
	var bid wire.Bid
	vacant := s.vacant(now)
	unmeasurable, _ := s.candidate.Unmeasurable()
	switch {
	case s.state != standby || now < c.restUntil || !s.informed(now).fresh(now) || s.outranked(now):
	case unmeasurable && !s.candidate.MayStartAt(now, now): // its bid would keep better senders waiting
	case vacant && s.onlyTrails(now, sending):
	case vacant:
		bid = s.bidForVacancy(now, sending)
	case s.arrivals.steadySince != 0 && !sending.Late && s.contest.carried(now):
		bid = s.bidAgainstDelivery(now)
	}
	if bid != c.bid {
		o.log.Debug("bidding", "stream", s.record.Stream, "bid", bid, "vacant", vacant)
	}
	if bid.Session == 0 {
		c.namedSince = 0
	} else if s.enter(bidding); c.bid.Session == 0 || bid.Yield != c.bid.Yield {
		o.feeds.Catalog.NewsForChildren = true
	}
	c.bid = bid
	// A sender that is to displace a working one is in no hurry, and is not asked while keyframes come anyway.
	overdue := (sending.Askable || sending.Retry) && now.Sub(s.arrivals.keyAt) > keyframe.Window+periodicSlack
	hold.While(&c.askingSince, s.state == bidding && (vacant || overdue), now)
	hold.While(&c.delaySince, bid.Delay > 0, now)
	hold.While(&c.yieldSince, bid.Yield, now)
}

// bidAgainstDelivery returns a bid for a stream whose viewers get video, or none.
// Only a sender that is delivering itself may hold that video back. Any other bids only in order to be asked for a keyframe.
func (s *Sender) bidAgainstDelivery(now mono.Time) wire.Bid {
	c, last, wholeSince := s.contest, s.campaign.bid, s.arrivals.wholeSince
	switch {
	case last.Delay > 0 && last.Against == c.Epoch.Publication && s.starvedLately(now, last.Delay),
		wholeSince != 0 && s.displaces(now, now.Sub(wholeSince)):
		return s.challenge(now)
	case wholeSince == 0 && s.displaces(now, s.origin.timing.SteadyAfter):
		return wire.Bid{Session: s.session, Priority: s.priority(), Against: c.Epoch.Publication}
	}
	return wire.Bid{}
}

// starvedLately reports whether the stream's frames have failed to get through, and have not yet proved that they do.
// The time for which a bid has held them back proves nothing, since a full link drains meanwhile.
func (s *Sender) starvedLately(now mono.Time, heldFor time.Duration) bool {
	return now.Sub(s.contest.starvedAt) < heldFor+s.origin.timing.SteadyAfter
}

// onlyTrails reports whether the audio on air goes on, and all the sender's video may be what that sender had before its own stopped.
func (s *Sender) onlyTrails(now mono.Time, sending Sending) bool {
	c := s.contest
	audioGoesOn := c.HasAudio && !c.Ended && c.FrameAt > c.deliveringAt && now.Sub(c.FrameAt) < s.origin.timing.Lease && !s.starvedLately(now, 0)
	return audioGoesOn && sending.HeardAt < c.deliveringAt.Add(s.candidate.Measured())
}

// bidForVacancy returns a bid for a stream whose viewers get no video.
func (s *Sender) bidForVacancy(now mono.Time, sending Sending) wire.Bid {
	c, bid := s.contest, wire.Bid{Session: s.session, Priority: s.priority()}
	if s.arrivals.steadySince == 0 || s.arrivals.wholeSince == 0 && (!sending.Askable || s.campaign.restUntil > s.arrivals.keyAt) {
		bid.Priority = -signal.MaxPriority - 1 // it may answer after all, if no other will
	} else if now.Sub(c.starvedAt) < carriedLife {
		bid = s.challenge(now)
	}
	// Another sender may be on air with audio that has never had its video. That is to be heard until this sender's keyframe,
	// which may be a group away, so it is delayed and not dropped. It could not wait as long as a late sender needs.
	audioOnAir := c.Source.Sender != s.source().Sender && c.carried(now) && !c.Ended && !c.delivered && c.Samples.AudioAt != 0 && c.Samples.VideoAt == 0
	if audioOnAir && !sending.Late {
		priority := bid.Priority
		bid = s.challenge(now)
		bid.Priority, bid.Delay = priority, max(bid.Delay, s.delayFor(now, s.origin.timing.FirstLag))
	}
	return bid
}

// challenge returns a bid against the sender on air. The delay lets word of a keyframe reach that sender's origin
// before it has passed on a picture that the keyframe might repeat. So it yields only to a keyframe that has come.
func (s *Sender) challenge(now mono.Time) wire.Bid {
	c, bid := &s.campaign, wire.Bid{Session: s.session, Priority: s.priority(), Against: s.contest.Epoch.Publication}
	if s.arrivals.frameAt == 0 {
		return bid
	}
	bid.Delay = max(c.bid.Delay, s.delayFor(now, s.lag()))
	if c.yieldSince != 0 && now.Sub(c.yieldSince) > s.origin.timing.YieldLife {
		s.held = nil
	}
	bid.Yield = len(s.held) > 0 && s.held[0].captured.Sub(s.candidate.ShownUntil(now)) > splice.UnknownLag+s.candidate.Trail()
	return bid
}

// delayFor returns how long the frames on air must wait, if a keyframe that follows them takes lag from capture.
func (s *Sender) delayFor(now mono.Time, lag time.Duration) time.Duration {
	_, farthest := s.origin.around.RoundTrips(now, s.contest.Epoch.Origin)
	return splice.UnknownLag + lag + farthest + s.origin.timing.YieldSlack
}

// nextKeyframeFollows reports whether a keyframe that is asked for now is likely to come after all that was shown.
func (s *Sender) nextKeyframeFollows(now mono.Time) bool {
	if c := &s.campaign; c.bid.Against != 0 {
		return s.arrivals.frameAt == 0 || now.Sub(c.delaySince) > c.bid.Delay
	}
	return now > s.followsFrom(now)
}

// followsFrom returns from when that is so, for a stream whose sender has gone.
// What makes a keyframe slower than other frames comes after its capture, so it does not count here.
func (s *Sender) followsFrom(now mono.Time) mono.Time {
	return s.candidate.ShownUntil(now).Add(splice.UnknownLag + s.arrivals.frameLag + s.candidate.Trail() + hop.BeatInterval + s.lostEdgesTerm(now))
}

// lostEdgesTerm returns for how long the edges of a zone that was lost with the last origin may have gone on showing its frames, as far as their backups know.
// Those must pass over an earlier keyframe, and the next could not be asked for within 2 s. A distant zone's term is too long for all other viewers to wait.
func (s *Sender) lostEdgesTerm(now mono.Time) time.Duration {
	roundTrip, silent := s.origin.around.SilentZone(now, s.contest.Epoch.Origin)
	if !silent || s.contest.Ended || lease.Extension(roundTrip) > lease.Term {
		return 0
	}
	term := lease.Term + lease.Extension(roundTrip)
	if s.origin.around.HasLongTerms(now, s.contest.Epoch.Origin) {
		term += lease.Margin(roundTrip)
	}
	return term + lease.RenewInterval
}

// Approach is called as the sender's handshake begins, and again for as long as it reports that the handshake must wait.
//
// A sender that replaces another at once may make no second keyframe for a long time, and its first is of use only if it
// follows all that was shown. So it bids as its handshake begins, and the handshake waits until the other's frames are held back.
func (s *Sender) Approach(now mono.Time) (waits bool) {
	c, shownUntil := &s.campaign, s.candidate.ShownUntil(now)
	c.approachedAt = cmp.Or(c.approachedAt, now)
	// A sender that has shown nothing since the offer may have gone. One that is held back must not be taken for that.
	if !c.bidsAhead && s.approaches(now) && shownUntil > s.source().SessionAt {
		c.bidsAhead, s.origin.feeds.Catalog.NewsForChildren = true, true
	}
	// After a restart without a goodbye, the last frames may still be on their way. A sender with a trail loses its first keyframe anyway.
	restarted := !s.contest.Ended && !s.candidate.Resumes(now) && !s.candidate.MayTrail() &&
		s.rank.Priority == s.contest.Source.Priority && s.source().SenderAt.Add(splice.UnknownLag) > shownUntil
	overlaps := s.approaches(now) || restarted || s.contest.Ended && !s.candidate.MayStartAt(now, now)
	return overlaps && now.Sub(c.approachedAt) < s.origin.timing.LongestApproach && now.Sub(shownUntil) <= splice.UnknownLag
}

// approaches reports whether the sender has yet to bring a frame, and will take the stream from one that is delivering when it does.
// One that may trail is not held back, since its first keyframe will be skipped anyway.
func (s *Sender) approaches(now mono.Time) bool {
	return now.Sub(s.campaign.approachedAt) < s.origin.timing.ApproachLife && s.arrivals.frameAt == 0 && s.state != ended &&
		!s.contest.Ended && s.contest.delivering(now) && !s.outranked(now) && s.displaces(now, 0) && !s.candidate.MayTrail()
}

// holdOffAir keeps a frame of a sender that is off the air. Only each layer's latest group is kept.
func (s *Sender) holdOffAir(now mono.Time, f heldFrame) {
	if f.Key && f.Track != media.Audio {
		s.held = slices.DeleteFunc(s.held, func(old heldFrame) bool { return old.Track == f.Track })
	}
	// Audio says nothing of the video's trail, since two video encoders may share it.
	if f.digest > 0 || f.digest < 0 && (s.arrivals.audioOnly() || now >= s.arrivals.leaseEnd) {
		s.candidate.Compare(now, f.digest, f.captured)
	}
	// An encoder with a backlog shows only as it catches up that its first pictures were older than their arrival said.
	for i := range s.held {
		if key := &s.held[i]; key.Key && key.Track == f.Track && s.arrivals.isMain(f.Frame) {
			key.captured = min(key.captured, f.captured.Add((key.Position - f.Position).Duration()))
		}
	}
	s.held = append(s.held, f)
}

// dropShown leaves a sender that is off the air only the frames from its first keyframe that may follow what was shown.
func (s *Sender) dropShown(now mono.Time) {
	byAudio := s.startsByAudio(now)
	s.candidate.ReviseTrail(now)
	s.held = slices.DeleteFunc(s.held, func(f heldFrame) bool { return f.Track == media.Audio && now.Sub(f.arrived) > heldAudio })
	first := slices.IndexFunc(s.held, func(f heldFrame) bool {
		return f.Key && (s.arrivals.isMain(f.Frame) || byAudio) && now.Sub(f.arrived) < feed.LongestGroup && s.candidate.MayStartAt(now, f.captured)
	})
	if first < 0 {
		first = len(s.held)
	}
	s.held = slices.Delete(s.held, 0, first)
}

// startsByAudio reports whether a sender whose video has stopped is to go on air with its audio, since no other has anything.
// It does not count as delivering then, so any sender that has video takes over.
func (s *Sender) startsByAudio(now mono.Time) bool {
	c, a, shownUntil := s.contest, &s.arrivals, s.candidate.ShownUntil(now)
	// A sender with a still picture may send again at any moment. If its audio has stopped as well, it has probably stalled.
	gone := c.Ended || !c.carried(now) || c.Source.Sender == s.source().Sender || c.HasAudio && now.Sub(shownUntil) >= trail.SettleTime+heldAudio
	return gone && !a.audioOnly() && !s.waiting() && !s.hasRival(now) && now.Sub(max(a.frameAt, a.audioBackAt, s.source().SessionAt, shownUntil)) > PictureWait
}

// tryToStart goes on air, if the stream is the sender's to take and it holds a keyframe.
func (s *Sender) tryToStart(now mono.Time, wall time.Time) {
	c := &s.campaign
	if hold.While(&c.keyHeldSince, len(s.held) > 0, now); len(s.held) == 0 || s.state == ended || !s.informed(now).fresh(now) || s.outranked(now) {
		return
	}
	resumes, vacant := s.candidate.Resumes(now), s.vacant(now)
	nearest, farthest := s.origin.around.RoundTrips(now, s.contest.Epoch.Origin)
	// A better bid that crossed this one is heard of within two round trips.
	won := vacant && s.state == bidding && s.isNamed(now) && now.Sub(c.namedSince) >= 2*farthest
	unopposed := !s.hasRival(now) && (resumes || vacant && (!s.rank.StandsBy || !s.arrivals.isMain(s.held[0].Frame)))
	// The sender on air may be continuing at this very keyframe. Edges would drop this copy as shown, and that one with its
	// publication. So the keyframe waits until a child has had time to say so, even if the other origin is in the farthest zone.
	mayContinue := !resumes && !s.contest.Ended && s.contest.carried(now) && now.Sub(c.keyHeldSince) < hop.BeatInterval+nearest+farthest/2
	if (won || unopposed) && !mayContinue {
		s.goOnAir(now, wall)
	}
}
