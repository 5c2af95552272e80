package splice

import (
	"maps"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/catalog"
	"spillway.example/spillway/internal/cascade/hop"
	"spillway.example/spillway/internal/cascade/trail"
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
)

const (
	// startMargin puts a new timeline clear of the old one, whose layers and ages are not exact.
	startMargin = 200 * time.Millisecond
	// tailLife is how long after the last word of a publication a new timeline is still fitted to it. Edges keep it no longer.
	tailLife = 10 * time.Second
	// dismissalLife is how long a standby that was closed for want of a trail is expected back.
	// It covers the time that a stock encoder takes to notice, and as much again for the loop that restarts it.
	dismissalLife = 2 * signal.EndingMemory
)

// Tail is what an origin knows of the end of a stream: the newest frame of the highest epoch that it or a child has carried.
type Tail struct {
	Epoch     wire.Epoch
	Source    Source
	FrameAt   mono.Time   // when its origin had that frame
	CarriedAt mono.Time   // when a child last said that it carries the stream
	Ended     bool        // its sender has left
	HasAudio  bool        // audio came up to that frame
	Samples   trail.Aired // of that sender

	position  media.Position
	doubt     time.Duration // how far FrameAt may be out
	videoLags [media.VideoTracks]videoLag
	dismissed map[int]mono.Time // when a standby was last closed for want of a trail, by its priority
}

// videoLag is how far the stream had got beyond a layer's latest keyframe before that came.
type videoLag struct{ key, by media.Position }

// leastVideoLag returns by how much all the video on air comes later than the audio of the same moment, at the least.
func (t *Tail) leastVideoLag() time.Duration {
	var lags []time.Duration
	for _, lag := range t.videoLags {
		if lag.key != 0 {
			lags = append(lags, lag.by.Duration())
		}
	}
	if len(lags) == 0 {
		return 0
	}
	return slices.Min(lags)
}

// NoteDismissal says that a standby of the given priority is being closed for want of a trail, at any origin.
func (t *Tail) NoteDismissal(now mono.Time, priority int) {
	if t.dismissed == nil {
		t.dismissed = map[int]mono.Time{}
	}
	t.dismissed[priority] = now
}

// DismissedAt returns when a standby of the given priority was last closed so, or zero if none is expected back.
func (t *Tail) DismissedAt(now mono.Time, priority int) mono.Time {
	if !t.ExpectsDismissed(now) {
		return 0
	}
	return t.dismissed[priority]
}

// ExpectsDismissed reports whether such a standby may come back.
func (t *Tail) ExpectsDismissed(now mono.Time) bool {
	maps.DeleteFunc(t.dismissed, func(_ int, at mono.Time) bool { return now.Sub(at) > dismissalLife })
	return len(t.dismissed) > 0
}

// Update takes an account of a publication, and compares its epoch with the highest so far. Samples are kept for sampleLife.
func (t *Tail) Update(now, sentAt mono.Time, said *wire.OnAir, sampleLife time.Duration) (order int) {
	order = said.Epoch.Compare(t.Epoch)
	if order > 0 {
		if said.Sender != t.Source.Sender {
			t.Samples.ChangeSender()
			delete(t.dismissed, said.Priority)
		}
		t.Epoch, t.Source, t.Ended = said.Epoch, SourceOf(sentAt, said.Source), false
	}
	for layer := range media.TrackID(media.VideoTracks) {
		if key := said.Keys.Of(layer); order == 0 && key.Position > t.videoLags[layer].key {
			t.videoLags[layer] = videoLag{key.Position, max(t.position-key.Position, 0)}
		} else if order > 0 {
			t.videoLags[layer] = videoLag{key: key.Position}
		}
	}
	// Of two accounts of one frame, the one with the earlier upper bound is the more exact.
	frameAt, doubt := sentAt.Add(-said.Age), said.Doubt+now.Sub(sentAt)
	if order >= 0 && frameAt.Sub(t.FrameAt) > trail.SettleTime { // an account has only the latest samples
		t.Samples.NoteGap(frameAt)
	}
	if order > 0 || order == 0 && (said.Position > t.position || said.Position == t.position && frameAt.Add(doubt) < t.FrameAt.Add(t.doubt)) {
		t.position, t.FrameAt, t.doubt, t.HasAudio = said.Position, frameAt, doubt, said.HasAudio
	}
	// Samples are dated from the newest position on any track, so video that comes after its audio counts as trailing. Joint.Lead relies on that.
	for _, key := range said.Keys {
		if key.Digest != 0 && order >= 0 {
			t.Samples.Add(frameAt.Add((key.Position-said.Position).Duration()-doubt), key.Position, key.Digest, sampleLife)
		}
	}
	t.Ended = t.Ended || order >= 0 && !said.Carried && said.Epoch != wire.Epoch{}
	return order
}

