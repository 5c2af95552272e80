//go:build e2e && linux

package migration

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/secret"
	"spillway.example/spillway/internal/ops/launch"
	"spillway.example/spillway/internal/ops/status"
)

// The clients run in the test's own network namespace, and the fleet in a second. Neither has a way out.
const (
	viewerAddress = "198.51.100.100"
	door          = "http://198.51.100.1:8080"

	// symmetricNAT gives each of the clients' flows a new port, lets nothing in unasked, and forgets a flow after 20 s.
	symmetricNAT = `
		nft 'add table ip home
			add chain ip home out { type nat hook postrouting priority 100; }; add rule ip home out oifname uplink ip protocol udp masquerade random
			add chain ip home in { type filter hook input priority 0; }; add rule ip home in iifname uplink ct state new drop'
		sysctl -qw net.netfilter.nf_conntrack_udp_timeout=20 net.netfilter.nf_conntrack_udp_timeout_stream=20`

	// patience is for starting programs on a busy machine. No promise is timed by it.
	patience = time.Minute
)

// start runs a program, with all that it starts, until the test ends.
func start(t *testing.T, cmd *exec.Cmd) *exec.Cmd {
	t.Helper()
	var log bytes.Buffer
	if cmd.SysProcAttr == nil {
		cmd.SysProcAttr = new(syscall.SysProcAttr)
	}
	cmd.Stderr, cmd.WaitDelay, cmd.SysProcAttr.Setpgid, cmd.SysProcAttr.Pdeathsig = &log, time.Second, true, syscall.SIGKILL
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL)
		if _ = cmd.Wait(); t.Failed() {
			t.Logf("%s:\n%s", cmd, log.Bytes()[max(log.Len()-2000, 0):])
		}
	})
	return cmd
}

// fleet is an origin and three edges. The third is in another zone, so every session of the first has the second as its first backup.
type fleet struct {
	binary  string
	network int // a process in the fleet's network namespace
	edges   []*exec.Cmd
}

func (f *fleet) command(args ...string) *exec.Cmd {
	return exec.Command("nsenter", append([]string{"--net", "--target", fmt.Sprint(f.network)}, args...)...)
}

func startFleet(t *testing.T, ipv6 bool) *fleet {
	os.Setenv("SPILLWAY_SECRET", secret.Generate()) // the test has this process to itself
	holder := exec.Command("sleep", "600")
	holder.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	f := &fleet{binary: testkit.Must(launch.Build(t.Context(), t.TempDir())), network: start(t, holder).Process.Pid}
	for _, cmd := range []*exec.Cmd{
		exec.Command("sh", "-ec", fmt.Sprintf(`ip link add uplink type veth peer name downlink netns %d
			ip addr add %s/24 dev uplink; ip link set uplink addrgenmode none up; ip route add default via 198.51.100.1
			ip addr add 2001:db8::100/64 dev uplink nodad; ip route add default via 2001:db8::1`, f.network, viewerAddress)),
		f.command("sh", "-ec", `ip link set lo up; ip link set downlink addrgenmode none up
			for n in 1 2 3 4; do ip addr add 198.51.100.$n/24 dev downlink; ip addr add 2001:db8::$n/64 dev downlink nodad; done`),
	} {
		if output, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
	}

	node := func(number int, flags string) *exec.Cmd {
		const ports = "node --public --shards 1 --http @:8080 --admin 127.0.0.#:8081 --media @:5004 --gossip @:7946 --link @:7947 "
		flags = strings.NewReplacer("@", fmt.Sprint("198.51.100.", number), "#", fmt.Sprint(number)).Replace(ports) + flags
		if ipv6 && number > 1 {
			flags += fmt.Sprintf(" --media [2001:db8::%d]:5004", number)
		}
		return start(t, f.command(slices.Concat([]string{f.binary}, strings.Fields(flags), []string{"--state-dir", t.TempDir()})...))
	}
	node(1, "--name origin --role origin")
	for i, zone := range []string{"near", "near", "far"} {
		f.edges = append(f.edges, node(i+2, fmt.Sprintf("--name edge-%d --role edge --zone %s --join 198.51.100.1:7946", i+1, zone)))
	}
	f.awaitReady(t)

	encoder := exec.Command("../encoders/webrtcbin.py", door+"/whip/cup/game", "vp8")
	token := testkit.Must(exec.Command(f.binary, "token", "--action=publish", "--broadcast=cup").Output())
	encoder.Env = append(encoder.Environ(), "WHIP_TOKEN="+strings.TrimSpace(string(token)))
	start(t, encoder)
	f.await(t, "the stream is live", func(view status.Fleet) bool { return len(view.Senders) > 0 && len(view.Senders[0].Layers) > 0 })
	time.Sleep(2 * time.Second) // an edge calls the others once a second, and only then lists them as backups
	return f
}

// replace starts an edge again once its process has ended.
func (f *fleet) replace(t *testing.T, edge int) {
	old := f.edges[edge]
	overdue := time.AfterFunc(patience, func() { _ = old.Process.Kill() })
	if _ = old.Wait(); !overdue.Stop() {
		t.Fatal("the edge did not stop")
	}
	f.edges[edge] = restart(t, old)
	f.awaitReady(t)
}

func restart(t *testing.T, old *exec.Cmd) *exec.Cmd {
	return start(t, exec.Command(old.Path, old.Args[1:]...))
}

func (f *fleet) awaitReady(t *testing.T) {
	f.await(t, "all nodes are ready", func(view status.Fleet) bool {
		return strings.Count(fmt.Sprint(view.Nodes), " "+string(status.Ready)+" ") == 4
	})
}

func (f *fleet) await(t *testing.T, what string, holds func(status.Fleet) bool) {
	t.Helper()
	testkit.Eventually(t, patience, what, func() bool {
		time.Sleep(100 * time.Millisecond)
		var view status.Fleet
		output, _ := f.command(f.binary, "status", "--json").Output()
		return json.Unmarshal(output, &view) == nil && holds(view)
	})
}
