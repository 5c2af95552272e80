package backup

import (
	"cmp"
	"context"
	"net/netip"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/lease"
	"spillway.example/spillway/internal/rtc/transport"
	"spillway.example/spillway/internal/rtc/udp"
)

// This file is a backup's answer to an owner's requests.

// Edge is what a backup needs of its node's edge.
type Edge interface {
	Condition() Condition
	Candidates() []transport.Candidate
	// KeepsUp reports whether the edge has a session's streams about as promptly as an owner with these lags.
	KeepsUp(d *Description, lags []time.Duration) bool
	// HoldsSeat reports whether a session has a seat at the edge.
	HoldsSeat(session string) bool
	// StandBy opens a standby for another edge's session.
	StandBy(*Description, transport.StandbyWatcher) (Standby, error)
}

// Standby is an edge's idle end of another edge's session.
type Standby interface {
	// ExpectCheck says that the viewer has connected to its owner.
	ExpectCheck()
	// These five are as in transport.Session.
	Restarted(local, peer transport.Credentials)
	Recall(paths []udp.Ends, selected bool)
	ViewerMoved(paths []udp.Ends)
	Probe(since mono.Time)
	AnsweredAt() mono.Time
	// TakeOver goes on with the session, or says why not. Unless that is ErrNoRoomYet, it closes the standby.
	TakeOver(Migration) error
	// Abort is as in transport.Session.
	Abort()
	Close()
}

// ward is a session that this edge backs up.
type ward struct {
	service     *Service
	id          HoldID
	description *Description
	standby     Standby
	owner       *owner // the latest to speak of it
	hold        lease.Hold
	latest      Lease
	notedAt     mono.Time      // when that came
	viewer      netip.AddrPort // where an owner last reached it
	paths       []udp.Ends     // on which it has heard the viewer
	connected   bool           // the viewer is known to have finished its handshake
	lapsed      bool           // its standby has closed
}

// Reached implements transport.StandbyWatcher, as Closed does.
func (w *ward) Reached(paths []udp.Ends) {
	w.service.tasks.Put(func() { w.paths, w.owner.reached = paths, append(w.owner.reached, Reached{w.id, paths}) })
}

func (w *ward) Closed() { w.service.tasks.Put(func() { w.service.lapse(w) }) }

// note takes a lease in place of the last one. A lease leaves out what the backup already has.
func (w *ward) note(l *Lease) {
	l.Secrets, l.Lineup = cmp.Or(l.Secrets, w.latest.Secrets), cmp.Or(l.Lineup, w.latest.Lineup)
	w.viewer = cmp.Or(l.Path.Peer, w.viewer)
	w.latest, w.notedAt, w.connected = *l, mono.Now(), true
}

// ward returns the ward of a hold, or nil if that is spent.
func (s *Service) ward(hold HoldID) *ward {
	if w := s.wards[hold.Session]; w != nil && w.id == hold {
		return w
	}
	return nil
}

// StandsBy reports whether the edge backs a session up, or is taking it over.
func (s *Service) StandsBy(session string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.runTasks()
	return s.wards[session] != nil || s.arriving[session] != nil
}

// backUp answers the part of a request that is for a backup.
func (s *Service) backUp(connection context.Context, request *Request, reply *Reply) {
	now, o := s.clock.look(), s.owners[request.From]
	if o == nil {
		if request.Begun == nil && request.Ended == nil && request.Proposals == nil && request.Transfers == nil && request.Renewal == nil {
			return
		}
		o = new(owner)
		s.owners[request.From] = o
	}
	if !o.admit(request) {
		return
	}
	o.calledAt = s.clock.now()
	for _, hold := range request.Aborted {
		if w := s.ward(hold); w != nil && !w.connected {
			s.drop(w)
			w.standby.Abort()
		}
	}
	if len(request.Begun) > 0 && reply.Condition.Willing {
		reply.Candidates = s.edge.Candidates()
		for _, introduction := range request.Begun {
			reply.Holds = append(reply.Holds, s.standBy(o, introduction))
		}
	}
	for _, hold := range request.Ended { // after the introductions, which may keep their standbys
		if w := s.ward(hold); w != nil {
			s.drop(w)
			w.standby.Close()
		}
	}
	s.runTasks()
	s.accept(now, request.Transfers)
	s.judge(now, request.Proposals, reply.Condition.Room-len(s.arriving), reply.Verdicts)
	if request.Renewal != nil {
		s.renew(now, o, request.Renewal, reply)
		s.noteConnection(connection, o)
	}
	s.runTasks()
	o.tell(reply)
}

