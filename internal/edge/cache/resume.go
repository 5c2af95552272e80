package cache

import (
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
)

const (
	// maxLead is how far ahead of us a mover's timestamp can really be, once we have all that the origin had when
	// it came. Only a drain's lies ahead at all, by handOverLead at most; the rest is for the error in frames' ages.
	maxLead = media.GuessedLead
	// A starved edge can misjudge those ages by more. So once a publication has run for youngFor, by when
	// the viewers of a lost timeline have come, a timestamp may be oldLead ahead: a wait is better than a repeat.
	youngFor, oldLead = 10 * time.Second, 5 * media.Second
	// A timestamp further ahead is from a timeline that was lost. That viewer's stamps are shifted past it, by a whole
	// number of shiftSteps (12 minutes), so that any later edge can tell the shift from the timestamp alone.
	shiftStep media.Position = 1 << 26
	// audioRounding is the most that a position loses on its way through a 48 kHz timestamp.
	audioRounding = 4
	// rivalLife is longer than an edge takes to notice a split, and than the other side takes to change its sender after a heal.
	rivalLife = 3 * time.Second
)

// resumption is how a viewer's timestamps carry on from its last session.
type resumption struct {
	after   *uint32        // the timestamp that a mover's video is to begin after
	came    mono.Time      // when the mover asked
	resumed media.Position // where it was placed
	shift   media.Position // added to all that the viewer is told

	seen, heard media.Sighting // its last video and audio frames, if it has named them
	vouched     bool           // its ticket shows that it comes from an edge of which this side knows
	unplaced    bool           // it has yet to be put on the timeline

	migrated *Place   // nil unless the session has come from another edge
	parked   bool     // it takes no frame, and the edge's backups may count on that
	lastSent *FrameID // that edge's last video frame, until Continue has found it or given it up

	unseen [media.VideoTracks]bool // the slots that were too far short of the mover's timestamp for it to have come from them
}

// Recall tells a new cursor of the last video and audio frames that its viewer has played elsewhere. Either may be zero.
func (c *Cursor) Recall(seen, heard media.Sighting) {
	c.seen, c.heard = seen, heard
	c.unplaced = c.unplaced || seen.Name != 0 || heard.Name != 0
}

// Vouch says that the viewer comes from an edge that this one's fleet knows of, so that a split between the two would be noticed.
func (c *Cursor) Vouch() { c.vouched = true }

// Resume puts a mover on the timeline if it can, which its audio waits for. Next does that too, so only a viewer that takes no video needs this.
func (c *Cursor) Resume() { c.placed() }

// placed puts a mover on the timeline if it can, and reports whether that is done. It takes a frame that the origin has
// had since the mover came. A publication without one may be dead, and older than what the viewer has seen, whatever its positions.
// Only a session that was handed over within one publication needs no such frame.
func (c *Cursor) placed() bool {
	p := c.publication
	if !c.unplaced || p == nil || p.LiveAt() == 0 {
		return !c.unplaced
	}
	sawThis, heardThis := c.seen.Name != 0 && c.seen.Name == p.name, c.heard.Name == p.name
	if exact := c.continues() && sawThis && (heardThis || p.Audio().newest.Load() == nil); !exact && mono.Time(p.sureAt.Load()) < c.came {
		return false
	}
	after, video, audio := c.unshift(sawThis), c.playedUpTo(c.seen, media.H264), c.playedUpTo(c.heard, media.Opus)
	switch {
	case c.nameless() && (p.mayHaveRival(c.came) || c.migrated == nil && !p.owns(after, c.vouched)):
		video = c.byTime(media.Sighting{})
		audio = video
	case c.nameless(): // openingKey orders its video by time
		audio = lastBefore(c.came, p.Audio())
	case c.seen.Name == 0:
		video = audio
	case c.heard.Name == 0:
		audio = video
	}
	for _, layer := range p.allLayers() {
		c.unseen[layer.slot] = sawThis && !c.continues() && after-layer.newest.Load().Position > maxLead
	}
	c.position, c.resumed, c.unplaced = max(after, video), max(after, audio), false
	if c.continues() && heardThis { // its audio may have been behind its video
		c.resumed = audio
	}
	return true
}

// nameless reports whether the viewer has moved with a timestamp alone. That may be of another publication, so it begins at a keyframe that came after its request.
func (r *resumption) nameless() bool { return r.after != nil && r.seen.Name == 0 && r.heard.Name == 0 }

// mayHaveRival reports whether a viewer who came at the given time may have been watching another sender, beyond a split.
func (p *Publication) mayHaveRival(came mono.Time) bool {
	at := mono.Time(p.rivalAt.Load())
	return at != 0 && came.Sub(at) < rivalLife
}

