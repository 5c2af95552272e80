package main

import (
	"os"
	"strings"
	"testing"

	"spillway.example/spillway/internal/base/testkit"
)

func TestNodesEndEvenIfUpIsKilled(t *testing.T) {
	t.Parallel()
	cmd, s := up(t, "--origins", "1", "--relays", "0", "--edges", "1")
	if err := cmd.Process.Kill(); err != nil {
		t.Fatal(err)
	}
	for _, node := range s.Nodes {
		testkit.Eventually(t, patience, node.Name+" is gone", func() bool { return statusOf(node.Admin+"/healthz") == 0 })
	}
}

func TestAKilledUpLeavesNoCopyOfAGivenSecret(t *testing.T) {
	t.Parallel()
	const secret = "the secret of our own cluster"
	folder := t.TempDir()
	cmd := smallUp(t, folder, []string{"SPILLWAY_SECRET=" + secret})
	_ = cmd.Process.Kill()
	_ = testkit.Wait(cmd, patience)
	for _, file := range testkit.Must(os.ReadDir(folder)) {
		if strings.Contains(contentOf(folder, file.Name()), secret) {
			t.Errorf("%s holds it", file.Name())
		}
	}
}
