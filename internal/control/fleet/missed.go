package fleet

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
)

// memberlist tells a node that joins only of the living. An absent member may be serving behind a cut, so a
// node that speaks for the whole fleet must know of it too. Nodes therefore pass the absent on with their member lists.

// absence is one node's word that gossip has given a member up. A drained one is passed on only for the sake of its recordings.
type absence struct {
	Name  string        `json:"n"`
	Roles []Role        `json:"r"`
	Age   time.Duration `json:"a"`

	Drained bool `json:"d,omitempty"`
	Records bool `json:"e,omitempty"`
}

// absences returns those that this node has seen or heard of.
func (r *roster) absences(now mono.Time) (all []absence) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, entries := range []map[string]entry{r.entries, r.missed} {
		for _, e := range entries {
			if e.absentSince != 0 && (!e.Drained || e.Records) {
				all = append(all, absence{e.Name, e.Roles, now.Sub(e.absentSince), e.Drained, e.Records})
			}
		}
	}
	return all
}

// hearOf takes another node's absences, after its member list. What this node knows for itself comes first.
func (r *roster) hearOf(now mono.Time, absences []absence) {
	if len(absences) == 0 {
		return
	}
	view := r.current()
	r.mu.Lock()
	defer r.mu.Unlock()
	listed := map[string]bool{}
	for _, e := range r.entries {
		listed[e.Name] = true
	}
	for _, a := range absences {
		e := entry{Member: Member{Name: a.Name, Roles: a.Roles, Drained: a.Drained, Records: a.Records}, absentSince: now.Add(-a.Age)}
		if _, heard := r.missed[a.Name]; !heard && !listed[a.Name] && !e.longGone(now, view) {
			r.missed[a.Name] = e
			r.view.Store(nil)
		}
	}
}
