package revocation

import (
	"fmt"
	"math/bits"
	"testing"
)

// Each member is missing, empty or filled. For every majority that may have confirmed a change, one filled disk of it may be old.
func TestAColdStartReadsEveryChangeAndNeedsNoMoreDisksThanThatTakes(t *testing.T) {
	for size := 1; size <= 7; size++ {
		var q quorum
		for i := range size {
			q = append(q, fmt.Sprint(i))
		}
		for answers := range uint(1) << size {
			for filled := range uint(1) << size {
				pages, safe := map[string]page{}, true
				for i, node := range q {
					if answers>>i&1 == 1 {
						pages[node] = page{Filled: filled>>i&1 == 1}
					}
				}
				for confirmed := range uint(1) << size {
					safe = safe && (bits.OnesCount(confirmed) <= size/2 || bits.OnesCount(confirmed&answers&filled) >= 2)
				}
				if q.covers(pages) != safe {
					t.Fatalf("of %d members, %b answer and %b are filled: it is safe: %v", size, answers, filled, safe)
				}
			}
		}
	}
}
