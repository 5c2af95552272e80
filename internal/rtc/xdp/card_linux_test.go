package xdp

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os/exec"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"spillway.example/spillway/internal/base/testkit"
)

const (
	devices = `ip link add name card numtxqueues 2 numrxqueues 2 up type veth peer name far numtxqueues 2 numrxqueues 2
		ip link add name other up type veth peer name nowhere
		ip link set nowhere up
		ip address add 10.9.0.1/24 dev card
		ip address add 10.9.0.11/24 dev card
		ip address add fd00::1/64 dev card nodad
		ip address add 10.9.1.1/24 dev other
		ip address add fd01::1/64 dev other nodad
		ip route add default via 10.9.0.2
		ip route add default via fd00::2`
	// The far end is the router, and also the peers behind that.
	farEnd = `ip link set lo up
		ip link set far up
		ip address add 10.9.0.2/24 dev far
		ip address add fd00::2/64 dev far nodad
		ip address add 198.51.100.7/32 dev lo
		ip address add 2001:db8::7/128 dev lo`
	testPatience = 20 * time.Second
)

// wire is a card, and a host at its far end in a namespace of its own.
type wire struct {
	*testing.T
	card  *Card
	peer  *net.UDPConn
	onFar chan func()
	sent  uint8
}

func connect(t *testing.T, shards int) *wire {
	skipWithoutXDP(t)
	w := &wire{T: t, onFar: make(chan func())}
	go func() {
		runtime.LockOSThread() // for good, so that the thread ends with its namespace
		if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
			panic(err)
		}
		for do := range w.onFar {
			do()
		}
	}()
	var thread int
	w.far(func() { thread = unix.Gettid() })
	w.sh(fmt.Sprint("ip link set far netns ", thread))
	w.far(func() {
		w.sh(farEnd)
		w.peer = testkit.Must(net.ListenUDP("udp", &net.UDPAddr{Port: int(there4.Port())}))
	})
	w.card = testkit.Must(Open("card", shards))
	t.Cleanup(func() { w.card.Close() })
	return w
}

func skipWithoutXDP(t *testing.T) {
	fd, err := unix.Socket(unix.AF_XDP, unix.SOCK_RAW, 0)
	if err != nil {
		t.Skipf("no AF_XDP: %v", err)
	}
	unix.Close(fd)
	if _, _, errno := unix.Syscall(unix.SYS_BPF, unix.BPF_PROG_GET_NEXT_ID, 0, 0); errno == unix.EPERM || errno == unix.ENOSYS {
		t.Skipf("no BPF: %v", errno)
	}
}

func (w *wire) far(do func()) {
	w.onFar <- do
	w.onFar <- func() {}
}

func (w *wire) sh(script string) {
	if output, err := exec.Command("sh", "-ec", script).CombinedOutput(); err != nil {
		panic(fmt.Sprintf("%s: %v %s", script, err, output))
	}
}

// arrives sends a datagram by a ring, and reports whether it came whole, and from where. It also has the kernel send to the peer, as a session's reports do.
func (w *wire) arrives(shard int, from, to netip.AddrPort, size int) (source netip.AddrPort, ok bool) {
	if conn, err := net.DialUDP("udp", nil, &net.UDPAddr{IP: to.Addr().AsSlice(), Port: 9}); err == nil {
		_, _ = conn.Write([]byte{0})
		conn.Close()
	}
	r := w.card.Ring(shard)
	if !r.Aim(from, to) {
		return source, false
	}
	room := r.Room(size)
	if room == nil {
		return source, false
	}
	w.sent++
	want, got := bytes.Repeat([]byte{w.sent}, size), make([]byte, pageSize)
	copy(room, want)
	r.Send()
	r.Flush()
	for _ = w.peer.SetReadDeadline(time.Now().Add(100 * time.Millisecond)); ; {
		n, source, err := w.peer.ReadFromUDPAddrPort(got)
		if err != nil || bytes.Equal(got[:n], want) {
			return netip.AddrPortFrom(source.Addr().Unmap(), source.Port()), err == nil
		}
	}
}

func (w *wire) reaches(shard int, from, to netip.AddrPort, size int) (source netip.AddrPort) {
	w.Helper()
	testkit.Eventually(w, testPatience, fmt.Sprintf("%d bytes of shard %d reach %v", size, shard, to), func() (ok bool) {
		source, ok = w.arrives(shard, from, to, size)
		return ok
	})
	return source
}

func (w *wire) leavesToKernel(from, to netip.AddrPort, size int) {
	w.Helper()
	r := w.card.Ring(0)
	testkit.Eventually(w, testPatience, fmt.Sprintf("%d bytes for %v are left to the kernel", size, to), func() bool { return !r.Aim(from, to) || r.Room(size) == nil })
}

