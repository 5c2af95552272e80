package run

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/secret"
	"spillway.example/spillway/lab/record"
	"spillway.example/spillway/lab/report"
	"spillway.example/spillway/lab/scenario"
)

func write(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// Each machine is an address on loopback.
func TestOneCommandOnEachMachineMakesARun(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	_, local := prepare(t, "duration: 9s")
	local.SecretFile = write(t, secret.Generate())
	list := fmt.Sprintf("- {host: 127.%[1]d.0.1, origins: 1}\n- {host: 127.%[1]d.0.2, edges: 2}\n- {host: 127.%[1]d.0.3, edges: 1}\n", 1+rand.N(250))
	// The witnesses ask for the edge that the seed will draw. Those on the other machine are confined, and do not get it.
	s, err := scenario.Parse([]byte(strings.Replace(thinEvent, "witness: true", "witness: true, edge: north", 1)+`
duration: 9s
fleet: {seats: 100%, names: {edges: [north, south, east]}}
layout: {confined: true}
faults:
  - {at: 3s, do: kill, target: up to 2 edges}
thresholds: {clean: none, no_picture: 0}
`), scenario.Overrides{Machines: write(t, list)})
	if err != nil {
		t.Fatal(err)
	}
	start, parts := time.Now().Add(2*lead), make([]*record.Record, len(s.Machines))
	var all errgroup.Group
	for i, m := range s.Machines {
		all.Go(func() (err error) {
			parts[i], err = OnMachine(t.Context(), s, Machine{Host: m.Host, Port: 10_900, Room: 1}, local, start)
			return err
		})
	}
	if err := all.Wait(); err != nil {
		t.Fatal(err)
	}

	merged := parts[0]
	merged.Merge(parts[1])
	if result := judge(t, s, merged); !slices.Contains(result.Void, "no record came from "+s.Machines[2].Host) {
		t.Errorf("without a machine the run is %s: %v", result.Outcome, result.Void)
	}
	merged.Merge(parts[2])
	result := judge(t, s, merged)
	if want := "origins 1, relays 0, edges 3 on 3 machines, 0 sessions from one machine to another"; !strings.HasPrefix(result.Setup[0], want) {
		t.Errorf("the fleet was %q, want %q", result.Setup[0], want)
	}
	if death := result.Faults[0]; death.Moves == 0 { // P5 counts no failover whose gap is under 300 ms
		t.Errorf("nobody moved: %+v", death)
	}
	if slices.ContainsFunc(result.Machines, func(m report.MachineResult) bool { return m.Busy == 0 || m.MemoryMB == 0 }) {
		t.Errorf("the machines' loads are %+v", result.Machines)
	}
}

// It asks nothing of the pictures, so a busy machine cannot fail it.
func TestMachinesAgreeOnTheStartAndTheFirstCollectsAll(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	_, local := prepare(t, "duration: 9s")
	local.SecretFile = write(t, secret.Generate())
	list := fmt.Sprintf("- {host: 127.%[1]d.1.1, origins: 1}\n- {host: 127.%[1]d.1.2, edges: 1, doors: 1}\n", 1+rand.N(250))
	dirs, records := []string{t.TempDir(), t.TempDir()}, make([]*record.Record, 2)
	var all errgroup.Group
	for i, dir := range dirs {
		s, local := testkit.Must(scenario.Parse([]byte(thinEvent+"duration: 9s"), scenario.Overrides{Machines: write(t, list)})), local
		local.Logs = filepath.Join(dir, "logs")
		all.Go(func() (err error) {
			self := Machine{Host: s.Machines[i].Host, Port: 10_940, Room: 1, Nice: 1}
			records[i], err = Together(t.Context(), s, self, Meeting{MeetingPort: 10_930, Patience: time.Minute}, local, dir)
			return err
		})
	}
	if err := all.Wait(); err != nil {
		t.Fatal(err)
	}
	if whole := records[0]; len(whole.Machines) != 2 || len(whole.Nodes) != 3 || len(whole.Viewers) == 0 || records[1] != nil {
		t.Errorf("the first has %d machines, %d nodes and %d viewers", len(whole.Machines), len(whole.Nodes), len(whole.Viewers))
	}
	if m := records[0].Machines[0]; len(m.Stolen) != len(m.Busy) {
		t.Errorf("stolen time was recorded in %d of %d seconds", len(m.Stolen), len(m.Busy))
	}
	if _, err := os.Stat(filepath.Join(dirs[0], "logs", "door-1.log")); err != nil {
		t.Error(err)
	}
}

func TestALogKeepsItsBeginningAndItsEnd(t *testing.T) {
	path := write(t, "")
	file, err := os.Create(path)
	if err != nil {
		t.Fatal(err)
	}
	log := &boundedLog{file: file, half: 5}
	for i := range 1000 {
		fmt.Fprintf(log, "%03d ", i)
	}
	log.Close()
	if got, _ := os.ReadFile(path); string(got) != "000 0\n[3990 bytes left out]\n 999 " {
		t.Errorf("got %q", got)
	}
}
