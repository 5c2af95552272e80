package feed

import (
	"maps"
	"slices"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/media/repair"
)

// resumes has the earliest chunk that a child needs of each publication whose chunks a relay does not take yet.
type resumes map[wire.PublicationID]resume

type resume struct {
	next    repair.Seq
	namedAt mono.Time
}

// TakeResume notes where a child would resume a publication, so that a fetch of it begins early enough.
func (s *Set) TakeResume(now mono.Time, said wire.Resume) {
	if f := s.byID[said.Publication]; f != nil && !f.bare {
		return
	}
	if known, found := s.resumes[said.Publication]; found && said.Next <= known.next || !found && len(s.resumes) < maxFeeds {
		s.resumes[said.Publication] = resume{said.Next, now}
	}
}

// Resumes lists what children have said of the publications that the node has yet to fetch, since its own parent may lack them too.
func (s *Set) Resumes() (list []wire.Resume) {
	for _, id := range slices.Sorted(maps.Keys(s.resumes)) {
		list = append(list, wire.Resume{Publication: id, Next: s.resumes[id].next})
	}
	return list
}

// take returns the chunk at which to begin an offered publication. That is its seed, unless a child needs an earlier one that the parent still has.
// A log cannot grow backwards, so it begins half as far back again, for the other children of the same failed parent.
func (r resumes) take(offer *wire.Offer) repair.Seq {
	needed, found := r[offer.Epoch.Publication]
	if delete(r, offer.Epoch.Publication); !found || needed.next < offer.Oldest || needed.next >= offer.End {
		return offer.Seed
	}
	return min(offer.Seed, needed.next-min((offer.End-needed.next+1)/2, needed.next-offer.Oldest))
}

// expire drops those whose children would skip by now.
func (r resumes) expire(now mono.Time) {
	maps.DeleteFunc(r, func(_ wire.PublicationID, known resume) bool { return now.Sub(known.namedAt) > StaleAfter })
}
