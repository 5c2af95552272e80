// Package edge serves viewers from the frames that the cascade delivers.
//
// An Edge admits viewers and watches its own load. Each viewer then lives on one
// shard of the media port, which serves it every few tens of milliseconds and
// sends it all that has become due. A viewer has three parts: the session itself, with its state and its seat,
// its sender.Sender, which sends the media, and its cover.Cover, which deals with its backups.
package edge

import (
	"cmp"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/admission"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge/backup"
	"spillway.example/spillway/internal/edge/cover"
	"spillway.example/spillway/internal/edge/liveness"
	"spillway.example/spillway/internal/edge/overload"
	"spillway.example/spillway/internal/edge/sender"
	"spillway.example/spillway/internal/edge/source"
	"spillway.example/spillway/internal/ops/audience"
	"spillway.example/spillway/internal/rtc/transport"
)

// Config describes an edge.
type Config struct {
	Endpoint *transport.Endpoint
	Seats    int  // by the shards and the processor if zero
	Bitrate  int  // of its path, in bit/s; zero if unknown
	Packets  int  // the same, in packets a second, both ways together
	NoDoor   bool // the node has no front door, so no crowd's requests take that path
	// SeatBitrate is the least that a seat stands for, in bit/s. It is zero unless the seats are a default.
	SeatBitrate int
	// LowersWhenFull has seated viewers give up their higher layers for newcomers.
	LowersWhenFull bool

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
	source.Source
	endpoint *transport.Endpoint
	seats    int
	log      *slog.Logger
	shards   []sender.Shard
	backups  *backup.Service
	migrated func(session string, request signal.WatchRequest, inherited signal.Inheritance)

	manyStreams  func() bool
	covers       cover.Shared
	register     *audience.Register
	roster       roster
	control      controlLoop
	standing     standing
	ledger       ledger
	joins        *admission.Queue
	reach        liveness.Reach
	newcomers    liveness.Reach // only a handshake on UDP confirms it, so that no seated viewer can hide that others are lost
	reservations reservations
	serials      serials
	replacing    sync.Mutex // guards the seats' sessions, and which viewer replaces which
	seekers      seekers
	backedUp     streamCounts
	reserve      atomic.Uint64 // the bits of a float64: the share of its room that is kept for viewers who fail over
	draining     atomic.Bool
	rehearsedAt  atomic.Int64 // a mono.Time
	goodbyes     atomic.Int64 // inherited sessions that wait to be turned away
	movers       atomic.Int64

	stop    chan struct{}
	running sync.WaitGroup
}

// New returns an edge, which is unfed until Attach.
func New(config Config) *Edge {
	shards := config.Endpoint.Shards()
	e := &Edge{
		endpoint: config.Endpoint, seats: cmp.Or(config.Seats, DefaultSeats(shards, false)), log: cmp.Or(config.Log, slog.Default()),
		shards: make([]sender.Shard, shards), joins: config.Joins, stop: make(chan struct{}),
	}
	e.register = cmp.Or(config.Register, new(audience.Register))
	e.Reuse(config.Endpoint.RestedSince)
	e.manyStreams = config.ManyStreams
	e.covers = cover.Shared{Backups: config.Backups, Source: &e.Source, Reach: &e.reach, Newcomers: &e.newcomers, Draining: &e.draining, RotatedWithin: config.RotatedWithin}
	e.control.controller.Stated = overload.Stated{Bitrate: float64(config.Bitrate), Packets: float64(config.Packets), NoDoor: config.NoDoor}
	e.control.controller.LowersWhenFull, e.control.seatBitrate = config.LowersWhenFull, float64(config.SeatBitrate)
	e.control.senders = sender.Shared{
		Source: &e.Source, Tariff: sender.Tariff{LeastCharge: config.Endpoint.LeastCharge(), Exact: config.Bitrate > 0, Unpadded: config.Endpoint.HasRings()}, Stated: e.control.controller.Stated,
		JoinsWait: config.Joins.Backlogged, BookExtra: e.ledger.bookExtra, BookStart: e.ledger.bookStart, RoomForLine: e.roomForLine, CouldDouble: e.couldDouble,
	}
	e.control.init(shards)
	e.standing.init(e.seats)
	e.joins.Credits.NoDoor = config.NoDoor
	e.joins.Credits.SetRate(mono.Now(), e.control.decided().Joins, false)
	e.ledger.settle(e.control.decided().Spare)
	if e.backups, e.migrated = config.Backups, config.Migrated; e.backups != nil {
		e.backups.Attach(e, shards)
	}
	e.running.Go(e.runControl)
	return e
}

// Close stops the edge's own work. Its viewers end with the endpoint.
func (e *Edge) Close() {
	close(e.stop)
	e.running.Wait()
	e.register.Observe(mono.Now()) // for the lines of the last sessions
}

// Load returns the edge's occupancy.
func (e *Edge) Load() signal.Load {
	load := signal.Load{Viewers: e.roster.len(), Doubted: e.lastChoice(mono.Now())}
	load.Seats = e.declaredSeats(load.Viewers)
	e.standing.describe(&load)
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
		if load = load.Filled(true); load.Shortage == "" && signal.AsRefusal(err).Limit == signal.Estimate {
			load.Shortage = signal.Estimate // or a door would say that every seat is taken
		}
	default:
		load.Closed = true
	}
	return load
}

// lastChoice reports whether viewers have lately failed to reach the edge.
func (e *Edge) lastChoice(now mono.Time) bool {
	return e.reach.LastChoice(now) || e.newcomers.LastChoice(now)
}

// Movers returns how many viewers the edge has taken from others so far.
func (e *Edge) Movers() int { return int(e.movers.Load()) }
