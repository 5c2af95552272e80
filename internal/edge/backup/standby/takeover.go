package standby

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup/budget"
	"spillway.example/spillway/internal/edge/backup/message"
	"spillway.example/spillway/internal/edge/backup/owner"
	"spillway.example/spillway/internal/edge/lease"
	"spillway.example/spillway/internal/media/repair"
	"spillway.example/spillway/internal/rtc/udp"
)

// ErrNoRoomYet has a session passed to its next backup if that has room, and otherwise tried again after budget.RoomRetry.
var ErrNoRoomYet = errors.New("the edge may yet make room")

// ErrNoTurnYet is ErrNoRoomYet from an edge that has room, and only paces its takeovers. The session is then not passed to an earlier backup,
// which could serve it only in the interim, and has probably left it to this edge for want of room.
var ErrNoTurnYet = fmt.Errorf("the session awaits its turn: %w", ErrNoRoomYet)

// Migration is a session that this edge now owns.
type Migration struct {
	message.State
	Viewing      *message.Viewing
	Sealed       uint64         // the count of packets to go on from
	StoppedAt    mono.Time      // from when the last owner sends nothing
	UnopposedAt  mono.Time      // when the last owner had yet to prepare an appeal; zero if that is not known
	StatedAt     mono.Time      // when the State came
	Postponed    time.Duration  // for how long after StoppedAt it has waited for a sender or an appeal
	HandedOver   bool           // the State is where the last owner stopped, and not some seconds before
	Appealed     bool           // this edge is the last owner, and its viewer has backed it against a backup
	OnProbation  bool           // the last owner may yet appeal to the viewer
	Promised     bool           // this edge has promised it a seat
	Viewer       netip.AddrPort // where the last owner reached the viewer; zero if that is not known
	Renomination uint32         // the round for transport.Session.Renominate
	Failures     int            // as the Lineup has them, with this takeover
	HasTaker     bool           // a later backup, at which the session could stay, has a feed and room

	Arrival *owner.Arrival // for the session's Cover
}

// Jump returns how far above the indexes in its state the session goes on. An edge that has handed it over used no higher ones.
func (m Migration) Jump() repair.Seq {
	return repair.Seq(m.Jumps()) * lease.Jump
}

// NominationsEnd returns when a takeover on probation stops calling a viewer who does not answer. The last owner may appeal soon afterwards,
// and a nomination that got through as a cut heals would take the viewer's feedback from it.
func (m Migration) NominationsEnd(now mono.Time) mono.Time {
	return max(m.StoppedAt.Add(budget.AppealAfter-budget.NominationTime), now.Add(budget.NominationTime))
}

// Jumps returns how many times lease.Jump that is.
func (m Migration) Jumps() uint8 {
	switch {
	case m.HandedOver:
		return 0
	case m.Appealed:
		return lease.AppealJumps
	}
	return 1
}

// Takeover is a Migration that has yet to be seated, passed on or given up. Its methods belong to one goroutine, and need no lock.
type Takeover struct {
	migration   Migration
	replica     *replica
	passOnUntil mono.Time // zero if this edge has heard the viewer
	flag        flagCheck
	wonAt       mono.Time
	margin      time.Duration // of the term of the pact that it has won
}

// takeover turns a replica into a session of this edge.
func (b *Backup) takeover(r *replica, stoppedAt mono.Time, handedOver bool) *Takeover {
	b.remove(r)
	l := b.succeed(&r.latest, r.paths, handedOver)
	if l.Renominations > 0 || l.Owner < l.Selected && message.IsPion(r.description.Remote.Credentials) {
		l.Renominations++
	}
	arrival := b.config.Adopt(r.description, l)
	b.arriving[r.id.Session] = r
	t := &Takeover{replica: r, wonAt: mono.Now(), migration: Migration{
		Sealed: lease.Past(r.latest.Limit), StoppedAt: stoppedAt, StatedAt: r.notedAt, HandedOver: handedOver, Promised: b.promised(mono.Now(), r.id),
		Viewer: r.latest.Path.Peer, Renomination: l.Renominations, Failures: l.Failures, OnProbation: r.latest.Witnessed, Arrival: arrival,
	}}
	if r.paths == nil {
		t.passOnUntil = mono.Now().Add(budget.PassOnWithin)
	}
	return t
}

