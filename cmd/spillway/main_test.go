package main

import (
	"context"
	"encoding/json"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
)

// TestMain makes the test binary the program whenever its first argument is a command.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		main()
		return
	}
	os.Exit(m.Run())
}

// state is the state file as a script would read it.
type state struct {
	PublishToken string `json:"publish_token"`
	ViewToken    string `json:"view_token"`
	SecretFile   string `json:"secret_file"`
	Nodes        []struct {
		Name, Role, HTTP, Admin string
		PID                     int
		Argv                    []string
	}
}

// run returns the output of a command that has the given environment and no other.
func run(t *testing.T, environment []string, arguments ...string) (string, error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	cmd := exec.CommandContext(ctx, os.Args[0], arguments...)
	cmd.Env = append([]string{}, environment...)
	output, err := cmd.CombinedOutput()
	return string(output), err
}

func mustRun(t *testing.T, want string, arguments ...string) string {
	t.Helper()
	output, err := run(t, nil, arguments...)
	if err != nil || !strings.Contains(output, want) {
		t.Fatalf("%s: %v, and %q is wanted in:\n%s", arguments[0], err, want, output)
	}
	return output
}

// background starts a process with an empty environment, and stops it at the end of the test.
func background(t *testing.T, argv ...string) *exec.Cmd {
	t.Helper()
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Env = []string{}
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = cmd.Process.Signal(syscall.SIGTERM)
		_ = testkit.Wait(cmd, patience)
	})
	return cmd
}

// patience is how long a condition may take on a busy machine.
const patience = 30 * time.Second

func up(t *testing.T, flags ...string) (*exec.Cmd, state) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "state.json")
	cmd := background(t, append([]string{os.Args[0], "up", "--state", path}, flags...)...)
	var text []byte
	testkit.Eventually(t, patience, "the state file appears", func() bool { text, _ = os.ReadFile(path); return text != nil })
	var s state
	if err := json.Unmarshal(text, &s); err != nil {
		t.Fatalf("the state file is not whole: %v", err)
	}
	t.Cleanup(func() { os.Remove(s.SecretFile) })
	return cmd, s
}

// statusOf returns 0 if nothing answers.
func statusOf(url string) int {
	response, err := http.Get(url)
	if err != nil {
		return 0
	}
	response.Body.Close()
	return response.StatusCode
}

func ready(admin string) bool { return statusOf(admin+"/readyz") == http.StatusOK }

func alive(pid int) bool { return syscall.Kill(pid, 0) == nil }

func TestUpServesAndSIGTERMEndsItAll(t *testing.T) {
	t.Parallel()
	cmd, s := up(t, "--origins", "1", "--relays", "1", "--edges", "2", "--seats", "7")
	secret, _ := os.ReadFile(s.SecretFile)
	if info, err := os.Stat(s.SecretFile); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("the secret file: %v, %v", info, err)
	}
	for i, name := range []string{"origin-1", "relay-1", "edge-1", "edge-2"} {
		node := s.Nodes[i]
		if node.Name != name || !strings.HasPrefix(name, node.Role+"-") || !alive(node.PID) || !ready(node.Admin) {
			t.Errorf("%s is not up: %+v", name, node)
		}
		if strings.Contains(strings.Join(node.Argv, " "), strings.TrimSpace(string(secret))) {
			t.Errorf("the secret is in the arguments of %s", name)
		}
	}
	door, admin := s.Nodes[0].HTTP, s.Nodes[0].Admin
	background(t, os.Args[0], "publish", door+"/whip/cup/game", "--token", s.PublishToken, "--layers", "200kbit")
	signed := strings.TrimSpace(mustRun(t, ".", "token", "--broadcast", "cup", "--secret-file", s.SecretFile))
	for _, token := range []string{s.ViewToken, signed} {
		mustRun(t, "First picture", "watch", door+"/whep/cup/game", "--token", token, "--wait", "--duration", "3s")
	}
	caster := strings.TrimSpace(mustRun(t, ".", "token", "--action", "publish", "--broadcast", "cup", "--stream", "cam1", "--secret-file", s.SecretFile))
	if output, err := run(t, nil, "publish", door+"/whip/cup/game", "--token", caster); err == nil || !strings.Contains(output, "403") {
		t.Errorf("a token for cam1 published game: %v, %s", err, output)
	}
	mustRun(t, "of 14 seats", "status", "--admin", admin)
	mustRun(t, "edge-2 is empty", "drain", "edge-2", "--admin", admin)
	mustRun(t, "edge-1 is empty", "drain", "--admin", s.Nodes[2].Admin)
	mustRun(t, `"stream": "game"`, "status", "--json", "--admin", admin)

	_ = syscall.Kill(s.Nodes[1].PID, syscall.SIGSTOP)
	_ = cmd.Process.Signal(syscall.SIGTERM)
	if err := testkit.Wait(cmd, patience); err != nil {
		t.Errorf("up ended with %v", err)
	}
	for _, node := range s.Nodes {
		if alive(node.PID) {
			t.Errorf("%s outlived up", node.Name)
		}
	}
	if _, err := os.Stat(s.SecretFile); err == nil {
		t.Error("the secret file is left behind")
	}
}

