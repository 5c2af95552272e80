package placement

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/affinity"
	"spillway.example/spillway/internal/control/signal"
)

const (
	// few is how many nodes are compared. Comparing all would send a whole
	// surge to an edge that has just restarted (journal/placing-viewers.md).
	few = 4
	// fewForMovers is lower, since they come all at once: thousands on one empty edge would each wait for the others.
	fewForMovers = 2
	// A door seats a viewer on its own node, which halves the cost of the offer, unless that is so much
	// fuller than the emptiest compared. For a mover it is the fullest, and the margin is wide: movers
	// come to all doors alike, and so fast that hints trail the node's own count.
	ownMargin, ownMarginForMovers = 1.03, 1.4
	// Beyond ownOccupancyForMovers it keeps only those for whom it finds nothing emptier.
	ownOccupancyForMovers = 1.08
	// window is how many offers a door has under way to one node before movers go elsewhere, even to its own
	// fuller node. An empty edge thus gets as many as it answers promptly, whatever its processor.
	window = 64
)

// prospect ranks candidates, the most promising first.
type prospect int

const (
	invited prospect = iota // it is one of the offer's Towards
	nearWithRoom
	nearSwamped
	nearShort // it has room only on lower layers
	nearUnknown
	farWithRoom
	farUnknown
	queued // a newcomer would wait there
	doubted
	spent // it has room, but the offer has waited for credit in vain and would have to wait there too
	full
	closed
	silent
)

// hopeful reports whether an offer is likely to be taken.
func (p prospect) hopeful() bool { return p < spent }

// assumedEmpty stands in for hints where the tree gives none. Its seats only scale the offers under way.
var assumedEmpty = signal.Load{Seats: 1000}

// neverCalled stands in for the entry of a node that has none.
var neverCalled entry

// rating is how a candidate stands.
type rating struct {
	name      string
	prospect  prospect
	rank      affinity.Rank
	occupancy float64 // the share of its seats that is taken or spoken for
}

// compare orders ratings by all but their occupancy, the better first.
func (r rating) compare(other rating) int {
	return cmp.Or(cmp.Compare(r.prospect, other.prospect), cmp.Compare(other.rank, r.rank))
}

// choose returns the least occupied of a few of the most promising candidates, or else the door's
// own node if that is about as good. It reorders the candidates. An offer that is overdue can wait for no more credit.
func (l *ledger) choose(now mono.Time, candidates []Candidate, offer *Offer, overdue bool) (name string, best prospect) {
	rand.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	outsider := subsetFirst(candidates)
	l.mu.Lock()
	defer l.mu.Unlock()
	compared, enough := 0, few
	if offer.Moved {
		enough = fewForMovers
	}
	var nearHinted, farHinted bool
	for _, c := range candidates {
		if c.Load != nil && !c.Own {
			nearHinted, farHinted = nearHinted || c.Near, farHinted || !c.Near
		}
	}
	emptiest := rating{prospect: silent + 1}
	own, fullest := emptiest, 0.0
	for i, candidate := range candidates {
		if hinted := candidate.Near && nearHinted || !candidate.Near && farHinted; !hinted && !candidate.Own {
			// Ranked as unknown, the rest would never be tried once one had replied.
			candidate.Load = &assumedEmpty
		} else if candidate.Load == nil && candidate.Rank != affinity.Elsewhere {
			candidate.Load = &assumedAverage
		}
		r := rating{name: candidate.Name, rank: candidate.Rank}
		candidate.Near = candidate.Near != offer.Abroad
		if r.prospect, r.occupancy = l.assess(now, candidate, offer); slices.Contains(offer.Doubts, candidate.Name) {
			r.prospect = max(r.prospect, doubted)
		}
		if e := l.entries[candidate.Name]; e != nil && (!e.mayCall(now, offer) || now < e.holds[offer.kind()].until(false)) {
			if r.occupancy++; overdue && !e.mayCall(now, offer) && e.answerFor(now, offer) != nil { // those with credit come first, however full
				r.prospect = max(r.prospect, spent)
			}
			if e.backlogged(now, offer) {
				r.rank = affinity.Elsewhere
			}
		}
		if i >= outsider {
			r.occupancy += outsideMargin
		}
		switch {
		case candidate.Own:
			own = r
		case r.compare(emptiest) < 0:
			emptiest, fullest, compared = r, r.occupancy, 1
		case r.compare(emptiest) == 0 && (compared < enough || r.prospect == invited || i == outsider):
			compared, fullest = compared+1, max(fullest, r.occupancy)
			if r.occupancy < emptiest.occupancy {
				emptiest = r
			}
		}
	}
	bar := ownMargin * emptiest.occupancy
	if offer.Moved && emptiest.prospect != invited {
		bar = max(bar, min(ownMarginForMovers*fullest, ownOccupancyForMovers))
	}
	if order := own.compare(emptiest); order < 0 || order == 0 && own.occupancy <= bar || own.prospect == emptiest.prospect && !own.prospect.hopeful() {
		return own.name, own.prospect
	}
	return emptiest.name, emptiest.prospect
}

// assess returns a candidate's prospect and the share of its seats that is taken or spoken for.
func (l *ledger) assess(now mono.Time, candidate Candidate, offer *Offer) (prospect, float64) {
	known, moved := cmp.Or(l.entries[candidate.Name], &neverCalled), offer.Moved
	load := known.latest(now, candidate)
	switch {
	case known.silent && !candidate.Own && !known.hasRestarted(candidate):
		return silent, 0
	case load == nil && candidate.Near:
		return nearUnknown, float64(known.offers)
	case load == nil:
		return farUnknown, float64(known.offers)
	}
	occupancy := float64(load.Viewers+known.offers) / float64(max(load.Seats, 1))
	switch {
	case load.Closed:
		return closed, occupancy
	case !known.hasRoom(now, load, offer):
		return full, occupancy
	case load.Doubted, load.Health.Standing == signal.Recovering && !offer.AsksAgain:
		return doubted, occupancy
	case load.Queued && !moved:
		return queued, occupancy
	case !load.Short && known.offers < window && slices.ContainsFunc(offer.Towards, func(c Candidate) bool { return c.Name == candidate.Name }):
		return invited, occupancy
	case candidate.Near && load.Short:
		return nearShort, occupancy
	case candidate.Near && moved && known.offers >= window && !candidate.Own:
		return nearSwamped, occupancy
	case candidate.Near:
		return nearWithRoom, occupancy
	default:
		return farWithRoom, occupancy
	}
}