// succeed returns a session's lineup with this edge as its owner, given the last owner's last lease and this edge's paths to the viewer.
func (b *Backup) succeed(last *message.Lease, paths []udp.Ends, handedOver bool) message.Lineup {
	var l message.Lineup
	if last.Lineup != nil {
		l = *last.Lineup
	}
	mine := slices.IndexFunc(l.Places, func(p message.Place) bool { return p.Process == b.config.Process })
	if mine < 0 || min(l.Owner, l.Selected) < 0 || max(l.Owner, l.Selected) >= len(l.Places) {
		return message.Lineup{Places: []message.Place{{Node: b.config.Name}}}
	}
	if last.Path.Peer.IsValid() {
		l.Places[l.Owner].Paths, l.Selected = []udp.Ends{last.Path}, max(l.Selected, l.Owner)
		if !handedOver {
			l.Failures++
		}
	}
	for i, place := range l.Places {
		if place.Recalled { // only the last owner would learn how that ends
			l.Places[i].Process, l.Places[i].Recalled = 0, false
		}
	}
	l.Owner, l.Places[mine].Process, l.Places[mine].Paths = mine, 0, paths // so that it can stand by again if it passes the session on
	return l
}

// Stagger returns how much longer than others the session's client waits before it asks again.
func (t *Takeover) Stagger() time.Duration { return t.replica.description.Stagger }

// Order puts takeovers in the order in which to try them, at an edge that has room for so many at once. Stock clients go first.
// If the room is short, those who are left are the first to ask again by themselves. If not, those go next after a long term,
// since they are about to ask. Their offers would be in vain, and would come when the edges are busiest.
func Order(takeovers []*Takeover, room int) {
	slices.SortFunc(takeovers, func(a, b *Takeover) int { return cmp.Compare(b.Stagger(), a.Stagger()) })
	firstOwn := slices.IndexFunc(takeovers, func(t *Takeover) bool { return t.Stagger() < message.NeverAsks })
	if firstOwn >= 0 && len(takeovers) <= room && takeovers[firstOwn].margin > 0 {
		slices.Reverse(takeovers[firstOwn:])
	}
}

// Try has the edge go on with the session. After ErrNoRoomYet, it is to be passed on or tried again.
func (t *Takeover) Try() error {
	t.replica.forgetLeft()
	err := t.seat()
	switch arrival := t.migration.Arrival; {
	case err == nil:
		arrival.Seated()
	case errors.Is(err, ErrNoRoomYet):
		if t.Stagger() >= message.NeverAsks && mono.Now().Sub(t.wonAt) >= budget.RecallAfter {
			arrival.Wait()
		}
	case !errors.Is(err, ErrAwaitsFlag) && !errors.Is(err, ErrOwnerGoesOn):
		arrival.Failed()
	}
	return err
}

func (t *Takeover) seat() error {
	if mono.Now() < t.passOnUntil {
		return ErrNoRoomYet
	}
	m, r := &t.migration, t.replica
	if r.lapsed {
		return errLapsed
	}
	if err := t.readFlag(mono.Now()); err != nil {
		return err
	}
	if !r.use() {
		r.standby.Close()
		return ErrOwnerGoesOn
	}
	if m.Viewing == nil {
		if m.Viewing, m.Secrets = new(message.Viewing), r.latest.Secrets; r.latest.Terms != nil {
			m.Terms = *r.latest.Terms
		}
		if err := errors.Join(r.description.Viewing.Unpack(m.Viewing), r.latest.State.Unpack(&m.State)); err != nil {
			r.standby.Close()
			return err
		}
		for _, streams := range [...][]message.Stream{m.Streams, m.Late} {
			for i := range streams {
				streams[i].Place.Margin = t.margin
			}
		}
	}
	taker, ok := m.Arrival.Taker()
	m.HasTaker = ok && taker.Later()
	return r.standby.TakeOver(*m)
}

// PassOn gives a session that Try has refused for now to its next backup, once that has promised it a seat.
func (t *Takeover) PassOn(refusal error) bool {
	m, r := &t.migration, t.replica
	if errors.Is(refusal, ErrNoTurnYet) && !m.HasTaker || m.Appealed { // another edge would jump only once
		return false
	}
	taker, ok := m.Arrival.Taker()
	if !ok || (m.OnProbation || r.latest.FlagWindow != 0) && !taker.HeedsProbation() || t.passOnUntil == 0 && mono.Now().Sub(m.StoppedAt) < budget.TurnWait && r.backup.edge.Condition().Room > 0 || !taker.Promises(mono.Now()) || !r.use() {
		return false
	}
	r.standby.Close()
	taker.Give(message.Transfer{Lease: r.latest, Inherited: !m.HandedOver}, m.StoppedAt)
	return true
}

// End notes that the session has been seated, passed on or given up.
func (t *Takeover) End() {
	b, r := t.replica.backup, t.replica
	t.migration.Arrival.End()
	b.loop.Post(func() {
		if r.giveBack(); b.arriving[r.id.Session] == r {
			delete(b.arriving, r.id.Session)
		}
	})
}
