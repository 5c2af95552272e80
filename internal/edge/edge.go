// Package edge serves viewers from the frames that the cascade delivers.
//
// An Edge admits viewers and watches its own load. Each viewer then lives on one
// shard of the media port, which serves it every few tens of milliseconds and
// sends it all that has become due.
package edge

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/admission"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge/backup"
	"spillway.example/spillway/internal/edge/cache"
	"spillway.example/spillway/internal/edge/overload"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/ops/audience"
	"spillway.example/spillway/internal/rtc/transport"
)

const (
	// An edge that has reached no origin for starvedAfter, twice what a change of relay takes, stops its
	// heartbeats. Unless media comes, its viewers look elsewhere 600 ms later, and are back within the 2.5 s
	// that a failover may take. It takes no mover either, so that nobody moves when all edges starve alike.
	starvedAfter = 700 * time.Millisecond
	// After unfedAfter it sends nothing and admits nobody, since what it has is stale.
	unfedAfter = 1250 * time.Millisecond
)

// Upstream is the cascade, as an edge uses it. Its methods are called from every shard.
type Upstream interface {
	RequestKeyframe(media.StreamID, media.TrackID)
	// Subscribe begins to fetch a stream that Watched is about to list. It does not wait.
	Subscribe(media.StreamID)
	// FedAt returns the last moment at which the edge reached an origin and was caught up.
	FedAt() mono.Time
	// LackedSince returns since when the edge has gone without a stream that viewers would get elsewhere, if it has.
	LackedSince(media.StreamID) (since mono.Time, lacked bool)
}

// Config describes an edge.
type Config struct {
	Endpoint *transport.Endpoint
	Seats    int  // by the shards and the processor if zero
	Bitrate  int  // of its path, in bit/s; zero if unknown
	Packets  int  // the same, in packets a second, both ways together
	NoDoor   bool // the node has no front door, so no crowd's requests take that path
	Joins    *admission.Queue
	Log      *slog.Logger
	Register *audience.Register // where its viewers are counted; nil if nobody reads that

	Backups *backup.Service // nil if sessions do not migrate
	// Migrated is told of each session that the edge has taken over from another.
	Migrated func(session string, request signal.WatchRequest, inherited signal.Inheritance)
	// ManyStreams reports whether the fleet packs audiences onto home edges. It may be nil.
	ManyStreams func() bool
	// RotatedWithin reports whether a secret has been removed so lately. It may be nil.
	RotatedWithin func(time.Duration) bool
}

// Edge is the role that serves viewers. Its Store is the cascade's sink.
type Edge struct {
	cache.Store
	endpoint *transport.Endpoint
	seats    int
	tariff   tariff
	log      *slog.Logger
	upstream atomic.Pointer[Upstream]
	shards   []shardState
	backups  *backup.Service
	migrated func(session string, request signal.WatchRequest, inherited signal.Inheritance)

	manyStreams   func() bool
	rotatedWithin func(time.Duration) bool
	register      *audience.Register
	roster        roster
	control       controlLoop
	ledger        ledger
	joins         *admission.Queue
	joinsWait     func(mono.Time) bool
	reach         reach
	newcomers     reach // only a handshake on UDP confirms it, so that no seated viewer can hide that others are lost
	reservations  reservations
	serials       serials
	replacing     sync.Mutex // guards the seats' sessions, and which viewer replaces which
	seekers       seekers
	backedUp      streamCounts
	reserve       atomic.Uint64 // the bits of a float64: the share of its room that is kept for viewers who fail over
	draining      atomic.Bool
	overrunAt     atomic.Int64 // see NoteOverrun
	goodbyes      atomic.Int64 // inherited sessions that wait to be turned away
	movers        atomic.Int64
	starts        recentTimes // from offer to first frame

	stop    chan struct{}
	running sync.WaitGroup
}

// New returns an edge, which is unfed until Attach.
func New(config Config) *Edge {
	shards := config.Endpoint.Shards()
	e := &Edge{
		endpoint: config.Endpoint, seats: cmp.Or(config.Seats, DefaultSeats(shards, false)), log: cmp.Or(config.Log, slog.Default()),
		shards: make([]shardState, shards), joins: config.Joins, joinsWait: config.Joins.Backlogged, stop: make(chan struct{}),
	}
	e.register = cmp.Or(config.Register, new(audience.Register))
	e.manyStreams, e.rotatedWithin = config.ManyStreams, config.RotatedWithin
	e.tariff = tariff{config.Endpoint.LeastCharge()}
	e.control.controller.Stated = overload.Stated{Bitrate: float64(config.Bitrate), Packets: float64(config.Packets), NoDoor: config.NoDoor}
	e.control.init(shards)
	e.joins.Credits.NoDoor = config.NoDoor
	e.joins.Credits.SetRate(mono.Now(), e.control.decided().Joins, false)
	e.ledger.settle(e.control.decided().Spare)
	if e.backups, e.migrated = config.Backups, config.Migrated; e.backups != nil {
		e.backups.Attach(e, shards)
	}
	e.running.Go(e.runControl)
	return e
}

