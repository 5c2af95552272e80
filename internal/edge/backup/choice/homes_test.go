package choice

import (
	"slices"
	"strings"
	"testing"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/affinity"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge/backup/peer"
)

// fixedHomes names an edge's neighbours.
type fixedHomes []string

func (fixedHomes) Groups(signal.WatchRequest) []affinity.Group { return nil }
func (h fixedHomes) Neighbours() []string                      { return h }

type fixedLoad struct{ inPact, afterTwo map[*peer.Peer]int }

func (l fixedLoad) InPact(p *peer.Peer) int           { return l.inPact[p] }
func (l fixedLoad) AfterTwoFailures(p *peer.Peer) int { return l.afterTwo[p] }

func TestBackupsAreTheHomeEdgesUnlessThoseCouldNotTakeTheSession(t *testing.T) {
	homes := []affinity.Group{{{Name: "edge-0"}, {Name: "edge-11"}, {Name: "edge-12"}, {Name: "edge-13"}, {Name: "edge-14"}}}
	var load fixedLoad
	entrust := func(p *peer.Peer) { load.inPact[p] = p.Condition.Room }
	halfFill := func(p, first *peer.Peer) { load.afterTwo[p], load.afterTwo[first] = 20, 10 }
	for name, c := range map[string]struct {
		change func(first, second *peer.Peer)
		want   []string
	}{
		"both are well":     {func(_, _ *peer.Peer) {}, []string{"edge-11 edge-12", "edge-12 edge-11"}},
		"one is down":       {func(a, _ *peer.Peer) { a.Health = peer.Down }, []string{"edge-12 edge-13"}},
		"one is spoken for": {func(a, _ *peer.Peer) { entrust(a) }, []string{"edge-12 edge-11"}},
		"both are":          {func(a, b *peer.Peer) { entrust(a); entrust(b) }, []string{"edge-13 edge-11", "edge-13 edge-12"}},

		"one could not survive alone":                    {func(a, b *peer.Peer) { halfFill(a, b) }, []string{"edge-11 edge-12", "edge-12 edge-11"}},
		"one could not survive alone for a stock client": {func(a, b *peer.Peer) { halfFill(a, b) }, []string{"edge-12 edge-13"}},
	} {
		s := settled(edges(100), 0)
		load = fixedLoad{map[*peer.Peer]int{}, map[*peer.Peer]int{}}
		s.Homes, s.Load = fixedHomes{"edge-11", "edge-12", "edge-13", "edge-14"}, load
		settle(s)
		c.change(s.Peers.Find("edge-11"), s.Peers.Find("edge-12"))
		var got []string
		for range 100 {
			chosen := s.Backups(mono.Start, Wish{Homes: homes, Stock: strings.Contains(name, "stock")})
			got = append(got, chosen[0].Name+" "+chosen[1].Name)
		}
		if slices.Sort(got); !slices.Equal(slices.Compact(got), c.want) {
			t.Errorf("when %s, the backups are %q", name, slices.Compact(got))
		}
	}
}
