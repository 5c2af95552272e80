//go:build !race

package cache

import (
	"runtime"
	"testing"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
)

// The race detector makes a pool lose things.
func TestAFrameTakesSpareMemoryThatIsALittleLarger(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // a pool keeps some things for the core that gave them
	var s Store
	s.Reuse(func(mono.Time) bool { return true })
	size := 100_000
	if bytes := testkit.BytesPerRun(30, func() {
		loan := s.Lend(size)
		if got := len(*loan.Memory); got < size || got > 2*size {
			t.Fatalf("%d bytes were lent for %d", got, size)
		}
		s.lender.evict(mono.Start, &media.Frame{Loan: loan})
		for range 2 { // to recall it, and to take it back
			s.lender.reclaim(mono.Start.Add(recallAfter))
		}
		size -= 1000
	}); bytes > 5000 {
		t.Errorf("each frame takes %d new bytes", bytes)
	}
}
