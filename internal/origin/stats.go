package origin

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/assemble"
)

const (
	// reviewEvery is how often a sender's figures and warnings are brought up to date.
	reviewEvery = 250 * time.Millisecond
	// ratePeriod spans the usual group, so that keyframes do not make a layer's bitrate swing.
	ratePeriod = 2 * time.Second
	// stalledAfter is longer than the gap between the frames of a screen that stands still.
	stalledAfter = 3 * time.Second
)

// Stats is a snapshot of an origin.
type Stats struct {
	Senders []SenderStats // those that have connected, by stream; the one on air first
	Load    float64       // the share that they take of the processor time that there is for them
	// SignOffs has the streams that their senders have lately ended on purpose.
	SignOffs map[media.StreamID]SignOff
	// Dismissed has the standbys that were lately closed for want of a trail, and Dismissals counts all such closures.
	Dismissed  []Dismissal
	Dismissals uint64
}

// Standbys counts a stream's senders that stand by, and can take over in time.
func (s Stats) Standbys(stream media.StreamID) int { return s.countStandbys(stream, true) }

// Spares counts those of them that would outlast the encoder on air.
func (s Stats) Spares(stream media.StreamID) int { return s.countStandbys(stream, false) }

func (s Stats) countStandbys(stream media.StreamID, withTwins bool) (count int) {
	for _, sender := range s.Senders {
		if sender.Stream == stream && sender.State == signal.StandingBy && !sender.SlowToStart() && (withTwins || !sender.twin) {
			count++
		}
	}
	return count
}

// SenderStats describes one publication. Counts run from its start.
type SenderStats struct {
	Stream         media.StreamID
	Holder         signal.Holder
	Address        netip.AddrPort
	Rank           signal.Rank
	State          signal.SenderState
	QuietFor       time.Duration // since the latest packet of its picture, or of its sound if it has no picture
	Trail          time.Duration // what a takeover by it would skip; zero while it is on air
	Codec          media.Codec
	Layers         []TrackStats // those that have sent anything, lowest first
	Audio          TrackStats
	RequestsPassed uint64    // keyframe requests; one may name several layers
	Repairs        uint64    // packets, on all tracks
	Warnings       []Warning // empty if the sender is healthy

	PlacedSince time.Time // when it went on air, or began to stand by

	mediaAt   mono.Time          // of its latest video or audio
	twin      bool               // of the sender on air
	outranks  bool               // it stands by only until it has proved steady
	place     signal.SenderState // what the cascade has made of it, whatever its media does
	placedAt  mono.Time
	placedFor time.Duration // until this snapshot
}

// partnerGrace is how long a sender counts as able to carry its stream without a sign of it: to connect, and between two pictures.
const partnerGrace = 1500 * time.Millisecond

// takeoverGrace is how long a standby that is needed may take to go on air, beyond its trail. After that its stream is better off with the sender that it keeps out.
const takeoverGrace = 3 * time.Second

// carries reports whether viewers get the sender's picture, or would.
func (s *SenderStats) carries() bool {
	return s != nil && (s.State == signal.OnAir || s.State == signal.StandingBy || s.startsSoon()) && s.QuietFor < partnerGrace &&
		!slices.ContainsFunc(s.Warnings, func(w Warning) bool { return w.Problem == NoKeyframes || w.Problem == Behind })
}

func (s *SenderStats) startsSoon() bool {
	return s.placedFor < takeoverGrace+s.Trail && !s.SlowToStart() && slices.ContainsFunc(s.Layers, func(layer TrackStats) bool { return layer.Keyframes > 0 })
}

// SlowToStart reports whether a warning shows that viewers could wait over 3 s for the sender's keyframe.
func (s SenderStats) SlowToStart() bool {
	return slices.ContainsFunc(s.Warnings, func(w Warning) bool {
		return w.Problem == NoKeyframes || w.Problem == IgnoresRequests || w.Problem == Behind || w.Problem == NeedsTrail
	})
}

// HoldsStream reports whether the stream's place is this sender's, whatever its media does.
func (s SenderStats) HoldsStream() bool { return s.place == signal.OnAir }

// Airs reports whether viewers get the sender's video or its audio.
func (s SenderStats) Airs() bool {
	return s.State == signal.OnAir || s.HoldsStream() && s.SilentFor() <= stalledAfter
}

// SilentFor returns the time since the latest video or audio that these figures show.
func (s SenderStats) SilentFor() time.Duration { return mono.Now().Sub(s.mediaAt) }

// Fresh reports whether the figures can still be true. They cannot be just after the process has stood still.
func (s SenderStats) Fresh() bool { return s.age() < stalledAfter }

func (s SenderStats) age() time.Duration { return mono.Now().Sub(s.placedAt.Add(s.placedFor)) }

func (s SenderStats) offAir() int {
	if s.State == signal.OnAir {
		return 0
	}
	return 1
}

// TrackStats describes a layer, or the audio.
type TrackStats struct {
	Name             string      // the rid, or else the layer's place in the offer
	Codec            media.Codec // zero unless the sender has several
	Width, Height    int
	Bitrate          int // bit/s
	Packets          int // a second
	Keyframes        uint64
	KeyframeBytes    int // of the latest
	KeyframeInterval time.Duration
	assemble.Stats
}

