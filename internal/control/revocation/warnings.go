package revocation

import (
	"fmt"
	"strings"
	"time"
)

// LeaseWarning tells an operator of a node that refuses tokens, or will. It is empty if all is well.
func (s *Service) LeaseWarning() string {
	if !s.caughtUp() {
		return "it accepts no token, because it has not learnt who is revoked" + s.remedy(s.lastPages())
	}
	switch age := s.leaseAge(); {
	case age > s.lease:
		return "it admits no new holder of a token, because it has not learnt for over a day who is revoked" + s.remedy(s.lastPages())
	case age > s.lease/warningsPerLease:
		return fmt.Sprintf("in %v it will admit no new holder of a token, because it cannot learn who is revoked", (s.lease-age).Truncate(time.Minute)) + s.remedy(s.lastPages())
	}
	return ""
}

// lastPages returns those of the node's latest reading of the keepers, or nil before the first.
func (s *Service) lastPages() map[string]page {
	if pages := s.latest.Load(); pages != nil {
		return *pages
	}
	return nil
}

// remedy returns a clause on the voters that have no page, or without a reading on those that gossip lacks. It is empty if there are none.
func (s *Service) remedy(pages map[string]page) string {
	var silent []string
	for _, voter := range s.config.Voters() {
		if _, answered := pages[voter.Name]; !answered && (pages != nil || !voter.Alive) {
			silent = append(silent, voter.Address)
		}
	}
	if len(silent) == 0 {
		return ""
	}
	return fmt.Sprintf(". No voter answers at %s: start each, with an empty state directory if its own is lost, and check the firewall. "+
		"If it is gone for good, take it out of every node's %s", strings.Join(silent, " or "), s.config.VotersFlag)
}

// StrandedByRestart reports whether the node would accept no token after a restart, as the voters are now.
func (s *Service) StrandedByRestart() bool {
	view, last := s.config.Members(), s.lastPages()
	pages := map[string]page{}
	for _, node := range s.keepers() {
		read, known := last[node]
		if node == s.config.Name {
			pages[node] = page{Filled: s.filled.Load() && s.durable()}
		} else if _, listed := view.Find(node); listed && !view.IsAbsent(node) {
			pages[node] = page{CaughtUp: read.CaughtUp || !known, Filled: read.Filled}
		}
	}
	return !s.unused() && !s.coveredBy(pages)
}

// leaseLog writes a LeaseWarning that outlasts an ordinary start. A node that accepts no token may refuse `status` too.
type leaseLog struct {
	*Service
	warnedAt time.Time // zero while the log has no warning that stands
	named    string    // the remedy of that warning
}

func (l *leaseLog) update() {
	switch warning := l.LeaseWarning(); {
	case warning == "" && !l.warnedAt.IsZero():
		l.config.Log.Info("the node knows who is revoked, and accepts tokens")
		l.warnedAt = time.Time{}
	case warning != "" && time.Since(l.started) > holdWithin && !l.Starting():
		if remedy := l.remedy(l.lastPages()); remedy != l.named || time.Since(l.warnedAt) > complainEvery {
			l.config.Log.Warn("the node cannot learn who is revoked", "effect", warning)
			l.warnedAt, l.named = time.Now(), remedy
		}
	}
}
