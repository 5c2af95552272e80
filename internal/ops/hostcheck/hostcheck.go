// Package hostcheck finds what in a machine's set-up would hurt an event, and says what to change.
package hostcheck

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"syscall"

	"spillway.example/spillway/internal/rtc/offer"
	"spillway.example/spillway/internal/rtc/udp"
)

// minOpenFiles leaves room for a surge: a connection to the front door per
// joining viewer, one per viewer on TCP, and one to each other node.
const minOpenFiles = 16_384

// minMTU holds the largest packet, which is one between nodes. Every interface that can run IPv6 has it.
const minMTU = 1280

// Host is what is known about the machine.
type Host struct {
	ReceiveBuffer, SendBuffer int // the most that the kernel grants a socket, in bytes
	OpenFiles                 uint64
	Segments                  bool // the kernel takes a train of datagrams in one send
	Interfaces                []net.Interface
}

// Inspect measures this machine.
func Inspect() (Host, error) {
	var files syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); err != nil {
		return Host{}, err
	}
	socket, err := udp.Listen(netip.MustParseAddrPort("127.0.0.1:0"), udp.Options{})
	if err != nil {
		return Host{}, err
	}
	defer socket.Close()
	host := Host{OpenFiles: files.Cur, Segments: !socket.Stats().Unsegmented}
	if host.Interfaces, err = net.Interfaces(); err != nil {
		return Host{}, err
	}
	host.ReceiveBuffer, host.SendBuffer, err = grantedBuffers()
	return host, err
}

// grantedBuffers asks for what a media socket asks for, and sees what it gets.
func grantedBuffers() (receive, send int, err error) {
	fd, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_DGRAM, 0)
	if err != nil {
		return 0, 0, err
	}
	defer syscall.Close(fd)
	granted := func(option int) int {
		_ = syscall.SetsockoptInt(fd, syscall.SOL_SOCKET, option, udp.BufferSize) // a refusal shows in what is read back
		size, _ := syscall.GetsockoptInt(fd, syscall.SOL_SOCKET, option)
		return size / bufferOverhead
	}
	return granted(syscall.SO_RCVBUF), granted(syscall.SO_SNDBUF), nil
}

// Advice returns a line for each thing that should be changed.
func (h Host) Advice() []string {
	var advice []string
	if smaller := min(h.ReceiveBuffer, h.SendBuffer); smaller < udp.BufferSize {
		advice = append(advice, fmt.Sprintf("socket buffers of %d kB will drop packets when keyframes coincide: run `%s`",
			smaller>>10, fmt.Sprintf(raiseBuffers, udp.BufferSize)))
	}
	if h.OpenFiles < minOpenFiles {
		advice = append(advice, fmt.Sprintf("a limit of %d open files will turn viewers away in a surge: raise it to %d or more with `ulimit -n` or LimitNOFILE=",
			h.OpenFiles, minOpenFiles))
	}
	if !h.Segments {
		advice = append(advice, "without UDP segmentation offload an edge serves far fewer viewers: use Linux 4.18 or later")
	}
	for _, card := range h.Interfaces {
		if card.Flags&net.FlagUp != 0 && card.MTU < minMTU {
			advice = append(advice, fmt.Sprintf("%s has an MTU of %d, so packets leave it one by one and in fragments, at several times the CPU cost: raise it to %d or more",
				card.Name, card.MTU, minMTU))
		}
	}
	return advice
}

// AddressAdvice judges the addresses that a node chose by itself to announce to clients.
func AddressAdvice(announced []netip.Addr) []string {
	if slices.ContainsFunc(announced, func(a netip.Addr) bool { return !offer.IsPrivate(a) }) {
		return nil
	}
	return []string{fmt.Sprintf("clients are told to send media to %v, which the internet cannot reach: behind NAT, give the outside address with --announce", announced)}
}
