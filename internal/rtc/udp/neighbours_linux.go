package udp

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"spillway.example/spillway/internal/base/mono"
)

const (
	// Packets for absent hosts get one part in absentShare of the send buffer.
	absentShare = 4
	// neighboursAge is how old the list of those hosts may be. A read of the kernel's table takes under a millisecond.
	neighboursAge = 20 * time.Millisecond
	// sendOverhead is the most that the kernel charges a send buffer for one send, beyond its bytes.
	sendOverhead = 2048
)

var errAbsent = errors.New("the host is not on the local network")

// neighbours keeps the hosts that have left the local network from filling a send buffer.
//
// The kernel holds up to 208 kB for each host whose link address it is looking for, for seconds, and charges that to the socket.
// A few dozen such hosts would leave no room for any other peer.
type neighbours struct {
	absent map[netip.Addr]bool
	readAt mono.Time
	room   int // how much more can be sent before the buffer could hold more than their share
}

// toSkip returns the hosts that the socket must not send to now. It asks the kernel only when earlier sends may have used up the room.
func (n *neighbours) toSkip(fd int, trains []train) map[netip.Addr]bool {
	if n.room <= 0 {
		info := memoryOf(fd)
		n.room = int(info[unix.SK_MEMINFO_SNDBUF]/absentShare) - int(info[unix.SK_MEMINFO_WMEM_ALLOC])
	}
	if n.room >= 0 {
		for i := range trains {
			n.room -= len(trains[i].data) + sendOverhead
		}
		return nil
	}
	if now := mono.Now(); now.Sub(n.readAt) >= neighboursAge {
		n.absent, n.readAt = absentHosts(), now
	}
	return n.absent
}

// absentHosts returns those that have not answered ARP or neighbour discovery. It is empty if the kernel does not tell.
func absentHosts() map[netip.Addr]bool {
	const stateAt = 8 // in a struct ndmsg
	table, _ := syscall.NetlinkRIB(unix.RTM_GETNEIGH, unix.AF_UNSPEC)
	entries, _ := syscall.ParseNetlinkMessage(table)
	absent := map[netip.Addr]bool{}
	for _, entry := range entries {
		if entry.Header.Type != unix.RTM_NEWNEIGH || binary.NativeEndian.Uint16(entry.Data[stateAt:])&(unix.NUD_INCOMPLETE|unix.NUD_FAILED) == 0 {
			continue
		}
		attribute := entry.Data[unix.SizeofNdMsg:] // the kernel puts the address first
		if addr, ok := netip.AddrFromSlice(attribute[unix.SizeofRtAttr:binary.NativeEndian.Uint16(attribute)]); ok {
			absent[addr] = true
		}
	}
	return absent
}
