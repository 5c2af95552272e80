package feed

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/hop"
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/repair"
)

// Requests lapse, or one for a layer that has stopped would draw keyframes from the others for ever.
const (
	// ViewerRequestLife outlasts two windows of the origin's gate, so that one lost request does no harm.
	ViewerRequestLife = 5 * time.Second
	// renewedRequestLife is for requests that are repeated while they stand. It outlasts a few lost reports.
	renewedRequestLife = 500 * time.Millisecond
)

// keyframeRequests merges all requests for a publication's keyframes into one for each layer.
type keyframeRequests struct {
	received uint64 // from children
	layers   [media.VideoTracks]struct {
		keyEnd repair.Seq // one past the layer's latest keyframe
		keyAt  mono.Time  // when that came
		from   repair.Seq // a keyframe is wanted that ends after this
		until  mono.Time
	}
}

// KeyframeRequest returns the merged request for a layer's keyframe, if one stands.
func (f *Feed) KeyframeRequest(now mono.Time, layer media.TrackID) (request wire.KeyframeRequest, stands bool) {
	r := &f.keyframes.layers[layer]
	return wire.KeyframeRequest{Publication: f.ID, Layer: layer, From: r.from}, r.keyEnd <= r.from && now < r.until
}

// RequestKeyframe asks for a new keyframe of a layer, on behalf of an edge's viewers, unless one has come since they asked.
// That request would draw a second for the whole audience, and leave none for the next failure.
func (s *Set) RequestKeyframe(askedAt mono.Time, id media.StreamID, layer media.TrackID) {
	if f := s.Of(s.Catalog.Find(id)); f != nil && layer < media.VideoTracks && f.keyframes.layers[layer].keyAt <= askedAt {
		s.mergeRequest(askedAt, f, layer, f.next, ViewerRequestLife)
	}
}

// TakeKeyframeRequest takes a child's request.
func (s *Set) TakeKeyframeRequest(now mono.Time, request wire.KeyframeRequest) {
	if f := s.byID[request.Publication]; f != nil {
		f.keyframes.received++
		s.mergeRequest(now, f, request.Layer, request.From, renewedRequestLife)
	}
}

// SaveRequests notes that a failed edge's viewers, at this node or below it, could use no keyframe that is asked for before some time.
func (s *Set) SaveRequests(until mono.Time) {
	if s.savedUntil = max(s.savedUntil, until); until.Sub(s.saidSaved) > hop.BeatInterval { // the next round tells of less
		s.saidSaved, s.keyframeNews = until, true
	}
}

// SavedUntil returns the latest such time.
func (s *Set) SavedUntil() mono.Time { return s.savedUntil }

// TakeKeyframeNews reports whether a keyframe has become wanted since the last call, or requests are to be saved.
func (s *Set) TakeKeyframeNews() (news bool) {
	news, s.keyframeNews = s.keyframeNews, false
	return news
}

// mergeRequest merges one request, unless a keyframe that answers it is already on its way down.
func (s *Set) mergeRequest(now mono.Time, f *Feed, layer media.TrackID, from repair.Seq, life time.Duration) {
	r := &f.keyframes.layers[layer]
	if r.keyEnd > from {
		return
	}
	if _, stands := f.KeyframeRequest(now, layer); !stands {
		r.until, s.keyframeNews = now, true
	}
	r.from, r.until = max(r.from, from), max(r.until, now.Add(life))
}
