// Package virtual runs tests of whole nodes and clients in virtual time, on a simulated machine.
// Nothing that the real machine does, however slow it is, can change their result.
//
// Plain testing/synctest is not enough for that, so they run in a program that is built with a few lines of Go's runtime changed.
package virtual

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/base/host"
	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/sim/simnet"
)

// marker is in the environment of the process that runs one test.
const marker = "SPILLWAY_TEST_VIRTUAL"

var (
	seed    = flag.Uint64("virtual.seed", 0, "decides all that is random in a test in virtual time")
	workDir string
	worker  = sync.OnceValues(func() (string, error) { return Build(workDir, false) })
	machine *simnet.Machine
)

// Main must be the TestMain of a package that calls Test.
func Main(m *testing.M) {
	if flag.Parse(); os.Getenv(marker) == "" {
		workDir = testkit.Must(os.MkdirTemp("", "virtual"))
		defer os.RemoveAll(workDir)
	} else {
		cryptotest.SetGlobalRandom(new(testing.T), *seed) // it refuses a parallel test, though this one has its process to itself
	}
	m.Run()
}

// Machine returns the machine of the test that is running in virtual time, or nil. Its address is 127.0.0.1.
// The default HTTP client and the Go client's media use it unasked.
func Machine() *simnet.Machine { return machine }

// Host returns that machine as a node takes it, or the real one.
func Host() host.Host {
	if machine == nil {
		return host.Host{}
	}
	return host.Host{Simulated: machine}
}

// Test is like synctest.Test, but the test runs again in a process of its own, and only there is f called.
// Only what f logs and whether it fails come back, so it must be the last thing that the test does.
func Test(t *testing.T, f func(*testing.T)) {
	t.Helper()
	if os.Getenv(marker) != "" {
		inBubble(t, f)
		return
	}
	program, err := worker()
	if err != nil {
		t.Fatal(err)
	}
	args := []string{"-test.v", "-test.run=" + testkit.Only(t), fmt.Sprint("-virtual.seed=", *seed)}
	ctx := t.Context()
	if deadline, ok := t.Deadline(); ok { // or a run that never ends would outlive the tests
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, deadline.Add(-time.Second))
		defer cancel()
	}
	command := exec.CommandContext(ctx, program, args...)
	// Collections would come at moments of their own choosing. Every process draws the same names for temporary files.
	command.Env = append(os.Environ(), marker+"=1", "GOMAXPROCS=1", "GOGC=off", "TMPDIR="+t.TempDir())
	output, err := command.CombinedOutput()
	if err != nil || !strings.Contains(string(output), "--- PASS: "+t.Name()+" ") {
		t.Fatalf("%v\n%s", err, output)
	}
	t.Logf("%s", output)
}

func inBubble(t *testing.T, f func(*testing.T)) {
	defer func() {
		// Servers and clients leave idle goroutines behind, which end with the process.
		if r := recover(); r != nil && !strings.Contains(fmt.Sprint(r), "main bubble goroutine has exited") {
			panic(r)
		}
	}()
	synctest.Test(t, func(t *testing.T) {
		mono.Restart()
		for range *seed {
			rand.Uint64()
		}
		network := simnet.New(*seed)
		network.Loopback = 50 * time.Microsecond
		machine = network.Add(netip.AddrFrom4([4]byte{127, 0, 0, 1}), simnet.Path{}, simnet.Costs{})
		http.DefaultTransport = &http.Transport{
			DialContext: func(ctx context.Context, _, address string) (net.Conn, error) { return machine.Dial(ctx, address) },
		}
		dial.DefaultWire = func(loop *dial.Loop, receiver dial.Receiver) dial.Wire {
			return machine.Wire(loop.Do, loop.Post, receiver)
		}
		f(t)
	})
}