// standBy makes a ward of a session, and returns the number of its hold, or zero if it cannot.
func (s *Service) standBy(o *owner, introduction Introduction) uint64 {
	d := introduction.Description
	if d == nil {
		return 0
	}
	if earlier := s.wards[d.Session]; earlier != nil {
		if earlier.restartsAs(introduction) {
			earlier.restart(o, d)
			return earlier.id.Number
		}
		s.drop(earlier)
		earlier.standby.Close()
	}
	s.holds++
	w := &ward{service: s, id: HoldID{d.Session, s.holds}, description: d, owner: o, connected: len(introduction.Paths) > 0}
	var err error
	if w.standby, err = s.edge.StandBy(d, w); err != nil {
		return 0
	}
	if s.wards[d.Session] = w; len(introduction.Paths) > 0 {
		w.standby.Recall(introduction.Paths, introduction.Selected)
	}
	return w.id.Number
}

// restartsAs reports whether an introduction only restarts ICE for a session that the edge could take over.
func (w *ward) restartsAs(introduction Introduction) bool {
	d := introduction.Description
	return w.paths != nil && introduction.Paths == nil && d.RestartedFrom != "" && (d.RestartedFrom == w.description.Local.Ufrag || d.Local == w.description.Local)
}

// restart takes the new credentials. The ward keeps its hold, its lease and its paths, since the owner may fail at any point of the restart.
func (w *ward) restart(o *owner, d *Description) {
	if d.Local != w.description.Local {
		w.standby.Restarted(d.Local, d.Remote.Credentials)
	}
	w.description, o.reached = d, append(o.reached, Reached{w.id, w.paths})
}

// drop forgets a ward for good, which spends its hold.
func (s *Service) drop(w *ward) {
	if s.ward(w.id) != nil {
		delete(s.wards, w.id.Session)
		w.owner.spent = append(w.owner.spent, w.id)
	}
}

func (s *Service) renew(now mono.Time, o *owner, r *Renewal, reply *Reply) {
	pact, earlier := r.Pact, o.side.Pact()
	var won lease.Inheritance
	reply.Answer, won = o.side.Renew(now, s.self, r.Renewal)
	s.inherit(o, won)
	if reply.Answer == lease.Ignored {
		return
	}
	if s.heardFrom(now, o, pact == earlier); reply.Answer != lease.Granted {
		return
	}
	if pact != earlier {
		o.panel, o.node = s.newPanel(r.Panel), r.Node
		s.kick() // there is a new deadline to watch
	}
	reply.Contested = o.panel.claimed
	for i := range r.Leases {
		l := &r.Leases[i]
		if w := s.ward(l.Hold); w == nil {
			reply.Spent = append(reply.Spent, l.Hold)
		} else if w.hold.Raise(pact, l.Limit, l.Number, l.Withdrawn) {
			s.followViewer(w, l.Path.Peer, w.owner == o)
			if w.owner != o && w.paths != nil {
				o.reached = append(o.reached, Reached{w.id, w.paths})
			}
			if w.owner = o; w.latest.Limit == 0 {
				w.standby.ExpectCheck()
				s.findViewer(w, l.Path.Peer)
			}
			w.note(l)
		}
	}
}
