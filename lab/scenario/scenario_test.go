package scenario

import (
	"cmp"
	"io/fs"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/lab/record"
	"spillway.example/spillway/lab/senders"
	"spillway.example/spillway/scenarios"
)

const small = "duration: 30s\nviewers: 100\nfleet:\n  edges: 3\n"

func builtIn(t testing.TB) []string {
	top, _ := fs.Glob(scenarios.Files, "*.yaml")
	nested, _ := fs.Glob(scenarios.Files, "*/*.yaml")
	if len(top) == 0 || len(nested) == 0 {
		t.Fatal("no scenarios are built in")
	}
	return append(top, nested...)
}

func load(t *testing.T, name string, overrides Overrides) *Scenario {
	t.Helper()
	s, err := Load(name, overrides)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestBuiltInScenariosLoadAtAnyScale(t *testing.T) {
	for _, file := range builtIn(t) {
		for _, viewers := range []int{1, 7, 5000} {
			s := load(t, strings.TrimSuffix(file, ".yaml"), Overrides{Viewers: &viewers})
			staying := slices.DeleteFunc(s.Visits(0, 1), func(v Visit) bool {
				leavesWithWave := slices.ContainsFunc(s.Arrivals, func(w Wave) bool { return w.Leave == v.Leave })
				return (v.Leave < s.Duration && !leavesWithWave) || v.Group.Count > 0
			})
			if len(staying) != viewers {
				t.Errorf("%s ends with %d viewers, want %d", file, len(staying), viewers)
			}
		}
	}
}

func TestTheDefaultsAreTheTidewaterCup(t *testing.T) {
	s := load(t, "tidewater", Overrides{})
	if !reflect.DeepEqual(s.Senders, senders.Tidewater()) {
		t.Errorf("the file's senders are %+v", s.Senders)
	}
	sizes := map[string]int{}
	for _, visit := range s.Visits(0, 1) {
		sizes[visit.Group.Name]++
	}
	for i, want := range tidewaterMix() {
		got := s.Groups[i]
		if got.Name != want.Name || !slices.Equal(got.Watch, want.Watch) || !reflect.DeepEqual(got.Link, want.Link) || sizes[got.Name] != int(want.Share*5000+0.5) {
			t.Errorf("%d viewers of %+v, want %+v", sizes[got.Name], got, want)
		}
	}
	if s.SeatsPerEdge() != 1300 {
		t.Errorf("%d seats", s.SeatsPerEdge())
	}
}

func TestErrorsNameTheLineAndTheCause(t *testing.T) {
	fault := func(text string) string { return small + "faults:\n  - {at: 1s, " + text + "}\n" }
	for text, want := range map[string]string{
		"":                      "the file is empty",
		small + "  egdes: 3\n":  `line 5: unknown key "egdes"`,
		small + "\trelays: 3\n": "line 5 is indented with a tab",
		"duration: 30s\nviewers:\u00a05\n" + small:                  "line 2 has a no-break space",
		"```yaml\n" + small:                                         "line 1 is a Markdown fence",
		"viewers: '5'\n":                                            `line 1: "5" is in quotes`,
		small + "viewers: 5\n":                                      `line 5: mapping key "viewers" already defined`,
		small + "---\n" + small:                                     "second document",
		small + "  seats: many\n":                                   `line 5: "many" is not a number of seats`,
		"duration: 30\n":                                            `line 1: "30" is not a time`,
		"duration: 30s\nviewers: 5,000\n":                           `line 2: "5,000" is not a whole number`,
		"duration: 30s\nviewers: 5.000\n":                           `"5.000" is not a whole number`,
		"duration: 30s\n":                                           "viewers must be",
		small + "thresholds:\n  claen: 9%\n":                        `line 6: no figure is called "claen"`,
		small + "thresholds:\n  clean: 0.9\n":                       "line 6: clean: \"0.9\" is not a percentage",
		small + "  edge_path: {queue: 1s}\n":                        "line 5: edge_path needs a rate",
		small + "  edge_path: {packets: 9}\n":                       "no witnesses behind it",
		small + "arrivals:\n  - {to: 9s, leave: 9s, share: 100%}\n": "line 6: a wave may leave from 4s",
		small + "arrivals:\n  - {share: 90%}\n":                     "line 6: the shares of the arrivals add up to 90%",

		small + "groups:\n  - {name: a, share: 100%, watch: [{stream: gmae}]}\n":                                  `line 6: no sender sends "gmae"`,
		small + "groups:\n  - {name: a, share: 100%, watch: [{stream: game, layer: 3}]}\n":                        "line 6: game has layers 0 to 2",
		small + "groups:\n  - {name: a, share: 100%, watch: [{stream: game}], witness: true, link: {loss: 1%}}\n": "line 6: a witness's link",

		fault("do: kil"):  `line 6: "kil" is not one of the actions`,
		fault("do: kill"): `line 6: kill needs "target"`,
		fault("do: kill, target: edge-1, loss: 2%"):       `line 6: kill does not take "loss"`,
		fault("do: kill, target: the best edge"):          `line 6: "the best edge" is not a target`,
		fault("do: kill, target: edge-4"):                 `line 6: the fleet has no node called "edge-4"`,
		fault("do: kill, target: a relay"):                `line 6: "a relay" does not fit this fleet`,
		fault("do: kill, target: the same"):               "follows no other target",
		fault("do: cut, target: origin-1, from: viewers"): "line 6: for this target, from must be one of [children peers]",
	} {
		if _, err := Parse([]byte(text), Overrides{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}

func TestFilesFromOtherEditorsReadTheSame(t *testing.T) {
	want, _ := Parse([]byte(small), Overrides{})
	utf16 := []byte{0xff, 0xfe}
	for _, c := range []byte(small) {
		utf16 = append(utf16, c, 0)
	}
	for _, text := range []string{"\ufeff" + small, strings.ReplaceAll(small, "\n", "\r\n"), string(utf16), "---\n" + small + "---\n", strings.TrimSpace(small)} {
		if got, err := Parse([]byte(text), Overrides{}); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%q: got %+v, %v", text, got, err)
		}
	}
}

func TestTargets(t *testing.T) {
	fleet := Fleet{Origins: 2, Relays: 3, Edges: 7}
	type hit struct {
		role  Role
		count int
	}
	for text, want := range map[string]hit{
		"edge-1, edge-4": {Edge, 2}, "the active origin": {Origin, 1}, "an edge": {Edge, 1}, "2 relays": {Relay, 2},
		"a third of the edges": {Edge, 3}, "all nodes": {AnyRole, 12}, "the parent of relay-2": {Origin, 1}, "the parents of edge-1": {Relay, 2},
	} {
		target, err := ParseTarget(text)
		if role, count := target.Hits(fleet); err != nil || (hit{role, count}) != want {
			t.Errorf("%q hits %d of %s (%v), want %v", text, count, role, err, want)
		}
	}
}

func TestShardsShareOutOneAudience(t *testing.T) {
	s := load(t, "join-surge", Overrides{})
	var joined []Visit
	for shard := range 7 {
		joined = append(joined, s.Visits(shard, 7)...)
	}
	slices.SortFunc(joined, func(a, b Visit) int { return cmp.Compare(a.ID, b.ID) })
	if !slices.Equal(joined, s.Visits(0, 1)) || len(joined) <= s.Viewers {
		t.Errorf("seven shards hold %d visits, and one holds %d", len(joined), len(s.Visits(0, 1)))
	}

	r := &record.Record{Viewers: make([]record.Viewer, len(joined))}
	if err := s.Complete(r); err != nil || len(r.Faults) != 2 || r.Faults[0].Span != (record.Span{From: 23_000, To: 25_000}) || r.Faults[1].Nodes[0] != "edge-2" {
		t.Errorf("faults %+v, %v", r.Faults, err)
	}
	if r.Viewers = r.Viewers[1:]; s.Complete(r) == nil {
		t.Error("a record that lacks a viewer was taken as complete")
	}
}

func TestAWholeRunsRecordIsNotGivenFaultsOrTimeThatItLacks(t *testing.T) {
	s := load(t, "random", Overrides{})
	whole := func(length time.Duration, faults []record.Fault) *record.Record {
		r := &record.Record{Viewers: make([]record.Viewer, len(s.Visits(0, 1))), Nodes: make([]record.Node, s.Fleet.Size(AnyRole)), Faults: faults}
		r.Viewers[0].To = record.Millis(length.Milliseconds())
		return r
	}
	if err := s.Complete(whole(s.Duration, s.schedule())); err != nil {
		t.Error(err)
	}
	if s.Complete(whole(s.Duration, nil)) == nil || s.Complete(whole(s.Duration/2, s.schedule())) == nil {
		t.Error("another run's record was taken for this one's")
	}
	byHand := whole(s.Duration, nil)
	byHand.Parts = []record.Part{{Name: "nodes-127.0.0.1"}}
	if err := s.Complete(byHand); err != nil && strings.Contains(err.Error(), "another scenario") {
		t.Errorf("parts by hand, which record no faults, were taken for a whole run: %v", err)
	}
}

func TestRandomFaultsLeaveThePromisesAttainable(t *testing.T) {
	testkit.Slow(t)
	for _, name := range []string{"random", "random-pairs"} {
		t.Run(name, func(t *testing.T) { checkDraws(t, name) })
	}
}

func TestRandomFaultsStrikeTheEdgesOfAFullFleet(t *testing.T) {
	struck := 0
	for seed := range uint64(20) {
		s := load(t, "random-full", Overrides{Seed: &seed})
		if s.Fleet.Edges*s.SeatsPerEdge() >= s.Viewers {
			t.Fatal("the fleet has seats for all")
		}
		if slices.ContainsFunc(s.Faults, func(f Fault) bool { return f.Target.Role == Edge }) {
			struck++
		}
	}
	if struck < 18 {
		t.Errorf("%d of 20 seeds strike an edge", struck)
	}
}

func checkDraws(t *testing.T, name string) {
	actions := map[Action]bool{}
	for seed := range uint64(200) {
		s := load(t, name, Overrides{Seed: &seed})
		if len(s.Faults) < 10 || !reflect.DeepEqual(s.Faults, load(t, name, Overrides{Seed: &seed}).Faults) {
			t.Fatalf("seed %d draws %d faults, or not the same twice", seed, len(s.Faults))
		}
		for _, f := range s.Faults {
			actions[f.Do] = true
			hurt := map[Role]int{}
			for _, earlier := range s.Faults {
				if earlier.At <= f.At && f.At < earlier.At+earlier.For+5*time.Second {
					hurt[earlier.Target.Role]++
				}
			}
			if hurt[Origin] >= s.Fleet.Origins || hurt[Relay] >= s.Fleet.Relays || (s.Fleet.Edges-hurt[Edge])*s.SeatsPerEdge() < s.Viewers {
				t.Fatalf("seed %d at %v has hurt %v", seed, f.At, hurt)
			}
		}
	}
	if len(actions) < 11 {
		t.Errorf("only %v were drawn", actions)
	}
}

func FuzzParse(f *testing.F) {
	for _, file := range builtIn(f) {
		text, _ := scenarios.Files.ReadFile(file)
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		viewers := 10
		s, err := Parse(text, Overrides{Viewers: &viewers})
		if err != nil || slices.ContainsFunc(s.Groups, func(g Group) bool { return g.Count > 1000 }) {
			return
		}
		for _, visit := range s.Visits(0, 1) {
			if visit.Arrive < 0 || visit.Leave < visit.Arrive || visit.Leave > s.Duration {
				t.Fatalf("%+v lies outside the run", visit)
			}
		}
		if len(s.schedule()) != len(s.Faults) {
			t.Fatal("a fault was lost")
		}
	})
}
