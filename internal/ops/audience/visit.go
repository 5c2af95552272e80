package audience

import (
	"sync"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
)

// Viewer is an edge's side of a Visit.
type Viewer interface {
	// Observe is called from any goroutine, with the Register's lock held. It must not wait.
	Observe(now mono.Time) Observation
	// Inspect calls back from any goroutine, unless the session ends first.
	Inspect(func(Detail))
}

// Observation is how a viewer fares at one moment.
type Observation struct {
	Connected   bool
	ServedAt    mono.Time     // when the edge last looked after it; zero if it does not count as this edge's viewer now
	FrozenSince mono.Time     // zero unless its main picture is frozen
	Layer       int           // of its main picture, or -1
	OnBest      bool          // that is its sender's highest
	FirstFrame  time.Duration // from its offer; zero until then
	Final       *Detail       // nil until the session has left this edge
}

// Detail is what only a viewer's shard can tell of it.
type Detail struct {
	Link    Link
	Streams []Stream
	End     End
}

// Identity says whose a session is.
type Identity struct {
	Session, Fingerprint string
	Broadcast            string
	Holder               signal.Holder
}

// Visit is one session's stay at one edge. Its methods may be called from any goroutine.
type Visit struct {
	viewer Viewer

	// These belong to the Register.
	counts  *entry
	counted bool // as one of its broadcast's sessions, here or at an earlier edge

	mu         sync.Mutex
	identity   Identity
	history    History
	frozen     bool
	numberedIn *entry // nil until Register.Number has given it a number at this edge
}

// NewVisit returns the visit of a session that begins now, or of one that has migrated here with a history.
func NewVisit(viewer Viewer, identity Identity, history History) *Visit {
	if history.Started == 0 {
		history.Started, history.Layer = time.Now().UnixMilli(), -1
	}
	return &Visit{viewer: viewer, identity: identity, history: history, counted: history.Migrations > 0}
}

// History returns the session's history so far.
func (v *Visit) History() History {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.history.AsOf = time.Now().UnixMilli()
	return v.history
}

// Renew notes the holder of the session's new token.
func (v *Visit) Renew(holder signal.Holder) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.identity.Holder = holder
}

func (v *Visit) whose() Identity {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.identity
}

// count adds an observation to the session's history and to its broadcast's counts. The span is the time since the last.
func (v *Visit) count(now mono.Time, seen Observation, watching bool, span time.Duration) {
	v.mu.Lock()
	defer v.mu.Unlock()
	history, gauges, totals := &v.history, &v.counts.Gauges, &v.counts.Totals
	if !v.counted {
		v.counted = true
		totals.Sessions++
	}
	if seen.FirstFrame > 0 && history.FirstFrame == 0 && history.Migrations == 0 {
		history.FirstFrame = max(seen.FirstFrame.Milliseconds(), 1)
		totals.countFirstFrame(seen.FirstFrame)
	}
	if !watching {
		return
	}
	history.Layer = seen.Layer
	if history.watch(span.Milliseconds()); history.Watched > ordinalLife.Milliseconds() {
		history.Ordinal = nil
	}
	totals.setWatched(totals.watched().plus(longTime{rest: span}))
	if gauges.Viewers++; seen.Layer >= 0 {
		gauges.Layers[seen.Layer]++
	}
	if seen.OnBest {
		gauges.OnBest++
	}
	wasFrozen := v.frozen
	if v.frozen = seen.FrozenSince != 0; !v.frozen {
		return
	}
	if !wasFrozen {
		span = now.Sub(seen.FrozenSince)
		history.Freezes++
		totals.Freezes++
	}
	history.Frozen += span.Milliseconds()
	totals.setFrozen(totals.frozen().plus(longTime{rest: span}))
	gauges.Frozen++
}

func (v *Visit) describe(edge string, detail Detail) Session {
	v.mu.Lock()
	identity, history, frozen := v.identity, v.history, v.frozen
	v.mu.Unlock()
	session := Session{
		Version: SessionVersion, ID: PublicID(identity.Session), Client: PublicID(identity.Fingerprint),
		Holder: identity.Holder.Name, Token: identity.Holder.Token, Broadcast: identity.Broadcast,
		Streams: detail.Streams, Edge: edge, Link: detail.Link, Started: time.UnixMilli(history.Started).UTC(), End: detail.End,
		FirstFrameMS: history.FirstFrame, WatchSeconds: seconds(history.Watched),
		Freezes: history.Freezes, FrozenSeconds: seconds(history.Frozen), Frozen: frozen, Migrations: history.Migrations,
	}
	for layer, watched := range history.Layers {
		session.LayerSeconds[layer] = seconds(watched)
	}
	if detail.End != "" {
		session.Ended = time.Now().Truncate(time.Millisecond).UTC()
	}
	return session
}
