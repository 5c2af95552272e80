package fleet

import (
	"encoding/json"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/memberlist"

	"spillway.example/spillway/internal/base/mono"
)

// forgetAfter is how long an absent member is still tried and shown.
const forgetAfter = time.Hour

// roster follows memberlist's events. Unlike memberlist it remembers the absent.
type roster struct {
	mu      sync.Mutex
	entries map[string]entry
	view    atomic.Pointer[View] // nil when out of date
}

type entry struct {
	Member
	gossip              string    // its gossip address
	absentSince         mono.Time // zero while it is alive
	probedAt, stoppedAt mono.Time // when its machine was last asked, and last said that it is not running
}

func (r *roster) NotifyJoin(node *memberlist.Node)   { r.record(node, 0) }
func (r *roster) NotifyUpdate(node *memberlist.Node) { r.record(node, 0) }
func (r *roster) NotifyLeave(node *memberlist.Node)  { r.record(node, mono.Now()) }

func (r *roster) record(node *memberlist.Node, absentSince mono.Time) {
	member := Member{Name: node.Name}
	if json.Unmarshal(node.Meta, &member) != nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.entries[node.Name] = entry{Member: member, gossip: node.Address(), absentSince: absentSince}
	r.view.Store(nil)
}

// current builds a view only when one is asked for, so a wave of joins costs one.
func (r *roster) current() *View {
	if view := r.view.Load(); view != nil {
		return view
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if view := r.view.Load(); view != nil {
		return view
	}
	var alive, absent []Member
	for _, e := range r.entries {
		if e.absentSince == 0 {
			alive = append(alive, e.Member)
		} else {
			absent = append(absent, e.Member)
		}
	}
	view := newView(alive, absent)
	r.view.Store(view)
	return view
}

func (r *roster) find(name string) entry {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.entries[name]
}

// change alters a member's entry, if it has one, in a way that no view shows.
func (r *roster) change(name string, alter func(*entry)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if e, known := r.entries[name]; known {
		alter(&e)
		r.entries[name] = e
	}
}

// forget drops the long absent. A node that hears from nobody drops nobody,
// since it is probably the one that is cut off.
func (r *roster) forget(now mono.Time) {
	view := r.current()
	if len(view.Alive) == 1 {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, member := range view.Absent {
		if since := r.entries[member.Name].absentSince; since != 0 && now.Sub(since) > forgetAfter && view.covers(member) {
			delete(r.entries, member.Name)
			r.view.Store(nil)
		}
	}
}
