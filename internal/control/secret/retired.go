package secret

import (
	"slices"
	"time"
)

// retirement is one removal of secrets.
type retirement struct {
	at      time.Time
	secrets []derived
}

// noteRetired notes the secrets in force that are not among the next ones.
func (r *Ring) noteRetired(next []derived) {
	if inForce := r.secrets.Load(); inForce != nil {
		if gone := slices.DeleteFunc(slices.Clone(*inForce), func(keys derived) bool { return slices.Contains(next, keys) }); len(gone) > 0 {
			r.retired.Store(&retirement{time.Now(), gone})
		}
	}
}

// RetiredWithin reports whether a secret has been removed so lately.
func (r *Ring) RetiredWithin(d time.Duration) bool {
	latest := r.retired.Load()
	return latest != nil && time.Since(latest.at) < d
}

// RetiredKeys returns those of the secrets that were removed last, and when that was. They may have leaked.
func (r *Ring) RetiredKeys(purpose Purpose) (keys [][]byte, at time.Time) {
	latest := r.retired.Load()
	if latest == nil {
		return nil, at
	}
	for _, secret := range latest.secrets {
		keys = append(keys, secret[purpose][:])
	}
	return keys, latest.at
}
