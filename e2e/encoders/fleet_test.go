//go:build e2e

package encoders

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/ops/launch"
	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/lab/link"
)

const (
	broadcast = "encoders"
	// patience is for starting programs on a busy machine. No promise is timed by it.
	patience = time.Minute
)

// fleet is the state file of the one cluster that all tests share, each with a stream of its own.
var fleet launch.Fleet

// spillway is the path of the program.
var spillway string

func TestMain(m *testing.M) {
	if err := withFleet(m); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func withFleet(m *testing.M) error {
	dir, err := os.MkdirTemp("", "spillway-encoders")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	if spillway, err = launch.Build(context.Background(), dir); err != nil {
		return err
	}

	state := filepath.Join(dir, "state.json")
	up, err := start(exec.Command(spillway, "up", "--origins", "1", "--relays", "1", "--edges", "1", "--state", state))
	if err != nil {
		return err
	}
	ready := eventually(patience, func() bool {
		content, err := os.ReadFile(state)
		return err == nil && json.Unmarshal(content, &fleet) == nil
	})
	passed := ready && m.Run() == 0
	if log := up.stop(); !passed {
		return errors.New("the fleet's log:\n" + log)
	}
	return nil
}

func eventually(limit time.Duration, done func() bool) bool {
	for deadline := time.Now().Add(limit); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if done() {
			return true
		}
	}
	return false
}

// process is a program that runs until it is stopped.
type process struct {
	cmd    *exec.Cmd
	output transcript
	exited chan struct{}
}

// transcript is output that may be read while it is written.
type transcript struct {
	mu   sync.Mutex
	text bytes.Buffer
}

func (t *transcript) Write(p []byte) (int, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.text.Write(p)
}

func (t *transcript) String() string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.text.String()
}

func start(cmd *exec.Cmd) (*process, error) {
	p := &process{cmd: cmd, exited: make(chan struct{})}
	cmd.Stdout, cmd.Stderr = &p.output, &p.output
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	go func() {
		_ = cmd.Wait()
		close(p.exited)
	}()
	return p, nil
}

// stop interrupts the program, kills it if it lingers, and returns its output.
func (p *process) stop() string {
	_ = p.cmd.Process.Signal(os.Interrupt)
	defer time.AfterFunc(10*time.Second, func() { _ = p.cmd.Process.Kill() }).Stop()
	<-p.exited
	return p.output.String()
}

func streamOf(t *testing.T) string { return strings.ToLower(filepath.Base(t.Name())) }

func door() string { return fleet.Role("relay")[0].HTTP }

// endpoint returns the test's URL at a front door, for "whip" or "whep".
func endpoint(t *testing.T, door, protocol string) string {
	return door + "/" + protocol + "/" + broadcast + "/" + streamOf(t)
}

// uplink returns a way to the front door that can be made lossy once the encoder has connected.
func uplink(t *testing.T) *link.Front {
	t.Helper()
	front, err := link.ListenFront(link.FrontConfig{Server: door(), Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(front.Close)
	return front
}

var lossy = link.Settings{Delay: 20 * time.Millisecond, Loss: 0.03}

// publish runs an encoder until the test ends, and returns once the fleet lists it.
func publish(t *testing.T, cmd *exec.Cmd) *process {
	t.Helper()
	encoder, err := start(cmd)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if output := encoder.stop(); t.Failed() {
			t.Logf("the encoder's output:\n%s", output)
		}
	})
	if !eventually(patience, func() bool { return len(senderOf(t).Layers) > 0 }) {
		t.Fatal("the encoder's video never reached the origin")
	}
	return encoder
}

// senderOf returns what the operator sees of the test's stream.
func senderOf(t *testing.T) status.Sender {
	t.Helper()
	return append(sendersOf(t), status.Sender{})[0]
}

// sendersOf returns all the stream's senders, the one on air first.
func sendersOf(t *testing.T) []status.Sender {
	t.Helper()
	return slices.DeleteFunc(sendersAt(t, fleet.Role("origin")[0].Admin), func(sender status.Sender) bool { return sender.Stream != streamOf(t) })
}

func sendersAt(t *testing.T, admin string) []status.Sender {
	t.Helper()
	return fleetAt(t, admin).Senders
}

func fleetAt(t *testing.T, admin string) (view status.Fleet) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, admin+"/fleet.json", nil)
	if err != nil {
		t.Fatal(err)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if err := json.NewDecoder(response.Body).Decode(&view); err != nil {
		t.Fatal(err)
	}
	return view
}

func wantWarning(t *testing.T, text string) {
	t.Helper()
	if !eventually(5*time.Second, func() bool { return strings.Contains(fmt.Sprint(senderOf(t).Warnings), text) }) {
		t.Errorf("no warning of %q within 5 s: %+v", text, senderOf(t))
	}
}

func freePort(t *testing.T) int {
	t.Helper()
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	return listener.Addr().(*net.TCPAddr).Port
}

// run keeps a program going until the test ends.
func run(t *testing.T, cmd *exec.Cmd) {
	t.Helper()
	p := testkit.Must(start(cmd))
	t.Cleanup(func() {
		if output := p.stop(); t.Failed() {
			t.Logf("%s:\n%s", cmd.Args[0], output)
		}
	})
}
