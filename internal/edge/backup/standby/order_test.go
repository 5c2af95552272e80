package standby

import (
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/edge/backup/message"
)

func TestThoseWhoAreAboutToAskAgainAreTakenOverFirstIfAllFit(t *testing.T) {
	const stock, soon, late = message.NeverAsks, time.Millisecond, time.Second
	for name, c := range map[string]struct {
		margin time.Duration
		room   int
		want   []time.Duration
	}{
		"a long term":     {time.Second, 3, []time.Duration{stock, soon, late}},
		"too little room": {time.Second, 2, []time.Duration{stock, late, soon}},
		"a short term":    {0, 3, []time.Duration{stock, late, soon}},
	} {
		var takeovers []*Takeover
		for _, stagger := range []time.Duration{late, stock, soon} {
			takeovers = append(takeovers, &Takeover{replica: &replica{description: &message.Description{Stagger: stagger}}, margin: c.margin})
		}
		Order(takeovers, c.room)
		if !slices.EqualFunc(takeovers, c.want, func(t *Takeover, stagger time.Duration) bool { return t.Stagger() == stagger }) {
			t.Errorf("%s: they come in the order %v, %v, %v", name, takeovers[0].Stagger(), takeovers[1].Stagger(), takeovers[2].Stagger())
		}
	}
}
