// Package card stands in for a network card, so that a sender is measured without its receivers.
//
// Over loopback a send also runs the receiver's half of the kernel, and is charged for it. The card is a tap device
// that other threads poll: a send ends in its queue, causes no interrupt, and leaves its pages in flight.
//
// The card is a mirror. What Inside sends to Outside comes back from Outside to Inside, with its ports as they were.
// So a server that binds Inside and announces Outside is reached through the card both ways, as if behind a NAT.
package card

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Name is the device's.
const Name = "card"

// The card's own address, and that of the mirror.
var (
	Inside  = netip.MustParseAddr("10.79.0.1")
	Outside = netip.MustParseAddr("10.79.0.2")
)

const (
	queueLength = 1<<15 - 1 // the most that Linux allows: a keyframe for every viewer comes at once
	pollGap     = 300_000   // ns

	// A frame begins with virtio's header, which says how it is to be segmented, and Ethernet's.
	ipAt                    = 10 + 14
	sourceAt, destinationAt = ipAt + 12, ipAt + 16
	maxFrame                = ipAt + 1<<16
)

// Isolated returns a command that runs in a network namespace of its own, where it may open a card.
func Isolated(ctx context.Context, program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  unix.CLONE_NEWUSER | unix.CLONE_NEWNET,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	return cmd
}

// Card is the device and the goroutines that poll it.
type Card struct {
	queues  []int
	polling sync.WaitGroup
	closed  atomic.Bool
	ringDir string
	refused atomic.Uint64 // frames of its rings
}

// Open makes a card with so many queues, in a process that Isolated started. If it segments, it takes a train of
// datagrams whole, as a card with UDP segmentation offload does. Otherwise the kernel splits it at the sender's cost.
func Open(queues int, segments bool) (*Card, error) {
	c := &Card{}
	if err := c.open(queues, segments); err != nil {
		c.Close()
		return nil, fmt.Errorf("the stand-in card needs /dev/net/tun, the ip program and Linux 6.2: %w", err)
	}
	for _, queue := range c.queues {
		c.polling.Go(func() { c.poll(queue) })
	}
	return c, nil
}

func (c *Card) open(queues int, segments bool) error {
	offloads := unix.TUN_F_CSUM
	if segments {
		offloads |= unix.TUN_F_USO4 | unix.TUN_F_USO6
	}
	tap, _ := unix.NewIfreq(Name) // the name is short enough
	tap.SetUint16(unix.IFF_TAP | unix.IFF_NO_PI | unix.IFF_VNET_HDR | unix.IFF_MULTI_QUEUE)
	for range queues {
		// The descriptor stays out of Go's poller, or each send would pay for waking a thread.
		fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
		if err != nil {
			return err
		}
		c.queues = append(c.queues, fd)
		if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, tap); err != nil {
			return err
		}
	}
	if err := unix.IoctlSetInt(c.queues[0], unix.TUNSETOFFLOAD, offloads); err != nil {
		return err
	}
	return bringUp()
}

// bringUp starts the card, and loopback, which is down in a new namespace.
// Without ARP a frame is addressed to the card itself, and so is taken when it comes back.
func bringUp() error {
	cmd := exec.Command("ip", "-batch", "-")
	cmd.Stdin = strings.NewReader(fmt.Sprintf(`link set lo up
		link set %[1]s up arp off txqueuelen %[2]d
		address add %[3]v/24 dev %[1]s
	`, Name, queueLength, Inside))
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%w %s", err, output)
	}
	return nil
}

func (c *Card) poll(queue int) {
	frame := make([]byte, maxFrame)
	for !c.closed.Load() {
		if size, err := unix.Read(queue, frame); err != nil {
			_ = unix.Nanosleep(&unix.Timespec{Nsec: pollGap}, nil)
		} else if mirror(frame[:size]) {
			_, _ = unix.Write(queue, frame[:size]) // a card may lose a packet
		}
	}
}

// mirror turns an IPv4 packet round. Checksums are sums, so they still hold.
func mirror(frame []byte) bool {
	if len(frame) < destinationAt+4 || frame[ipAt]>>4 != 4 {
		return false
	}
	source, destination := (*[4]byte)(frame[sourceAt:]), (*[4]byte)(frame[destinationAt:])
	*source, *destination = *destination, *source
	return true
}

// Check reports packets that the card lost because it was not polled in time, or could not read.
func (c *Card) Check() error {
	self, err := procfs.Self()
	if err != nil {
		return err
	}
	devices, err := self.NetDev()
	if drops := devices[Name].TxDropped + devices[Name].RxDropped + c.refused.Load(); drops > 0 {
		return fmt.Errorf("the stand-in card dropped %d packets", drops)
	}
	return err
}

// Close removes the card.
func (c *Card) Close() {
	c.closed.Store(true)
	c.polling.Wait()
	os.RemoveAll(c.ringDir)
	for _, queue := range c.queues {
		unix.Close(queue)
	}
}
