package lease

import (
	"testing"
)

// The model is an owner that is cut off, a backup that has won their pact, and the viewer. It has no clock. Any packet may be lost or late,
// any report may reach either edge at any time, and the viewer needs no replay window. Only an edge's sender reports keep their order.

// hearing is one state of that model. Indexes are those of one SSRC, from the lease that the backup holds.
type hearing struct {
	owner, backup appellant
	viewer        Testimony
	highest       uint64       // the viewer's, unwrapped
	reports       [2]Testimony // on their way to the owner and to the backup
}

// appellant is one of the two edges.
type appellant struct {
	generation Generation
	reported   bool   // it has sent a sender report of that generation
	won        bool   // its limit is gone
	from, next uint64 // it has sealed these indexes since its latest jump
	last       uint64 // one that is on its way to the viewer
}

// appealFlaw is a rule that the model breaks on purpose.
type appealFlaw uint8

const (
	keepsTheRules appealFlaw = iota
	backupReportsOnProbation
	backupIgnoresTheGeneration
	ownerIgnoresTheIndex
	ownerKeepsItsGeneration
	ownerJumpsOnce
	appealFlaws
)

// successors returns the states that one step can lead to.
func (h hearing) successors(f appealFlaw) (all []hearing) {
	step := func(do func(*hearing)) {
		next := h
		do(&next)
		all = append(all, next)
	}
	const enough = 4 * Jump
	for side, limit := range [2]uint64{Span, Probation(Jump)} {
		edge := func(h *hearing) *appellant { return [2]*appellant{&h.owner, &h.backup}[side] }
		for _, packets := range []uint64{1, Span} {
			step(func(h *hearing) {
				if e := edge(h); e.next < enough && (packets > 1 || e.next == e.from) {
					if e.next += packets; !e.won {
						e.next = min(e.next, limit)
					}
					e.last = e.next - 1
				}
			})
		}
		step(func(h *hearing) { h.highest = max(h.highest, edge(h).last); h.viewer.Highest = uint16(h.highest) })
		step(func(h *hearing) {
			if e := edge(h); e.reported {
				h.viewer.LastReport = uint32(e.generation.Mark(1<<32) >> generationShift)
			}
		})
		step(func(h *hearing) { h.reports[side] = h.viewer })
	}
	step(func(h *hearing) {
		if h.owner.reported = true; f != ownerKeepsItsGeneration {
			h.owner.generation = 1
		}
	})
	step(func(h *hearing) {
		o, heard := &h.owner, h.reports[0]
		if f == ownerIgnoresTheIndex {
			heard.Highest = uint16(o.next - 1)
		}
		if o.reported && !o.won && heard.Backs(o.generation, uint16(o.next)) {
			if o.won, o.next = true, o.next+AppealJumps*Jump; f == ownerJumpsOnce {
				o.next -= Jump
			}
			o.from = o.next
		}
	})
	step(func(h *hearing) { h.backup.reported = h.backup.won || f == backupReportsOnProbation })
	step(func(h *hearing) {
		b, heard := &h.backup, h.reports[1]
		if f == backupIgnoresTheGeneration {
			b.won = b.won || heard.Backs(1, uint16(b.next))
		}
		b.won = b.won || heard.Backs(b.generation, uint16(b.next))
	})
	return all
}

// hearAll returns whether some interleaving reuses an index, and whether each side can win.
func hearAll(f appealFlaw) (reused, ownerCan, backupCan bool) {
	first := hearing{owner: appellant{next: 1}, backup: appellant{from: Jump, next: Jump}, viewer: Testimony{LastReport: 1 << generationShift}}
	for h := range reachable(first, func(h hearing) []hearing { return h.successors(f) }) {
		o, b := h.owner, h.backup
		reused = reused || max(o.from, b.from) < min(o.next, b.next)
		ownerCan, backupCan = ownerCan || o.won, backupCan || b.won
	}
	return reused, ownerCan, backupCan
}

// reachable returns every state that some steps lead to.
func reachable[S comparable](first S, successors func(S) []S) map[S]bool {
	seen := map[S]bool{first: true}
	for open := []S{first}; len(open) > 0; open = open[1:] {
		for _, next := range successors(open[0]) {
			if !seen[next] {
				seen[next], open = true, append(open, next)
			}
		}
	}
	return seen
}

func TestNoInterleavingOfAnAppealReusesAnIndex(t *testing.T) {
	if reused, ownerCan, backupCan := hearAll(keepsTheRules); reused || !ownerCan || !backupCan {
		t.Errorf("an index is reused: %v; the owner can win: %v; the backup can: %v", reused, ownerCan, backupCan)
	}
	for f := keepsTheRules + 1; f < appealFlaws; f++ {
		if reused, _, _ := hearAll(f); !reused {
			t.Errorf("flaw %d goes unnoticed", f)
		}
	}
}