// Stats returns figures that are at most a quarter of a second old.
func (o *Origin) Stats() Stats {
	o.mu.Lock()
	defer o.mu.Unlock()
	stats := Stats{Load: o.capacity.current(mono.Now()), SignOffs: maps.Clone(o.signOffs.recent()), Dismissed: o.dismissals.recent(mono.Now()), Dismissals: o.dismissals.total}
	for s := range o.sessions {
		if snapshot := s.snapshot.Load(); snapshot != nil {
			sender := *snapshot
			sender.Holder = s.holder
			stats.Senders = append(stats.Senders, sender)
		}
	}
	slices.SortFunc(stats.Senders, func(a, b SenderStats) int {
		return cmp.Or(cmp.Compare(a.Stream.String(), b.Stream.String()), cmp.Compare(a.offAir(), b.offAir()), cmp.Compare(b.Rank.Priority, a.Rank.Priority))
	})
	return stats
}

func (s *sender) status() signal.SenderStatus {
	stats := s.snapshot.Load()
	if stats == nil {
		return signal.SenderStatus{State: signal.Starting}
	}
	status := signal.SenderStatus{State: stats.place, TakesOver: stats.outranks, QuietMS: stats.QuietFor.Milliseconds()}
	if choice := s.choices.of(s.stream); choice.Stands {
		status.Chosen = new(choice.Priority == stats.Rank.Priority)
	}
	for _, warning := range stats.Warnings {
		status.Warnings = append(status.Warnings, warning.Text)
	}
	return status
}

// review publishes a new snapshot, if one is due.
func (s *sender) review(now mono.Time) {
	last, placedAt, placedSince := s.snapshot.Load(), now, time.Time{}
	if last != nil && last.place == s.orders.State {
		placedAt, placedSince = last.placedAt, last.PlacedSince
	}
	state, quietFor := s.state(now, placedAt)
	if now.Sub(s.health.reviewed) < reviewEvery && last.place == s.orders.State && last.State == state {
		return
	}
	s.health.reviewed = now
	stats := &SenderStats{
		Stream: s.stream, Address: s.address, Rank: s.rank, Trail: s.orders.Trail, PlacedSince: cmp.Or(placedSince, time.Now()),
		State: state, QuietFor: quietFor, mediaAt: now.Add(-quietFor), place: s.orders.State, outranks: s.orders.Outranks, twin: s.orders.Twin, placedAt: placedAt, placedFor: now.Sub(placedAt),
		Codec: s.feedback.main.Codec, RequestsPassed: s.requests, Warnings: slices.Concat(s.diagnoseUplink(now), s.diagnoseAsking(now), s.diagnoseTrail(now)),
	}
	for _, t := range s.tracks {
		if t.began == 0 {
			continue
		}
		figures := TrackStats{
			Name: s.nameOf(t.slot), Width: int(t.width), Height: int(t.height),
			Bitrate: t.rate.measure(now, ratePeriod), Keyframes: t.keyframes, KeyframeBytes: t.keyframeSize, Stats: t.assembler.Stats(),
		}
		figures.Packets = t.rate.packetRate
		if figures.Skipped += t.dropped; t.codecs != 0 {
			figures.Codec = s.demux.video.Layer(int(t.slot)).Codec
		}
		stats.Repairs += figures.Repaired
		if t.slot != media.Audio {
			figures.KeyframeInterval = s.gate.Interval(t.slot)
			stats.Layers = append(stats.Layers, figures)
		} else {
			stats.Audio, stats.mediaAt = figures, max(stats.mediaAt, t.heard)
		}
		stats.Warnings = append(stats.Warnings, s.diagnose(now, t)...)
	}
	slices.SortStableFunc(stats.Layers, func(a, b TrackStats) int {
		return cmp.Or(cmp.Compare(a.Width*a.Height, b.Width*b.Height), cmp.Compare(a.Bitrate, b.Bitrate))
	})
	s.health.logNew(s.log, stats.Warnings)
	s.snapshot.Store(stats)
}

// state returns what an operator can rely on. The cascade keeps a dead sender's place until its session times out.
func (s *sender) state(now, placedAt mono.Time) (state signal.SenderState, quietFor time.Duration) {
	heard := s.gate.VideoAt()
	if s.demux.video == nil {
		heard = s.track(media.Audio).heard
	}
	switch quietFor = now.Sub(cmp.Or(heard, s.offeredAt)); {
	case heard != 0 && quietFor > stalledAfter:
		return signal.Stalled, quietFor
	case s.orders.State == signal.StandingBy && heard < placedAt: // it may have lost the stream by dying
		return signal.Starting, quietFor
	}
	return s.orders.State, quietFor
}

func (s *sender) nameOf(slot media.TrackID) string {
	switch rids := s.feedback.main.RIDs; {
	case slot == media.Audio:
		return "audio"
	case int(slot) < len(rids):
		return rids[slot]
	default:
		return strconv.Itoa(int(slot))
	}
}
