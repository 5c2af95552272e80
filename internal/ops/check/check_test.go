package check

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/ops/status"
)

// soundFleet has two origins, with a sender each, and then three edges.
func soundFleet() (nodes []status.Node) {
	for i, role := range []string{"origin", "origin", "edge", "edge", "edge"} {
		n := status.Node{Name: fmt.Sprint(role, "-", i), Roles: []string{role}, State: status.Ready, HTTP: "https://door.example", Setup: &status.Setup{Voters: 3, ReserveEdges: 1}}
		if role == "edge" {
			n.Seats, n.Capacity.Mbit, n.Room.MostBitrate = 1000, 1000, 1e9
		} else {
			n.Senders = []status.Sender{{
				Broadcast: "cup", Stream: "game", Origin: n.Name, State: []signal.SenderState{signal.OnAir, signal.StandingBy}[i], Priority: new(2 - i),
				StatedTrail: 500, Layers: []status.Layer{{Bitrate: 1e6}, {Bitrate: 5e6}},
			}}
		}
		nodes = append(nodes, n)
	}
	return nodes
}

func feedFrom(gateway string, priority int) []status.Feed {
	return []status.Feed{{Broadcast: "cup", Stream: "game", Heard: time.Now(), FeedReport: status.FeedReport{Gateway: gateway, Priority: priority, State: status.FeedPassing}}}
}

// gatewayAndSpare has a gateway on the first origin's machine send to both origins, and another encoder to one of them.
func gatewayAndSpare(n []status.Node, origin int) {
	spare := n[1].Senders[0]
	spare.Origin, spare.Twins = n[origin].Name, status.NoTwins
	n[0].KnownAs, n[0].Feeds = []string{"a"}, feedFrom("a/1935", 2)
	n[1].Senders[0].Priority, n[1].Senders[0].TrailUnstated = new(2), true
	n[origin].Senders = append(n[origin].Senders, spare)
}

