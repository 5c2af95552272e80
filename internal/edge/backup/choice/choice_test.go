package choice

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup/budget"
	"spillway.example/spillway/internal/edge/backup/loop"
	"spillway.example/spillway/internal/edge/backup/message"
	"spillway.example/spillway/internal/edge/backup/peer"
)

// member makes a node whose roles are the words in its name.
func member(name, zone string, machine int) peer.Member {
	return peer.Member{
		Name: name, Zone: zone, Machine: netip.AddrFrom4([4]byte{10, 0, byte(machine >> 8), byte(machine)}),
		Origin: strings.Contains(name, "origin"), Relay: strings.Contains(name, "relay"), Edge: strings.Contains(name, "edge"),
	}
}

func edges(count int) (members []peer.Member) {
	for i := range count {
		members = append(members, member(fmt.Sprint("edge-", i), "", i))
	}
	return members
}

// settled returns the Ring of one of the members, once the nodes that it calls have answered or failed to.
func settled(members []peer.Member, self int, changes ...func(*peer.Peer)) *Ring {
	return settledWithShards(1, members, self, changes...)
}

func settledWithShards(shards int, members []peer.Member, self int, changes ...func(*peer.Peer)) *Ring {
	clock := &loop.New().Clock
	clock.Look()
	peers := peer.NewSet(clock, members[self].Zone, func() []peer.Member { return slices.Delete(slices.Clone(members), self, self+1) }, func(*peer.Peer) {})
	s := NewRing(Config{Self: members[self], Shards: shards, Homes: fixedHomes{}, Peers: peers})
	others, _ := peers.Read(mono.Start)
	s.SetMembers(others)
	settle(s, changes...)
	return s
}

func settle(s *Ring, changes ...func(*peer.Peer)) {
	for round := range time.Duration(2 * searchFactor) {
		s.Review(mono.Start.Add(round * budget.ReviewInterval))
		for p := range s.Peers.All() {
			p.Health, p.RoundTrip, p.Condition = peer.Up, time.Millisecond, message.Condition{Willing: p.Member.Edge, Serving: true, Room: 100, Lasting: 40}
			for _, change := range changes {
				change(p)
			}
		}
	}
}

func TestEveryEdgeBacksUpAboutAsManySessions(t *testing.T) {
	members, first := edges(20), map[string]int{}
	for i := range members {
		s := settled(members, i)
		for range 1000 {
			first[s.Backups(mono.Start, Wish{})[0].Name]++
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
				backups := s.Backups(mono.Start, Wish{})
				if alive := slices.DeleteFunc(backups, func(p *peer.Peer) bool { return slices.Contains(dead, p.Member) }); len(alive) > 0 {
					taken[alive[0].Name]++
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
	s, first := settled(edges(4), 0, func(p *peer.Peer) { p.Condition.Room = rooms[p.Name] }), map[string]int{}
	for range 10_000 {
		first[s.Backups(mono.Start, Wish{})[0].Name]++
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
		change func(*peer.Peer)
		most   int
	}{
		"healthy":  {func(*peer.Peer) {}, 11},
		"full":     {func(p *peer.Peer) { p.Condition.Room = 0 }, 14},
		"far away": {func(p *peer.Peer) { p.RoundTrip = time.Second }, 22},
		"dead":     {func(p *peer.Peer) { p.Health = peer.Down }, 44},
	} {
		if peers := len(slices.Collect(settled(members, 0, c.change).Peers.All())); peers > c.most {
			t.Errorf("when all others are %s, it calls %d", name, peers)
		}
	}
}

func TestBackupsAreUnlikelyToFailWithTheOwner(t *testing.T) {
	s := settled([]peer.Member{
		member("edge", "a", 1), member("edge-beside", "a", 1), member("edge-dead", "a", 2), member("edge-near", "a", 3), member("edge-far", "b", 4),
	}, 0, func(p *peer.Peer) {
		if p.Name == "edge-dead" {
			p.Health = peer.Down
		}
	})
	for range 20 {
		if chosen := s.Backups(mono.Start, Wish{}); chosen[0].Name != "edge-near" || chosen[1].Name != "edge-far" {
			t.Fatalf("the backups are %s and %s", chosen[0].Name, chosen[1].Name)
		}
	}
}

// In each fleet the owner comes first, and its backup second. Tie-breakers are in brackets.
func TestNoMachineOrZoneTakesABackupAndItsPanelFromAnOwnerWithAFeed(t *testing.T) {
	for _, c := range []struct {
		fleet []peer.Member
		want  string
	}{
		{[]peer.Member{member("origin-edge", "", 1), member("edge", "", 2)}, ""},
		{[]peer.Member{member("edge", "", 1), member("origin-edge", "", 2)}, ""},
		{[]peer.Member{member("edge-1", "", 1), member("edge-2", "", 1), member("edge-3", "", 1), member("origin", "", 1)}, "origin"},
		{[]peer.Member{member("edge-1", "", 1), member("edge-2", "", 2), member("origin-1", "", 1), member("origin-2", "", 2)}, "(origin-1)"},
		{[]peer.Member{member("edge-1", "a", 1), member("edge-2", "b", 2), member("origin-1", "a", 3), member("origin-2", "b", 4)}, "(origin-1)"},
		{[]peer.Member{member("edge-1", "a", 1), member("edge-2", "b", 2), member("origin-1", "a", 3), member("origin-3", "c", 4)}, "(origin-3)"},
		{[]peer.Member{member("edge-1", "", 1), member("edge-2", "", 2), member("origin", "", 2)}, "origin"},
		{[]peer.Member{member("origin-edge", "", 1), member("edge", "", 2), member("relay", "", 2)}, ""},
		{[]peer.Member{member("origin-edge", "", 1), member("edge-2", "", 2), member("edge-3", "", 3), member("origin", "", 4)}, "(edge-3) (origin)"},
		{append(edges(3), member("origin-1", "", 7), member("origin-2", "", 8)), "(edge-2) origin-1 origin-2"},
		{append(edges(3), member("origin-1", "", 7), member("origin-2", "", 8), member("relay", "", 9)), "origin-1 origin-2 relay"},
	} {
		s := settled(c.fleet, 0)
		var names []string
		for _, a := range s.Arbiters(s.Peers.Find(c.fleet[1].Name)) {
			if names = append(names, a.Node); a.Voter.BreaksTies {
				names[len(names)-1] = "(" + a.Node + ")"
			}
		}
		if slices.Sort(names); strings.Join(names, " ") != c.want {
			t.Errorf("the panel is %q, and not %q, in %+v", names, c.want, c.fleet)
		}
	}
}
