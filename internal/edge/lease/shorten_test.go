package lease

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

// A backup keeps to the long terms that it has granted, and to the short one once those have run out.
func TestShortenedTerm(t *testing.T) {
	const margin = LongTerm - Term
	for renewals := range 12 {
		var owner Owner
		var backup Backup
		now := mono.Time(time.Hour)
		renew := func() {
			answer, _ := backup.Renew(now, 2, owner.Renewal())
			owner.Answered(owner.Pact(), now, answer)
		}
		owner.Open(now, 1, 2, margin)
		renew()
		long := owner.SendUntil()
		owner.Shorten(margin)
		for range renewals {
			now = now.Add(RenewInterval)
			renew()
		}
		if got, want := owner.SendUntil(), now.Add(Term); got != want {
			t.Errorf("after %d renewals the owner sends until %v, want %v", renewals, got, want)
		}
		if got, want := backup.Decided(owner.Pact(), 2).StoppedAt, max(long, now.Add(Term)); got != want {
			t.Errorf("after %d renewals the backup begins at %v, want %v", renewals, got, want)
		}
	}
}
