package audience

import (
	"math"
	"slices"
	"sync"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
)

// Viewer is an edge's side of a Visit.
type Viewer interface {
	// Observe is called from any goroutine, perhaps with the Register's lock held. It must not wait.
	Observe(now mono.Time) Observation
	// Inspect calls back from any goroutine, unless the session ends first.
	Inspect(func(Detail))
}

// Observation is how a viewer fares at one moment.
type Observation struct {
	Connected   bool
	ServedAt    mono.Time     // when the edge last looked after it; zero if it does not count as this edge's viewer now
	Passing     bool          // it does not, because it may have a session at another edge too
	Moved       bool          // it was watching already when it opened the session
	FrozenSince mono.Time     // zero unless its main picture is frozen
	Layer       int           // of its main picture, or -1
	OnBest      bool          // that is its sender's highest
	Limit       int           // the place in Limits of what keeps it from a higher one, or -1
	Idle        bool          // nobody sends any of its streams, so it is connected and yet no viewer
	UnsentFor   time.Duration // for how long the sender of its main picture has paused; zero unless that is long enough to freeze it
	TooThin     bool          // its link has no room for the lowest layers
	Quality     Quality
	FirstFrame  time.Duration // from its offer; zero until then
	Final       *Detail       // nil until the session has left this edge
}

// Quality is what an edge has added up over a viewer's stay. It only ever rises.
type Quality struct {
	Bytes         int64 // that it has been sent
	Packets, Lost int64 // of those on which the viewer has reported
	// These are worked out from the frames that were skipped or late, and so include freezes that pass between two observations.
	Freezes    int64
	FrozenTime time.Duration
}

// Detail is what only a viewer's shard can tell of it.
type Detail struct {
	Link    Link
	Streams []Stream
	Main    int // the place of the main picture among them
	End     End
}

// Identity says whose a session is.
type Identity struct {
	Session, Fingerprint string
	Broadcast            string
	Device               string // as DeviceOf gives it
	Holder               signal.Holder
}

// Visit is one session's stay at one edge. Its methods may be called from any goroutine.
type Visit struct {
	viewer    Viewer
	arrivedAt time.Time
	arrival   string // why it has migrated here

	// These belong to the Register.
	counts  *entry
	group   *Group // its device's, in those counts
	counted bool   // as one of its broadcast's sessions, here or at an earlier edge

	mu         sync.Mutex
	identity   Identity
	publicID   string // empty until a list needs it
	history    History
	diary      diary
	frozen     bool
	quality    Quality // as of the latest observation
	numberedIn *entry  // nil until Register.Number has given it a number at this edge
}

// NewVisit returns the visit of a session that begins now, or of one that has migrated here with a history.
func NewVisit(viewer Viewer, identity Identity, history History) *Visit {
	if history.Started == 0 {
		history.Started, history.Layer = time.Now().UnixMilli(), -1
	}
	return &Visit{viewer: viewer, identity: identity, history: history, arrivedAt: time.Now(), counted: history.Migrations > 0}
}

