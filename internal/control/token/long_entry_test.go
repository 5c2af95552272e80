package token

import (
	"runtime"
	"strings"
	"testing"
)

func TestALongEntryIsNotDecodedAgainAtEveryHyphen(t *testing.T) {
	const hyphens = 50_000
	for _, unit := range []string{"a-", "eyJ-"} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		header := headerIn(strings.Repeat(unit, hyphens) + hs256Header)
		runtime.ReadMemStats(&after)
		if each := (after.TotalAlloc - before.TotalAlloc) / hyphens; header != hs256Header || each > 16<<10 {
			t.Errorf("after many of %q it finds %.50q, with %d bytes for each", unit, header, each)
		}
	}
}
