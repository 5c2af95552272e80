package edge

import (
	"cmp"
	"errors"
	"net/netip"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge/backup"
	"spillway.example/spillway/internal/edge/lease"
	"spillway.example/spillway/internal/edge/overload"
	"spillway.example/spillway/internal/edge/sender"
	"spillway.example/spillway/internal/edge/source"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/rtc/transport"
)

// This file is an edge's side as the backup of other edges' sessions. Package cover has its side as an owner.

// A backup that has reached no origin for feedLostAfter is handed no session. When all edges lose their feed
// together, each has heard that of its backups before it would hand over at source.StarvedAfter.
const feedLostAfter = source.StarvedAfter / 2

// A migration waits this long for room if its client is ours. A stock client's waits for backup.StockWait, or drainRoomWait at an edge that drains.
const ownRoomWait, drainRoomWait = 200 * time.Millisecond, 2 * time.Second

// ownTurnWait is how long after the lease's end one of our clients waits for its turn, at this edge or at its next backup.
// Turns take that long only for a stream of few packets, whose viewers bear a silence of 1.75 s before they ask again.
const ownTurnWait = 1400 * time.Millisecond

// ownProofWait is how much of that it waits for a path with no known limit to prove itself.
// It is then taken at the pace of offers, since its own offer would be, and would cost more.
const ownProofWait = ownTurnWait - 400*time.Millisecond

// From these shares of its processor or its path, an edge's pacts get the long term. That is well before its calls are late,
// since the change is work too, and a host can take half of the processor at any moment. A stated path does not count, since calls go first there.
const busyProcessor, busyPath = 0.15, 0.5

func (e *Edge) statesPath() bool {
	return e.control.senders.Stated.Bitrate > 0 || e.control.senders.Stated.Packets > 0
}

// Condition implements backup.Edge. It counts the room in sessions like those that the edge backs up.
func (e *Edge) Condition() backup.Condition {
	now, seated, price := mono.Now(), e.roster.seated(), e.backedUp.price.Load()
	viewers := seated.Viewers
	fit, doubted := e.FedWithin(now, feedLostAfter) && !e.standing.degraded(), e.reach.Doubted(now)
	condition := backup.Condition{Willing: !e.draining.Load(), Serving: fit && !doubted, Untried: fit && doubted && e.reach.OnlyMissed()}
	condition.Busy = e.control.decided().ProcessorBusy >= busyProcessor || e.control.decided().PathBusy >= busyPath && !e.statesPath()
	if e.roomForMigration(price) == nil {
		condition.Room = min(e.migrationLimit(), e.control.decided().RoomFor(true, seated, price).Viewers) - viewers
		condition.Lasting = e.lastingRoom(condition.Room, viewers)
		condition.AtOnce = min(condition.Room, e.control.decided().Spare.MigrationsFitting())
	}
	if decided := e.control.decided(); decided.Lowered == 0 {
		condition.Ample = min(condition.Room, e.wholeSeats()-viewers, decided.WholeRoom-int(e.control.unsampledMovers.Load()), decided.RoomFor(false, seated, price).Viewers-viewers)
	}
	return condition
}

// TermEnd is backup.Service.TermEnd.
func (e *Edge) TermEnd() mono.Time { return e.backups.TermEnd() }

// Candidates implements backup.Edge.
func (e *Edge) Candidates() []transport.Candidate { return e.endpoint.Candidates() }

// standby is the idle end of another edge's session. It holds no seat.
type standby struct {
	*transport.Session
	edge    *Edge
	viewing *backup.Viewing // nil until it is taken over
	held    *heldStreams

	fingerprint string // of its viewer's certificate
}

// StandBy implements backup.Edge.
func (e *Edge) StandBy(d *backup.Description, watcher transport.StandbyWatcher) (backup.Standby, error) {
	held := e.holdStreams(d)
	session, err := e.endpoint.StandBy(d.Session, d.Local, d.Remote, releasingWatcher{watcher, held.release})
	if err != nil {
		held.release()
		return nil, err
	}
	session.SetRestartedFrom(d.RestartedFrom)
	return standby{Session: session, edge: e, held: held, fingerprint: d.Remote.Fingerprint}, nil
}

// TakeOver seats the viewer like any that is failing over.
func (s standby) TakeOver(m backup.Migration) error {
	s.viewing = m.Viewing
	err := s.seat(m)
	if err == nil {
		request := s.viewing.Request
		if m.Renewed != nil {
			request.Holder = *m.Renewed
		}
		s.edge.migrated(s.ID(), request, signal.Inheritance{Renewal: m.Renewal, Terms: m.Terms, Fingerprint: s.fingerprint, Started: m.History.Started})
		return nil
	}
	// Bookings are settled several times a second. A client that asks again by itself waits for that only until it would.
	patience, notYet, hasRoom := backup.StockWait, backup.ErrNoRoomYet, errors.Is(err, errAwaitsTurn)
	if hasRoom {
		notYet = backup.ErrNoTurnYet
	}
	switch own := s.viewing.Offer.Overlaps; {
	case own && (hasRoom || m.HasTaker || errors.Is(err, errUnproven)):
		patience = ownTurnWait
	case own:
		patience = ownRoomWait
	case hasRoom: // its turn comes no later than its goodbye would
		return notYet
	case s.edge.draining.Load():
		patience = drainRoomWait
	}
	if signal.IsRefusal(err) && mono.Now().Sub(m.StoppedAt) < m.Postponed+patience {
		return notYet
	}
	s.turnAway(m)
	s.registerLoss(m)
	return err
}

