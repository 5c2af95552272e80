package backup

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/lease"
	"spillway.example/spillway/internal/media/repair"
	"spillway.example/spillway/internal/rtc/udp"
)

// Each takeover exchanges about six packets that no pacer holds back. So each shard takes takeoverBurst of them at most
// between two pauses, which still gets through its share of a dead edge's sessions before their lease has run out.
const takeoverBurst, takeoverPause = 8, 2 * time.Millisecond

// ErrNoRoomYet has a session passed to its next backup if that has room, and otherwise tried again after roomRetry.
var ErrNoRoomYet = errors.New("the edge may yet make room")

// ErrNoTurnYet is ErrNoRoomYet from an edge that has room, and only paces its takeovers. The session is then not passed to an earlier backup,
// which could serve it only in the interim, and has probably left it to this edge for want of room.
var ErrNoTurnYet = fmt.Errorf("the session awaits its turn: %w", ErrNoRoomYet)

const roomRetry = 50 * time.Millisecond

// turnWait is how long a session waits for its turn at an edge that has room, before it is passed on. That uses up a backup.
const turnWait = 150 * time.Millisecond

// passOnWithin is how long a backup that has never heard a session's viewer tries to pass the session on. The viewer's check may have been lost.
const passOnWithin = 300 * time.Millisecond

// Migration is a session that this edge now owns.
type Migration struct {
	State
	Viewing      *Viewing
	Sealed       uint64         // the count of packets to go on from
	StoppedAt    mono.Time      // from when the last owner sends nothing
	StatedAt     mono.Time      // when the State came
	HandedOver   bool           // the State is where the last owner stopped, and not some seconds before
	Promised     bool           // this edge has promised it a seat
	Viewer       netip.AddrPort // where the last owner reached the viewer; zero if that is not known
	Renomination uint32         // the round for transport.Session.Renominate
	Failures     int            // as the Lineup has them, with this takeover
	HasTaker     bool           // a later backup, at which the session could stay, has a feed and room

	service     *Service
	session     *session
	ward        *ward
	proposals   proposals
	passOnUntil mono.Time // zero if this edge has heard the viewer
}

// Jump returns how far above the indexes in its state the session goes on. An edge that has handed it over used no higher ones.
func (m Migration) Jump() repair.Seq {
	if m.HandedOver {
		return 0
	}
	return lease.Jump
}

// accept takes over the sessions that another edge gives to this one.
func (s *Service) accept(now mono.Time, transfers []Transfer) {
	var migrations []*Migration
	for _, t := range transfers {
		if w := s.ward(t.Lease.Hold); w != nil && w.hold.Accept() {
			w.note(&t.Lease)
			migrations = append(migrations, s.migration(w, now.Add(t.StopsIn), !t.Inherited))
		}
	}
	if len(migrations) > 0 {
		go s.takeOver(migrations)
	}
}

// migration turns a ward into a session of this edge.
func (s *Service) migration(w *ward, stoppedAt mono.Time, handedOver bool) *Migration {
	delete(s.wards, w.id.Session)
	l := s.succeed(&w.latest, w.paths, handedOver)
	if l.Renominations > 0 || l.Owner < l.Selected && isPion(w.description.Remote.Credentials) {
		l.Renominations++
	}
	owned := s.newSession(w.description, l)
	s.arriving[w.id.Session] = w
	m := &Migration{Sealed: lease.Past(w.latest.Limit), StoppedAt: stoppedAt, StatedAt: w.notedAt, HandedOver: handedOver, Viewer: w.latest.Path.Peer, service: s, session: owned, ward: w}
	m.Promised, m.Failures = s.promised(mono.Now(), w.id), l.Failures
	if m.Renomination = l.Renominations; w.paths == nil {
		m.passOnUntil = mono.Now().Add(passOnWithin)
	}
	return m
}

