package cache

import (
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
)

// A sender is asked for a keyframe only once in 2 s, and the whole audience gets each. In a large one somebody always wants one, so
// viewers whose edge has failed would seldom find that request unspent. Where keyframes are frequent, all others therefore wait
// for the next, apart from a small ration. See journal/rationed-keyframes.md.

const (
	// Keyframes are frequent if they are no further apart than shortGroup.
	shortGroup = 2*media.Second + beatTolerance
	// The ration is one keyframe off the beat in rationEvery, whoever has asked for it.
	rationEvery = 12 * media.Second
	// A viewer who has lost the keyframe that it waited for may draw it so much sooner.
	mostEarly = 2 * rationEvery
	// Its request goes from routineFrom into a group until the next keyframe is dueAnyway. With a sender that keeps
	// its beat, a viewer who fails over at any later moment then waits for no more than 1.4 s.
	routineFrom, dueAnyway = 6 * media.Second / 10, 8 * media.Second / 10
	// A viewer who lacks a keyframe asks at least once in asksEvery, and shows within retryWithin that it has lost the one that it got.
	asksEvery, retryWithin = 600 * time.Millisecond, 1300 * time.Millisecond
	// freshenWithin is how soon after a frame a request may go that only shortens a viewer's catching up.
	freshenWithin = 500 * time.Millisecond
)

// rhythm is how a layer's keyframes have lately come. The track's writer notes that.
type rhythm struct {
	frequent atomic.Bool
	spent    atomic.Pointer[ration] // the last; nil if none has been
}

// ration is a keyframe that came off the beat, and the position from which the next is due.
type ration struct{ at, next media.Position }

// note takes a keyframe's position, and the lengths of the group that it ends and of the one before, which is zero if there was none.
func (r *rhythm) note(key, group, previous media.Position) {
	r.frequent.Store(group <= shortGroup)
	if wait, lately := r.untilRation(key); previous-group > beatTolerance && !lately { // one request can cut two groups short
		r.spent.Store(&ration{key, key + rationEvery + min(wait, mostEarly)})
	}
}

// untilRation returns how far off the next is, and whether the last was spent so lately that the sender cannot have been asked again.
func (r *rhythm) untilRation(from media.Position) (wait media.Position, lately bool) {
	if last := r.spent.Load(); last != nil {
		return max(last.next-from, 0), from-last.at <= shortGroup
	}
	return 0, false
}

// onBeat reports whether the layer's keyframes are frequent, and the next is not overdue. If so, it reports whether the ration allows a request.
// A pressing one may draw it early. Later ones then come no sooner, so no viewer can raise the rate of requests.
func (t *Track) onBeat(pressing bool) (frequent, rationed bool) {
	key := t.key.Load()
	if key == nil || !t.rhythm.frequent.Load() {
		return false, false
	}
	newest := t.newest.Load().Position
	age, left := newest-key.Position, t.untilKeyframe()
	wait, lately := t.rhythm.untilRation(newest)
	if pressing && !lately { // after a requested keyframe, the next is expected too soon
		wait, left = wait-mostEarly, max(left, shortGroup-beatTolerance-age)
	}
	return age <= shortGroup, wait <= 0 && age >= routineFrom && left > dueAnyway
}

// waitsForBeat reports whether the viewer must leave the sender's one request to those who have no picture.
func (c *Cursor) waitsForBeat(now mono.Time, layer *Track) bool {
	switch frequent, rationed := layer.onBeat(c.asksInVain(now)); {
	case !frequent:
		return false
	case c.track == nil:
		return !c.begun && c.seen.Age == media.StillPlaying // its last session goes on until then
	default:
		return (!rationed || c.store.Troubled.Load()) && c.track.Running(now)
	}
}

// KeyframeAtHand reports whether another edge could soon begin the picture: its sender answers requests, or is about to make one anyway.
func (c *Cursor) KeyframeAtHand() bool {
	t := c.track
	return t == nil || !t.newest.Load().Deaf || t.untilKeyframe() > 0 && t.untilKeyframe() <= answerWithin
}

// Lose notes that the viewer has asked for a keyframe.
func (c *Cursor) Lose(now mono.Time) { c.lost, c.askedAt = true, now }

// asksInVain reports whether the viewer asks although it has been sent a keyframe since it last did. It has lost that too, and would freeze for a second group.
func (c *Cursor) asksInVain(now mono.Time) bool { return c.lost && now < c.retryUntil }

// LostLayer returns the layer on which to pass that request on, once its turn has come. Otherwise it returns nil.
func (c *Cursor) LostLayer(now mono.Time) *Track {
	layer := c.Layer()
	if !c.lost || layer == nil || c.KeyframeAhead() || c.waitsForBeat(now, layer) {
		return nil
	}
	c.lost = false
	return layer
}

// freshen is for a viewer who has a picture, and whom a keyframe would only spare some catching up. It returns the layer if its group is so long that a request is due.
// The sender cannot be asked again for 2 s, for which a viewer who is failing over would have to wait. So where frames are
// rare, the request goes just after one, and those 2 s pass while the next is awaited anyway.
func freshen(now mono.Time, layer *Track, long media.Position) *Track {
	key, newest := layer.key.Load(), layer.newest.Load()
	if key != nil && min(newest.Position-key.Position, media.Position(newest.number-key.number)*longestStep) < long {
		return nil
	}
	if now.Sub(newest.arrived) > freshenWithin {
		return nil
	}
	return layer
}

// KeyframeRequest returns the layer on which the viewer needs a keyframe sooner than one is likely to come, or nil.
func (c *Cursor) KeyframeRequest(now mono.Time) *Track {
	target := c.target
	if target == nil || c.Done() || c.needsNoKeyframe(now, target) || c.tooSoon(now, target) {
		return nil // as when it was handed over ahead of time
	}
	if c.waitsForBeat(now, target) {
		return nil
	}
	if lost := c.LostLayer(now); lost != nil {
		return lost
	}
	if c.hurried {
		if c.hurried = false; target != c.track {
			return target
		}
	}
	newest := target.newest.Load().Position
	switch key := target.key.Load(); {
	case (!c.begun || c.returning && c.track == nil) && c.placed() && c.openingKey(now, target, c.position) != nil:
		return freshen(now, target, longestGroup) // it is about to start from the cache
	case c.track == nil, c.keyStop == keyAwaited && (target.untilKeyframe() <= 0 || target.untilKeyframe() > answerWithin):
		return target
	case target != c.track && (!c.track.Running(now) || target.Rate() < c.track.Rate()):
		return target // the present layer has stopped, or is too much for the link
	case target != c.track && key != nil && key.number == 0 && newest-key.Position > shortGroup:
		return target // nothing yet shows that its keyframes are periodic, and a frequent one would have come
	case c.skipping && (key == nil || now.Sub(key.arrived) > longestSkip.Duration()+burst):
		return target // no sooner, or one thin link would have every viewer sent twice the keyframes
	case key != nil && newest-key.Position < oldGroup:
		return nil
	case target != c.track:
		return target
	}
	if pending := target.at(c.next); pending != nil && c.lag(pending) > maxLag {
		if since := newest - c.joined; !c.caughtUp && since <= longestCatchUp {
			return freshen(now, target, longestGroup+since)
		}
		return freshen(now, target, oldGroup)
	}
	return nil
}