// room returns why the edge cannot take the session.
func (s standby) room(m backup.Migration) error {
	e := s.edge
	switch {
	case m.Promised && e.draining.Load(): // see backup.Service.Drain
		return nil
	case !s.viewing.Offer.Overlaps && !m.HandedOver && !m.HasTaker && e.draining.Load() && e.Fed(mono.Now()): // its last edge may be back before the drain ends
		return e.shortWith(e.roster.seated(), 0, true, average)
	case e.HoldsSeat(m.Overlap.Partner):
		return e.outOfService(true)
	}
	var held []int
	for i, line := range m.Streams {
		if line.Held {
			held = append(held, i)
		}
	}
	price := e.priceWith(s.viewing.Request, len(s.viewing.Offer.Video), len(s.viewing.Offer.Audio), held)
	if err := e.roomForMigration(price); err != nil || !s.viewing.Offer.Overlaps {
		return err
	}
	return e.keptForStock(price)
}

// HoldsSeat implements backup.Edge.
func (e *Edge) HoldsSeat(session string) bool {
	v := e.roster.find(session)
	return v != nil && v.seating.seated.Load()
}

func (s standby) seat(m backup.Migration) error {
	e := s.edge
	if err := s.room(m); err != nil {
		return err
	}
	if !m.HandedOver || !m.Planned { // an owner paces a drain itself
		err := e.ledger.admitMigration(mono.Now(), s.viewing.Offer.Overlaps, e.joins.MoverGap())
		if errors.Is(err, errUnproven) && mono.Now().Sub(m.StoppedAt) >= m.Postponed+ownProofWait {
			err = e.ledger.admitMigration(mono.Now(), false, e.joins.MoverGap())
		}
		if err != nil {
			return err
		}
	}
	v := s.viewer(m)
	if v.cover.HadBetterAskAgain() {
		return errors.New("the last edge may have sent the only keyframe for a long time")
	}
	if v.sender.Jumps() > lease.MaxJumps {
		return errors.New("its viewer could not follow another jump of a track's packet indexes")
	}
	if partner := e.roster.find(m.Overlap.Partner); partner != nil {
		v.seating.seat = partner.sharedSeat()
	}
	if err := e.ledger.book(v); err != nil {
		return err
	}
	if err := e.roster.seat(v, e.migrationLimit(), func() error { return s.resume(m, v) }); err != nil {
		return err
	}
	v.inheritOverlap(m)
	e.control.unsampledMovers.Add(1)
	e.register.Add(v.visit.Visit, s.ID())
	return nil
}

// turnAway ends a session for which there is no room, without setting off a rush of offers. Our own clients notice the silence
// in their turn. Another's session is taken over only to say goodbye, at the pace at which the edge can take offers.
func (s standby) turnAway(m backup.Migration) {
	if s.viewing.Offer.Overlaps {
		s.Close()
		return
	}
	e := s.edge
	time.AfterFunc(time.Duration(e.goodbyes.Add(1))*e.joins.MoverGap(), func() {
		if e.goodbyes.Add(-1); s.resume(m, transport.Goodbye) != nil {
			s.Close()
		}
	})
}

func (s standby) resume(m backup.Migration, handler transport.Handler) error {
	s.held.release() // its viewer, if there is one, is in the roster
	if m.Secrets == nil {
		return errors.New("the session's keys did not come")
	}
	if s.Renominate(m.Renomination); m.OnProbation {
		s.NominateUntil(m.NominationsEnd(mono.Now()))
		m.Viewer = netip.AddrPort{} // so that nothing is sent before it has answered
	}
	return s.Session.TakeOver(*m.Secrets, transport.Counts{Packets: m.Sealed, Reports: m.Reports + uint32(m.Jump())}, m.Viewer, handler)
}

// viewer returns one that goes on where the last owner has stopped.
func (s standby) viewer(m backup.Migration) *viewer {
	e, moved := s.edge, s.viewing.Request.Moved
	v := newViewer(e, s.viewing.Request, &s.viewing.Offer)
	v.session, v.entry.serial = s.Session, e.serials.next()
	v.visit.Visit = s.visit(v, m)
	v.visit.superseded.Store(m.Overlap.EndsIn > 0)
	v.client.eager = true // its handshake is long over
	v.seating.played.Store(true)
	v.cover.Inherit(m)
	v.sender.Restore(m)
	v.entry.streams.Store(new(v.sender.Watched()))
	v.begin(sender.Arrival{
		At: mono.Now(), Moved: true,
		Fresh: !moved && overload.IsFresh(time.Duration(m.History.Watched)*time.Millisecond+m.StoppedAt.Sub(m.StatedAt)),
		// Evening out ends the sessions of viewers that have moved before. A migration does not show that a client would come back.
		Stays: !moved && !v.client.overlaps,
	}, nil)
	return v
}

// SenderHeardAt implements backup.Edge. A publication without frames is a new sender's.
func (e *Edge) SenderHeardAt(d *backup.Description) mono.Time {
	if len(d.Streams) > 0 {
		if p := e.Publication(media.StreamID{Broadcast: d.Broadcast, Stream: d.Streams[0]}); p != nil {
			return cmp.Or(p.LiveAt(), mono.Now())
		}
	}
	return 0
}

// SetLines implements backup.Standby.
func (s standby) SetLines(added []string, dropped []int) { s.held.set(added, dropped) }

// KeepsUp implements backup.Standby.
func (s standby) KeepsUp(lags []time.Duration) bool {
	const hidden = 300 * time.Millisecond // by a viewer's buffer
	lines := s.held.allLines()
	for i, lag := range lags[:min(len(lags), len(lines))] {
		if lag >= 0 && s.edge.Lag(mono.Now(), lines[i].stream) > lag+hidden {
			return false
		}
	}
	return true
}
