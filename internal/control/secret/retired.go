package secret

import (
	"slices"
	"time"
)

// noteRetired notes the time if a secret in force is not among the next ones.
func (r *Ring) noteRetired(next []derived) {
	if inForce := r.secrets.Load(); inForce != nil && slices.ContainsFunc(*inForce, func(keys derived) bool { return !slices.Contains(next, keys) }) {
		r.retiredAt.Store(new(time.Now()))
	}
}

// RetiredWithin reports whether a secret has been removed so lately.
func (r *Ring) RetiredWithin(d time.Duration) bool {
	at := r.retiredAt.Load()
	return at != nil && time.Since(*at) < d
}
