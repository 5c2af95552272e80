package frontdoor

import (
	"maps"
	"sync"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
)

// Holders knows whose each of a node's sessions is, so that a revocation can end them.
type Holders struct {
	revocations *token.Revocations
	session     func(id string) (Session, bool)

	mu      sync.Mutex
	holders map[string]signal.Holder // by session; some may have ended
	pruneAt int
}

// NewHolders returns an empty register. Without revocations it stays so.
func NewHolders(revocations *token.Revocations, session func(id string) (Session, bool)) *Holders {
	return &Holders{revocations: revocations, session: session, holders: map[string]signal.Holder{}}
}

// add registers a session, or refuses it. The check follows the entry, so a revocation cannot fall between the two.
func (h *Holders) add(session string, holder signal.Holder) error {
	if h.revocations == nil || holder == (signal.Holder{}) {
		return nil
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.holders) >= h.pruneAt {
		maps.DeleteFunc(h.holders, func(id string, _ signal.Holder) bool {
			_, lives := h.session(id)
			return !lives
		})
		h.pruneAt = 2*len(h.holders) + 1
	}
	h.holders[session] = holder
	return h.revocations.Check(holder)
}

// Adopt registers a session that has migrated from another edge, and ends it if its holder is revoked.
func (h *Holders) Adopt(id string, holder signal.Holder) {
	if session, lives := h.session(id); lives && h.add(id, holder) != nil {
		session.Close()
	}
}

// Enforce ends the sessions of revoked holders, and returns how many each had.
func (h *Holders) Enforce() map[string]int {
	h.mu.Lock()
	holders := maps.Clone(h.holders)
	h.mu.Unlock()
	ended := map[string]int{}
	for id, holder := range holders {
		if session, lives := h.session(id); lives && h.revocations.Check(holder) != nil {
			session.Close()
			ended[holder.String()]++
		}
	}
	return ended
}