func TestArgvRestartsANodeThatUpLeavesDead(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	_, s := up(t, "--origins", "1", "--relays", "0", "--edges", "1")
	for _, node := range s.Nodes {
		_ = syscall.Kill(node.PID, syscall.SIGKILL)
		testkit.Eventually(t, patience, node.Name+" is dead", func() bool { return !alive(node.PID) })
	}
	var restarted []*exec.Cmd
	for _, node := range s.Nodes {
		restarted = append(restarted, background(t, node.Argv...))
	}
	background(t, os.Args[0], "publish", s.Nodes[1].HTTP+"/whip/cup/game", "--token", s.PublishToken, "--layers", "200kbit", "--wait")
	testkit.Eventually(t, patience, "the edge is ready", func() bool { return ready(s.Nodes[1].Admin) })
	mustRun(t, "First picture", "watch", s.Nodes[0].HTTP+"/whep/cup/game", "--token", s.ViewToken, "--wait", "--duration", "5s")
	for _, cmd := range restarted {
		_ = cmd.Process.Signal(syscall.SIGTERM)
		if err := testkit.Wait(cmd, patience); err != nil {
			t.Errorf("a drained node ended with %v", err)
		}
	}
}

func TestAHolderIsShownAndRevoked(t *testing.T) {
	t.Parallel()
	revoked := filepath.Join(t.TempDir(), "revoked")
	revoke := func(names string) {
		if err := os.WriteFile(revoked, []byte(names), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	revoke("")
	_, s := up(t, "--origins", "1", "--relays", "0", "--edges", "1", "--revoked-file", revoked)
	ann := strings.TrimSpace(mustRun(t, ".", "token", "--action", "publish", "--broadcast", "cup", "--holder", "ann", "--secret-file", s.SecretFile))
	ended := make(chan string, 1)
	go func() {
		output, _ := run(t, nil, "publish", s.Nodes[0].HTTP+"/whip/cup/cam1", "--token", ann, "--layers", "200kbit")
		ended <- output
	}()
	testkit.Eventually(t, patience, "status names her", func() bool {
		return strings.Contains(mustRun(t, "NODE", "status", "--admin", s.Nodes[1].Admin), " ann ")
	})
	revoke("ann\n")
	if output := <-ended; !strings.Contains(output, "revoked") {
		t.Errorf("her publisher ended with %s", output)
	}
}

func TestMistakesAreNamed(t *testing.T) {
	t.Parallel()
	const good = "SPILLWAY_SECRET=the secret of our own cluster"
	for want, c := range map[string]struct{ environment, command string }{
		"a cluster secret is needed": {"", "node"},
		"at least 16 characters":     {"SPILLWAY_SECRET=hunter2", "node"},
		"unknown flag --secret":      {"", "node --secret hunter2"},
		`"hub"`:                      {good, "node --role hub"},
		`--announce: "nowhere"`:      {good + ",SPILLWAY_ANNOUNCE=nowhere", "node"},
		"--broadcast":                {good, "token"},
		"is no stream name":          {good, "token --broadcast cup --stream a/b"},
		"is no holder's name":        {good, "token --broadcast cup --holder ann,bob"},
		"--revoked-file":             {good, "node --revoked-file /nowhere"},
		"not a plain file":           {"", "up --state ."},
		"from a minute":              {"", "revoke bob --for 30s --revoked-file /nowhere"},
		"at least one origin":        {"", "up --origins 0"},
		"seats cannot be negative":   {"", "up --seats=-1"},
	} {
		output, err := run(t, strings.Split(c.environment, ","), strings.Fields(c.command)...)
		if err == nil || !strings.Contains(output, want) || strings.Contains(output, "hunter2") {
			t.Errorf("%s: %v, and %q is wanted in:\n%s", c.command, err, want, output)
		}
	}
}
