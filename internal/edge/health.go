package edge

import (
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/bwe"
	"spillway.example/spillway/internal/media"
)

const (
	// frozenAfter is longer than the pauses of a still screen, which browsers send once a second.
	frozenAfter = 1500 * time.Millisecond
	// offAirAfter is the longest gap that is promised, and so longer than a standby takes to take over.
	offAirAfter = 3 * time.Second
	// hopelessLoss is the share of lost packets from which no repair keeps the video moving.
	hopelessLoss = 0.6
)

// health is how a viewer fares, for the operator. Its shard writes it, and Stats reads it.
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
	// senderSilentAt is when the main picture's sender was last found silent. Only the shard uses it.
	senderSilentAt mono.Time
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

func (h *health) frozen(now mono.Time) bool { return h.frozenSince(now) != 0 }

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
func (v *viewer) notePictureLost(now mono.Time, s *stream) {
	if v.client.browser && s.opening.done && s == v.main() && now.Sub(v.health.senderSilentAt) > frozenAfter/2 {
		v.health.brokenTill.Store(int64(now.Add(frozenAfter)))
	}
}

// noteHealth takes the main picture, and the demands and budget that layers have just been chosen by.
func (v *viewer) noteHealth(now mono.Time, main *stream, demands []bwe.Demand, budget int) {
	var frozenAt mono.Time
	lowest := 0
	if p := main.frames.Publication(); p == nil || now.Sub(p.LiveAt()) >= frozenAfter {
		v.health.senderSilentAt = now
	}
	for _, demand := range demands {
		if len(demand.Rates) == 0 {
			continue
		}
		lowest += demand.Rates[0]
		if demand.Main && v.departure.leaveBy == 0 && now.Sub(main.frames.Publication().LiveAt()) < frozenAfter/2 {
			frozenAt = max(main.served, v.demand.came, v.health.senderSilentAt).Add(frozenAfter)
		}
	}
	v.health.frozenAt.Store(int64(frozenAt))
	v.health.mainLayer.store(main.rank, main.place == 1)
	v.health.plannedAt.Store(int64(now))
	if v.visit.retellAbout(now, main.rank) {
		v.migration.cover.Changed()
	}
	if v.link.Loss(now) > hopelessLoss {
		v.health.brokenTill.Store(int64(now.Add(frozenAfter)))
	}
	v.health.tooThin.Store(budget < lowest && v.link.Budget(now) > 0)
}

// noteLeaving leaves a departing viewer for its next edge to count, if it will have a session at both.
func (v *viewer) noteLeaving() {
	v.health.leaving.Store(v.client.overlaps)
	for i := range v.streams {
		if v.client.overlaps {
			v.countBelowBest(&v.streams[i], -1)
		}
	}
}

// troubled counts the seated viewers whose main picture stands still while its sender sends,
// those whose link has no room for the lowest layers, and those that are moving to another edge.
func (e *Edge) troubled(now mono.Time) (frozen, tooThin, leaving int) {
	e.roster.each(func(v *viewer) {
		if !v.seating.seated.Load() {
			return
		}
		if v.health.frozen(now) {
			frozen++
		}
		if v.health.tooThin.Load() {
			tooThin++
		}
		if v.health.leaving.Load() {
			leaving++
		}
	})
	return frozen, tooThin, leaving
}

// OnAir reports whether a stream's frames are arriving. A dead encoder's publication outlasts them by many seconds.
func (e *Edge) OnAir(id media.StreamID) bool {
	p := e.Live(id)
	return p != nil && mono.Now().Sub(p.LiveAt()) < offAirAfter
}