func TestEveryShardSendsFromTheRightAddressInBothFamilies(t *testing.T) {
	t.Parallel()
	if !testkit.PrivilegedNetwork(t, devices) {
		return
	}
	const shards = 5 // on two queues
	w := connect(t, shards)
	for shard := range shards {
		for _, c := range []struct{ from, to, source string }{
			{"0.0.0.0:5004", "198.51.100.7:40000", "10.9.0.1:5004"},
			{"[::]:5004", "10.9.0.2:40000", "10.9.0.1:5004"},
			{"10.9.0.11:7", "198.51.100.7:40000", "10.9.0.11:7"},
			{"[::]:5004", "[2001:db8::7]:40000", "[fd00::1]:5004"},
			{"[fd01::1]:7", "[fd00::2]:40000", "[fd01::1]:7"},
		} {
			for _, size := range []int{1, 77, 1232} {
				if source := w.reaches(shard, netip.MustParseAddrPort(c.from), netip.MustParseAddrPort(c.to), size); source.String() != c.source {
					t.Errorf("from %s to %s: it came from %v", c.from, c.to, source)
				}
			}
		}
		for range 2 * slots / 28 { // so that the rings wrap, and every block is used again
			sendTrain(w.card.Ring(shard), here4, netip.AddrPortFrom(there4.Addr(), 9))
		}
	}
	for _, elsewhere := range []string{"127.0.0.1:9", "10.9.0.1:9", "10.9.1.2:9", "10.9.0.99:9", "10.9.0.255:9", "224.0.0.1:9", "[::1]:9", "[fd01::2]:9"} {
		w.leavesToKernel(netip.MustParseAddrPort("[::]:5004"), netip.MustParseAddrPort(elsewhere), 100)
	}
	if stats := w.card.Stats(); stats.Datagrams < shards*slots {
		t.Errorf("%+v", stats)
	}
}

func TestChangesOfTheNetworkAreFollowed(t *testing.T) {
	t.Parallel()
	if !testkit.PrivilegedNetwork(t, devices) {
		return
	}
	w := connect(t, 1)
	for _, family := range []struct {
		ends
		headers int
		*strings.Replacer
	}{
		{ends{here4, there4}, 28, strings.NewReplacer("IP", "ip -4", "PEER", "198.51.100.7", "HERE", "10.9.0.1", "ROUTER", "10.9.0.2", "ABSENT", "10.9.0.3", "OTHER", "10.9.1.2", "MAC", "02:00:00:00:00:04")},
		{ends{here6, there6}, 48, strings.NewReplacer("IP", "ip -6", "PEER", "2001:db8::7", "HERE", "fd00::1", "ROUTER", "fd00::2", "ABSENT", "fd00::3", "OTHER", "fd01::2", "MAC", "02:00:00:00:00:06")},
	} {
		from, to, largest := family.from, family.to, 1500-family.headers
		w.reaches(0, from, to, largest)
		w.leavesToKernel(from, to, largest+1)
		for _, c := range []struct{ change, undo string }{
			{"IP route add PEER via OTHER", "IP route delete PEER"},
			{"IP route add PEER via ABSENT", "IP route replace PEER via ROUTER"},
			{"IP route replace blackhole PEER", "IP route delete PEER"},
			{"IP route add PEER via ROUTER mtu 1400", "IP route delete PEER"},
			{"IP route add default via OTHER table 7; IP rule add from HERE table 7", "IP rule delete from HERE table 7"},
			{"ip link set card mtu 1400", "ip link set card mtu 1500"},
		} {
			t.Log(c.change)
			w.sh(family.Replace(c.change))
			w.leavesToKernel(from, to, largest)
			w.sh(family.Replace(c.undo))
			w.reaches(0, from, to, largest)
		}
		t.Log("another router takes the address over")
		w.far(func() { w.sh(family.Replace("ip link set far address MAC")) })
		w.sh(family.Replace("IP neighbour replace ROUTER lladdr MAC dev card nud stale"))
		w.reaches(0, from, to, largest)
	}
	t.Log("the link is lost, and returns with a router that has only IPv6")
	w.far(func() { w.sh("ip link set far down") })
	w.leavesToKernel(here4, there4, 100)
	w.far(func() { w.sh("ip link set far up; ip address add fd00::2/64 dev far nodad") })
	w.sh("ip -4 route replace default via inet6 fd00::2; ip neighbour replace 10.9.0.2 lladdr 02:00:00:00:00:99 dev card")
	w.reaches(0, here4, there4, 100)
	w.sh("ip link delete card")
	sendTrain(w.card.Ring(0), here4, there4)
	w.leavesToKernel(here4, there4, 100)
}

func TestACardIsGivenBackAsItWasAndCanBeTakenAgainAtOnce(t *testing.T) {
	t.Parallel()
	if !testkit.PrivilegedNetwork(t, devices) {
		return
	}
	w := connect(t, 2)
	hasProgram := func() bool { return testkit.Must(netlink.LinkByName("card")).Attrs().Xdp.Attached }
	if _, err := Open("card", 1); err == nil || !strings.Contains(err.Error(), "another program has an AF_XDP socket on queue 0") || !hasProgram() {
		t.Errorf("a second node: %v", err)
	}
	if err := w.card.Close(); err != nil || hasProgram() {
		t.Errorf("the program is still there, or: %v", err)
	}
	w.card = testkit.Must(Open("card", 2))
	w.reaches(1, here4, there4, 100)
}

func TestWhatIsMissingIsNamed(t *testing.T) {
	t.Parallel()
	// Root of a user namespace may load no program, and lock little memory.
	if !testkit.OwnNetwork(t, devices+"\nip link add name bridge type bridge; ip link set other master bridge") {
		return
	}
	for device, want := range map[string]string{"eth9": `no such network device, only ["lo"`, "lo": "not an Ethernet device", "other": "bridge", "card": "the node needs the capabilit"} {
		if _, err := Open(device, 1); err == nil || !strings.Contains(err.Error(), want) && !errors.Is(err, unix.ENOSYS) && !errors.Is(err, unix.EAFNOSUPPORT) {
			t.Errorf("%s: %v", device, err)
		}
	}
}
