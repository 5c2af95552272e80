package scenario

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/lab/record"
)

const zoned = "duration: 30s\nviewers: 10\nfleet: {edges: 5, zones: [east, west]}\nfaults:\n  - {at: 5s, do: kill, target: "

func TestATargetCanBeAZone(t *testing.T) {
	s, err := Parse([]byte(zoned+"all edges in west}"), Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	if got := s.Faults[0].Target.Known(s.Fleet); !slices.Equal(got, []string{"edge-2", "edge-4"}) {
		t.Errorf("west holds %v", got)
	}
	if err := s.FitsMachines(); err != nil {
		t.Error(err)
	}
	if _, err := Parse([]byte(zoned+"all edges in north}"), Overrides{}); err == nil {
		t.Error("a zone that does not exist was accepted")
	}
}

func TestMachinesNeedTargetsThatAreKnownBeforehand(t *testing.T) {
	s, err := Parse([]byte(zoned+"the busiest edge}"), Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	if err := s.FitsMachines(); err == nil || !strings.Contains(err.Error(), "name the nodes") {
		t.Errorf("got %v", err)
	}
}

func TestAPairOfZonesHasItsOwnLink(t *testing.T) {
	const fleet = "duration: 30s\nviewers: 10\nfleet: {edges: 4, zones: [a, b, c], zone_link: {delay: 9ms}, zone_pairs: "
	s, err := Parse([]byte(fleet+"{b-a: {delay: 20ms}}}"), Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	for edge, want := range map[string]string{"edge-2": "20ms", "edge-3": "9ms", "edge-4": "0s"} {
		if got := s.Fleet.LinkBetween(edge, "origin-1").Delay.String(); got != want {
			t.Errorf("%s is %s from origin-1, want %s", edge, got, want)
		}
	}
	if _, err := Parse([]byte(fleet+"{a-d: {delay: 20ms}}}"), Overrides{}); err == nil {
		t.Error("a zone that the fleet lacks was taken")
	}
}

// listed writes a list of machines: one for origins and relays, and then one for each of the entries.
func listed(t *testing.T, entries ...string) Overrides {
	t.Helper()
	text := "- {host: core, origins: 2, relays: 2}\n"
	for i, entry := range entries {
		text += fmt.Sprintf("- {host: m%d, %s}\n", i, entry)
	}
	path := filepath.Join(t.TempDir(), "machines.yaml")
	if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
		t.Fatal(err)
	}
	return Overrides{Machines: path, Viewers: new(20_000)}
}

func TestShardsFollowTheMachinesSpeeds(t *testing.T) {
	s := load(t, "scale/event", listed(t, "edges: 3, speed: 10", "edges: 1, speed: 20", "audience: true, speed: 10", "edges: 1, audience: false"))
	if f := s.Fleet; f.Edges != 5 || f.Zone("edge-3") != "m0" || f.Zone("edge-4") != "m1" || f.Zone("relay-1") != "" || !s.Machines[0].Senders {
		t.Errorf("the fleet is %+v on %+v", f, s.Machines)
	}
	seen := map[int]bool{}
	for i, want := range []int{0, 5000, 10_000, 5000, 0} {
		visits, witnesses := s.VisitsOn(&s.Machines[i]), 0
		for _, v := range visits {
			seen[v.ID] = true
			if v.Group.Witness {
				witnesses++
			}
		}
		if len(visits) < want-20 || len(visits) > want+20 || witnesses < want/10-5 || witnesses > want/10+5 {
			t.Errorf("%s has %d viewers, %d of them witnesses; want %d, and a tenth", s.Machines[i].Host, len(visits), witnesses, want)
		}
	}
	if len(seen) != s.Viewers {
		t.Errorf("%d viewers were dealt out", len(seen))
	}
}

func TestAConfinedAudienceAlwaysKeepsAnEdge(t *testing.T) {
	overrides := listed(t, slices.Concat(slices.Repeat([]string{"edges: 3"}, 13), slices.Repeat([]string{"edges: 1"}, 50))...)
	for seed := range uint64(20) {
		overrides.Seed = &seed
		s := load(t, "scale/event", overrides)
		failing := s.failingEdges()
		for m, edges := range failing {
			if m.Edges != 3 || len(edges) != 1 {
				t.Errorf("seed %d: %v fail on %+v", seed, edges, m)
			}
		}
		if len(failing) != 13 {
			t.Errorf("seed %d: edges fail on %d machines", seed, len(failing))
		}
	}
	if _, err := Load("scale/event", listed(t, "edges: 1", "edges: 1")); err == nil || !strings.Contains(err.Error(), "several edges") {
		t.Errorf("with no edge to spare: %v", err)
	}
}

func TestVisitorsOfAFailingEdgeSitOnOtherMachines(t *testing.T) {
	testkit.Slow(t)
	s := load(t, "scale/breadth", listed(t, slices.Repeat([]string{"edges: 1"}, 80)...))
	failing, visitors := s.failingEdges(), map[string]int{}
	for i := range s.Machines {
		m := &s.Machines[i]
		for _, v := range s.VisitsOn(m) {
			visitors[v.Edge]++
			if failing[m] != nil && (v.Edge != "" || v.Group.Witness) {
				t.Fatalf("%s, whose edge fails, has %+v", m.Host, v)
			}
		}
	}
	for _, edges := range failing {
		if got := visitors[edges[0]]; got < 115 || got > 133 {
			t.Errorf("%s has %d visitors, want half of 250", edges[0], got)
		}
	}
	if len(failing) != 13 || len(visitors) != 1+13 {
		t.Errorf("%d edges fail, and the visitors are %v", len(failing), visitors)
	}
}

func TestViewersBesideAnEdgeAskForItAndWitnessesAvoidTheLostZone(t *testing.T) {
	overrides := listed(t, slices.Repeat([]string{"edges: 2, doors: 1"}, 6)...)
	overrides.Viewers = new(6000)
	s := load(t, "scale/zone", overrides)
	for i := range s.Machines {
		m, asked := &s.Machines[i], map[string]int{}
		for _, v := range s.VisitsOn(m) {
			if asked[v.Edge]++; v.Group.Witness && m.Zone == "a" {
				t.Fatalf("%s, whose zone is lost, has a witness", m.Host)
			}
		}
		if own := m.EdgeNames(); m.Edges > 0 && (len(asked) != 2 || asked[own[0]] < 480 || asked[own[1]] < 480) {
			t.Errorf("the viewers of %s, which has %v, ask for %v", m.Host, own, asked)
		}
	}
}

func TestAFleetsOwnNamesAreTargets(t *testing.T) {
	const text = "duration: 30s\nviewers: 10\nfleet: {names: {edges: [fra.1, ams_2], relays: [edge-1]}}\nfaults:\n  - {at: 5s, do: kill, target: "
	for target, want := range map[string]record.Effect{`"fra.1, ams_2"`: record.EdgeDead, "edge-1": record.RelayDead, "origin-1": record.OriginDead} {
		s, err := Parse([]byte(text+target+"}"), Overrides{})
		if err != nil {
			t.Fatal(err)
		}
		if got := s.schedule()[0]; got.Effect != want || s.Fleet.Edges != 2 {
			t.Errorf("%s: %+v in %+v", target, got, s.Fleet)
		}
	}
	if _, err := Parse([]byte(text+"edge-2}"), Overrides{}); err == nil || !strings.Contains(err.Error(), `no node called "edge-2"`) {
		t.Errorf("got %v", err)
	}
}

func TestABadListOfMachinesNamesTheLineAndTheCause(t *testing.T) {
	const first = "- {host: a, origins: 1, edges: 1}\n"
	for text, want := range map[string]string{
		"":                                        "the file is empty",
		"host: a\n":                               "a list is expected",
		"- {host: a, edges: 1}\n":                 "need an origin",
		first + "- {host: a, edges: 1}\n":         "line 2: a is listed twice",
		first + "- {host: b}\n":                   "line 2: b has nothing to run",
		first + "- {host: b, egdes: 1}\n":         `line 2: unknown key "egdes"`,
		first + "- {host: ../b, edges: 1}\n":      "line 2: each machine needs a host",
		first + "- {host: b, edges: -1}\n":        "line 2: a machine has 0 to",
		first + "- {host: b, edges: 1, speed: 9}": "line 1: a needs a speed",
	} {
		if _, err := parseMachines([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}

func TestMachinesCanHaveFrontDoorsApart(t *testing.T) {
	s := load(t, "scale/event", listed(t, "edges: 3, doors: 1", "edges: 1, zone: east", "doors: 2, zone: east"))
	for i, want := range map[int][]string{1: {"door-1"}, 2: {"door-2", "door-3"}} {
		m := &s.Machines[i]
		if near, _ := s.DoorsOf(m); !slices.Equal(near, want) || !slices.Equal(s.Reach()[near[0]], m.EdgeNames()) {
			t.Errorf("the viewers on %s come to %v, which reach %v", m.Host, near, s.Reach()[near[0]])
		}
	}
	text := []byte("duration: 30s\nviewers: 10\nlayout: {confined: true}")
	if _, err := Parse(text, listed(t, "edges: 1, doors: 1", "edges: 1")); err == nil || !strings.Contains(err.Error(), "on m1 are confined") {
		t.Errorf("with confined viewers who have no door, got %v", err)
	}
}

func TestAThirdOfEveryGroupOnEveryMachineNeverAsksAgain(t *testing.T) {
	s := load(t, "scale/event", listed(t, slices.Repeat([]string{"edges: 2, doors: 1"}, 4)...))
	for i := range s.Machines[1:] {
		all, stock := map[string]float64{}, map[string]float64{}
		for _, v := range s.VisitsOn(&s.Machines[1+i]) {
			if all[v.Group.Name]++; v.Stock {
				stock[v.Group.Name]++
			}
		}
		for _, group := range []string{"witnesses", "everything", "thin"} {
			if share := stock[group] / all[group]; !(share > 0.27 && share < 0.4) {
				t.Errorf("on machine %d, %.0f of %.0f %s never ask again", i, stock[group], all[group], group)
			}
		}
	}
}

func TestMeasuredSpeedsAreCappedNearTheMedian(t *testing.T) {
	s := load(t, "scale/event", listed(t, "edges: 2", "edges: 2", "edges: 2", "edges: 2"))
	if err := s.SetSpeeds(map[string]float64{"core": 0, "m0": 18, "m1": 20, "m2": 20, "m3": 40}); err != nil {
		t.Fatal(err)
	}
	for host, want := range map[string]float64{"core": 0, "m0": 18.0 / 80, "m3": 22.0 / 80} {
		if got := s.ShareOf(s.Machine(host)); got != want {
			t.Errorf("%s has a share of %v, want %v", host, got, want)
		}
	}
	if err := s.SetSpeeds(map[string]float64{"m0": 18}); err == nil {
		t.Error("a machine with viewers needs no speed")
	}
}

func TestAFaultFromOutsideStrikesAllNodesOfAMachine(t *testing.T) {
	const text = "duration: 30s\nviewers: 10\nfaults:\n  - {at: 5s, do: power-off, target: "
	list := listed(t, "relays: 1, edges: 2, audience: false", "edges: 1")
	s, err := Parse([]byte(text+"edge-1}"), list)
	if err != nil {
		t.Fatal(err)
	}
	var got []string
	for _, f := range s.schedule() {
		got = append(got, fmt.Sprint(f.Effect, f.Nodes, f.EndsProcess))
	}
	if want := []string{"relay-dead[relay-3] true", "edge-dead[edge-1 edge-2] true"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
	if !s.LosesPower(s.Machine("m0")) || s.LosesPower(s.Machine("m1")) {
		t.Error("m0 alone loses power")
	}
	for target, want := range map[string]string{"edge-3": "cannot strike m1", "origin-2": "cannot strike core", "an edge": "needs the names"} {
		if _, err := Parse([]byte(text+target+"}"), list); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", target, err, want)
		}
	}
}
