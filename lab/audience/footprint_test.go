package audience

import (
	"slices"
	"sync"
	"testing"
)

func TestSurveyKeepsToWhatIsOwned(t *testing.T) {
	type part [cacheLine]byte
	type shared struct {
		mu   sync.Mutex
		part *part
	}
	type whole struct {
		self           *whole
		boxed          any
		keyed          map[uint32]*part
		listed         []*part
		config, worker *part
		shared         *shared
	}
	parts := make([]part, 6)
	w := &whole{
		boxed: &parts[0], keyed: map[uint32]*part{1: &parts[1]}, listed: []*part{nil, &parts[2]},
		config: &parts[3], worker: &parts[4], shared: &shared{mu: sync.Mutex{}, part: &parts[5]},
	}
	w.self = w
	lines := survey(w, w.worker)
	lines.fetch()
	for i, want := range []bool{true, true, true, false, false, false} {
		if got := slices.Contains(lines, &parts[i][0]); got != want {
			t.Errorf("part %d is listed: %t", i, got)
		}
	}
}
