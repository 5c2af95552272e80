package backup

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/lease"
	"spillway.example/spillway/internal/rtc/transport"
)

// crowdedPatience is how much longer a backup waits for a silent owner if it has no room for all the sessions.
// A takeover would then end some, so an owner that has only stood still for a moment had better keep them.
const crowdedPatience = 500 * time.Millisecond

// Each takeover exchanges about six packets that no pacer holds back. So each shard takes takeoverBurst of them at most
// between two pauses, which still gets through its share of a dead edge's sessions before their lease has run out.
const takeoverBurst, takeoverPause = 8, 2 * time.Millisecond

// ErrNoRoomYet has a takeover tried again after roomRetry.
var ErrNoRoomYet = errors.New("the edge may yet make room")

const roomRetry = 50 * time.Millisecond

// Edge is what a backup needs of its node's edge.
type Edge interface {
	Condition() Condition
	Candidates() []transport.Candidate
	// StandBy opens a standby for another edge's session. If that closes before it is taken over, it calls closed.
	StandBy(description *Description, closed func()) (Standby, error)
}

// Standby is an edge's idle end of another edge's session.
type Standby interface {
	// ExpectCheck says that the viewer has connected to its owner.
	ExpectCheck()
	// TakeOver goes on with the session, or says why not. Unless that is ErrNoRoomYet, it closes the standby.
	TakeOver(Migration) error
	Close()
}

// Migration is a session that this edge now owns.
type Migration struct {
	State
	Sealed     uint64    // the count of packets to go on from
	StoppedAt  mono.Time // from when the last owner sends nothing
	HandedOver bool      // the State is where the last owner stopped, and not some seconds before

	service *Service
	later   *backups
}

// Inherit ties the Cover of a migrated session to its remaining backups.
func (c *Cover) Inherit(m Migration) {
	c.service = m.service
	c.backups.Store(m.later)
}

// owner is an edge whose sessions this one backs up. It is kept for good, so that a pact which has ended is never opened again.
type owner struct {
	side    lease.Backup
	arbiter string
	claim   claim
	spent   []string // sessions to tell it of
}

// ward is a session that this edge backs up.
type ward struct {
	standby Standby
	hold    lease.Hold
	latest  Lease
}

// Exchange answers an owner.
func (s *Service) Exchange(_ context.Context, request Request) (Reply, error) {
	reply := Reply{Process: s.self}
	if s.edge == nil {
		return reply, nil
	}
	reply.Condition = s.edge.Condition()
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(request.Begun) > 0 && reply.Condition.Willing && s.standBy(request.Begun) == nil {
		reply.Candidates = s.edge.Candidates()
	}
	for _, session := range request.Ended {
		if w := s.wards[session]; w != nil {
			s.drop(session)
			w.standby.Close()
		}
	}
	if request.Renewal != nil {
		s.renew(mono.Now(), &request, &reply)
	}
	return reply, nil
}

func (s *Service) standBy(begun []Description) error {
	for _, d := range begun {
		standby, err := s.edge.StandBy(&d, func() { s.tasks.Put(func() { s.drop(d.Session) }) })
		if err != nil {
			return err
		}
		s.wards[d.Session] = &ward{standby: standby}
	}
	return nil
}

// drop forgets a session for good, which spends its hold.
func (s *Service) drop(session string) {
	w := s.wards[session]
	if w == nil {
		return
	}
	delete(s.wards, session)
	if o := s.owners[w.hold.Pact().Owner]; o != nil && o.side.ClaimAt() != mono.Never {
		o.spent = append(o.spent, session)
	}
}