// Candidate compares one sender's frames with the tail of its stream.
type Candidate struct {
	Source Source

	record   *catalog.Record
	tail     *Tail
	standsBy bool
	aired    bool
	trail    time.Duration
	measured time.Duration
	sampler  trail.Sampler
	meter    trail.Meter
	brought  trail.Aired // its own samples, on air or not
	likeness trail.Likeness
	verdict  trail.Verdict // Untested if its trail does not depend on one

	audioPosition media.Position // of its latest audio frame
	audioAt       mono.Time      // when that was captured
	videoLag      time.Duration  // how much later its latest keyframe came than the audio of the same moment
}

// NewCandidate returns the candidate for a new session.
func NewCandidate(source Source, standsBy bool, record *catalog.Record, tail *Tail) *Candidate {
	return &Candidate{Source: source, standsBy: standsBy, record: record, tail: tail}
}

// Digest takes each of the sender's frames, and returns its digest if it is a sample, as trail.Sampler does.
func (c *Candidate) Digest(frame *media.Frame, captured mono.Time) int64 {
	c.noteVideoLag(frame, captured)
	digest := c.sampler.Digest(frame)
	if digest > 0 || digest < 0 && frame.Alone {
		c.brought.Add(captured, frame.Position, digest, signal.MaxTrail)
		c.likeness.Add(digest, captured)
	}
	return digest
}

func (c *Candidate) noteVideoLag(frame *media.Frame, captured mono.Time) {
	switch {
	case frame.Track == media.Audio:
		c.audioPosition, c.audioAt = frame.Position, captured
	case frame.Key && c.audioPosition > frame.Position:
		c.videoLag = captured.Sub(c.audioAt) + (c.audioPosition - frame.Position).Duration()
	case frame.Key:
		c.videoLag = 0
	}
}

// Compare takes a sample that came while the sender was off the air, to measure its trail by.
func (c *Candidate) Compare(now mono.Time, digest int64, captured mono.Time) {
	c.meter.Add(now, digest, captured)
}

// Aired reports whether the session has ever been on air.
func (c *Candidate) Aired() bool { return c.aired }

// Trail returns how much later the sender's pictures may be than those on air, beyond the delay that its origin can time.
// Every change of sender skips that much.
func (c *Candidate) Trail() time.Duration { return c.trail }

// MayTrail reports whether a takeover by the sender skips a stated or a default trail. It needs no frame to tell.
func (c *Candidate) MayTrail() bool { return c.Source.trailBehind(c.tail.Source) > 0 }

// Measured returns how much later than the sender on air this one has been seen to bring the same frames, or zero.
func (c *Candidate) Measured() time.Duration { return c.measured }

// Unmeasurable reports whether the sender is a standby that states no trail, and seems to be another encoder than the one on air.
// It is certain once the two have differed for trail.CompareTime.
func (c *Candidate) Unmeasurable() (seems, certain bool) {
	return c.verdict >= trail.Doubtful, c.verdict == trail.Foreign
}

