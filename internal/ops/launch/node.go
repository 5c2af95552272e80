package launch

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"spillway.example/spillway/internal/ops/status"
)

// Node is one process of a local fleet. Its methods are safe for concurrent
// use; change its fields only while it is not running.
type Node struct {
	Name  string `json:"name"`
	Role  string `json:"role"`
	HTTP  string `json:"http"`  // the front door's base URL; empty if it has none
	Admin string `json:"admin"` // the admin listener's base URL
	// Argv starts the node and needs no environment. A flag added at its end overrides an earlier one.
	Argv []string `json:"argv"`

	Media  netip.AddrPort `json:"-"`
	Gossip netip.AddrPort `json:"-"`
	Link   netip.AddrPort `json:"-"`
	CPUs   []int          `json:"-"` // confines the process to these cores (Linux only)
	Nice   int            `json:"-"` // runs the process under nice(1) with this adjustment
	Log    io.Writer      `json:"-"`

	current  sync.Mutex // guards the fields below
	cmd      *exec.Cmd
	exited   chan struct{}
	newFleet bool // its next process is the first in a fleet with new state directories
}

func newNode(role string, number int, ports block, log io.Writer) *Node {
	n := &Node{
		Name: fmt.Sprintf("%s-%d", role, number), Role: role, Log: log,
		HTTP: "http://" + ports.addr(httpPort).String(), Admin: "http://" + ports.addr(adminPort).String(),
		Media: ports.addr(mediaPort), Gossip: ports.addr(gossipPort), Link: ports.addr(linkPort),
		exited: make(chan struct{}),
	}
	close(n.exited)
	return n
}

// MarshalJSON adds the id of the node's latest process to its fields.
func (n *Node) MarshalJSON() ([]byte, error) {
	type fields Node
	return json.Marshal(struct {
		*fields
		PID int `json:"pid"`
	}{(*fields)(n), n.PID()})
}

// Start starts the node, or starts it again after it has ended. It does not wait until it is ready.
func (n *Node) Start() error {
	n.current.Lock()
	defer n.current.Unlock()
	select {
	case <-n.exited:
	default:
		return fmt.Errorf("%s is already running", n.Name)
	}
	argv := n.Argv
	if n.Nice != 0 {
		argv = append([]string{"nice", "-n", fmt.Sprint(n.Nice)}, argv...)
	}
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Stderr = n.Log
	cmd.Env = slices.DeleteFunc(os.Environ(), func(entry string) bool { return strings.HasPrefix(entry, "SPILLWAY_") })
	cmd.Env = append(cmd.Env, ChildVariable+"=1")
	if n.newFleet {
		cmd.Env, n.newFleet = append(cmd.Env, NewFleetVariable+"=1"), false
	}
	started, exited := make(chan error), make(chan struct{})
	go func() {
		defer close(exited)
		// The child takes its cores from this thread and dies with it, so the
		// thread is kept from other goroutines and ends only after the child.
		runtime.LockOSThread()
		err := startChild(cmd, n.CPUs)
		started <- err
		if err == nil {
			_ = cmd.Wait() // Failed tells how it ended
		}
	}()
	if err := <-started; err != nil {
		return fmt.Errorf("starting %s: %w", n.Name, err)
	}
	n.cmd, n.exited = cmd, exited
	return nil
}

// PID returns the id of the node's latest process, or 0 if it was never started.
func (n *Node) PID() int {
	n.current.Lock()
	defer n.current.Unlock()
	if n.cmd == nil {
		return 0
	}
	return n.cmd.Process.Pid
}

// Failed reports whether the node's latest process has ended other than with status 0, or by a SIGTERM that came as it started.
func (n *Node) Failed() bool {
	n.current.Lock()
	defer n.current.Unlock()
	select {
	case <-n.exited:
	default:
		return false
	}
	if n.cmd == nil || n.cmd.ProcessState.Success() {
		return false
	}
	ended, _ := n.cmd.ProcessState.Sys().(syscall.WaitStatus)
	return ended.Signal() != syscall.SIGTERM
}

// Exited returns a channel that is closed once the node's latest process has ended.
func (n *Node) Exited() <-chan struct{} {
	n.current.Lock()
	defer n.current.Unlock()
	return n.exited
}

// Signal sends a signal to the node. SIGTERM makes it drain and then exit.
func (n *Node) Signal(signal os.Signal) error {
	n.current.Lock()
	defer n.current.Unlock()
	if n.cmd == nil {
		return os.ErrProcessDone
	}
	return n.cmd.Process.Signal(signal)
}

// Kill ends the node without warning, if it is running, and waits until it is gone.
func (n *Node) Kill() {
	_ = n.Signal(os.Kill) // fails only for a node that has already ended
	<-n.Exited()
}

// Pause freezes the node.
func (n *Node) Pause() error { return n.Signal(syscall.SIGSTOP) }

// Resume wakes a paused node.
func (n *Node) Resume() error { return n.Signal(syscall.SIGCONT) }

// WaitReady returns once the node calls itself ready.
func (n *Node) WaitReady(ctx context.Context) error { return n.Await(ctx, 1) }

// Await returns once the node is ready and knows of at least so many members.
func (n *Node) Await(ctx context.Context, members int) error {
	return n.await(ctx, func(answer status.Readiness) bool { return answer.Members >= members })
}

// await returns once the node is ready and meets a further condition.
func (n *Node) await(ctx context.Context, meets func(status.Readiness) bool) error {
	for {
		if answer := n.readiness(ctx); answer.State == status.Ready && meets(answer) {
			return nil
		}
		select {
		case <-n.Exited():
			return fmt.Errorf("%s ended before it was ready", n.Name)
		case <-ctx.Done():
			return fmt.Errorf("%s is not ready: %w", n.Name, context.Cause(ctx))
		case <-time.After(20 * time.Millisecond):
		}
	}
}

// readiness returns the zero value for a node that does not answer within a second.
func (n *Node) readiness(ctx context.Context) status.Readiness {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if answer, err := (status.Client{URL: n.Admin}).Self(ctx); err == nil {
		return answer
	}
	return status.Readiness{}
}
