package secret

import (
	"slices"
	"time"
)

// retiredKey is all that a process keeps of a secret that has been removed.
type retiredKey struct {
	tickets [32]byte
	at      time.Time
}

// retire notes the secrets in force that are not among the next ones.
func (r *Ring) retire(next []derived) {
	inForce, retired := r.secrets.Load(), r.retiredKeys()
	if inForce == nil {
		return
	}
	for _, keys := range *inForce {
		if !slices.Contains(next, keys) {
			retired = append([]retiredKey{{keys[Tickets], time.Now()}}, retired[:min(len(retired), maxSecrets-1)]...)
		}
	}
	r.retired.Store(&retired)
}

func (r *Ring) retiredKeys() []retiredKey {
	if retired := r.retired.Load(); retired != nil {
		return *retired
	}
	return nil
}

// RetiredTicketKeys returns the keys for Tickets of the secrets that this process has seen removed since a time.
func (r *Ring) RetiredTicketKeys(since time.Time) (keys [][]byte) {
	for _, key := range r.retiredKeys() {
		if key.at.After(since) {
			keys = append(keys, key.tickets[:])
		}
	}
	return keys
}

// RetiredWithin reports whether a secret has been removed so lately.
func (r *Ring) RetiredWithin(d time.Duration) bool {
	retired := r.retiredKeys()
	return len(retired) > 0 && time.Since(retired[0].at) < d
}
