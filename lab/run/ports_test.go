package run

import (
	"testing"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/lab/scenario"
)

func TestARunNeedsAPortForEachViewer(t *testing.T) {
	s := testkit.Must(scenario.Load("tournament", scenario.Overrides{}))
	for ports, refused := range map[int]bool{16384: true, 28232: false, 0: false} {
		if err := checkPorts(s, ports); (err != nil) != refused {
			t.Errorf("with %d ports: %v", ports, err)
		}
	}
}
