package udp

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// SharesPorts reports whether the kernel spreads a port's peers over several sockets.
const SharesPorts = true

// system is a raw, non-blocking descriptor.
type system struct {
	*waiter
	fd     int
	family family
	in     inbox
	out    outbox
	nearby neighbours

	mu     sync.RWMutex // keeps other goroutines off a descriptor that is being closed
	closed bool
}

func open(addr netip.AddrPort, options Options) (s *system, bound netip.AddrPort, err error) {
	s = &system{family: familyOf(addr.Addr())}
	if s.fd, err = unix.Socket(int(s.family), unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0); err != nil {
		return nil, bound, fmt.Errorf("listen udp %v: %w", addr, err)
	}
	if bound, err = s.bind(addr, options); err == nil {
		s.waiter, err = newWaiter(s.fd)
	}
	if err != nil {
		_ = unix.Close(s.fd)
		return nil, bound, fmt.Errorf("listen udp %v: %w", addr, err)
	}
	s.in.init(options.Coalesce)
	return s, bound, nil
}

func (s *system) bind(addr netip.AddrPort, options Options) (bound netip.AddrPort, err error) {
	set := func(level, option, value int) { err = errors.Join(err, unix.SetsockoptInt(s.fd, level, option, value)) }
	set(unix.SOL_SOCKET, unix.SO_RCVBUF, BufferSize)
	set(unix.SOL_SOCKET, unix.SO_SNDBUF, BufferSize)
	// A packet that is too large for an interface or a router on its way is fragmented, not dropped.
	// What ICMP claims of a path is ignored, since anyone can forge it.
	set(unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_OMIT)
	if s.family == unix.AF_INET6 {
		set(unix.IPPROTO_IPV6, unix.IPV6_MTU_DISCOVER, unix.IPV6_PMTUDISC_OMIT)
		set(unix.IPPROTO_IPV6, unix.IPV6_V6ONLY, 0)
	}
	if addr.Addr().Unmap().IsUnspecified() { // so it has to be told which of the host's addresses a peer called
		if s.family == unix.AF_INET6 {
			set(unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO, 1)
		} else {
			set(unix.IPPROTO_IP, unix.IP_PKTINFO, 1)
		}
	}
	if options.ReusePort {
		set(unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
	}
	if options.Coalesce {
		set(unix.SOL_UDP, unix.UDP_GRO, 1)
	}
	if err != nil {
		return bound, err
	}
	if err = unix.Bind(s.fd, s.family.sockaddr(addr)); err != nil {
		return bound, err
	}
	name, err := unix.Getsockname(s.fd)
	return netip.AddrPortFrom(addr.Addr(), portOf(name)), err
}

// share returns the same descriptor, with room of its own for a batch to send.
func (s *system) share() *system { return &system{fd: s.fd, family: s.family} }

func (s *system) canSegment() bool {
	_, err := unix.GetsockoptInt(s.fd, unix.SOL_UDP, unix.UDP_SEGMENT)
	return err == nil
}

// refusesSegments reports whether a train that failed so may still leave as single datagrams:
// its route has no checksum offload, or runs through IPsec, or has an MTU that calls for fragments.
func refusesSegments(err error) bool {
	return errors.Is(err, unix.EIO) || errors.Is(err, unix.EINVAL) || errors.Is(err, unix.EMSGSIZE)
}

func (s *system) writeTo(datagram []byte, to Path) error {
	if !s.family.reaches(to.Peer.Addr()) {
		return unix.EAFNOSUPPORT
	}
	headers := []header{new(envelope).sending(&train{to: to, data: datagram, count: 1})}
	return s.shared(func() error {
		if _, errno := batchCall(unix.SYS_SENDMMSG, s.fd, headers); errno != 0 {
			return errno
		}
		return nil
	})
}

func (s *system) readDrops() (drops uint64) {
	_ = s.shared(func() error {
		drops = uint64(memoryOf(s.fd)[unix.SK_MEMINFO_DROPS])
		return nil
	})
	return drops
}

// memoryOf returns the kernel's account of a socket's buffers.
func memoryOf(fd int) (info [unix.SK_MEMINFO_VARS]uint32) {
	size := uint32(unsafe.Sizeof(info))
	_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(fd), unix.SOL_SOCKET, unix.SO_MEMINFO,
		uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	return info
}

// shared runs a call that may come from any goroutine, unless the socket is closed.
func (s *system) shared(call func() error) error {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.closed {
		return net.ErrClosed
	}
	return call()
}

func (s *system) close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return nil
	}
	s.closed = true
	return errors.Join(unix.Close(s.fd), s.set.Close())
}