// judge compares a standby that states no trail with the sender on air. One that may have been closed before begins in doubt,
// since it may be back just as that sender fails.
func (c *Candidate) judge(now mono.Time, ref trail.Reference) trail.Verdict {
	t := c.tail
	if !c.standsBy || c.Source.Trail.Stated || c.Source.sameSource(t.Source) {
		return trail.Untested
	}
	ref.FrameAt = ref.FrameAt.Add(-UnknownLag) // the other may yet bring a later sample
	verdict := c.likeness.Read(ref)
	if verdict == trail.Untested && t.DismissedAt(now, c.Source.Priority) != 0 {
		return trail.Doubtful
	}
	return verdict
}

// ReviseTrail updates the trail. It is measured where both senders send the same bytes, and is otherwise the stated one.
// A sender with neither gets the default, unless it has stood by as another encoder: nothing is assumed of that one.
func (c *Candidate) ReviseTrail(now mono.Time) {
	ref := c.reference()
	measured, allowed := c.meter.Read(now, ref), c.Source.trailBehind(c.tail.Source)
	switch c.verdict = c.judge(now, ref); {
	case measured.Exact && c.verdict != trail.Foreign:
		c.verdict, allowed = trail.Alike, min(allowed, c.Source.Trail.Length)
	case c.verdict >= trail.Doubtful:
		allowed = signal.UnknownTrail
	case c.Source.Sender != c.tail.Source.Sender:
		// A Joint has one floor for all tracks, so a keyframe must follow the other sender's audio too, whichever has its video late.
		// A measured trail includes that.
		allowed += max(max(c.videoLag, c.tail.leastVideoLag())+hop.BeatInterval-UnknownLag, 0)
	}
	// A sender that has been overtaken brings pictures that were skipped, and nothing on air matches those. One that has connected since is another.
	if ahead := c.tail.Source.Ahead; !measured.Current && ahead.Of == c.Source.Priority && ahead.By <= ref.Limit && !ref.Aired.BeganBefore(c.Source.SenderAt) {
		measured.Trail = max(measured.Trail, ahead.By)
	}
	c.measured, c.trail = measured.Trail, max(measured.Trail+hop.BeatInterval-UnknownLag, allowed)
}

// ahead returns by how much the sender leads the last other one on air.
func (c *Candidate) ahead() wire.Ahead {
	t := c.tail
	if t.Source.Sender == c.Source.Sender {
		return t.Source.Ahead
	}
	if by := c.brought.Ahead(&t.Samples); by > 0 {
		return wire.Ahead{By: by + 2*t.doubt, Of: t.Source.Priority} // the tail dates its samples as early as they can be
	}
	return wire.Ahead{}
}

// reference describes the sender on air. If that opened with the same frame long before, both play the same
// file or test pattern. This sender is then a replay, and not a connection that trails by all that time.
func (c *Candidate) reference() trail.Reference {
	t := c.tail
	ref := trail.Reference{Aired: &t.Samples, FrameAt: t.FrameAt, Identity: t.Source.Priority, Limit: signal.MaxTrail, ConnectedAt: c.Source.SessionAt}
	alike := t.Source.Opening == c.sampler.Opening || t.Samples.OpenedLike(&c.sampler, t.Source.SessionAt)
	if alike && c.Source.SessionAt.Sub(t.Source.SessionAt) > trail.SettleTime {
		ref.Limit = trail.SettleTime
	}
	// A sender that follows the last one, and seems far later than it states, carries on with a loop.
	if c.Source.Trail.Stated && c.Source.SessionAt > t.FrameAt {
		ref.Limit = min(ref.Limit, c.Source.Trail.Length+trail.RepeatWindow)
	}
	return ref
}

