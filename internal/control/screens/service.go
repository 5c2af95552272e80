// Package screens holds each account to the number of screens that its tokens allow, across the fleet.
//
// A screen is a viewer's chain of sessions, tied together by its tickets. Each account has one owner among the edges, by a hash of its name.
// Every edge tells each owner again and again what it plays of that owner's accounts, and ends what the reply names. So no join waits for an
// owner, an owner keeps nothing that the next round would not restore, and each side of a split has owners of its own.
// While some edge cannot call an account's owner, all also tell the first owner that they can all call. See journal/screens.md.
package screens

import (
	"context"
	"maps"
	"math/rand/v2"
	"sync"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/peers"
	"spillway.example/spillway/internal/control/rpc"
	"spillway.example/spillway/internal/control/signal"
)

// reportEvery ends a screen within 5 s. That takes four rounds at most, and two more if its owner has just fallen silent.
const reportEvery = 500 * time.Millisecond

const (
	reportCall rpc.Method[report, verdicts] = "screens"
	endedCall  rpc.Method[screenID, bool]   = "screen-ended"
)

// ErrEnded refuses a screen that has been ended.
var ErrEnded error = signal.Refuse(signal.TooManyScreens, "the account is playing on newer screens, and its token allows no more")

// Edge is what the service needs of its node's edge.
type Edge interface {
	// Plays returns when a session's viewer was last heard, or zero unless it may be sent media, and whether the edge still has the session at all.
	Plays(session string) (heard mono.Time, lives bool)
	// EndFor ends a session for the reason of a refusal.
	EndFor(session string, reason signal.Reason)
}

// Service is an edge's part: it reports its own sessions, and owns some accounts.
type Service struct {
	peers peers.Peers
	edge  Edge

	owning sync.Mutex
	ledger ledger

	mu      sync.Mutex // joins take it, so it is never held for long
	changes map[string]signal.Terms
	ended   endings // at this edge
	changed chan struct{}

	// These belong to Run.
	sessions   map[string]session
	candidates candidates
	answers    chan answer
}

// answer is the outcome of one report.
type answer struct {
	owner    *owner
	ids      []string
	report   report
	verdicts verdicts
	err      error
}

func (a *answer) add(id string, one session, heard mono.Time) {
	a.ids, a.report.Sessions = append(a.ids, id), append(a.report.Sessions, one)
	a.report.Heard = append(a.report.Heard, heard.Sub(a.owner.lastAt))
}

// New returns a service that answers other nodes. It reports nothing until Run is called.
func New(p peers.Peers, edge Edge) *Service {
	s := &Service{peers: p, edge: edge, changes: map[string]signal.Terms{}, changed: make(chan struct{}, 1), sessions: map[string]session{}, answers: make(chan answer)}
	reportCall.Handle(p.Calls, func(_ context.Context, r report) (verdicts, error) {
		s.owning.Lock()
		defer s.owning.Unlock()
		if s.ledger.accounts == nil {
			s.ledger = ledger{id: rand.Uint64() | 1, accounts: map[uint64]*account{}, ended: new(endings)}
		}
		return s.ledger.take(mono.Now(), r), nil
	})
	endedCall.Handle(p.Calls, func(_ context.Context, id screenID) (bool, error) {
		s.mu.Lock()
		defer s.mu.Unlock()
		return s.ended.has(id), nil
	})
	return s
}

// Count has a session count by its terms from now on, or not at all if they have no Screens. It refuses one of a screen that this edge has ended.
func (s *Service) Count(session string, terms signal.Terms) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ended.has(screenID{terms.Account, terms.Screen}) {
		return ErrEnded
	}
	s.changes[session] = terms
	select {
	case s.changed <- struct{}{}:
	default:
	}
	return nil
}

// AskIfEnded asks some edges whether they have ended a screen, and has each answer within a time.
func AskIfEnded(ctx context.Context, calls *rpc.Endpoint, edges []string, within time.Duration, terms signal.Terms) <-chan peers.Answer[bool] {
	return peers.Ask(ctx, calls, edges, within, endedCall, screenID{terms.Account, terms.Screen})
}

// Run reports until the context ends. An edge without such sessions sends nothing.
func (s *Service) Run(ctx context.Context) {
	var next <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.changed:
			if next == nil {
				next = time.After(reportEvery)
			}
		case a := <-s.answers:
			s.obey(a)
		case <-next:
			next = time.After(reportEvery)
			if s.takeChanges(); len(s.sessions) == 0 {
				next = nil
			} else {
				s.report(ctx)
			}
		}
	}
}

func (s *Service) takeChanges() {
	s.mu.Lock()
	changes := s.changes
	s.changes = map[string]signal.Terms{}
	s.mu.Unlock()
	for id, terms := range changes {
		if delete(s.sessions, id); terms.Screens > 0 {
			s.sessions[id] = session{Account: terms.Account, Screen: terms.Screen, Opened: terms.Opened, Screens: terms.Screens}
		}
	}
}

// report calls even the owners of none of its sessions, so that it finds all who are gone in one round.
func (s *Service) report(ctx context.Context) {
	s.candidates.follow(s.peers.Members())
	owners, failed := s.candidates.choose()
	missed, common := s.candidates.passedOver(owners)
	calls := map[*owner]*answer{}
	for _, o := range append(owners, failed...) {
		calls[o] = &answer{owner: o, report: report{After: o.last, Missed: missed}}
	}
	maps.DeleteFunc(s.sessions, func(id string, one session) bool {
		heard, lives := s.edge.Plays(id)
		if heard != 0 && len(owners) > 0 {
			own := owners[ownerOf(one.Account, owners)]
			if calls[own].add(id, one, heard); len(common) > 0 && len(common) < len(owners) {
				if shared := common[ownerOf(one.Account, common)]; shared != own {
					calls[shared].add(id, one, heard)
				}
			}
		}
		return !lives
	})
	for _, o := range append(owners, failed...) {
		call := *calls[o]
		o.called = true
		go func() {
			within, cancel := context.WithTimeout(ctx, s.peers.Timeout(o.name))
			defer cancel()
			call.verdicts, call.err = reportCall.Call(within, s.peers.Calls, o.name, call.report)
			select {
			case s.answers <- call:
			case <-ctx.Done():
			}
		}()
	}
}

// obey remembers a screen before it ends its session, since the viewer will ask again at once.
func (s *Service) obey(a answer) {
	if a.owner.called, a.owner.failed = false, a.err != nil; a.owner.failed {
		return
	}
	a.owner.last, a.owner.lastAt = a.verdicts.Stamp, mono.Now()
	s.candidates.missed.note(a.owner.lastAt, a.verdicts.Missed)
	for _, i := range a.verdicts.Excess {
		s.mu.Lock()
		s.ended.add(mono.Now(), screenID{a.report.Sessions[i].Account, a.report.Sessions[i].Screen})
		s.mu.Unlock()
		s.edge.EndFor(a.ids[i], signal.TooManyScreens)
	}
	for _, i := range a.verdicts.Spare {
		s.edge.EndFor(a.ids[i], signal.Replaced)
	}
}
