package replica

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/base/testkit"
)

// count merges field by field, so that a merge may give a version that neither side had.
type count struct {
	Name, Text string
	A, B       int
	Until      int64
}

var counts = Rules[count]{
	Key: func(c count) string { return c.Name },
	Merge: func(x, y count) count {
		return count{x.Name, max(x.Text, y.Text), max(x.A, y.A), max(x.B, y.B), max(x.Until, y.Until)}
	},
	Expires: func(c count) (at time.Time) {
		if c.Until != 0 {
			at = time.Unix(c.Until, 0)
		}
		return at
	},
}

func open(path string) *Set[count] { return testkit.Must(Open(path, counts)) }

func sorted(s *Set[count]) []count {
	return slices.SortedFunc(slices.Values(s.All()), func(x, y count) int { return cmp.Compare(x.Name, y.Name) })
}

// pull returns the pages that had entries.
func pull(to, from *Set[count], name string) (pages []Page[count]) {
	for page := (Page[count]{}); ; pages = append(pages, page) {
		page, _ = from.Answer(to.Ask(name, page))
		if to.Take(name, page); len(page.Entries) == 0 {
			return pages
		}
	}
}

func TestCopiesAgreeThroughRestartsAndLoseNothingThatWasSaved(t *testing.T) {
	for seed := range uint64(8) {
		random, directory, saved := rand.New(rand.NewPCG(seed, 0)), t.TempDir(), open("")
		path := func(i int) string { return filepath.Join(directory, fmt.Sprint(i)) }
		sets := []*Set[count]{open(path(0)), open(path(1)), open(path(2))}
		for range 150 {
			switch i, j := random.IntN(3), random.IntN(3); random.IntN(6) {
			case 0:
				sets[i] = open(path(i))
			case 1:
				testkit.Must(0, sets[i].Save())
				saved.Merge(sets[i].All()...)
			case 2:
				pull(sets[i], sets[j], fmt.Sprint(j))
			default:
				for range random.IntN(100) {
					sets[i].Merge(count{Name: fmt.Sprint(random.IntN(1500)), A: random.IntN(99), B: random.IntN(99)})
				}
			}
		}
		for k := range 18 {
			pull(sets[k%3], sets[k/3%3], fmt.Sprint(k/3%3))
		}
		for _, s := range sets {
			if !slices.Equal(sorted(s), sorted(sets[0])) || s.Version().Digest != sets[0].Version().Digest || len(s.Merge(saved.All()...)) > 0 {
				t.Fatalf("with seed %d, a copy differs or lacks what was saved", seed)
			}
		}
	}
}

func TestPagesAreBoundedAndLeaveOutWhatTheReaderHas(t *testing.T) {
	from, to := open(""), open("")
	for i := range 20 * pageRecords {
		to.Merge(from.Merge(count{Name: fmt.Sprint(i)})...)
	}
	for i := range 5 {
		from.Merge(count{Name: fmt.Sprint("large-", i), Text: strings.Repeat("x", pageBytes/3)})
	}
	var sizes []int
	for _, page := range pull(to, from, "from") {
		sizes = append(sizes, len(page.Entries))
	}
	if len(sizes) != 4 || sizes[1] > 50 || !slices.Equal(sorted(to), sorted(from)) {
		t.Errorf("the pages had %v records", sizes)
	}
}

func TestAnExpiredRecordIsForgottenAndDoesNotComeBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "log")
		s, brief := open(path), count{Name: "brief", Until: time.Now().Unix() + 5}
		s.Merge(brief, count{Name: "lasting"})
		testkit.Must(0, s.Save())
		time.Sleep(5 * time.Second)
		if _, found := s.Get("brief"); found || len(s.Merge(brief)) > 0 || s.Version().Records != 1 || open(path).Version().Digest != s.Version().Digest {
			t.Errorf("the set has %v, and its file %v", s.All(), open(path).All())
		}
	})
}

func TestTheFileIsAppendedToAndStaysSmall(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	s, appended, before := open(path), 0, []byte("none")
	for i := range 50 {
		s.Merge(count{Name: "busy", Text: strings.Repeat("x", spareBytes/10), A: i})
		testkit.Must(0, s.Save())
		after := testkit.Must(os.ReadFile(path))
		if bytes.HasPrefix(after, before) {
			appended++
		}
		if before = after; len(after) > 2*spareBytes || !slices.Equal(open(path).All(), s.All()) {
			t.Fatalf("after %d changes, the file has %d bytes", i, len(after))
		}
	}
	if appended < 40 {
		t.Errorf("%d of 50 writes were appended", appended)
	}
}

func TestATornWriteIsLeftOutAndDamageIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	s, confirmed := open(path), 0
	for _, name := range []string{"a", "b", "torn"} {
		s.Merge(count{Name: name})
		testkit.Must(0, s.Save())
		if name == "b" {
			confirmed = len(testkit.Must(os.ReadFile(path)))
		}
	}
	whole := testkit.Must(os.ReadFile(path))
	for i := range len(whole) - 1 {
		flipped := slices.Clone(whole)
		flipped[i] ^= 1
		testkit.Must(0, os.WriteFile(path, flipped, 0o600))
		if _, err := Open(path, counts); err == nil {
			t.Fatalf("a change of byte %d has passed", i)
		}
	}
	for _, torn := range [][]byte{whole[:confirmed+1], whole[:len(whole)-1], slices.Concat(whole[:confirmed], make([]byte, 9), whole[confirmed+9:])} {
		testkit.Must(0, os.WriteFile(path, torn, 0o600))
		next := open(path)
		next.Merge(count{Name: "c"})
		testkit.Must(0, next.Save())
		if got := open(path).All(); !slices.Equal(got, []count{{Name: "a"}, {Name: "b"}, {Name: "c"}}) {
			t.Errorf("%q gives %v", torn, got)
		}
	}
}

func TestNothingCountsAsSavedUnderAnotherDirectoryOrAfterClose(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "log")
	s := open(path)
	testkit.Must(0, errors.Join(os.Rename(directory, directory+".away"), os.Mkdir(directory, 0o700)))
	if s.Merge(count{Name: "a"}); s.Save() == nil || s.Problem() == nil {
		t.Error("the write has counted")
	}
	testkit.Must(0, errors.Join(os.RemoveAll(directory), os.Rename(directory+".away", directory), s.Close()))
	if s.Merge(count{Name: "late"}); s.Save() == nil || !slices.Equal(open(path).All(), []count{{Name: "a"}}) {
		t.Errorf("the next start has %v", open(path).All())
	}
}
