package backup

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

func member(name, zone string, machine byte, edge bool) Member {
	return Member{name, zone, netip.AddrFrom4([4]byte{10, 0, 0, machine}), edge}
}

// settled returns the Service of one of the members, once all but the dead have answered it.
func settled(members []Member, self int, dead ...string) *Service {
	s := New(Config{Self: members[self], Members: func() []Member { return slices.Delete(slices.Clone(members), self, self+1) }})
	s.choice.spread = spreadPerShard
	for round := range time.Duration(3) {
		s.review(mono.Start.Add(round * reviewInterval))
		for name, p := range s.peers {
			if p.health, p.roundTrip, p.condition = up, time.Millisecond, (Condition{Willing: p.member.Edge, Serving: true}); slices.Contains(dead, name) {
				p.health = down
			}
		}
	}
	return s
}

func TestEveryEdgeBacksUpAboutAsManySessions(t *testing.T) {
	var members []Member
	for i := range byte(20) {
		members = append(members, member(fmt.Sprint("edge-", i), "", i, true))
	}
	first := map[string]int{}
	for i := range members {
		s := settled(members, i)
		for range 1000 {
			first[s.chooseBackups(mono.Start)[0].name]++
		}
	}
	for _, m := range members {
		if count := first[m.Name]; count < 800 || count > 1200 {
			t.Errorf("%s is the first backup of %d sessions, where the mean is 1,000", m.Name, count)
		}
	}
}

func TestBackupsAndArbitersAreUnlikelyToFailWithTheOwner(t *testing.T) {
	s := settled([]Member{
		member("self", "a", 1, true), member("same-machine", "a", 1, true), member("dead", "a", 2, true), member("near", "a", 3, true), member("far", "b", 4, true),
		member("origin-beside-self", "a", 1, false), member("relay", "a", 5, false),
	}, 0, "dead")
	for range 20 {
		chosen := s.chooseBackups(mono.Start)
		if got := fmt.Sprint(chosen[0].name, " ", chosen[1].name, " ", s.chooseArbiter(chosen[0]).name); got != "near far relay" {
			t.Fatalf("the backups and the arbiter are %s", got)
		}
	}
}

func TestTwoNodesDoNotBackEachOtherUp(t *testing.T) {
	if chosen := settled([]Member{member("one", "", 1, true), member("two", "", 2, true)}, 0).chooseBackups(mono.Start); len(chosen) > 0 {
		t.Error("a backup is chosen, although nobody could arbitrate")
	}
}
