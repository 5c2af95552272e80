package fleet

import (
	"cmp"
	"encoding/json"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/memberlist"

	"spillway.example/spillway/internal/base/mono"
)

// ForgetAfter is how long an absent member is still tried and shown.
const ForgetAfter = time.Hour

// roster follows memberlist's events. Unlike memberlist it remembers the absent, until another node has their name.
type roster struct {
	log *slog.Logger

	mu      sync.Mutex
	entries map[string]entry     // by alias
	missed  map[string]entry     // by name: the absent that it has only heard of
	listed  int                  // how many it has ever had
	view    atomic.Pointer[View] // nil when out of date
}

type entry struct {
	Member
	gossip              string    // its gossip address
	meta                string    // what Member was read from
	order               int       // the first of a name has it in the view. This node is the very first
	twin                bool      // it has answered since another with its name came, so that one has not replaced it
	absentSince         mono.Time // zero while it is alive
	probedAt, stoppedAt mono.Time // when its machine was last asked, and last said that it is not running
}

func (r *roster) NotifyJoin(node *memberlist.Node)   { r.record(node, 0) }
func (r *roster) NotifyUpdate(node *memberlist.Node) { r.record(node, 0) }
func (r *roster) NotifyLeave(node *memberlist.Node)  { r.record(node, mono.Now()) }

func (r *roster) record(node *memberlist.Node, absentSince mono.Time) {
	member, err := r.read(node)
	if err != nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.put(entry{Member: member, gossip: node.Address(), meta: string(node.Meta), absentSince: absentSince})
}

// read returns what a node says of itself. Every exchange of lists repeats that for all members, so it is parsed only when it has changed.
func (r *roster) read(node *memberlist.Node) (Member, error) {
	r.mu.Lock()
	known := r.entries[node.Name]
	r.mu.Unlock()
	if known.meta != "" && known.meta == string(node.Meta) {
		return known.Member, nil
	}
	member := Member{Name: GivenName(node.Name)}
	err := json.Unmarshal(node.Meta, &member)
	return member, err
}

// put adds or replaces an entry. An absent one gives way to another of its name, unless the two have run side by side.
func (r *roster) put(e entry) {
	alias := e.Alias()
	old, known := r.entries[alias]
	if e.order, e.twin = old.order, old.twin && !e.Drained; !known {
		r.listed++
		e.order = r.listed
	}
	r.entries[alias] = e
	delete(r.missed, e.Name)
	r.view.Store(nil)
	for key := range r.entries {
		if key == alias || !strings.HasPrefix(key, e.Name) { // an alias begins with the name, and entries are slow to copy
			continue
		}
		switch other := r.entries[key]; {
		case other.Name != e.Name:
		case other.absentSince != 0 && (!known || !other.twin):
			delete(r.entries, key)
		case e.absentSince != 0 && !e.twin:
			delete(r.entries, alias)
		case !known:
			r.log.Error("two nodes have the same name; give each its own with --name", "name", e.Name, "first", other.gossip, "second", e.gossip)
		}
	}
}

// answered notes that a member is running.
func (r *roster) answered(alias string) {
	if len(r.current().Namesakes(GivenName(alias))) > 0 {
		r.change(alias, func(e *entry) { e.twin = true })
	}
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
	taken := map[string]bool{}
	for _, e := range slices.SortedFunc(maps.Values(r.entries), byClaim) {
		if taken[e.Name] {
			e.Name = e.Alias()
		}
		if taken[e.Name] = true; e.absentSince == 0 {
			alive = append(alive, e.Member)
		} else {
			absent = append(absent, e.Member)
		}
	}
	view := newView(alive, absent)
	for _, name := range slices.Sorted(maps.Keys(r.missed)) {
		view.Missed = append(view.Missed, r.missed[name].Member)
	}
	r.view.Store(view)
	return view
}

// byClaim orders entries by their right to a name: the living first.
func byClaim(a, b entry) int {
	return cmp.Or(cmp.Compare(a.absentSince, b.absentSince), cmp.Compare(a.order, b.order))
}

func (r *roster) find(name string) entry {
	alias := r.current().aliases[name]
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.entries[alias]
}

// change alters a member's entry, if it has one, in a way that no view shows.
func (r *roster) change(name string, alter func(*entry)) {
	alias := r.current().aliases[name]
	r.mu.Lock()
	defer r.mu.Unlock()
	if e, known := r.entries[alias]; known {
		alter(&e)
		r.entries[alias] = e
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
		if r.entries[member.Alias()].longGone(now, view) {
			delete(r.entries, member.Alias())
			r.view.Store(nil)
		}
	}
	for name, e := range r.missed {
		if e.longGone(now, view) {
			delete(r.missed, name)
			r.view.Store(nil)
		}
	}
}

func (e entry) longGone(now mono.Time, view *View) bool {
	return e.absentSince != 0 && now.Sub(e.absentSince) > ForgetAfter && view.covers(e.Member)
}
