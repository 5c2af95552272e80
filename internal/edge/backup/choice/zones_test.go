package choice

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup/budget"
	"spillway.example/spillway/internal/edge/backup/peer"
	"spillway.example/spillway/internal/edge/lease"
)

// zoned returns a fleet with so many edges in each of the zones a, b and so on. The first two have an origin, and the rest a relay.
func zoned(edges ...int) (members []peer.Member) {
	for z, count := range edges {
		zone := string(rune('a' + z))
		for i := range count {
			members = append(members, member(fmt.Sprint("edge-", zone, i), zone, len(members)))
		}
		members = append(members, member([]string{"origin-", "relay-"}[rank(z >= 2)]+zone, zone, len(members)))
	}
	return members
}

func extends(p *peer.Peer) { p.Extends = p.Member.Edge }

func TestTheSecondBackupIsInAnotherZoneOnlyIfThatLetsASessionOutliveItsOwn(t *testing.T) {
	only := func(zone string, change func(*peer.Peer)) func(*peer.Peer) {
		return func(p *peer.Peer) {
			if p.Member.Zone == zone {
				change(p)
			}
		}
	}
	old, down := func(p *peer.Peer) { p.Extends = false }, func(p *peer.Peer) { p.Health = peer.Down }
	at := func(d time.Duration) func(*peer.Peer) { return func(p *peer.Peer) { p.RoundTrip = d } }
	for name, c := range map[string]struct {
		fleet    []peer.Member
		change   func(*peer.Peer)
		zoneOnly bool
		want     string
	}{
		"a third place":          {zoned(4, 2, 0), extends, false, "b"},
		"no third place":         {zoned(4, 2), extends, false, "a"},
		"the third place is out": {zoned(4, 2, 0), only("c", down), false, "a"},
		"no origin outside":      {slices.DeleteFunc(zoned(4, 2, 0), func(m peer.Member) bool { return m.Name == "origin-b" }), extends, false, "a"},
		"--zone-only":            {zoned(4, 2, 0), extends, true, "a"},
		"an old first backup":    {zoned(4, 2, 0), only("a", old), false, "a"},
		"an old second backup":   {zoned(4, 2, 0), only("b", old), false, "a"},
		"a full zone":            {zoned(4, 2, 0), only("b", func(p *peer.Peer) { p.Condition.Room = 0 }), false, "a"},
		"a nearer zone":          {zoned(4, 20, 2), only("b", at(200*time.Millisecond)), false, "c"},
		"only a distant zone":    {zoned(4, 2, 0), only("b", at(300*time.Millisecond)), false, "b"},
		"a zone out of range":    {zoned(4, 2, 0), only("b", at(400*time.Millisecond)), false, "a"},
	} {
		s := settled(c.fleet, 0)
		s.ZoneOnly = c.zoneOnly
		s.SetMembers(c.fleet[1:])
		settle(s, extends, c.change)
		for range 50 {
			if chosen := s.Backups(mono.Start, Wish{}); chosen[0].Member.Zone != "a" || chosen[1].Member.Zone != c.want {
				t.Fatalf("with %s, the backups are %s and %s", name, chosen[0].Name, chosen[1].Name)
			}
		}
	}
}

func TestAPanelBetweenZonesDecidesForTheSideThatOutlivesTheOther(t *testing.T) {
	pact := lease.Pact{Owner: 1, Backup: 2}
	for _, fleet := range [][]peer.Member{zoned(3, 2, 0), zoned(3, 3, 3, 3), slices.Delete(zoned(1, 1, 0), 1, 2), slices.Delete(zoned(2, 1, 0), 2, 3)} {
		s := settled(fleet, 0, extends)
		arbiters := s.Arbiters(s.Peers.Find("edge-b0"))
		for lost, survivor := range map[string]lease.Process{"a": pact.Backup, "b": pact.Owner} {
			var panel lease.Panel
			var votes lease.Tally
			for i, a := range arbiters {
				if panel[i] = (lease.Voter{Process: 9, BreaksTies: a.Voter.BreaksTies}); s.Peers.Find(a.Node).Member.Zone != lost {
					votes[i] = survivor
				}
			}
			if len(arbiters) == 0 || votes.Winner(&panel, pact) != survivor {
				t.Errorf("without zone %s, %v does not decide", lost, arbiters)
			}
		}
	}
}

func TestALostZoneMakesFewSuccessionsAndFillsTheOthersEvenly(t *testing.T) {
	const each, sessions = 60, 3000
	members, taken := zoned(each, each, each), map[string]int{}
	for i := range each {
		s, pairs := settledWithShards(3, members, i, extends), map[[2]*peer.Peer]bool{}
		for range sessions {
			backups := s.Backups(mono.Start, Wish{})
			pairs[[2]*peer.Peer(backups)] = true
			taken[backups[1].Name]++
		}
		if len(pairs) >= len(s.edges)+len(s.abroad) {
			t.Errorf("%d and %d backups make %d pairs", len(s.edges), len(s.abroad), len(pairs))
		}
	}
	for _, m := range members[each+1:] {
		if count := taken[m.Name]; m.Edge && (count < sessions*4/10 || count > sessions*6/10) {
			t.Errorf("%s takes %d sessions, where the mean is %d", m.Name, count, sessions/2)
		}
	}
}

func TestAnEdgesCallsToOtherZonesDoNotGrowWithTheFleet(t *testing.T) {
	rate := func(zones int) (perSecond float64) {
		s := settledWithShards(3, laidOut(slices.Repeat([]int{2}, zones)), 0, extends)
		for p := range s.Peers.All() {
			perSecond += 1 / p.PingInterval(mono.Start).Seconds()
		}
		return perSecond
	}
	if few, many := rate(60), rate(200); many > 1.2*few {
		t.Errorf("it makes %.0f calls a second among 200 zones, and %.0f among 60", many, few)
	}
}

func TestAZonesArbiterIsCalledEverySecondOnceItIsOnAPanelOrHasFailed(t *testing.T) {
	s := settled(laidOut(slices.Repeat([]int{2}, 200)), 0, extends)
	var reserves []*peer.Peer
	for p := range s.Peers.All() {
		if p.PingInterval(mono.Start) > budget.PingInterval {
			reserves = append(reserves, p)
		}
	}
	s.Peers.NewPanel(panelOf(reserves[:1], nil))
	reserves[1].Failed(mono.Start, false)
	for _, p := range reserves[:2] {
		if got := p.PingInterval(mono.Start); got != budget.PingInterval {
			t.Errorf("it is called every %v", got)
		}
	}
}
