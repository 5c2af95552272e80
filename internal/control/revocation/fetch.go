package revocation

import (
	"context"
	"slices"
	"sync"
	"time"

	"spillway.example/spillway/internal/control/peers"
	"spillway.example/spillway/internal/control/replica"
	"spillway.example/spillway/internal/control/rpc"
)

const fetchCall rpc.Method[query, page] = "revocations-fetch"

// query is a replica.Query for entries, and says who asks.
type query struct {
	From   replica.Cursor
	Digest uint64
	Parts  []uint64 `codec:",omitempty"`

	Caller   string
	Run      int64  // as in a presence
	Drained  bool   `codec:",omitempty"` // the caller is, or is being
	DiskSets uint64 // the digest of the caller's
}

// page is a replica.Page of entries, and says what it is worth.
type page struct {
	Entries []Entry `codec:",omitempty"`
	Next    replica.Cursor

	CaughtUp   bool // the process has every change that was confirmed before it started
	Collecting bool // other nodes may be about to give it entries that it has lost
	Durable    bool // the node has a state directory
	Filled     bool // as in Store
	Obeys      bool // always true. Release 0.8.0 counts by it the voters that answer

	Run            int64  // the least with which the caller is on the roll
	DiskSets, Roll uint64 // their digests, which are zero if there is nothing to read
}

func (p page) entries() replica.Page[Entry] {
	return replica.Page[Entry]{Entries: p.Entries, Next: p.Next}
}

// nextPage answers another node's fetch. A caller that has all of this list, and still differs, must hold more.
// A node that has not caught up cannot wait to see that, and reads any caller that differs.
func (s *Service) nextPage(_ context.Context, q query) (page, error) {
	caller, _ := s.config.Members().Find(q.Caller)
	// The caller is enrolled before it reads, so that a change either is in its pages or finds it on the roll. What the pages are worth is settled before them too.
	next := page{
		Run: s.config.Roll.enrol(q, caller.Roles...), Filled: s.filled.Load(), CaughtUp: s.caughtUp(), Durable: s.durable(), Obeys: true,
		Collecting: !s.config.NewFleet && time.Since(s.started) < collectTime || len(s.ahead.names()) > 0,
	}
	entries, same := s.entries.Answer(replica.Query{From: q.From, Digest: q.Digest, Parts: q.Parts})
	next.Entries, next.Next = entries.Entries, entries.Next
	next.DiskSets, next.Roll = s.diskSets.Version().Digest, s.config.Roll.Version().Digest
	switch sameSets := q.DiskSets == next.DiskSets || q.DiskSets == 0; {
	case same && sameSets:
		s.ahead.remove(q.Caller)
	case q.Caller != s.config.Name && (len(next.Entries) == 0 || !next.CaughtUp):
		s.ahead.add(q.Caller, collectTime)
	}
	return next, nil
}

func (s *Service) query(node string, last page) query {
	q := s.entries.Ask(node, last.entries())
	return query{
		From: q.From, Digest: q.Digest, Parts: q.Parts,
		Caller: s.config.Name, Run: s.run.Load(), Drained: s.left.Load(), DiskSets: s.diskSets.Version().Digest,
	}
}

// fetch takes all of a node's changes that this one has not had, and returns the last page. This node is then on that one's roll.
func (s *Service) fetch(ctx context.Context, node string) (last page, answered bool) {
	for more := true; more; {
		q := s.query(node, last)
		if last, answered = peers.Call(ctx, s.config.Peers, []string{node}, fetchCall, q)[node]; !answered {
			return last, false
		}
		s.noteChanged(s.entries.Take(node, last.entries()))
		superseded := last.Run > q.Run && !q.Drained // by a namesake, or by an earlier process whose clock was ahead
		if more = len(last.Entries) > 0 || superseded; superseded {
			s.run.CompareAndSwap(q.Run, last.Run)
		}
	}
	if differs(last.Roll, s.roll.Version()) && slices.Contains(s.keepers(), s.config.Name) && slices.Contains(s.keepers(), node) {
		s.roll.Pull(ctx, node) // failing that, it is read in the next round
	}
	return last, !differs(last.DiskSets, s.diskSets.Version()) || s.sharedSets.Pull(ctx, node)
}

func differs(digest uint64, ours replica.Version) bool { return digest != 0 && digest != ours.Digest }

// read fetches all keepers' changes, and returns their last pages. It reports whether those must include every
// confirmed change, and renews the node's lease as soon as they do.
func (s *Service) read(ctx context.Context) (pages map[string]page, current bool) {
	var mu sync.Mutex
	var fetches sync.WaitGroup
	began, voters := time.Now(), s.config.Voters()
	pages = map[string]page{}
	for _, node := range s.keepers() {
		fetches.Go(func() {
			last, answered := s.fetch(ctx, node)
			mu.Lock()
			defer mu.Unlock()
			if answered {
				pages[node] = last
			}
			if !current && s.coveredBy(pages) {
				current = true
				s.filled.Store(true)
				s.renew(began)
			}
		})
	}
	fetches.Wait()
	s.latest.Store(new(pages))
	if s.config.Called() {
		s.noteAttempt(voters, voterQuorum(voters).all(pages, func(page) bool { return true }))
	}
	return pages, current
}
