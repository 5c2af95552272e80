package fleet

import (
	"slices"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

// An origin and edges that gossip gives up together may be serving on the other side of a cut. Gossip
// passes on only the living, so a node that starts later may never list them. It has the word of those that do.

const (
	// lostTogether is how far apart gossip may give up the nodes that one cut has taken.
	lostTogether = time.Minute
	// hearsayLife outlasts a few rounds of heal, each of which asks again.
	hearsayLife = 4 * healEvery
)

// beyond is what a node knows of the other side of a cut.
type beyond struct {
	parted  atomic.Pointer[[]Member]
	hearsay atomic.Pointer[hearsay]
}

// hearsay is another node's word that some origins may be running.
type hearsay struct {
	origins []string
	from    string
	at      mono.Time
}

// Parted returns the absent origins and edges that may be on the other side of a cut. The slice must not be changed.
func (f *Fleet) Parted() []Member {
	if parted := f.beyond.parted.Load(); parted != nil {
		return *parted
	}
	return nil
}

// reviewParted also has the machines asked whether they have stopped: each origin's, and that of one of its edges at a time.
func (f *Fleet) reviewParted() {
	var origins, edges []entry
	for _, member := range f.View().Absent {
		e := f.roster.find(member.Name)
		if e.Member = member; e.Drained || e.stoppedAt != 0 || mono.Now().Sub(e.absentSince) > ForgetAfter {
			continue
		}
		if e.Has(Origin) {
			origins = append(origins, e)
		}
		if e.Has(Edge) {
			edges = append(edges, e)
		}
	}
	var parted []Member
	for _, origin := range origins {
		with := func(edge entry) bool { return edge.absentSince.Sub(origin.absentSince).Abs() < lostTogether }
		if i := slices.IndexFunc(edges, with); i >= 0 && !f.Stopped(origin.Name) && !f.Stopped(edges[i].Name) {
			parted = append(parted, origin.Member)
			for _, edge := range edges {
				if with(edge) && !edge.Has(Origin) {
					parted = append(parted, edge.Member)
				}
			}
		}
	}
	f.beyond.parted.Store(&parted)
}

// possibleOrigins names the origins that may have senders, as far as this node has seen for itself.
// One that has just been given up counts, since its edges may follow.
func (f *Fleet) possibleOrigins() (names []string) {
	for _, member := range f.View().WithRole(Origin) {
		e := f.roster.find(member.Name)
		lately := mono.Now().Sub(e.absentSince) < lostTogether && e.stoppedAt == 0
		parted := slices.ContainsFunc(f.Parted(), func(m Member) bool { return m.Name == member.Name })
		if !e.Drained && (e.absentSince == 0 || parted || lately && !f.Stopped(member.Name)) {
			names = append(names, member.GivenName())
		}
	}
	return names
}

// hear takes another node's possibleOrigins, after its member list.
func (f *Fleet) hear(from string, origins []string) {
	if slices.ContainsFunc(origins, f.unmet) {
		f.beyond.hearsay.Store(&hearsay{origins: origins, from: from, at: mono.Now()})
	} else if last := f.beyond.hearsay.Load(); last != nil && last.from == from {
		f.beyond.hearsay.CompareAndSwap(last, nil)
	}
}

// unmet reports whether this node has never been in touch with another, and so cannot tell for itself whether that has stopped.
func (f *Fleet) unmet(name string) bool {
	member, listed := f.View().Find(name)
	return !listed || name != f.config.Self.Name && !f.config.Witness.Met(member)
}

// standingHearsay returns nil if there is none, or if it is old or needless.
func (f *Fleet) standingHearsay() *hearsay {
	if h := f.beyond.hearsay.Load(); h != nil && mono.Now().Sub(h.at) < hearsayLife && slices.ContainsFunc(h.origins, f.unmet) {
		return h
	}
	return nil
}

// HiddenOrigin returns the name of an origin that may be running, though this node has never met it and does not have it alive.
func (f *Fleet) HiddenOrigin() (name string, found bool) {
	if h := f.standingHearsay(); h != nil {
		for _, name := range h.origins {
			if _, listed := f.View().Find(name); !listed || f.View().IsAbsent(name) && f.unmet(name) {
				return name, true
			}
		}
	}
	return "", false
}
