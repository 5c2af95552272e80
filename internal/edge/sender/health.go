package sender

import (
	"slices"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/bwe"
	"spillway.example/spillway/internal/edge/outlier"
	"spillway.example/spillway/internal/edge/source"
	"spillway.example/spillway/internal/ops/audience"
)

const (
	// frozenAfter is longer than the pauses of a still screen, which browsers send once a second.
	frozenAfter = 1500 * time.Millisecond
	// hopelessLoss is the share of lost packets from which no repair keeps the video moving.
	hopelessLoss = 0.6
)

// health is how a viewer fares, for the operator. Its shard writes it, and other goroutines read it as Health.
type health struct {
	// frozenAt is when the viewer counts as frozen unless it is sent more, or zero if there is nothing to send.
	// Being a deadline, it also catches the viewers that their shard skips or does not reach.
	frozenAt atomic.Int64
	// brokenTill follows a keyframe request or hopeless loss, which show a picture that is sent but does not arrive whole.
	brokenTill atomic.Int64
	tooThin    atomic.Bool
	// leaving is set once the viewer has been told to open its next session elsewhere, beside this one.
	leaving atomic.Bool
	// mainLayer is as of plannedAt, when the viewer's layers were last chosen.
	mainLayer sharedLayer
	plannedAt atomic.Int64
	// limit is the place in audience.Limits of what kept the main picture from a higher layer then, or -1.
	limit atomic.Int32
	// idle is set if none of the viewer's streams had had a sender for OffAirAfter by then. The shard keeps in liveAt when one last had.
	idle   atomic.Bool
	liveAt mono.Time
	// senderSilentAt is when the main picture's sender was last found silent, or its line paused. Only the shard uses it.
	senderSilentAt mono.Time
	// unsentSince is when that sender last sent, if it has paused since for frozenAfter. Otherwise it is zero.
	unsentSince atomic.Int64
	shortfall   outlier.Meter
}

// sharedLayer is a layer's rank, or -1, and whether it is its sender's best. One goroutine writes it, and another reads.
type sharedLayer struct{ packed atomic.Int32 }

func (l *sharedLayer) store(rank int, best bool) {
	packed := int32(rank+1) << 1
	if best {
		packed |= 1
	}
	if packed != l.packed.Load() {
		l.packed.Store(packed)
	}
}

func (l *sharedLayer) load() (rank int, best bool) {
	packed := l.packed.Load()
	return int(packed>>1) - 1, packed&1 != 0
}

// frozenSince returns since when the main picture is known to be frozen, or zero if it is not.
func (h *health) frozenSince(now mono.Time) mono.Time {
	switch at := mono.Time(h.frozenAt.Load()); {
	case at != 0 && now >= at:
		return at.Add(-frozenAfter)
	case at != 0 && now < mono.Time(h.brokenTill.Load()):
		return now
	}
	return 0
}

// notePictureLost takes a keyframe request. Other clients than browsers may send them by the clock, and browsers do while the sender is silent.
func (tx *Sender) notePictureLost(now mono.Time, s *stream) {
	if tx.browser && s.opening.done && s == tx.main() && now.Sub(tx.health.senderSilentAt) > frozenAfter/2 {
		tx.health.brokenTill.Store(int64(now.Add(frozenAfter)))
	}
}

// noteHealth takes the main picture, and the demands and budget that layers have just been chosen by.
func (tx *Sender) noteHealth(now mono.Time, main *stream, demands []bwe.Demand, budget int, limits Limits) {
	var frozenAt, unsentSince mono.Time
	lowest := 0
	if p := main.frames.Publication(); p == nil || now.Sub(p.LiveAt()) >= frozenAfter || main.paused {
		if tx.health.senderSilentAt = now; p != nil && !main.paused && main.rank >= 0 {
			unsentSince = p.LiveAt()
		}
	}
	if int64(unsentSince) != tx.health.unsentSince.Load() {
		tx.health.unsentSince.Store(int64(unsentSince))
	}
	for _, demand := range demands {
		if len(demand.Rates) == 0 {
			continue
		}
		lowest += demand.Rates[0]
		if demand.Main && !tx.progress.stopping && now.Sub(main.frames.Publication().LiveAt()) < frozenAfter/2 {
			frozenAt = max(main.served, tx.arrival.At, tx.health.senderSilentAt).Add(frozenAfter)
		}
	}
	tx.health.frozenAt.Store(int64(frozenAt))
	tx.health.mainLayer.store(main.rank, main.place == 1)
	tx.noteLimit(now, main, limits)
	tx.noteSenders(now)
	tx.quality.noteBytes()
	tx.health.plannedAt.Store(int64(now))
	share, reported := tx.link.TakeReported()
	if tx.noteShortfall(now, main, share, reported); reported {
		tx.quality.noteLoss(share)
	}
	if tx.link.Loss(now) > hopelessLoss {
		tx.health.brokenTill.Store(int64(now.Add(frozenAfter)))
	}
	tx.health.tooThin.Store(budget < lowest && tx.link.Budget(now) > 0)
}

func (tx *Sender) noteLimit(now mono.Time, main *stream, limits Limits) {
	limit := int32(-1)
	if p := main.frames.Publication(); p != nil {
		limit = int32(slices.Index(audience.Limits[:], tx.explainLayer(now, main, main.frames.Rank(), len(main.frames.Layers()), limits)))
	}
	if limit != tx.health.limit.Load() {
		tx.health.limit.Store(limit)
	}
}

// noteSenders finds out whether the viewer has anything to watch. A paused sender still has its publication, and a change of senders is no end.
func (tx *Sender) noteSenders(now mono.Time) {
	h := &tx.health
	for i := range tx.streams {
		if tx.streams[i].frames.Publication() != nil {
			h.liveAt = now
		}
	}
	if idle := now.Sub(h.liveAt) >= source.OffAirAfter; idle != h.idle.Load() {
		h.idle.Store(idle)
	}
}

// Health is how a viewer fares.
type Health struct {
	FrozenSince mono.Time // zero unless its main picture is known to be frozen
	UnsentSince mono.Time // zero unless the sender of its main picture has paused
	PlannedAt   mono.Time // when its layers were last chosen; zero if they never were
	Layer       int       // of its main picture as of then, or -1
	OnBest      bool      // that is its sender's best
	Limit       int       // the place in audience.Limits of what keeps it from a higher layer, or -1
	Idle        bool      // nobody sends any of its streams
	Quality     audience.Quality
	FirstFrame  time.Duration // from its offer; zero until that has left
	TooThin     bool          // its link has no room for the lowest layers
	Leaving     bool          // it has been told to open its next session elsewhere, beside this one
}

// Health may be called by any goroutine.
func (tx *Sender) Health(now mono.Time) Health {
	h := &tx.health
	layer, onBest := h.mainLayer.load()
	return Health{
		FrozenSince: h.frozenSince(now), UnsentSince: mono.Time(h.unsentSince.Load()), PlannedAt: mono.Time(h.plannedAt.Load()), Layer: layer, OnBest: onBest,
		Limit: int(h.limit.Load()), Idle: h.idle.Load(), Quality: tx.quality.load(),
		FirstFrame: time.Duration(tx.firstFrame.Load()), TooThin: h.tooThin.Load(), Leaving: h.leaving.Load(),
	}
}
