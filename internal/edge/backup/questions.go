package backup

import (
	"context"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup/budget"
	"spillway.example/spillway/internal/edge/backup/owner"
)

// This file is what the edge and the node ask of the Service.

// Idle reports whether the node is in no open pact, as an owner or as a backup, and has delivered every session that it handed over.
// A draining node can then stop without another noticing.
func (s *Service) Idle() bool {
	s.loop.Lock()
	defer s.loop.Unlock()
	s.loop.RunTasks()
	return !s.backup.TakingOver() && s.owner.Idle() && !s.backup.InPact()
}

// Drain has the edge promise no more seats. It reports whether a session may yet take one that was promised before.
// Its last owner cannot take that session back, so the edge must seat it and then hand it over like the others.
func (s *Service) Drain() (expectsMore bool) {
	s.loop.Lock()
	defer s.loop.Unlock()
	s.loop.RunTasks()
	return s.backup.Drain()
}

// StandsBy reports whether the edge backs a session up, or is taking it over.
func (s *Service) StandsBy(session string) bool {
	s.loop.Lock()
	defer s.loop.Unlock()
	s.loop.RunTasks()
	return s.backup.StandsBy(session)
}

// Expected returns how many sessions a lost zone may be about to leave to the edge. The Service may be nil.
func (s *Service) Expected() int {
	if s == nil {
		return 0
	}
	return s.backup.Expected()
}

// TermEnd returns when the last long term of an edge that may have failed ends, or has ended. The Service may be nil.
func (s *Service) TermEnd() mono.Time {
	if s == nil {
		return 0
	}
	return s.backup.TermEnd()
}

// Answering returns, for each node that the edge calls, whether it answers. The Service may be nil, and nobody may change the result.
func (s *Service) Answering() map[string]bool {
	if s == nil || s.answering.Load() == nil {
		return nil
	}
	return *s.answering.Load()
}

// AwaitMigration returns once a session is neither on its way from this edge to another, nor waiting for its seat here.
// Meanwhile no edge would find it, although it lives. It returns ErrElsewhere if this edge could yet take the session over.
func (s *Service) AwaitMigration(ctx context.Context, session string) error {
	for {
		if migrates, err := s.locate(session); !migrates {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(budget.MigrationPoll):
		}
	}
}

func (s *Service) locate(session string) (migrates bool, err error) {
	s.loop.Lock()
	defer s.loop.Unlock()
	if s.loop.RunTasks(); s.owner.Transfers(session) {
		return true, nil
	}
	return s.backup.Locate(session)
}

// Stats describe an edge's migrations. Counts run from its start.
type Stats struct {
	owner.Coverage
	TakenOver, HandedOver int
}

// Stats returns the edge's figures.
func (s *Service) Stats() Stats {
	return Stats{s.owner.Coverage(), int(s.takenOver.Load()), s.owner.HandedOver()}
}
