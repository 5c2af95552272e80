package revocation

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/statefile"
	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/peers"
	"spillway.example/spillway/internal/control/replica"
)

// maxNamed keeps a roll's names within one call, for a fleet whose nodes crash and come back under new names.
const maxNamed = 8192

// presence is the latest word on whether a node may be running.
type presence struct {
	Name string `json:"name"`
	// Run orders a name's processes. It is their start in milliseconds since 1970, but always above that of one which has left.
	Run  int64 `json:"run"`
	Left bool  `json:"left,omitempty"` // that process has been drained
	Seen int64 `json:"seen"`           // when a process last called, in seconds since 1970
	// Roles are that process's. They are empty until a keeper's gossip has listed it.
	Roles []fleet.Role `json:"roles,omitempty"`
}

var presenceRules = replica.Rules[presence]{
	Key: func(p presence) string { return p.Name },
	Merge: func(a, b presence) presence {
		if cmp.Or(cmp.Compare(a.Run, b.Run), slices.Compare(a.Roles, b.Roles)) < 0 {
			a, b = b, a
		}
		return presence{Name: a.Name, Run: a.Run, Left: a.Left || b.Left && b.Run == a.Run, Seen: max(a.Seen, b.Seen), Roles: a.Roles}
	},
	Expires: func(p presence) time.Time { return time.Unix(p.Seen, 0).Add(rollMemory) },
}

// next returns the least Run of a process that is running.
func (p presence) next() int64 {
	if p.Left {
		return p.Run + 1
	}
	return p.Run
}

// Roll lists the nodes that have read this one, or another keeper. Unlike gossip, it has a node from before that
// accepts its first token, and outlasts a restart of all who knew a node that is cut off.
type Roll struct{ *replica.Set[presence] }

// OpenRoll reads a Roll, and adds the one that release 0.7.1 may have left. With empty paths, it is kept only in memory.
// After an error the Roll may lack names, but can be used.
func OpenRoll(path, formerPath string) (Roll, error) {
	set, err := replica.OpenOrBegin(path, presenceRules)
	former, formerErr := statefile.File[map[string]int64]{Path: formerPath, Version: 1}.Load()
	for name, seen := range former {
		set.Merge(presence{Name: name, Seen: seen})
	}
	return Roll{set}, errors.Join(err, formerErr)
}

// enrol notes a caller, and returns the least Run with which it counts as running.
func (r Roll) enrol(q query, roles ...fleet.Role) int64 {
	now, name := time.Now(), fleet.GivenName(q.Caller)
	old, known := r.Get(name)
	r.Merge(presence{Name: name, Run: q.Run, Left: q.Drained, Seen: now.Truncate(rollPrecision).Unix(), Roles: roles})
	if r.Durable() && !q.Drained && (!known || old.Left) {
		saved := make(chan struct{})
		go func() {
			defer close(saved)
			_ = r.Save() // Problem tells of a failure
		}()
		select {
		case <-saved:
		case <-time.After(enrolWithin):
		}
	}
	latest, _ := r.Get(name)
	return latest.next()
}

// running names the nodes that may be, those that have called most lately first.
func (r Roll) running() (names []string) {
	all := slices.DeleteFunc(r.All(), func(p presence) bool { return p.Left })
	slices.SortStableFunc(all, func(a, b presence) int { return cmp.Compare(b.Seen, a.Seen) })
	for _, p := range all[:min(len(all), maxNamed)] {
		names = append(names, p.Name)
	}
	return names
}

// Leave takes the node off the roll, for a drain. It returns once one other keeper knows, which tells the rest.
func (s *Service) Leave(ctx context.Context) {
	if s.left.Store(true); !s.InUse() {
		return
	}
	keepers := s.keepers()
	told := make(chan bool, len(keepers))
	for _, node := range keepers {
		go func() {
			told <- len(peers.Call(ctx, s.config.Peers, []string{node}, fetchCall, s.query(node, page{}))) > 0 && node != s.config.Name
		}()
	}
	for range keepers {
		if <-told {
			return
		}
	}
}