// Attach connects the edge to the cascade that feeds it.
func (e *Edge) Attach(upstream Upstream) { e.upstream.Store(&upstream) }

// Close stops the edge's own work. Its viewers end with the endpoint.
func (e *Edge) Close() {
	close(e.stop)
	e.running.Wait()
	e.register.Observe(mono.Now()) // for the lines of the last sessions
}

// fedAt returns when the edge last reached an origin and was caught up, or zero if it never has.
func (e *Edge) fedAt() mono.Time {
	if upstream := e.upstream.Load(); upstream != nil {
		return (*upstream).FedAt()
	}
	return 0
}

func (e *Edge) fedWithin(now mono.Time, d time.Duration) bool { return now.Sub(e.fedAt()) < d }

func (e *Edge) fed(now mono.Time) bool { return e.fedWithin(now, unfedAfter) }

func (e *Edge) requestKeyframe(id media.StreamID, layer *cache.Track) {
	if upstream := e.upstream.Load(); upstream != nil && layer != nil {
		(*upstream).RequestKeyframe(id, layer.Slot())
	}
}

// Live returns a stream's publication if it has a layer to watch, and otherwise nil.
func (e *Edge) Live(id media.StreamID) *cache.Publication {
	if p := e.Publication(id); p != nil && (len(p.Layers()) > 0 || p.SoundOnly()) {
		return p
	}
	return nil
}

// Load returns the edge's occupancy.
func (e *Edge) Load() signal.Load {
	load := signal.Load{Seats: e.seats, Viewers: e.roster.len(), Doubted: e.reach.lastChoice(mono.Now()) || e.newcomers.lastChoice(mono.Now())}
	decided := e.control.decided()
	// The estimate of an edge with few viewers swings by the second, and a door would compare it with another's of a moment before.
	// One whose path is half taken knows its room, and other edges hand viewers over by it.
	if load.Short = decided.Lowered > 0; load.Short || decided.PathBusy >= 0.5 || 4*load.Viewers >= 3*decided.Newcomers.Viewers {
		load.Seats = min(load.Seats, max(decided.Newcomers.Viewers, load.Viewers))
	}
	if e.places(e.roomFor(false, average)) > 0 {
		load.Short, load.Queued = true, true
		load.Viewers = min(load.Viewers, load.Seats-1)
	} else if err := e.closedTo(false, average); err != nil {
		// A rush of movers closes every edge to newcomers. If that read as closed, doors would poll the fleet for each mover.
		load = load.Filled(false)
		if load.Viewers < e.seats {
			load.Shortage = signal.AsRefusal(err).Limit
		}
	} else if decided.Measured && decided.RoomFor(false, e.roster.seated(), average).Limit == signal.Estimate {
		load.Shortage = signal.Estimate // the room that is left may be too little for a viewer who needs more than the average
	}
	switch err := e.closedTo(true, average); {
	case err == nil:
	case signal.AsRefusal(err).Reason == signal.Full:
		// A door asks no closed edge for its reason, so a mover would be told that of the edge it left.
		load = load.Filled(true)
	default:
		load.Closed = true
	}
	return load
}

// Movers returns how many viewers the edge has taken from others so far.
func (e *Edge) Movers() int { return int(e.movers.Load()) }

// Choose changes the highest layers that a viewer wants, and whose audio it gets.
func (e *Edge) Choose(ctx context.Context, session string, choice signal.Choice) error {
	v := e.roster.find(session)
	if v == nil {
		return errNoViewer
	}
	if len(choice.Layer) > 1 && len(choice.Layer) != len(v.streams) {
		return signal.Refuse(signal.BadRequest, "%d layers for %d streams", len(choice.Layer), len(v.streams))
	}
	if len(choice.Mute) > 1 && len(choice.Mute) != len(v.streams) {
		return signal.Refuse(signal.BadRequest, "mute has %d items for %d streams", len(choice.Mute), len(v.streams))
	}
	return v.change(ctx, func(now mono.Time) {
		if choice.Serial == 0 || choice.Serial > v.choice {
			v.choice = max(v.choice, choice.Serial)
			v.choose(now, choice)
		}
	})
}
