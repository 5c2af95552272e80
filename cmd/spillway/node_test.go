package main

import (
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
)

func TestALogThatNobodyReadsStopsNothing(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	revoked := filepath.Join(t.TempDir(), "revoked")
	list := testkit.Must(os.Create(revoked))
	defer list.Close()
	_, s := up(t, "--origins", "1", "--relays", "0", "--edges", "1", "--revoked-file", revoked)
	origin := s.Nodes[0]
	_ = syscall.Kill(origin.PID, syscall.SIGKILL)
	testkit.Eventually(t, patience, "the origin is dead", func() bool { return !alive(origin.PID) })

	reader, full, _ := os.Pipe()
	defer reader.Close()
	defer full.Close()
	_ = full.SetWriteDeadline(time.Now().Add(200 * time.Millisecond))
	_, _ = full.Write(make([]byte, 4<<20))
	node := exec.CommandContext(t.Context(), origin.Argv[0], append(origin.Argv[1:], "--log-level", "info")...)
	node.Env, node.Stderr = []string{}, full
	if err := node.Start(); err != nil {
		t.Fatal(err)
	}
	ended := make(chan error, 1)
	go func() { ended <- node.Wait() }()

	ann := strings.TrimSpace(mustRun(t, ".", "token", "--action", "publish", "--broadcast", "cup", "--holder", "ann", "--secret-file", s.SecretFile))
	background(t, os.Args[0], "publish", origin.HTTP+"/whip/cup/game", "--token", ann, "--layers", "200kbit", "--wait")
	mustRun(t, "First picture", "watch", s.Nodes[1].HTTP+"/whep/cup/game", "--token", s.ViewToken, "--wait", "--duration", "8s")
	testkit.Must(list.WriteString("ann\n"))
	testkit.Eventually(t, patience, "she is off the air", func() bool { return !strings.Contains(mustRun(t, "NODE", "status", "--admin", origin.Admin), " ann ") })
	_ = node.Process.Signal(syscall.SIGTERM)
	select {
	case err := <-ended:
		if err != nil {
			t.Errorf("it ended with %v", err)
		}
	case <-time.After(patience):
		t.Error("SIGTERM does not end it")
	}
}

// A file that is never written holds the start up, as a seed's name does that is slow to resolve.
func TestASignalEndsANodeThatIsStillStarting(t *testing.T) {
	t.Parallel()
	folder := t.TempDir()
	pipe, key := filepath.Join(folder, "revoked"), filepath.Join(folder, "key")
	testkit.Must(0, syscall.Mkfifo(pipe, 0o600))
	testkit.Must(0, os.WriteFile(key, []byte("correct horse battery staple\n"), 0o600))
	node := background(t, os.Args[0], "node", "--secret-file", key, "--revoked-file", pipe)
	writer := testkit.Must(os.OpenFile(pipe, os.O_WRONLY, 0))
	defer writer.Close()
	testkit.Must(0, node.Process.Signal(syscall.SIGTERM))
	defer time.AfterFunc(patience, func() { _ = node.Process.Kill() }).Stop()
	if err := testkit.Wait(node, patience); err != nil {
		t.Errorf("it ended with %v", err)
	}
}

// Closing without a drain would end sessions that other edges could take.
func TestANodeDrainsAtAHangUpAndOutlivesALogRotation(t *testing.T) {
	t.Parallel()
	_, stop := signal.NotifyContext(t.Context(), syscall.SIGHUP) // so that the node does not inherit an ignored one
	defer stop()
	_, s := up(t, "--origins", "1", "--relays", "0", "--edges", "1")
	origin, folder := s.Nodes[0], t.TempDir()
	_ = syscall.Kill(origin.PID, syscall.SIGKILL)
	testkit.Eventually(t, patience, "the origin is dead", func() bool { return !alive(origin.PID) })
	log := testkit.Must(os.Create(filepath.Join(folder, "log")))
	defer log.Close()
	node := exec.CommandContext(t.Context(), origin.Argv[0], append(origin.Argv[1:], "--log-level", "info")...)
	node.Env, node.Stderr = []string{}, log
	testkit.Must(0, node.Start())
	testkit.Eventually(t, patience, "the origin is ready", func() bool { return ready(origin.Admin) })

	_ = node.Process.Signal(syscall.SIGUSR1)
	background(t, os.Args[0], "publish", origin.HTTP+"/whip/cup/game", "--token", s.PublishToken, "--layers", "200kbit", "--wait")
	testkit.Eventually(t, patience, "it has a stream after SIGUSR1", func() bool { return strings.Contains(mustRun(t, "NODE", "status", "--admin", origin.Admin), "game") })
	_ = node.Process.Signal(syscall.SIGHUP)
	if err := testkit.Wait(node, 2*patience); err != nil || !strings.Contains(contentOf(folder, "log"), "draining") {
		t.Errorf("at SIGHUP it ended with %v, and logged:\n%s", err, contentOf(folder, "log"))
	}
}
