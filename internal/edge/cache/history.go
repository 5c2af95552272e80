package cache

import (
	"slices"

	"spillway.example/spillway/internal/media"
)

const (
	// maxHistories is how many streams' histories are kept. A viewer who names a publication of another is placed by time.
	maxHistories = 256
	// maxEarlier is how many of a stream's publications are remembered. A viewer who names an older one is placed by time.
	maxEarlier = 16
)

// history is what an edge remembers of a stream's earlier publications. It is immutable, but for the stamps, which they all share.
type history struct {
	stream  media.StreamID
	earlier []earlier // oldest first
	backlog backlog   // of the last that had video
	stamps  *stamps
}

type earlier struct {
	name media.PublicationName
	end  media.Position // of its last frame at this edge
	lead media.Position // over the one before it
}

// remember records a publication that is over, unless it had no frame.
func (s *Store) remember(p *Publication) {
	if p.LiveAt() == 0 {
		return
	}
	h := p.history
	h.earlier = slices.Concat(h.earlier[max(len(h.earlier)+1-maxEarlier, 0):], []earlier{{p.name, p.newestPosition(), p.lead}})
	if len(p.allLayers()) > 0 {
		h.backlog = p.backlog()
	}
	s.histories = slices.DeleteFunc(s.histories, func(old history) bool { return old.stream == h.stream })
	s.histories = append(s.histories[max(len(s.histories)+1-maxHistories, 0):], h)
}

func (s *Store) historyOf(id media.StreamID) history {
	if i := slices.IndexFunc(s.histories, func(h history) bool { return h.stream == id }); i >= 0 {
		return s.histories[i]
	}
	return history{stream: id, backlog: unknownBacklog, stamps: new(stamps)}
}
