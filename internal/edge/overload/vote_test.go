package overload

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

func TestSessionsThatAreSentNothingHaveNoVote(t *testing.T) {
	now := mono.Start.Add(time.Minute)
	voteOf := func(troubled, well, quiet int) vote {
		viewers := make([]Viewer, troubled+well+quiet)
		for i := range viewers {
			if viewers[i] = (Viewer{Playing: true, Timed: i < troubled+well, Quiet: i >= troubled+well}); i < troubled {
				viewers[i].Troubled = now
			}
		}
		return countVotes(now, viewers, leastViewers)
	}
	for _, watching := range [][2]int{{60, 0}, {40, 20}, {20, 40}, {5, 0}} {
		if with, without := voteOf(watching[0], watching[1], 500), voteOf(watching[0], watching[1], 0); with != without {
			t.Errorf("%d troubled and %d well viewers vote %+v, but %+v beside hidden ones", watching[0], watching[1], without, with)
		}
	}
}