// succeed returns a session's lineup with this edge as its owner, given the last owner's last lease and this edge's paths to the viewer.
func (s *Service) succeed(last *Lease, paths []udp.Ends, handedOver bool) Lineup {
	var l Lineup
	if last.Lineup != nil {
		l = *last.Lineup
	}
	mine := slices.IndexFunc(l.Places, func(p Place) bool { return p.Process == s.self })
	if mine < 0 || min(l.Owner, l.Selected) < 0 || max(l.Owner, l.Selected) >= len(l.Places) {
		return Lineup{Places: []Place{{Node: s.config.Self.Name}}}
	}
	if last.Path.Peer.IsValid() {
		l.Places[l.Owner].Paths, l.Selected, l.Failures = []udp.Ends{last.Path}, max(l.Selected, l.Owner), l.Failures+rank(!handedOver)
	}
	for i, place := range l.Places {
		if place.Recalled { // only the last owner would learn how that ends
			l.Places[i].Process, l.Places[i].Recalled = 0, false
		}
	}
	l.Owner, l.Places[mine].Process, l.Places[mine].Paths = mine, 0, paths // so that it can stand by again if it passes the session on
	return l
}

// takeOver runs outside the lock, so that a thousand migrations hold up no renewal.
func (s *Service) takeOver(migrations []*Migration) {
	s.kick() // the later backups may be new to this edge
	// If there is not room for all at once, those who are left are the first to ask again by themselves.
	slices.SortFunc(migrations, func(a, b *Migration) int { return cmp.Compare(b.ward.description.Stagger, a.ward.description.Stagger) })
	var done, failed int
	var cause error
	for ; len(migrations) > 0; time.Sleep(roomRetry) {
		migrations = slices.DeleteFunc(migrations, func(m *Migration) (settled bool) {
			switch err := m.try(); {
			case errors.Is(err, ErrNoRoomYet):
				if errors.Is(err, ErrNoTurnYet) && !m.HasTaker || !s.passOn(m) {
					return false
				}
			case err != nil:
				failed, cause = failed+1, err
				s.tasks.Put(func() { s.dismiss(m.session) })
			default:
				s.takenOver.Add(1)
				s.tasks.Put(func() {
					s.own(m.session)
					s.choice.sweepAt = 0 // its last owner may be able to stand by
				})
				if done++; done%(takeoverBurst*s.shards) == 0 {
					time.Sleep(takeoverPause)
				}
			}
			m.proposals.end()
			s.tasks.Put(func() { s.arrived(m.ward) })
			return true
		})
	}
	if failed > 0 {
		s.config.Log.Warn("some sessions could not be taken over; their viewers must ask again", "sessions", failed, "error", cause)
	}
}

// arrived notes that a migration has been seated, passed on or given up.
func (s *Service) arrived(w *ward) {
	if s.arriving[w.id.Session] == w {
		delete(s.arriving, w.id.Session)
	}
}

// try has the edge go on with the session.
func (m *Migration) try() error {
	if mono.Now() < m.passOnUntil {
		return ErrNoRoomYet
	}
	w := m.ward
	if w.lapsed {
		return errLapsed
	}
	if m.Viewing == nil {
		m.Viewing, m.Secrets = new(Viewing), w.latest.Secrets
		if err := errors.Join(w.description.Viewing.unpack(m.Viewing), w.latest.State.unpack(&m.State)); err != nil {
			w.standby.Close()
			return err
		}
	}
	l := m.session.lineup.Load()
	_, taker, ok := l.taker()
	m.HasTaker = ok && taker > l.Owner
	return w.standby.TakeOver(*m)
}

// passOn gives a session on which this edge has sent nothing to its next backup, once that has promised it a seat.
func (s *Service) passOn(m *Migration) bool {
	l := m.session.lineup.Load()
	r, i, ok := l.taker()
	if !ok || m.passOnUntil == 0 && mono.Now().Sub(m.StoppedAt) < turnWait && s.edge.Condition().Room > 0 {
		return false
	}
	hold := HoldID{m.ward.id.Session, l.Places[i].Hold}
	if m.proposals.ask(mono.Now(), l, r, i, Proposal{Hold: hold, SeatOnly: true}) != Ready {
		return false
	}
	m.ward.standby.Close()
	t := transfer{Transfer{Lease: m.ward.latest, Inherited: !m.HandedOver}, m.StoppedAt}
	t.Lease.Hold, t.Lease.Lineup, t.Lease.Path = hold, &l.Lineup, udp.Ends{}
	s.give(l, i, t)
	return true
}