// tailIsLatest reports whether the publication that children carry is the last that anyone has heard of.
func (c *Candidate) tailIsLatest(now mono.Time) bool {
	t := c.tail
	return t.FrameAt != 0 && now.Sub(max(t.FrameAt, t.CarriedAt)) < tailLife && t.position+media.Second >= c.record.Position
}

// ShownUntil returns the latest time at which an origin can have had the last frame on air.
func (c *Candidate) ShownUntil(now mono.Time) mono.Time {
	last := c.tail.FrameAt.Add(c.tail.doubt)
	if c.tailIsLatest(now) {
		return last.Add(max(c.record.Position-c.tail.position, 0).Duration())
	}
	return max(last, c.record.PositionAt)
}

// lastFrameAt is ShownUntil for comparing with the time of an offer. It leaves out the doubt after
// a goodbye, since a sender that hangs up and calls again at once would always fall within it.
func (c *Candidate) lastFrameAt(now mono.Time) mono.Time {
	if c.tail.Ended {
		return c.ShownUntil(now).Add(-c.tail.doubt)
	}
	return c.ShownUntil(now)
}

// Resumes reports whether the stream's last publication is an earlier session of this sender.
func (c *Candidate) Resumes(now mono.Time) bool {
	return !c.aired && c.tailIsLatest(now) && c.Source.Resumes(c.tail.Source)
}

// MayStartAt reports whether a keyframe that was captured at the given time follows all that was shown.
func (c *Candidate) MayStartAt(now, captured mono.Time) bool {
	return c.Resumes(now) || c.gap(now, captured) > 0
}

// gap returns how long after the last frame on air a picture was captured, at the least.
func (c *Candidate) gap(now, captured mono.Time) time.Duration {
	gap := max(captured.Add(-UnknownLag), c.Source.SessionAt).Add(-c.trail).Sub(c.ShownUntil(now))
	if c.tail.Ended && c.trail == 0 {
		gap = max(gap, c.Source.SessionAt.Sub(c.lastFrameAt(now)))
	}
	return gap
}

// Joint says how a new publication joins the one before.
type Joint struct {
	After   media.Position     // as in wire.Offer
	Start   media.Position     // of its first keyframe
	Floor   media.Position     // its pictures up to this position may have been shown
	Follows wire.PublicationID // the publication that it was fitted to, or zero
	Lead    media.Position     // it places no picture more than this much later than that one did
}

// Start puts the sender on air at a keyframe for which MayStartAt holds.
// The origin last woke from a pause at wokeAt, and what it heard then may be as old as the pause.
func (c *Candidate) Start(now mono.Time, wall time.Time, arrived, captured, wokeAt mono.Time) Joint {
	r, t := c.record, c.tail
	c.meter.Settle(c.reference())
	c.Source.Opening, c.Source.Skipped, c.Source.Ahead = c.sampler.Opening, c.trail, c.ahead()
	joint := Joint{Start: max(media.Position(wall.UnixMicro()*9/100)-media.Ticks(now.Sub(arrived)), media.Second), Floor: r.Position, After: r.Position}
	stoppedAt := r.PositionAt
	if c.tailIsLatest(now) {
		joint.Follows = t.Epoch.Publication
		// A sender that was slower than real time has left PositionAt far behind its last frame.
		// Making that up would be a jump in the timestamps with no silence, and a browser would freeze for as long.
		if last := t.FrameAt.Add(-t.doubt); last.Sub(max(r.PositionAt, wokeAt)) > ageError {
			stoppedAt = last
		}
	}
	if r.Position > 0 {
		joint.Start = r.Position + media.Ticks(max(arrived.Sub(stoppedAt), 0)+startMargin)
	}
	if joint.Follows != 0 && !c.Resumes(now) {
		joint.Lead = max(joint.Start-max(r.Position, t.position)-max(media.Ticks(c.gap(now, captured)), 2*media.SameInstant), 0)
		joint.Floor += joint.Lead
	}
	c.aired, c.verdict = true, trail.Untested
	c.likeness.Reopen()
	return joint
}
