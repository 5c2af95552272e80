package webhook

import (
	"context"
	"log/slog"
	"os"
	"slices"
	"time"

	"spillway.example/spillway/internal/control/peers"
	"spillway.example/spillway/internal/control/replica"
)

// While some origin is silent, the others leave their histories with the panel, and read what that has been left, before they send.
// So an origin knows all that the receiver may have been told, even by one that it has not reached since.

// Deposit is a stream's history, as the origins that send to one receiver have left it with the panel.
type Deposit struct {
	Receiver string  `json:"receiver"`
	History  History `json:"history"`
}

const depositsName = "webhook-deposits"

// depositRules keep a history for no longer than the origins keep all its settled events.
var depositRules = replica.Rules[Deposit]{
	Key: func(d Deposit) string { return d.Receiver + " " + d.History.name() },
	Merge: func(a, b Deposit) Deposit {
		merged := a.History.clone()
		merged.merge(b.History.clone())
		merged.reconcile()
		merged.Forgotten = max(merged.Forgotten, b.History.Forgotten)
		return Deposit{a.Receiver, merged}
	},
	Expires: func(d Deposit) time.Time {
		return time.UnixMilli(max(d.History.activeAt(), d.History.NoticedAt)).Add(endedMemory)
	},
}

// OpenDeposits reads what origins have left with this node. With an empty path, that is only in memory.
// A file that cannot be read is dropped, since the origins have all that was in it.
func OpenDeposits(path string, log *slog.Logger) (*replica.Set[Deposit], error) {
	deposits, err := replica.Open(path, depositRules)
	if err == nil {
		return deposits, nil
	}
	log.Warn("the stored copies of webhooks are left out", "error", err)
	if err := os.Remove(path); err != nil {
		return nil, err
	}
	return replica.Open(path, depositRules)
}

// KeepDeposits makes a node that is no origin answer as one of the panel.
func KeepDeposits(deposits *replica.Set[Deposit], p peers.Peers) {
	replica.Share(deposits, p, depositsName, nil)
	serveStandIns(p)
}

// adoptDeposits takes in what other origins have left for the same receiver.
func (s *Service) adoptDeposits(deposits []Deposit) {
	var histories []History
	for _, d := range deposits {
		if d.Receiver == s.receiver {
			histories = append(histories, d.History.clone())
		}
	}
	s.adoptFromApart(histories)
}

// consultPanel exchanges histories with the panel, and reports whether that has sided with this origin.
// It does not wait for nodes that are not needed for that, nor call those that have just been silent.
func (s *Service) consultPanel(ctx context.Context, silent []string) bool {
	seats := s.choosePanel()
	called := slices.DeleteFunc(slices.Clone(seats), func(name string) bool { return name == "" || slices.Contains(silent, name) })
	answers, reached := make(chan string, len(called)), map[string]bool{}
	for _, name := range called {
		go func() {
			if !s.exchange(ctx, name) || !s.listsStandInsOf(ctx, name) {
				name = ""
			}
			answers <- name
		}()
	}
	for range called {
		if name := <-answers; name != "" {
			reached[name] = true
		}
		if seats.sidesWith(reached) {
			return true
		}
	}
	return seats.without(func(name string) bool { return !reached[name] && s.stopped(name) }).sidesWith(reached)
}

// exchange writes before it reads. So of two origins that do it at once, one learns of the other.
func (s *Service) exchange(ctx context.Context, node string) (done bool) {
	s.mu.Lock()
	version, changed := s.tracker.version, s.tracker.changedSince(s.deposited[node])
	s.mu.Unlock()
	done = inPages(changed, func(page []History) bool {
		deposits := make([]Deposit, len(page))
		for i, history := range page {
			deposits[i] = Deposit{s.receiver, history}
		}
		if node == s.config.Name { // the histories are on its disk already, unless that hangs
			s.deposits.Merge(deposits...)
			return true
		}
		return len(s.deposits.Push(ctx, []string{node}, deposits...)) > 0
	}) && s.deposits.Pull(ctx, node)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.deposited[node] = version; !done {
		delete(s.deposited, node) // it may come back without its disk
	}
	return done
}