func TestEachFaultIsFoundWithItsRemedy(t *testing.T) {
	for _, test := range []struct {
		spoil   func([]status.Node)
		viewers int
		lagMS   int64
		want    string
	}{
		{viewers: 400, lagMS: 400},
		{viewers: 401, want: "FAIL, the fleet: without its largest edge it has room for 400 of 401 viewers"},
		{viewers: 201, spoil: func(n []status.Node) { n[2].Machine, n[3].Machine = "10.0.0.2", "10.0.0.2" }, want: "FAIL, the fleet: without its largest edge it has room for 200 of 201"},
		{spoil: func(n []status.Node) {
			n[0].Machine, n[1].Machine = "10.0.0.1", "10.0.0.1"
			n[2].Roles = []string{"origin", "edge"}
		},
			want: "FAIL, cup/game: the loss of the machine of origin-0 and origin-1 would leave it no sender"},
		{spoil: func(n []status.Node) { n[1].HTTP, n[2].HTTP, n[3].HTTP, n[4].HTTP = "", "", "", "" }, want: "FAIL, the fleet: the loss of the machine of origin-0 would leave it no front door"},
		{spoil: func(n []status.Node) { n[1].Senders[0].Layers = nil }, want: "FAIL, cup/game: the loss of the machine of origin-0 would leave it no sender with a picture"},
		{spoil: func(n []status.Node) {
			n[0].KnownAs, n[1].Senders[0].Address = []string{"203.0.113.1"}, "203.0.113.1:4000"
		}, want: "FAIL, cup/game: the loss of the machine of origin-0"},
		{spoil: func(n []status.Node) { gatewayAndSpare(n, 0) }, want: "FAIL, cup/game: the loss of the machine of origin-0"},
		{spoil: func(n []status.Node) { gatewayAndSpare(n, 1) }},
		{spoil: func(n []status.Node) { gatewayAndSpare(n, 1); n[1].Senders[1].State = signal.Stalled }, want: "FAIL, cup/game: all its senders that can carry it come from the gateway a/1935"},
		{spoil: func(n []status.Node) { // two gateways on the default priority
			n[0].Feeds, n[1].Feeds = feedFrom("truck", 2), feedFrom("van", 2)
			n[0].Senders[0].Twins, n[1].Senders[0].Twins, n[1].Senders[0].Priority, n[1].Senders[0].TrailUnstated = "1", "2", new(2), true
		}},
		{spoil: func(n []status.Node) {
			n[0].Feeds, n[1].Feeds = feedFrom("truck/1935", 2), feedFrom("truck/1936", 1)
			n[0].Senders[0].Address, n[1].Senders[0].Address = "192.0.2.1:4000", "192.0.2.1:4001"
		}, want: "FAIL, cup/game: all its senders that can carry it come from the gateway truck/1935"},
		{spoil: func(n []status.Node) {
			n[0].Machine, n[2].Machine, n[0].Setup.VoterNames = "10.0.0.1", "10.0.0.1", []string{"origin-0", "origin-1", "edge-2"}
		}, want: "FAIL, the fleet: the loss of the machine of origin-0 and edge-2 would leave no majority"},
		{lagMS: 900, want: "FAIL, cup/game: the sender of priority 1 is 900ms late and states a trail of 500ms, so a takeover would repeat pictures\n  Give it trail=1200ms."},
		{lagMS: -900, want: "FAIL, cup/game: the sender of priority 2 is 900ms late"},
		{spoil: func(n []status.Node) { n[1].Senders[0].StatedTrail = 10_000 }, want: "Advice, cup/game: the sender of priority 1 is 0s late and states a trail of 10s"},
		{spoil: func(n []status.Node) { n[1].Senders[0].Origin = n[0].Name }, want: "FAIL, cup/game: it has no standby at another origin"},
		{spoil: func(n []status.Node) { n[0].Senders[0].State = signal.Stalled }, want: "FAIL, cup/game: no sender is on air"},
		{spoil: func(n []status.Node) { n[1].Senders[0].Warnings = []string{"it has B-frames"} }, want: "FAIL, cup/game: it has B-frames"},
		{spoil: func(n []status.Node) {
			n[0].Feeds = []status.Feed{{Broadcast: "cup", Stream: "cam", Heard: time.Now(), FeedReport: status.FeedReport{Gateway: "truck", State: status.FeedRefused, Detail: "send H.264"}}}
		}, want: "FAIL, cup/cam: its feed at the gateway truck is refused\n  send H.264"},
		{spoil: func(n []status.Node) {
			n[0].Feeds, n[1].Senders[0].Priority = feedFrom("truck", 2), new(2)
			n[1].Senders[0].TrailUnstated = true
		}, want: "FAIL, cup/game: all its senders that can carry it come from the gateway truck"},
		{spoil: func(n []status.Node) { n[0].Feeds = feedFrom("truck", 2) }}, // the standby sends WHIP
		{spoil: func(n []status.Node) { n[0].Feeds, n[1].Feeds = feedFrom("truck", 2), feedFrom("van", 1) }},
		{spoil: func(n []status.Node) { n[0].Feeds, n[1].Feeds = feedFrom("truck", 2), feedFrom("truck", 1) }, want: "FAIL, cup/game: all its senders that can carry it come from the gateway truck"},
		{spoil: func(n []status.Node) { n[2].State = status.Unreachable }, want: "FAIL, edge-2: it does not answer"},
		{spoil: func(n []status.Node) { n[2].HTTP, n[3].HTTP = "http://10.0.0.2", "http://10.0.0.3" }, want: "FAIL, edge-2, edge-3: its front door speaks plain HTTP"},
		{spoil: func(n []status.Node) { n[4].Setup.Voters = 1 }, want: "FAIL, edge-4: it has fewer than three voters"},
		{spoil: func(n []status.Node) { n[2].State, n[3].State = status.Stopped, status.Stopped }, want: "FAIL, the fleet: it has fewer than two ready edges"},
	} {
		nodes := soundFleet()
		if test.spoil != nil {
			test.spoil(nodes)
		}
		each := status.Admission{Now: 150, AfterDeath: 200}
		verdict := Judge(status.Sum(time.Now(), "", nodes), test.viewers, Evidence{
			Trails:     []status.Trail{{Broadcast: "cup", Stream: "game", Priority: 1, LagMS: &test.lagMS}},
			Admissions: map[string]status.Admission{"edge-2": each, "edge-3": each, "edge-4": each},
		})
		var text strings.Builder
		if err := verdict.WriteTable(&text); err != nil || !strings.HasPrefix(text.String(), test.want) || len(verdict.Findings) != min(len(test.want), 1) || verdict.Passes == strings.HasPrefix(test.want, "FAIL") {
			t.Errorf("want %q, and not:\n%s", test.want, &text)
		}
	}
}

func TestAnEdgeThatDoesNotSayWhatItAdmitsIsNotTakenToHaveNoRoom(t *testing.T) {
	nodes := soundFleet()
	for i := range nodes {
		nodes[i].Seats = 100
	}
	for viewers, passes := range map[int]bool{200: true, 201: false} {
		verdict := Judge(status.Sum(time.Now(), "", nodes), viewers, Evidence{Trails: []status.Trail{{Broadcast: "cup", Stream: "game", Priority: 1, LagMS: new(int64(400))}}})
		var text strings.Builder
		if err := verdict.WriteTable(&text); err != nil || verdict.Passes != passes || !strings.Contains(text.String(), "which may be too many") {
			t.Errorf("for %d viewers it says:\n%s", viewers, &text)
		}
	}
}
