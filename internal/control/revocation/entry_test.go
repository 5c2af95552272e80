package revocation

import (
	"math/rand/v2"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
)

func TestEntriesMergeAlikeInAnyOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	draw := func() (e Entry) {
		if e = (Entry{Stamp: random.Int64N(2), Restored: random.IntN(2) == 0, Forget: random.Int64N(3)}); !e.Restored {
			e.Until = random.Int64N(3)
		}
		return e
	}
	merge := entryRules.Merge
	for range 5000 {
		if a, b, c := draw(), draw(), draw(); merge(merge(a, b), c) != merge(b, merge(merge(c, a), c)) {
			t.Fatalf("the order of %+v, %+v and %+v matters", a, b, c)
		}
	}
}

func TestAnEntryIsForgottenOnlyWhenNoOldDiskCanUndoThat(t *testing.T) {
	forever, hour, week, undo := Terms{}, Terms{For: time.Hour}, Terms{For: 7 * lease}, Terms{Restore: true}
	for name, c := range map[string]struct {
		changes          []Terms
		revokedFor, kept time.Duration
	}{
		"for an hour":          {[]Terms{hour}, time.Hour, time.Hour + forgetAfter},
		"undone":               {[]Terms{week, undo}, 0, week.For + forgetAfter},
		"shortened":            {[]Terms{week, hour}, time.Hour, week.For + forgetAfter},
		"made to last":         {[]Terms{hour, forever}, 30 * lease, 30 * lease},
		"given an end at last": {[]Terms{forever, hour}, time.Hour, 30 * lease},
	} {
		synctest.Test(t, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "revocations.json")
			s := &Service{Store: testkit.Must(Open(path))}
			var history []Entry
			for _, terms := range c.changes {
				history = append(history, testkit.Must(s.prepare(testkit.Must(token.ParseRevocations([]string{"ann"})), terms))...)
				s.entries.Merge(history...)
			}
			testkit.Must(0, s.Store.Close())
			store := testkit.Must(Open(path))
			for age := time.Duration(0); age < 30*lease; age += time.Hour {
				store.entries.Merge(history[0])
				revoked, kept := age < c.revokedFor, age < c.kept
				if store.has(signal.Holder{Name: "ann"}) != revoked || (store.Summary().Revoked == 1) != revoked || (len(store.entries.All()) == 1) != kept {
					t.Fatalf("%s: after %v the list is %+v", name, age, store.entries.All())
				}
				time.Sleep(time.Hour)
			}
		})
	}
}
