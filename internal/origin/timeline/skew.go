package timeline

import (
	"cmp"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
)

const (
	// guessedSkew is the least by which layers are taken to be out of step, if nothing bears their alignment out.
	// It covers a big layer's encoder that runs seven frames behind a small one's.
	guessedSkew = 250 * media.Second / 1000
	// Encoders put their layers' keyframes on the same picture. So keyframes that lie this close,
	// and yet apart, show an error in the alignment. Further apart, they are staggered on purpose.
	nearByReports = media.NearKeyframes
	nearByArrival = 600 * media.Second / 1000
	// nearAtFirst is the same for two layers' first keyframes, which even a sender that staggers the rest makes together.
	nearAtFirst = media.Second
)

// doubt is how far a layer's positions may lie below and above the lead's for the same pictures.
type doubt struct{ low, high media.Position }

// allow widens the doubt to cover a move of the layer, unless that is within the evidence's noise.
func (d *doubt) allow(move media.Position) {
	if abs(move) > driftTolerance {
		d.low, d.high = max(d.low, move), max(d.high, -move)
	}
}

// keyframes is what the layers' keyframes say of their alignment.
type keyframes struct {
	first, former, latest [media.VideoTracks]media.Position // zero before a layer's first
	pairs                 [media.VideoTracks][media.VideoTracks]pair
	related               [media.VideoTracks][media.VideoTracks]bool // the two began together, or have at some time had keyframes on one picture
}

type pair struct {
	met    bool           // two have been on one picture since either layer was last moved
	first  media.Position // from the lower slot's first to the higher's, if they were near and none have met
	latest media.Position // how far apart the last two were that were near
}

func (s *keyframes) pair(a, b media.TrackID) *pair { return &s.pairs[max(a, b)][min(a, b)] }

func (s *keyframes) add(layer media.TrackID, position media.Position) {
	for other := range media.TrackID(media.VideoTracks) {
		if other == layer || s.latest[other] == 0 {
			continue
		}
		p := s.pair(layer, other)
		if apart := position - s.first[other]; s.first[layer] == 0 && abs(apart) <= nearAtFirst {
			p.first = apart * media.Position(cmp.Compare(layer, other))
		}
		switch apart := abs(position - s.latest[other]); {
		case apart <= media.SameInstant:
			// Two keyframes that are as far apart as the error meet by chance. So evidence of one stands until two in a row have met, or a layer's first.
			opening := s.latest[layer] == 0 || s.former[other] == 0
			if *p == (pair{}) || p.met || opening || abs(s.latest[layer]-s.former[other]) <= media.SameInstant {
				*p = pair{met: true}
			}
		case apart <= nearByArrival:
			p.latest = apart
		}
		if p.met || p.first != 0 {
			s.related[layer][other], s.related[other][layer] = true, true
		}
	}
	if s.former[layer], s.latest[layer] = s.latest[layer], position; s.first[layer] == 0 {
		s.first[layer] = position
	}
}

// moved notes that a layer's offset has changed. After more than a nudge, keyframes that met before prove nothing.
func (s *keyframes) moved(layer media.TrackID, by media.Position) {
	for other := range media.TrackID(media.VideoTracks) {
		p := s.pair(layer, other)
		if p.met = p.met && abs(by) <= sameCapture; p.first != 0 {
			p.first += by * media.Position(cmp.Compare(layer, other))
		}
	}
}

func (p *pair) near() bool { return p.latest != 0 && p.latest <= nearByReports }

// together reports whether two layers began with keyframes that lay close, and have had such keyframes since they were last moved.
func (s *keyframes) together(a, b media.TrackID) bool {
	p := s.pair(a, b)
	return min(s.first[a], s.first[b]) != 0 && abs(s.first[a]-s.first[b]) <= guessedSkew && (p.met || p.near())
}

// skew returns how far a layer's positions may lie above another's, given what their alignment rests on. If their first keyframes
// were of one picture, only the layer whose first lies later is too high, and the other's slip may already cover some of that.
func (s *keyframes) skew(layer, other media.TrackID, basis evidence, slip media.Position) media.Position {
	p := s.pair(layer, other)
	first := p.first*media.Position(cmp.Compare(layer, other)) - slip
	switch {
	case basis == byTimestamps:
		return 0
	case basis == byReports && p.near():
		return max(first, p.latest)
	case basis == byReports && p.met:
		return 0
	}
	return max(first, p.latest, guessedSkew)
}

