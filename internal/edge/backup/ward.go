package backup

import (
	"cmp"
	"context"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/lease"
	"spillway.example/spillway/internal/rtc/transport"
)

// This file is a backup's answer to an owner's requests.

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

// ward is a session that this edge backs up.
type ward struct {
	id          HoldID
	description *Description
	standby     Standby
	owner       *owner // the latest to speak of it
	hold        lease.Hold
	latest      Lease
}

// note takes a lease in place of the last one. A lease leaves out what the backup already has.
func (w *ward) note(l *Lease) {
	l.State.Secrets, l.Lineup = cmp.Or(l.State.Secrets, w.latest.State.Secrets), cmp.Or(l.Lineup, w.latest.Lineup)
	w.latest = *l
}

// ward returns the ward of a hold, or nil if that is spent.
func (s *Service) ward(hold HoldID) *ward {
	if w := s.wards[hold.Session]; w != nil && w.id == hold {
		return w
	}
	return nil
}

// backUp answers the part of a request that is for a backup.
func (s *Service) backUp(connection context.Context, request *Request, reply *Reply) {
	now, o := s.clock.look(), s.owners[request.From]
	if o == nil {
		if request.Begun == nil && request.Ended == nil && request.Transfers == nil && request.Renewal == nil {
			return
		}
		o = new(owner)
		s.owners[request.From] = o
	}
	for _, hold := range request.Ended {
		if w := s.ward(hold); w != nil {
			s.drop(w)
			w.standby.Close()
		}
	}
	if len(request.Begun) > 0 && reply.Condition.Willing {
		reply.Candidates = s.edge.Candidates()
		for _, introduction := range request.Begun {
			reply.Holds = append(reply.Holds, s.standBy(o, introduction))
		}
	}
	reply.Condition.Room -= s.accept(now, request.Transfers)
	if request.Renewal != nil {
		s.renew(now, o, request.From, request.Renewal, reply)
		s.noteConnection(connection, o)
	}
	reply.Spent = append(reply.Spent, take(&o.spent, maxBatch*maxBatch)...)
}

// standBy makes a ward of a session, and returns the number of its hold, or zero if it cannot.
func (s *Service) standBy(o *owner, introduction Introduction) uint64 {
	d := introduction.Description
	if d == nil {
		return 0
	}
	if earlier := s.wards[d.Session]; earlier != nil {
		s.drop(earlier)
		earlier.standby.Close()
	}
	s.holds++
	w := &ward{id: HoldID{d.Session, s.holds}, description: d, owner: o}
	var err error
	if w.standby, err = s.edge.StandBy(d, func() { s.tasks.Put(func() { s.drop(w) }) }); err != nil {
		return 0
	}
	s.wards[d.Session] = w
	return w.id.Number
}

// drop forgets a ward for good, which spends its hold.
func (s *Service) drop(w *ward) {
	if s.ward(w.id) != nil {
		delete(s.wards, w.id.Session)
		w.owner.spent = append(w.owner.spent, w.id)
	}
}

func (s *Service) renew(now mono.Time, o *owner, from lease.Process, r *Renewal, reply *Reply) {
	pact, earlier := lease.Pact{Owner: from, Backup: s.self, Serial: r.Serial}, o.side.Pact()
	var won lease.Inheritance
	reply.Answer, won = o.side.Renew(now, s.self, lease.Renewal{Pact: pact, Forfeited: r.Forfeited, Release: r.Release})
	s.inherit(won)
	if reply.Answer == lease.Ignored {
		return
	}
	if s.heardFrom(now, o, pact == earlier); reply.Answer != lease.Granted {
		return
	}
	if pact != earlier {
		o.panel = s.newPanel(r.Panel)
		s.kick() // there is a new deadline to watch
	}
	reply.Contested = o.panel.claimed
	for i := range r.Leases {
		l := &r.Leases[i]
		if w := s.ward(l.Hold); w == nil {
			reply.Spent = append(reply.Spent, l.Hold)
		} else if w.hold.Raise(pact, l.Limit) {
			if w.owner = o; w.latest.Limit == 0 {
				w.standby.ExpectCheck()
			}
			w.note(l)
		}
	}
}
