package backup

import (
	"slices"
	"strings"
	"testing"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/affinity"
	"spillway.example/spillway/internal/control/signal"
)

// fixedHomes names an edge's neighbours.
type fixedHomes []string

func (fixedHomes) Groups(signal.WatchRequest) []affinity.Group { return nil }
func (h fixedHomes) Neighbours() []string                      { return h }

func TestBackupsAreTheHomeEdgesUnlessThoseCouldNotTakeTheSession(t *testing.T) {
	homes := []affinity.Group{{{Name: "edge-0"}, {Name: "edge-11"}, {Name: "edge-12"}, {Name: "edge-13"}, {Name: "edge-14"}}}
	entrust := func(p *peer) {
		p.pact = new(pact)
		p.pact.sessions[0].Store(int64(p.condition.Room))
	}
	halfFill := func(p, first *peer) { backupPair{first, p}.count(10); backupPair{p}.count(10) }
	for name, c := range map[string]struct {
		change func(first, second *peer)
		want   []string
	}{
		"both are well":     {func(_, _ *peer) {}, []string{"edge-11 edge-12", "edge-12 edge-11"}},
		"one is down":       {func(a, _ *peer) { a.health = down }, []string{"edge-12 edge-13"}},
		"one is spoken for": {func(a, _ *peer) { entrust(a) }, []string{"edge-12 edge-11"}},
		"both are":          {func(a, b *peer) { entrust(a); entrust(b) }, []string{"edge-13 edge-11", "edge-13 edge-12"}},

		"one could not survive alone":                    {func(a, b *peer) { halfFill(a, b) }, []string{"edge-11 edge-12", "edge-12 edge-11"}},
		"one could not survive alone for a stock client": {func(a, b *peer) { halfFill(a, b) }, []string{"edge-12 edge-13"}},
	} {
		s := settled(edges(100), 0, func(p *peer) { p.service.config.Homes = fixedHomes{"edge-11", "edge-12", "edge-13", "edge-14"} })
		c.change(s.peers["edge-11"], s.peers["edge-12"])
		var got []string
		for range 100 {
			chosen := s.chooseBackups(mono.Start, homes, strings.Contains(name, "stock"))
			got = append(got, chosen[0].name+" "+chosen[1].name)
		}
		if slices.Sort(got); !slices.Equal(slices.Compact(got), c.want) {
			t.Errorf("when %s, the backups are %q", name, slices.Compact(got))
		}
	}
}
