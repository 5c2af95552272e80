//go:build e2e

package upgrade

import (
	"flag"
	"os"
	"path/filepath"
	"testing"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/lab/record"
	"spillway.example/spillway/lab/report"
	"spillway.example/spillway/lab/run"
	"spillway.example/spillway/lab/scenario"
)

// Make each release's commit the default here, as soon as work on the next begins.
var previous = flag.String("previous", "46529776", "the commit of the previous release")

// longestGap holds also while an origin is replaced, because the scenario's senders are taken over at once.
const longestGap = record.Second

func TestUpgradeToTheNextReleaseAndRollBack(t *testing.T) {
	t.Parallel()
	rehearse(t, is, next)
}

func TestUpgradeFromThePreviousReleaseAndRollBack(t *testing.T) {
	t.Parallel()
	rehearse(t, was, is)
}

// rehearse plays the lab's scenario, which also waits for the new protocol to be turned on, and off again.
func rehearse(t *testing.T, from, to string) {
	s := testkit.Must(scenario.Parse(testkit.Must(os.ReadFile(filepath.Join(checkout, "scenarios/faults/upgrade.yaml"))), scenario.Overrides{}))
	played, err := run.Whole(t.Context(), s, run.Local{Binary: from, UpgradeTo: to, Logs: t.ArtifactDir(), Progress: t.Output()})
	if err != nil {
		t.Fatal(err)
	}
	result := report.New(s, played)
	for _, promise := range result.Promises {
		if promise.Broken > 0 {
			t.Errorf("%v is broken", promise.ID)
		}
	}
	for _, figure := range result.Figures {
		if figure.Missed {
			t.Errorf("the threshold %s is missed", figure.Name)
		}
	}
	if len(played.Viewers) < s.Viewers {
		t.Errorf("the record has only %d viewers", len(played.Viewers))
	}
	longest := map[string]record.Millis{}
	for _, viewer := range played.Viewers {
		for _, line := range viewer.Lines {
			for _, gap := range line.Gaps {
				if longest[line.Stream] = max(longest[line.Stream], gap.Length()); gap.Length() > longestGap {
					t.Errorf("viewer %d (%s) had no video of %s from %v to %v", viewer.ID, viewer.Group, line.Stream, gap.From, gap.To)
				}
			}
		}
	}
	t.Log("longest gaps:", longest)
	result.Print(t.Output())
}