func (s *Service) renew(now mono.Time, request *Request, reply *Reply) {
	pact := request.Renewal.Pact
	o := s.owners[pact.Owner]
	if o == nil {
		o = new(owner)
		s.owners[pact.Owner] = o
	}
	if o.side.Pact() != pact {
		s.kick() // there is a new deadline to watch
	}
	var won lease.Inheritance
	reply.Answer, won = o.side.Renew(now, s.self, *request.Renewal)
	if s.inheritAll(won); reply.Answer != lease.Granted {
		return
	}
	o.arbiter, reply.Spent, o.spent = request.Arbiter, o.spent, nil
	var handed []*ward
	for _, l := range request.Leases {
		w := s.wards[l.Session]
		if w == nil {
			reply.Spent = append(reply.Spent, l.Session)
			continue
		}
		if !w.hold.Raise(pact, l.Limit) {
			continue
		}
		if w.latest.Limit == 0 {
			w.standby.ExpectCheck()
		}
		l.State.Secrets = cmp.Or(l.State.Secrets, w.latest.State.Secrets)
		if w.latest = l; l.HandedOver {
			handed = append(handed, w)
		}
	}
	reply.Condition.Room -= s.inherit(handed, lease.Inheritance{Pact: pact, StoppedAt: now})
}

// watch claims the pact of an owner that has fallen silent. It returns when that would next be due.
func (s *Service) watch(now, claimFrom mono.Time, o *owner) mono.Time {
	pact, due := o.side.Pact(), o.side.ClaimAt()
	if due == mono.Never {
		return due
	}
	if now >= due && now < due.Add(crowdedPatience) && !s.hasRoomFor(pact) {
		due = due.Add(crowdedPatience)
	}
	return s.press(now, max(due, claimFrom), &o.claim, o.arbiter, pact, func(winner lease.Process) {
		if winner == 0 && now.Sub(o.side.ClaimAt()) > abandonAfter {
			winner = pact.Owner
		}
		s.inheritAll(o.side.Decided(pact, winner))
	})
}

func (s *Service) hasRoomFor(pact lease.Pact) bool {
	room := s.edge.Condition().Room
	for _, w := range s.wards {
		if w.hold.Pact() == pact {
			room--
		}
	}
	return room >= 0
}

// inheritAll takes over all the sessions of a pact, if one has been won.
func (s *Service) inheritAll(won lease.Inheritance) {
	if won == (lease.Inheritance{}) {
		return
	}
	if count := s.inherit(slices.Collect(maps.Values(s.wards)), won); count > 0 {
		s.config.Log.Warn("another edge has fallen silent; taking its sessions over", "sessions", count)
	}
}

// inherit takes over those of some sessions that are in a pact, and returns their number.
func (s *Service) inherit(wards []*ward, won lease.Inheritance) int {
	migrations := map[Standby]Migration{}
	for _, w := range wards {
		sealed, ok := w.hold.Inherit(won.Pact)
		if !ok {
			continue
		}
		delete(s.wards, w.latest.Session)
		later := &backups{session: w.latest.Session}
		for _, address := range w.latest.Later {
			later.standIns = append(later.standIns, &standIn{peer: s.peer(Member{Name: address.Node}), process: address.Process})
		}
		migrations[w.standby] = Migration{w.latest.State, sealed, won.StoppedAt, w.latest.HandedOver, s, later}
	}
	if len(migrations) > 0 {
		go s.takeOver(migrations)
	}
	return len(migrations)
}

// takeOver runs outside the lock, so that a thousand migrations hold up no renewal.
func (s *Service) takeOver(migrations map[Standby]Migration) {
	s.kick() // the later backups may be new to this edge
	var done, failed int
	var cause error
	for ; len(migrations) > 0; time.Sleep(roomRetry) {
		for standby, m := range migrations {
			err := standby.TakeOver(m)
			if errors.Is(err, ErrNoRoomYet) {
				continue
			}
			if delete(migrations, standby); err != nil {
				failed, cause = failed+1, err
				continue
			}
			s.takenOver.Add(1)
			if done++; done%(takeoverBurst*s.shards) == 0 {
				time.Sleep(takeoverPause)
			}
		}
	}
	if failed > 0 {
		s.config.Log.Warn("some sessions could not be taken over; their viewers must ask again", "sessions", failed, "error", cause)
	}
}