// NoteMigration says why the session has come from another edge. Call it before the visit is added.
func (v *Visit) NoteMigration(planned bool) *Visit {
	if v.arrival = string(EdgeFailed); planned {
		v.arrival = "handed-over"
	}
	return v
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

// begin is for a visit that has just been given its counts.
func (v *Visit) begin() {
	v.mu.Lock()
	defer v.mu.Unlock()
	first := Event{At: time.UnixMilli(v.history.Started), Kind: Joined}
	if v.history.Migrations > 0 {
		first = Event{At: v.arrivedAt, Kind: Arrived, Reason: v.arrival}
	}
	v.group = v.counts.group(v.identity.Device)
	v.diary.note(first)
}

// count adds an observation to the session's history and to its broadcast's counts. The span is the time since the last.
func (v *Visit) count(now mono.Time, seen Observation, watching bool, span time.Duration) {
	v.mu.Lock()
	defer v.mu.Unlock()
	history, gauges, totals := &v.history, &v.counts.Gauges, &v.counts.Totals
	if !v.counted {
		v.counted = true
		if totals.Sessions++; seen.Moved {
			v.counts.Moves++
		}
	}
	if seen.FirstFrame > 0 && history.FirstFrame == 0 && history.Migrations == 0 {
		history.FirstFrame = max(seen.FirstFrame.Milliseconds(), 1)
		totals.countFirstFrame(seen.FirstFrame)
	}
	earlier := v.quality
	v.quality, history.Idle = seen.Quality, seen.Idle
	totals.Bytes += seen.Quality.Bytes - earlier.Bytes
	history.Packets, history.Lost = history.Packets+seen.Quality.Packets-earlier.Packets, history.Lost+seen.Quality.Lost-earlier.Lost
	v.diary.observe(seen, seen.Quality.Packets-earlier.Packets, seen.Quality.Lost-earlier.Lost)
	if !v.frozen && seen.FrozenSince == 0 { // a freeze that is observed is counted by that
		v.countFreezes(seen, seen.Quality.Freezes-earlier.Freezes, seen.Quality.FrozenTime-earlier.FrozenTime)
	}
	if !watching || seen.Idle {
		return
	}
	if seen.Limit >= 0 {
		history.Limited[seen.Limit] += span.Milliseconds()
		v.group.LimitedMS += span.Milliseconds()
	}
	v.group.Viewers, v.group.WatchMS = v.group.Viewers+1, v.group.WatchMS+span.Milliseconds()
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
		v.group.OnBest++
	}
	wasFrozen := v.frozen
	if v.frozen = seen.FrozenSince != 0; !v.frozen {
		return
	}
	v.group.Frozen++
	if gauges.Frozen++; wasFrozen {
		v.countFreezes(seen, 0, span)
	} else {
		v.countFreezes(seen, 1, now.Sub(seen.FrozenSince))
	}
}

func (v *Visit) countFreezes(seen Observation, freezes int64, lasting time.Duration) {
	if freezes == 0 && lasting == 0 {
		return
	}
	v.diary.freeze(seen, freezes, lasting)
	v.group.Freezes, v.group.FrozenMS = v.group.Freezes+freezes, v.group.FrozenMS+lasting.Milliseconds()
	totals := &v.counts.Totals
	v.history.Freezes, v.history.Frozen = v.history.Freezes+int(freezes), v.history.Frozen+lasting.Milliseconds()
	totals.Freezes += freezes
	totals.setFrozen(totals.frozen().plus(longTime{rest: lasting}))
}

func (v *Visit) describe(edge string, detail Detail) Session {
	v.mu.Lock()
	identity, history, frozen := v.identity, v.history, v.frozen
	v.mu.Unlock()
	session := Session{
		Version: SessionVersion, ID: PublicID(identity.Session), Client: PublicID(identity.Fingerprint),
		Holder: identity.Holder.Name, Token: identity.Holder.Token, Broadcast: identity.Broadcast, Device: identity.Device,
		Streams: detail.Streams, Edge: edge, Link: detail.Link, Started: time.UnixMilli(history.Started).UTC(), End: detail.End,
		FirstFrameMS: history.FirstFrame, WatchSeconds: seconds(history.Watched),
		Freezes: history.Freezes, FrozenSeconds: seconds(history.Frozen), Frozen: frozen, Migrations: history.Migrations,
		LimitedSeconds: map[Why]float64{},
	}
	for layer, watched := range history.Layers {
		session.LayerSeconds[layer] = seconds(watched)
	}
	for place, limited := range history.Limited {
		if limited > 0 {
			session.LimitedSeconds[Limits[place]] = seconds(limited)
		}
	}
	if detail.End != "" {
		session.Ended = time.Now().Truncate(time.Millisecond).UTC()
		history.sumUp(&session, detail.Main)
	}
	return session
}

// sumUp has an ended session tell of its whole course. How it fared in its last moment would explain no complaint.
func (h *History) sumUp(session *Session, main int) {
	if h.Packets > 0 {
		const digits = 1e6
		session.Loss = math.Ceil(digits*float64(min(h.Lost, h.Packets))/float64(h.Packets)) / digits
	}
	if longest := slices.Max(h.Limited[:]); longest > 0 && main < len(session.Streams) {
		session.Streams[main].Why = Limits[slices.Index(h.Limited[:], longest)]
	}
}
