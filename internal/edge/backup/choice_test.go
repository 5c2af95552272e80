package backup

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

// member makes a node whose roles are the words in its name.
func member(name, zone string, machine int) Member {
	return Member{
		Name: name, Zone: zone, Machine: netip.AddrFrom4([4]byte{10, 0, byte(machine >> 8), byte(machine)}),
		Origin: strings.Contains(name, "origin"), Relay: strings.Contains(name, "relay"), Edge: strings.Contains(name, "edge"),
	}
}

func edges(count int) (members []Member) {
	for i := range count {
		members = append(members, member(fmt.Sprint("edge-", i), "", i))
	}
	return members
}

// settled returns the Service of one of the members, once the nodes that it calls have answered or failed to.
func settled(members []Member, self int, changes ...func(*peer)) *Service {
	return settledWithShards(1, members, self, changes...)
}

func settledWithShards(shards int, members []Member, self int, changes ...func(*peer)) *Service {
	s := New(Config{Self: members[self], Homes: fixedHomes{}, Members: func() []Member { return slices.Delete(slices.Clone(members), self, self+1) }})
	s.choice.spread = spreadOf(shards)
	for round := range time.Duration(2 * searchFactor) {
		s.review(mono.Start.Add(round * reviewInterval))
		for _, p := range s.peers {
			p.health, p.roundTrip, p.condition = up, time.Millisecond, Condition{Willing: p.member.Edge, Serving: true, Room: 100, Lasting: 40}
			for _, change := range changes {
				change(p)
			}
		}
	}
	return s
}

func TestEveryEdgeBacksUpAboutAsManySessions(t *testing.T) {
	members, first := edges(20), map[string]int{}
	for i := range members {
		s := settled(members, i)
		for range 1000 {
			first[s.chooseBackups(mono.Start, nil, false)[0].name]++
		}
	}
	for _, m := range members {
		if count := first[m.Name]; count < 800 || count > 1200 {
			t.Errorf("%s is the first backup of %d sessions, where the mean is 1,000", m.Name, count)
		}
	}
}

func TestTheLossOfATenthOfALargeFleetFillsTheRestEvenly(t *testing.T) {
	const fleet, lost, sessions = 80, 8, 1000
	members := edges(fleet)
	for from := 0; from < fleet; from += lost {
		taken, dead := map[string]int{}, members[from:from+lost]
		for i := range dead {
			s := settledWithShards(3, members, from+i)
			for range sessions {
				backups := s.chooseBackups(mono.Start, nil, false)
				if alive := slices.DeleteFunc(backups, func(p *peer) bool { return slices.Contains(dead, p.member) }); len(alive) > 0 {
					taken[alive[0].name]++
				}
			}
		}
		const mean = sessions * fleet / (fleet - lost)
		for name, count := range taken {
			if sessions+count > mean*115/100 {
				t.Errorf("without edges %d to %d, %s has %d sessions, where the mean is %d", from, from+lost-1, name, sessions+count, mean)
			}
		}
	}
}

func TestBackupsAreDrawnInProportionToTheirRoom(t *testing.T) {
	rooms := map[string]int{"edge-1": 0, "edge-2": 100, "edge-3": 900}
	s, first := settled(edges(4), 0, func(p *peer) { p.condition.Room = rooms[p.name] }), map[string]int{}
	for range 10_000 {
		first[s.chooseBackups(mono.Start, nil, false)[0].name]++
	}
	if first["edge-1"] > 0 || first["edge-2"] < 750 || first["edge-2"] > 1250 {
		t.Errorf("with the room %v, the first backups are %v", rooms, first)
	}
}

func TestAnEdgeOfALargeFleetCallsFewNodes(t *testing.T) {
	members := edges(1000)
	for i := range 40 {
		members = append(members, member(fmt.Sprint([]string{"origin-", "relay-"}[min(i/4, 1)], i), "", 1000+i))
	}
	for name, c := range map[string]struct {
		change func(*peer)
		most   int
	}{
		"healthy":  {func(*peer) {}, 11},
		"full":     {func(p *peer) { p.condition.Room = 0 }, 14},
		"far away": {func(p *peer) { p.roundTrip = time.Second }, 22},
		"dead":     {func(p *peer) { p.health = down }, 44},
	} {
		if peers := len(settled(members, 0, c.change).peers); peers > c.most {
			t.Errorf("when all others are %s, it calls %d", name, peers)
		}
	}
}

func TestBackupsAreUnlikelyToFailWithTheOwner(t *testing.T) {
	s := settled([]Member{
		member("edge", "a", 1), member("edge-beside", "a", 1), member("edge-dead", "a", 2), member("edge-near", "a", 3), member("edge-far", "b", 4),
	}, 0, func(p *peer) {
		if p.name == "edge-dead" {
			p.health = down
		}
	})
	for range 20 {
		if chosen := s.chooseBackups(mono.Start, nil, false); chosen[0].name != "edge-near" || chosen[1].name != "edge-far" {
			t.Fatalf("the backups are %s and %s", chosen[0].name, chosen[1].name)
		}
	}
}

// In each fleet the owner comes first, and its backup second. Tie-breakers are in brackets.
func TestNoMachineOrZoneTakesABackupAndItsPanelFromAnOwnerWithAFeed(t *testing.T) {
	for _, c := range []struct {
		fleet []Member
		want  string
	}{
		{[]Member{member("origin-edge", "", 1), member("edge", "", 2)}, ""},
		{[]Member{member("edge", "", 1), member("origin-edge", "", 2)}, ""},
		{[]Member{member("edge-1", "", 1), member("edge-2", "", 1), member("edge-3", "", 1), member("origin", "", 1)}, "origin"},
		{[]Member{member("edge-1", "", 1), member("edge-2", "", 2), member("origin-1", "", 1), member("origin-2", "", 2)}, "(origin-1)"},
		{[]Member{member("edge-1", "a", 1), member("edge-2", "b", 2), member("origin-1", "a", 3), member("origin-2", "b", 4)}, "(origin-1)"},
		{[]Member{member("edge-1", "a", 1), member("edge-2", "b", 2), member("origin-1", "a", 3), member("origin-3", "c", 4)}, "(origin-3)"},
		{[]Member{member("edge-1", "", 1), member("edge-2", "", 2), member("origin", "", 2)}, "origin"},
		{[]Member{member("origin-edge", "", 1), member("edge", "", 2), member("relay", "", 2)}, ""},
		{[]Member{member("origin-edge", "", 1), member("edge-2", "", 2), member("edge-3", "", 3), member("origin", "", 4)}, "(edge-3) (origin)"},
		{append(edges(3), member("origin-1", "", 7), member("origin-2", "", 8)), "(edge-2) origin-1 origin-2"},
		{append(edges(3), member("origin-1", "", 7), member("origin-2", "", 8), member("relay", "", 9)), "origin-1 origin-2 relay"},
	} {
		s := settled(c.fleet, 0)
		var names []string
		for _, a := range s.chooseArbiters(s.peers[c.fleet[1].Name]) {
			if names = append(names, a.Node); a.Voter.BreaksTies {
				names[len(names)-1] = "(" + a.Node + ")"
			}
		}
		if slices.Sort(names); strings.Join(names, " ") != c.want {
			t.Errorf("the panel is %q, and not %q, in %+v", names, c.want, c.fleet)
		}
	}
}
