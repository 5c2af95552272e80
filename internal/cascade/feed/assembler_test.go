package feed

import (
	"slices"
	"testing"

	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/media"
)

func TestAFrameSaysWhetherTheOneBeforeItWasMissed(t *testing.T) {
	for name, c := range map[string]struct {
		atStart bool
		floor   media.Position
		want    []bool
	}{
		"from the start":           {true, 0, []bool{false, false, false, false}},
		"after a gap":              {false, 0, []bool{true, false, false, false}},
		"the first group is shown": {true, media.Second, []bool{true, false}},
	} {
		a, got := newAssembler(c.atStart), []bool(nil)
		for i := range media.Position(4) {
			chunks := wire.Cut(7, 1, &media.Frame{Key: i%2 == 0, Position: (i + 1) * media.Second, Payloads: [][]byte{{1}}})
			if frame, _ := a.add(&chunks[0], c.floor); frame != nil {
				got = append(got, frame.AfterLoss)
			}
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}
