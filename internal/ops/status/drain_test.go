package status

import (
	"slices"
	"strings"
	"testing"

	"spillway.example/spillway/internal/control/signal"
)

func TestDrainRisks(t *testing.T) {
	origin := func(name string, state State, stream string, is signal.SenderState) Node {
		return Node{Name: name, State: state, Senders: []Sender{{Broadcast: "cup", Stream: stream, Origin: name, State: is}}}
	}
	edge := func(name string, state State, viewers int) Node {
		return Node{Name: name, State: state, Audience: Audience{Seats: 100, Viewers: viewers}}
	}
	packager := func(name string, records ...string) Node {
		return Node{Name: name, State: Ready, Roles: []string{"packager"}, Records: records}
	}
	onAir, standby := origin("a", Ready, "game", signal.OnAir), origin("b", Ready, "game", signal.StandingBy)
	with := func(node Node, change func(*Sender)) Node {
		node.Senders = slices.Clone(node.Senders)
		change(&node.Senders[0])
		return node
	}
	pictured := func(s *Sender) { s.Layers = []Layer{{Height: 720}} }
	for name, c := range map[string]struct {
		nodes []Node
		want  string
	}{
		"a standby":                        {[]Node{onAir, origin("b", Ready, "game", signal.StandingBy)}, ""},
		"a standby with rare keyframes":    {[]Node{onAir, with(standby, func(s *Sender) { s.SlowToStart = true })}, "the standby of cup/game"},
		"a standby of sound alone":         {[]Node{with(origin("a", Ready, "game", signal.OnAir), pictured), origin("b", Ready, "game", signal.StandingBy)}, "the standby of cup/game"},
		"a standby with a picture":         {[]Node{with(origin("a", Ready, "game", signal.OnAir), pictured), with(standby, pictured)}, ""},
		"another stream's standby":         {[]Node{onAir, origin("b", Ready, "cam", signal.StandingBy)}, "cup/game has no standby"},
		"a standby that is cut off":        {[]Node{onAir, origin("b", Unfed, "game", signal.StandingBy)}, "cup/game has no standby"},
		"a release that gives no state":    {[]Node{origin("a", Ready, "game", "")}, "cup/game has no standby"},
		"only the standby":                 {[]Node{origin("a", Ready, "game", signal.StandingBy), origin("b", Ready, "game", signal.OnAir)}, ""},
		"one that is taking over":          {[]Node{origin("a", Ready, "game", signal.Starting), origin("b", Draining, "game", signal.OnAir)}, "cup/game has no standby"},
		"the standby of a dead sender":     {[]Node{origin("a", Ready, "game", signal.StandingBy), origin("b", Ready, "game", "stalled")}, "cup/game has no standby"},
		"room in the movers' seats":        {[]Node{edge("a", Ready, 25), edge("b", Ready, 100)}, "room for 0 of its 25 viewers if their players show no ticket"},
		"room for newcomers":               {[]Node{edge("a", Ready, 25), edge("b", Ready, 90), edge("c", Ready, 85)}, ""},
		"too little room":                  {[]Node{edge("a", Ready, 26), edge("b", Ready, 100)}, "room for 25 of its 26"},
		"room only in another zone":        {[]Node{{Name: "a", ZoneOnly: true, Audience: Audience{Viewers: 1}}, {Zone: "far", State: Ready, Audience: Audience{Seats: 9}}}, "room for 0 of its 1"},
		"the last edge, empty":             {[]Node{{Name: "a", State: Ready, Roles: []string{"edge"}}, {State: Draining, Roles: []string{"edge"}}}, "the last ready edge"},
		"the last origin, empty":           {[]Node{{Name: "a", State: Ready, Roles: []string{"origin"}}, {State: Ready, Roles: []string{"edge"}}}, "the last ready origin"},
		"a zone's last edge, empty":        {[]Node{{Name: "a", State: Ready, ZoneOnly: true, Roles: []string{"edge"}}, {Zone: "far", State: Ready, Roles: []string{"edge"}}}, "edge of its zone"},
		"one of two empty edges":           {[]Node{{Name: "a", State: Ready, Roles: []string{"edge"}}, {State: Ready, Roles: []string{"origin", "edge"}}}, ""},
		"too few packets":                  {[]Node{{Name: "a", Audience: Audience{Viewers: 40}, Room: Room{LowestPackets: 4000}}, {State: Ready, Audience: Audience{Seats: 99}, Room: Room{MostPackets: 1500, LowestPackets: 200}}}, "room for 13 of its 40"},
		"relayed viewers":                  {[]Node{{Name: "a", Relayed: 3}}, "its TURN relay carries 3 viewers"},
		"stock players without backups":    {[]Node{{Name: "a", Stock: Stock{Uncovered: 2}}}, "2 stock players have no backup"},
		"stock players at their last edge": {[]Node{{Name: "a", Audience: Audience{CoveredInInterim: 2}}}, "2 stock players may play on only if"},
		"the last packager":                {[]Node{packager("a"), standby}, "the last ready packager"},
		"the only recorder":                {[]Node{packager("a", "*"), packager("c", "semi-*"), standby}, "known to record cup,"},
		"the other recorder fails":         {[]Node{packager("a", "*"), {State: Ready, Roles: []string{"packager"}, Records: []string{"*"}, RecordingFails: true}, standby}, "known to record cup,"},
		"one of two recorders":             {[]Node{packager("a", "*"), packager("c", "c*"), standby}, ""},
		"the other edge is draining":       {[]Node{edge("a", Ready, 1), edge("b", Draining, 0)}, "room for 0 of its 1"},
	} {
		got := strings.Join(Fleet{Nodes: c.nodes}.DrainRisks("a"), "; ")
		if !strings.Contains(got, c.want) || (got == "") != (c.want == "") {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}