// skewOf returns the Skew and the Slip of a layer's latest frame. Where the evidence fits two histories, they cover both.
func (t *Timeline) skewOf(now mono.Time, k *rtpClock) (skew, slip media.Position) {
	own := t.doubtOf(k)
	var behind, newest media.Position
	for slot := range media.TrackID(media.VideoTracks) {
		other := &t.tracks[slot]
		if other == k || !other.emitted {
			continue
		}
		// A layer that has stopped still has viewers, who go on from its last frame at a keyframe of this one.
		if skew = max(skew, own.high); other.running(now) {
			skew = max(skew, t.keyframes.skew(k.slot, slot, min(t.basis(k.slot), t.basis(slot)), t.doubtOf(other).low))
			// A report may turn the other's leap into this layer's slip before the other's keyframe comes, and too late for this frame.
			skew = max(skew, other.sprang)
		}
		if trail := t.trailBetween(k, other); t.unrelated(k, other) && now.Sub(other.arrived) < leadSilence+trail {
			skew = max(skew, guessedSkew+media.Ticks(trail))
		}
		slip, behind, newest = own.low, max(behind, k.fallenBehind(other)), max(newest, other.last)
		if other.arrived < t.video.endedAt { // its clock may have run on where this one's stopped
			behind = max(behind, k.lateness())
		}
	}
	// Lateness that has lasted becomes the others' skew, which is too late for the keyframes that they have sent.
	if k.behind-behind > k.step+driftTolerance {
		k.reach = newest
	}
	k.behind, slip = behind, max(slip, behind, k.reach-k.last)
	if skew <= media.SameInstant {
		skew = 0
	}
	return min(skew, media.MaxSkew), min(slip, media.MaxSkew)
}

// unrelated reports whether nothing ties two layers' pictures together: neither their keyframes nor a shared clock.
// Reports and arrival only show when a frame left its encoder, so either layer may then be later by the sender's whole trail.
func (t *Timeline) unrelated(a, b *rtpClock) bool {
	return a != b && a.emitted && b.emitted && !t.keyframes.related[a.slot][b.slot] && min(t.basis(a.slot), t.basis(b.slot)) != byTimestamps
}

// trailBetween returns how much later than the other either of two unrelated layers may be. Unless the sender has stated that,
// a layer that began later may have begun with the same picture, as one does whose encoder is behind a delay.
func (t *Timeline) trailBetween(a, b *rtpClock) time.Duration {
	if t.Trail.Stated {
		return t.Trail.Length
	}
	return min(max(a.began.Sub(b.began).Abs(), signal.DefaultTrail), signal.UnknownTrail)
}

// Unrelated reports whether nothing ties a layer to one that began before it. Viewers then cannot change layers without skipping the trail.
func (t *Timeline) Unrelated(layer media.TrackID) bool {
	for other := range media.TrackID(media.VideoTracks) {
		if k := &t.tracks[layer]; t.Trail.OrDefault() > 0 && !k.audio && t.tracks[other].began <= k.began && t.unrelated(k, &t.tracks[other]) {
			return true
		}
	}
	return false
}

// doubtOf gathers all that speaks against a layer's offset. Arrival does not, if reports and keyframes both bear the offset out.
// Nor do implausible reports, if arrival and keyframes both do.
func (t *Timeline) doubtOf(k *rtpClock) (d doubt) {
	if said := k.said; k != t.lead {
		if said.believed || said.reported && abs(said.reports-said.arrival) < conceivable && !t.keyframes.together(k.slot, t.lead.slot) {
			d.allow(said.reports - k.offset)
		}
		if offset, basis := said.best(); basis == byTimestamps {
			d.allow(offset - k.offset)
		}
		if !said.believed || !t.keyframes.pair(k.slot, t.lead.slot).met {
			d.allow(said.arrival - k.offset)
		}
	}
	d.high = max(d.high, k.sprang) + k.owed
	return d
}

// fallenBehind returns how much further than usual k's latest frame trails another layer. It may only be late, and then
// it catches up. But if its clock stood still, it shows a later picture than its timestamp says, and only a report will tell.
// The measure is the order of arrival, which a queue that the layers share does not change.
func (k *rtpClock) fallenBehind(other *rtpClock) media.Position {
	if stood := k.stood; stood > guessedSkew && media.Ticks(k.arrived.Sub(other.arrived)) >= stood {
		return stood // the other stood still too, and has yet to show whether its clock did
	}
	reached := other.timeOf(other.timestamp) - media.Ticks(max(other.arrived.Sub(k.arrived), 0))
	behind := reached + other.transit.Value() - k.timeOf(k.timestamp) - k.transit.Value()
	if behind <= driftTolerance {
		return 0
	}
	return max(min(behind+other.step, k.lateness())-k.madeUp, 0)
}

// basis returns what a layer's alignment rests on. The lead is right by definition.
func (t *Timeline) basis(layer media.TrackID) evidence {
	if k := &t.tracks[layer]; k != t.lead {
		return k.evidence
	}
	return byTimestamps
}
