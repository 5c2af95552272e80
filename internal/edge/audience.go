package edge

import (
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge/backup"
	"spillway.example/spillway/internal/edge/liveness"
	"spillway.example/spillway/internal/edge/sender"
	"spillway.example/spillway/internal/ops/audience"
)

// This file tells the node's audience.Register of each viewer. The control loop does the counting, from a few atomics in its sender and its visit.

// visit is a viewer's state for the Register. No tick touches it after the first frame.
type visit struct {
	*audience.Visit
	superseded atomic.Bool // another session has been opened on its seat
	end        atomic.Pointer[audience.End]
	final      atomic.Pointer[audience.Detail]

	// These belong to the shard, and describe the latest history that was taken for the backups.
	toldAt    mono.Time
	toldLayer int
	toldIdle  bool
}

// A backup's state can be half a minute old. It is renewed sooner for the session's line, but not so often that a crowd's joins or changes of layer would double the leases.
const retellFirstPicture, retellLayer = 2 * time.Second, 10 * time.Second

// history returns the one for the backups.
func (v *visit) history() audience.History {
	history := v.History()
	v.toldAt, v.toldLayer, v.toldIdle = mono.Now(), history.Layer, history.Idle
	return history
}

// retellAbout reports whether the backups should hear of the main picture's layer, or that the broadcast has ended or begun again.
func (v *visit) retellAbout(now mono.Time, planned sender.Planned) bool {
	age := now.Sub(v.toldAt)
	wait := retellLayer
	if v.toldLayer < 0 || planned.Idle != v.toldIdle {
		wait = retellFirstPicture
	}
	due := v.toldAt != 0 && (planned.MainLayer != v.toldLayer || planned.Idle != v.toldIdle) && age > wait
	if due {
		v.toldAt = now // in case it has no backups to tell
	}
	return due
}

// endsAs notes why the session is about to end. The first reason stands.
func (v *visit) endsAs(end audience.End) { v.end.CompareAndSwap(nil, &end) }

func identify(request signal.WatchRequest, fingerprint string) audience.Identity {
	return audience.Identity{Fingerprint: fingerprint, Broadcast: request.Broadcast, Device: request.Device, Holder: request.Holder}
}

// visit returns that of a session which has migrated to this edge.
func (s standby) visit(viewer audience.Viewer, m backup.Migration) *audience.Visit {
	identity := identify(s.viewing.Request, s.fingerprint)
	if m.Renewed != nil {
		identity.Holder = *m.Renewed
	}
	return audience.NewVisit(viewer, identity, m.History.AfterMigration(time.Now().Add(m.StoppedAt.Sub(mono.Now())))).NoteMigration(m.Planned)
}

// registerLoss has the line written for a session that this edge has inherited, and cannot go on with.
func (s standby) registerLoss(m backup.Migration) {
	lost := &lostViewer{End: audience.EdgeFailed}
	if m.Planned {
		lost.End = audience.Closed
	}
	for _, wanted := range s.viewing.Request.Streams {
		lost.Streams = append(lost.Streams, audience.Stream{Name: wanted.Stream, Layer: -1})
	}
	m.History.Migrations-- // this one has not come about
	s.edge.register.AddEnded(s.visit(lost, m), s.ID())
}

// lostViewer is an audience.Viewer whose session has ended already.
type lostViewer audience.Detail

func (l *lostViewer) Observe(mono.Time) audience.Observation {
	return audience.Observation{Final: (*audience.Detail)(l)}
}

func (*lostViewer) Inspect(func(audience.Detail)) {}

// Observe implements audience.Viewer.
func (v *viewer) Observe(now mono.Time) audience.Observation {
	final, health := v.visit.final.Load(), v.sender.Health(now)
	seen := audience.Observation{
		Final: final, FrozenSince: health.FrozenSince, FirstFrame: health.FirstFrame,
		Layer: health.Layer, OnBest: health.OnBest, Limit: health.Limit, Idle: health.Idle, TooThin: health.TooThin, Quality: health.Quality,
	}
	if health.UnsentSince != 0 {
		seen.UnsentFor = now.Sub(health.UnsentSince)
	}
	countedTwice := health.Leaving || v.cover.Lapsed(now) || v.visit.superseded.Load() && v.seating.seat.connected.Load() > 1
	if seen.Connected = health.PlannedAt != 0; v.seating.confirmed.Load() && !countedTwice {
		seen.ServedAt = health.PlannedAt
	}
	seen.Passing, seen.Moved = v.seating.confirmed.Load() && countedTwice, v.sender.Arrival().Moved
	return seen
}

// Inspect implements audience.Viewer.
func (v *viewer) Inspect(answer func(audience.Detail)) {
	v.session.Do(func(now mono.Time) { answer(v.sender.Detail(now, v.cover.Limits())) })
}

// endVisit notes how the session has ended at this edge. Any goroutine may call the result, to tell the Register whether a backup has it.
func (v *viewer) endVisit(now mono.Time) (settle func(migrated bool)) {
	detail := v.sender.Detail(now, v.cover.Limits())
	switch end, conn := v.visit.end.Load(), v.conn; {
	case end != nil:
		detail.End = *end
	case conn == nil: // only a session that has migrated here counts without having connected
		detail.End = audience.EdgeFailed
	case v.departure.hadRoom && v.session.PeerLeft(): // as our clients do once their next session plays
		detail.End = audience.Moved
	case v.departure.stage == told && v.seating.seated.Load(): // one without a seat had fallen silent already
		detail.End = audience.Closed
	case v.visit.superseded.Load() && v.seating.seat.holders.Load() > 1:
		detail.End = audience.Replaced
	case v.session.PeerLeft():
		detail.End = audience.Left
	case now.Sub(conn.Heard()) > liveness.UnansweredSilence:
		detail.End = audience.TimedOut
	default:
		detail.End = audience.Closed
	}
	return func(migrated bool) {
		if migrated {
			detail.End = audience.Migrated
		}
		v.visit.final.Store(&detail)
	}
}