// owns reports whether a timestamp is known to be of this side of any split, since the edge may never have heard of the other.
// That is so if it stems from a frame that the edge has had. A drain's timestamp lies a fixed time past such a frame.
// For a viewer who is vouched for, it is enough that the frames at hand do not show otherwise.
func (p *Publication) owns(after media.Position, vouched bool) bool {
	if slices.ContainsFunc([]media.Position{after, after - handOverLead, after - media.GuessedLead}, p.history.stamps.has) {
		return true
	}
	return vouched && !slices.ContainsFunc(p.allLayers(), func(layer *Track) bool {
		next := layer.reaching(after - media.GuessedLead)
		return next != nil && layer.at(next.number-1) != nil
	})
}

// unshift sets the viewer's shift, and returns the position of its timestamp.
func (c *Cursor) unshift(sawThis bool) media.Position {
	if c.after == nil {
		return beginning
	}
	p := c.publication
	// A session that is handed over does not wait for a fresh frame, and its last edge may have had all those that this one lacks.
	lacked := min(media.Ticks(max(c.came.Sub(mono.Time(p.sureAt.Load())), 0)), shiftStep/2)
	limit := p.newestPosition() + lacked + maxLead
	if began := mono.Time(p.began.Load()); began != 0 && c.came.Sub(began) > youngFor || sawThis {
		limit += oldLead - maxLead
	}
	position := limit.Nearest(*c.after)
	if position > limit {
		c.shift = (position - limit + shiftStep - 1) / shiftStep * shiftStep
	}
	return position - c.shift
}

// playedUpTo returns the position up to which the current publication may repeat a track whose last frame the viewer has named.
// A timestamp counts only in a publication that this edge has carried. Any other may be on the far side of a split, and only time orders the two.
func (c *Cursor) playedUpTo(last media.Sighting, clock media.Codec) media.Position {
	p := c.publication
	switch continues := c.continues(); {
	case last.Name == 0, continues && (last.Name == p.name || c.migrated.Parked) && clock != media.Opus:
		return beginning // its after= says all that is known
	case c.migrated != nil && last.Name == p.name && clock == media.Opus: // its last edge has said exactly where it stopped
		return c.locate(last.Timestamp, clock, p.newestPosition()) + audioRounding
	case continues && clock == media.Opus:
		return lastBefore(c.came, p.Audio())
	case continues:
		return c.sentBeforeFailure()
	}
	// A failed edge would have told its backups before it sent any of this publication.
	if before := p.history.earlier; c.migrated != nil && last.Name == media.UnknownPublication && p.resumed && len(before) > 0 && before[len(before)-1].name == c.migrated.Name {
		return before[len(before)-1].end
	}
	byTime := c.byTime(last)
	if last.Name == p.name {
		return min(c.locate(last.Timestamp, clock, p.newestPosition()), byTime)
	}
	end, lead, carried := p.since(last.Name)
	if !carried {
		return byTime
	}
	position := c.locate(last.Timestamp, clock, end)
	if position > end { // up to there, all that the edge has had since follows it
		position += lead
	}
	return min(position, byTime)
}

// byTime returns the position up to which the current publication may have pictures that any origin had when a frame was played.
func (c *Cursor) byTime(last media.Sighting) media.Position {
	p := c.publication
	sureAt := mono.Time(p.sureAt.Load()) // read first, so that a frame that arrives meanwhile can only raise the result
	return p.newestPosition() - media.Ticks(sureAt.Sub(c.came.Add(time.Duration(p.lag.Load())-last.Age)))
}

// since returns where an earlier publication ended at this edge, and the most by which p places a picture later than it did.
func (p *Publication) since(name media.PublicationName) (end, lead media.Position, carried bool) {
	lead = p.lead
	for _, e := range slices.Backward(p.history.earlier) {
		if e.name == name {
			return e.end, lead, true
		}
		lead += e.lead
	}
	return 0, 0, false
}

// Unordered reports whether the cursor cannot begin, because its viewer's old session is still playing another publication.
// Nobody knows how far that will get, so any keyframe might repeat a picture. The viewer must stop that session and ask again.
func (c *Cursor) Unordered() bool {
	p := c.publication
	return c.seen.Age == media.StillPlaying && !c.begun && p != nil && len(p.allLayers()) > 0 && p.name != c.seen.Name
}

// locate returns the position of a viewer's timestamp that lies near a given one. The viewer's last edge may not have shifted it.
func (c *Cursor) locate(timestamp uint32, clock media.Codec, near media.Position) media.Position {
	plain, shifted := near.Until(timestamp, clock), (near+c.shift).Until(timestamp, clock)
	if max(shifted, -shifted) < max(plain, -plain) {
		return near + shifted
	}
	return near + plain
}

// AwaitsNextKey reports whether the cursor is a mover's that has yet to find a keyframe past its timestamp.
func (c *Cursor) AwaitsNextKey() bool { return !c.begun && (c.unplaced || c.resumed != beginning) }

// StampAt returns the stamp that is live at a given time, or zero if the stream is not, or no frame has set its clock yet.
func (c *Cursor) StampAt(now mono.Time) media.Position {
	if p := c.publication; p != nil && p.LiveAt() != 0 {
		return p.positionAt(now) + c.shift
	}
	return 0
}
