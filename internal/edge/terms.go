package edge

import (
	"context"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/ops/audience"
)

// screenSilence is how long a screen that has lost its seat is served unheard. Only its answers prove that it plays, and one too many must end within 5 s.
const screenSilence = 3 * time.Second

// hearing is when a viewer was last heard.
type hearing struct {
	latest mono.Time    // as its connection says, which takes a migration for a sign of life
	proved atomic.Int64 // the same time for other goroutines, or zero until it has been heard since it connected
}

func (h *hearing) note(heard mono.Time) {
	if heard > h.latest {
		h.latest = heard
		h.proved.Store(int64(heard))
	}
}

// unheard reports whether the viewer has been silent for too long to count as a screen.
func (v *viewer) unheard(now, heard mono.Time) bool {
	return !v.seating.seated.Load() && now.Sub(heard) > screenSilence
}

// uncounted reports whether the viewer may not be served, because it must count as a screen and does not.
func (v *viewer) uncounted(now mono.Time) bool {
	return v.unheard(now, v.seating.hearing.latest) && v.sender.Terms().Screens > 0
}

// Plays returns when a session's viewer was last heard, or zero unless it may be sent media, and whether the edge still has the session at all.
func (e *Edge) Plays(session string) (heard mono.Time, lives bool) {
	v := e.roster.find(session)
	if v == nil {
		return 0, false
	}
	if heard = mono.Time(v.seating.hearing.proved.Load()); v.unheard(mono.Now(), heard) {
		return 0, true
	}
	return heard, true
}

// EndFor is Expel for a session that its token no longer allows. It does not wait, since a backup that took it over would end it too.
func (e *Edge) EndFor(session string, reason signal.Reason) {
	over, cancel := context.WithCancel(context.Background())
	cancel()
	_ = e.Expel(over, session, audience.End(reason))
}
