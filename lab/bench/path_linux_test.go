package bench

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/ops/launch"
	"spillway.example/spillway/lab/bench/card"
	"spillway.example/spillway/lab/run"
)

// The test's own program stands in for the lab's.
func TestMain(m *testing.M) {
	if !slices.Contains(os.Args, CardCommand) {
		m.Run()
	} else if err := PlayOnCard(context.Background(), os.Stdin, os.Stdout); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func TestTheFloorsTrainsAllArrive(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	b := &bench{Options: Options{Scale: 0.01}}
	if trial := b.try(t.Context(), cost.on(floorServer), 0); trial.Figures["viewer_cost"] == 0 || len(trial.Void) > 0 {
		t.Errorf("%v: %v", trial, trial.Figures)
	}
}

func TestFramesAreVerifiedThroughTheCard(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	if err := card.Isolated(t.Context(), "ip", "tuntap", "add", "mode", "tap").Run(); err != nil {
		t.Skipf("this user cannot make a tap device in a namespace: %v", err)
	}
	binary, err := run.FindServer(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	withRings := filepath.Join(t.TempDir(), "spillway")
	if output, err := exec.CommandContext(t.Context(), "go", "build", "-tags", "standin", "-o", withRings, launch.Program).CombinedOutput(); err != nil {
		t.Fatalf("%v %s", err, output)
	}
	for r, server := range map[runSpec]string{stream.overCard(): binary, stream.overCard().withoutOffload().on(baseline): binary, stream.overRing(): withRings} {
		t.Run(r.path(), func(t *testing.T) {
			t.Parallel()
			b := &bench{Options{Scale: 0.002, Duration: 4 * time.Second, Report: t.TempDir(), Baseline: binary}, Programs{Server: server, Lab: os.Args[0]}}
			if trial := b.try(t.Context(), r, 0); trial.Figures["viewers"] != 5 || trial.Figures["no_picture"] > 0 || trial.Figures["verified_gbit"] == 0 {
				t.Errorf("%v: %v", trial, trial.Figures)
			}
		})
	}
}
