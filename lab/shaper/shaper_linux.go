package shaper

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os/exec"
	"strings"
	"time"

	"github.com/vishvananda/netlink"

	"spillway.example/spillway/lab/bench/card"
)

// slack is how late the kernel's timer may be without the link losing that time.
const slack = 2 * time.Millisecond

// Isolated returns a command that runs in a user and network namespace of its own, where it may open a Network.
func Isolated(ctx context.Context, program string, args ...string) *exec.Cmd {
	return card.Isolated(ctx, program, args...)
}

// Open makes the network, in a process that Isolated started. It refuses a namespace that is in use already.
func Open() (*Network, error) {
	if loopback, err := net.InterfaceByName("lo"); err != nil || loopback.Flags&net.FlagUp != 0 {
		return nil, cmp.Or(err, errors.New("links are shaped only in a new network namespace"))
	}
	device, err := card.Open(1, true) // one queue keeps the packets in order
	if err != nil {
		return nil, err
	}
	return &Network{Inside: card.Inside, Outside: card.Outside, Close: device.Close}, nil
}

// Lay puts the links in place, once. What leaves any other port passes freely.
func (*Network) Lay(links []Link) error {
	var script strings.Builder
	fmt.Fprintf(&script, "qdisc add dev %s root handle 1: htb\n", card.Name)
	for _, l := range links {
		bytesIn := func(d time.Duration) int { return int(d.Seconds() * float64(l.Rate) / 8) }
		fmt.Fprintf(&script, `class add dev %[5]s parent 1: classid 1:%[1]x htb rate %[2]dbit burst %[3]d cburst %[3]d quantum 65536
			qdisc add dev %[5]s parent 1:%[1]x bfifo limit %[4]d
			filter add dev %[5]s parent 1: protocol ip prio 1 u32 match ip sport %[1]d 0xffff flowid 1:%[1]x
		`, l.Port, int64(l.Rate), bytesIn(slack), bytesIn(l.Queue), card.Name)
	}
	cmd := exec.Command("tc", "-batch", "-")
	cmd.Stdin = strings.NewReader(script.String())
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("shaping the edges' links needs the tc program: %w %s", err, output)
	}
	return nil
}

// Counters returns each link's counters, by its port.
func (*Network) Counters() (map[uint16]Counters, error) {
	device, err := netlink.LinkByName(card.Name)
	if err != nil {
		return nil, err
	}
	classes, err := netlink.ClassList(device, netlink.MakeHandle(1, 0))
	counters := map[uint16]Counters{}
	for _, class := range classes {
		_, port := netlink.MajorMinor(class.Attrs().Handle)
		stats := class.Attrs().Statistics
		counters[port] = Counters{Bytes: int64(stats.Basic.Bytes), Dropped: int64(stats.Queue.Drops)}
	}
	return counters, err
}
