// Package source is what an edge gets from the cascade: the cached streams, and whether they still arrive.
package source

import (
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/cache"
	"spillway.example/spillway/internal/media"
)

const (
	// StarvedAfter is twice what a change of relay takes. An edge that has reached no origin for so long stops its
	// heartbeats. Unless media comes, its viewers look elsewhere 600 ms later, and are back within the 2.5 s
	// that a failover may take. It takes no mover either, so that nobody moves when all edges starve alike.
	StarvedAfter = 700 * time.Millisecond
	// UnfedAfter is when it sends nothing and admits nobody, since what it has is stale.
	UnfedAfter = 1250 * time.Millisecond
	// ArrivesWithin is longer than the time between the frames of a still picture.
	ArrivesWithin = 3 * time.Second
	// OffAirAfter is the longest gap that is promised, and so longer than a standby takes to take over.
	OffAirAfter = 3 * time.Second
)

// Upstream is the cascade, as an edge uses it. Its methods are called from every shard.
type Upstream interface {
	RequestKeyframe(media.StreamID, media.TrackID)
	// Subscribe begins to fetch a stream that the edge is about to list as watched. It does not wait.
	Subscribe(media.StreamID)
	// FedAt returns the last moment at which the edge reached an origin and was caught up.
	FedAt() mono.Time
	// LackedSince returns since when the edge has gone without a stream that viewers would get elsewhere, if it has.
	LackedSince(media.StreamID) (since mono.Time, lacked bool)
}

// Sided is an Upstream that knows when its fleet may be cut in two.
type Sided interface {
	// Beyond reports whether it may be, and the stream has no sender on this side.
	Beyond(media.StreamID) bool
}

// Source is one edge's. Its Store is the cascade's sink. Any goroutine may call its methods.
type Source struct {
	cache.Store
	upstream atomic.Pointer[Upstream]
	// SavesKeyframes is as in outlier.Verdict. While it is set, none is requested.
	SavesKeyframes atomic.Bool
}

// Attach connects the edge to the cascade that feeds it.
func (s *Source) Attach(upstream Upstream) { s.upstream.Store(&upstream) }

// FedAt returns when the edge last reached an origin and was caught up, or zero if it never has.
func (s *Source) FedAt() mono.Time {
	if upstream := s.upstream.Load(); upstream != nil {
		return (*upstream).FedAt()
	}
	return 0
}

// FedWithin reports whether that was so lately.
func (s *Source) FedWithin(now mono.Time, d time.Duration) bool { return now.Sub(s.FedAt()) < d }

// Fed reports whether what the edge has is still worth sending.
func (s *Source) Fed(now mono.Time) bool { return s.FedWithin(now, UnfedAfter) }

// RequestKeyframe asks for one on a layer, which may be nil.
func (s *Source) RequestKeyframe(id media.StreamID, layer *cache.Track) {
	if upstream := s.upstream.Load(); upstream != nil && layer != nil && !s.SavesKeyframes.Load() {
		(*upstream).RequestKeyframe(id, layer.Slot())
	}
}

// Live returns a stream's publication if it has a layer to watch, and otherwise nil.
func (s *Source) Live(id media.StreamID) *cache.Publication {
	if p := s.Publication(id); p != nil && (len(p.Layers()) > 0 || p.SoundOnly()) {
		return p
	}
	return nil
}

// OnAir reports whether a stream's frames are arriving. A dead encoder's publication outlasts them by many seconds.
func (s *Source) OnAir(id media.StreamID) bool {
	p := s.Live(id)
	return p != nil && mono.Now().Sub(p.LiveAt()) < OffAirAfter
}

// Lacks reports whether the edge has gone for d without a stream that others get.
func (s *Source) Lacks(now mono.Time, id media.StreamID, d time.Duration) bool {
	upstream := s.upstream.Load()
	if upstream == nil {
		return false
	}
	since, lacked := (*upstream).LackedSince(id)
	return lacked && now.Sub(since) >= d
}

// Gets reports whether a stream's frames arrive, and in time.
func (s *Source) Gets(now mono.Time, id media.StreamID) bool {
	p := s.Publication(id)
	return p != nil && now.Sub(p.LiveAt()) < ArrivesWithin && !s.Lacks(now, id, StarvedAfter)
}

// Lag returns the age of a stream's newest frame, which is very great if the edge has none.
func (s *Source) Lag(now mono.Time, id media.StreamID) time.Duration {
	if p := s.Publication(id); p != nil {
		return max(now.Sub(p.LiveAt()), 0)
	}
	return time.Hour
}

// Subscribe begins to fetch a stream.
func (s *Source) Subscribe(id media.StreamID) {
	if upstream := s.upstream.Load(); upstream != nil {
		(*upstream).Subscribe(id)
	}
}

// MayBeBeyond reports whether the fleet may be cut in two, and a stream has no sender on this side.
func (s *Source) MayBeBeyond(id media.StreamID) bool {
	upstream := s.upstream.Load()
	if upstream == nil {
		return false
	}
	side, sided := (*upstream).(Sided)
	return sided && side.Beyond(id)
}
