package main

import (
	"encoding/json"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"spillway.example/spillway/internal/base/testkit"
)

// smallUp starts the smallest fleet, with the folder for its state file, its temporary files and its log.
func smallUp(t *testing.T, folder string, environment []string, flags ...string) *exec.Cmd {
	t.Helper()
	path := filepath.Join(folder, "state.json")
	cmd := exec.CommandContext(t.Context(), os.Args[0], append([]string{"up", "--origins", "1", "--relays", "0", "--edges", "1", "--state", path}, flags...)...)
	log := testkit.Must(os.Create(filepath.Join(folder, "log")))
	defer log.Close()
	cmd.Env, cmd.Stderr = append([]string{"TMPDIR=" + folder}, environment...), log
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = testkit.Wait(cmd, patience) })
	testkit.Eventually(t, patience, "the state file appears", func() bool { return contentOf(path) != "" })
	return cmd
}

func TestUpLeavesNoFileBehind(t *testing.T) {
	t.Parallel()
	// Under nohup a child would inherit an ignored SIGHUP, but one that this process handles is reset in the child.
	_, stop := signal.NotifyContext(t.Context(), syscall.SIGHUP)
	defer stop()
	for _, ending := range []syscall.Signal{syscall.SIGTERM, syscall.SIGHUP} {
		folder := t.TempDir()
		cmd := smallUp(t, folder, nil)
		_ = cmd.Process.Signal(ending)
		if err := testkit.Wait(cmd, patience); err != nil {
			t.Errorf("%v: %v", ending, err)
		}
		if left := testkit.Must(filepath.Glob(filepath.Join(folder, "*.*"))); len(left) > 0 {
			t.Errorf("%v leaves %s", ending, left)
		}
	}
}

func TestUpReplacesNoFileButAStateFile(t *testing.T) {
	t.Parallel()
	key := filepath.Join(t.TempDir(), "cluster.key")
	if err := os.WriteFile(key, []byte("the secret of our own cluster"), 0o600); err != nil {
		t.Fatal(err)
	}
	if output, err := run(t, nil, "up", "--origins", "0", "--state", key); err == nil || !strings.Contains(output, "is not one") || contentOf(key) == "" {
		t.Errorf("%v, %s; the key is now %q", err, output, contentOf(key))
	}
}

func TestUpsNodesLogAsItWasTold(t *testing.T) {
	t.Parallel()
	folder := t.TempDir()
	smallUp(t, folder, nil, "--log-format", "json", "--log-level", "info")
	testkit.Eventually(t, patience, "both nodes have logged their start", func() bool { return strings.Count(contentOf(folder, "log"), `"msg":"started"`) == 2 })
	for line := range strings.Lines(contentOf(folder, "log")) {
		if !json.Valid([]byte(line)) {
			t.Errorf("not JSON: %s", line)
		}
	}
}
