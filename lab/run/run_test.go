package run

import (
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/lab/check"
	"spillway.example/spillway/lab/record"
	"spillway.example/spillway/lab/report"
	"spillway.example/spillway/lab/scenario"
)

// thinEvent is light enough for two busy cores.
const thinEvent = `
viewers: 12
senders:
  - {stream: game, frame_rate: 15, layers: [{rate: 60kbit}, {rate: 150kbit}], audio: 24kbit, keyframes: {every: 1s}}
groups:
  - {name: witnesses, share: 50%, witness: true, watch: [{stream: game, layer: 1}], link: {delay: 20ms}}
  - {name: lossy, share: 50%, watch: [{stream: game, layer: 1}], link: {delay: 20ms, loss: 0.2%}}
arrivals:
  - {from: 0s, to: 1s, share: 100%}
`

func prepare(t *testing.T, rest string) (*scenario.Scenario, Local) {
	t.Helper()
	s, err := scenario.Parse([]byte(thinEvent+rest), scenario.Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	binary, err := FindServer(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	return s, Local{Binary: binary, Logs: t.TempDir(), Progress: t.Output()}
}

// judge fails the test on a broken promise or a missed threshold. It does not mind a void run,
// because other tests share the machine: a lagging lab makes the promises harder to keep, not easier.
func judge(t *testing.T, s *scenario.Scenario, r *record.Record) *report.Report {
	t.Helper()
	if err := s.Complete(r); err != nil {
		t.Fatal(err)
	}
	result := report.New(s, r)
	if result.Broken() {
		result.Print(t.Output())
		t.Fail()
	}
	return result
}

func TestPromisesHoldWhileEveryTierFails(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	s, local := prepare(t, `
duration: 16s
fleet: {origins: 2, relays: 2, edges: 2, seats: 100%}
faults:
  - {at: 2s, do: degrade, target: all edges, from: parents, for: 1s, link: {drop: [1], drop_over: 300, only: down}}
  - {at: 3s, do: ask-keyframes, every: 250ms, for: 10s}
  - {at: 3s, do: kill, target: the busiest edge}
  - {at: 7s, do: kill, target: the busiest relay}
  - {at: 10s, do: kill, target: the active origin}
thresholds: {clean: none, no_picture: 0, link_drops: 1, viewer_requests: 100}
`)
	r, err := Whole(t.Context(), s, local)
	if err != nil {
		t.Fatal(err)
	}
	result := judge(t, s, r)

	var effects []record.Effect
	for _, f := range result.Faults {
		effects = append(effects, f.Effect)
		if f.Effect == record.EdgeDead && f.Moves < s.Viewers/2 {
			t.Errorf("the busiest edge's death moved only %d viewers", f.Moves)
		}
	}
	slices.Sort(effects)
	if want := []record.Effect{record.EdgeDead, record.LinkLoss, record.OriginDead, record.RelayDead, record.ViewerLoss}; !slices.Equal(effects, want) {
		t.Errorf("the faults were %v, want %v", effects, want)
	}
	if !slices.ContainsFunc(r.Nodes, func(n record.Node) bool { return n.RepairsSoFar.Peak() > 0 }) {
		t.Error("no node's repairs were seen while it ran")
	}
}

func TestPartsRunApartAndMerge(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	s, local := prepare(t, `
duration: 9s
fleet: {origins: 1, edges: 2, seats: 100%}
faults:
  - {at: 3s, do: kill, target: an edge}
thresholds: {clean: none, no_picture: 0}
`)
	fleet, err := startFleet(t.Context(), s, local)
	if err != nil {
		t.Fatal(err)
	}
	defer fleet.close()
	start := time.Now().Add(lead)
	defer time.AfterFunc(time.Until(start.Add(s.Faults[0].At)), fleet.Node("edge-1").Kill).Stop()

	var parts [3]*record.Record
	var all errgroup.Group
	all.Go(func() (err error) {
		server := Server{URL: fleet.door("origin-1") + "/whip/cup/{stream}", Token: fleet.PublishToken}
		parts[2], err = Senders(t.Context(), s, server, start, io.Discard)
		return err
	})
	for shard, server := range []Server{
		{Doors: fleet.doors(scenario.Edge), Broadcast: "cup", Token: fleet.ViewToken},
		{URL: fleet.door("edge-2") + "/whep/cup/{stream}?edge=edge-1", Token: fleet.ViewToken},
	} {
		all.Go(func() (err error) {
			parts[shard], err = Audience(t.Context(), s, server, start, Shard{Index: shard, Count: 2}, io.Discard)
			return err
		})
	}
	if err := all.Wait(); err != nil {
		t.Fatal(err)
	}

	merged := parts[2]
	merged.Merge(parts[0])
	if err := s.Complete(merged); err == nil || !strings.Contains(err.Error(), "a shard is missing") {
		t.Errorf("with one shard of two: %v", err)
	}
	merged.Merge(parts[1])
	if failovers := judge(t, s, merged).Promises[check.Resume-1].Checked; failovers < int64(s.Viewers/2) {
		t.Errorf("only %d failovers were judged", failovers)
	}
}
