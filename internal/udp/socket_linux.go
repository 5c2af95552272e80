package udp

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// SharesPorts reports whether the kernel spreads a port's peers over several sockets.
const SharesPorts = true

// system is a raw descriptor, kept out of Go's poller on purpose: a socket in
// the poller wakes a thread for every datagram received and every send completed.
type system struct {
	fd, wakeFD int
	family     family
	in         inbox
	out        outbox

	mu     sync.RWMutex // keeps other goroutines off a descriptor that is being closed
	closed bool
}

func open(addr netip.AddrPort, options Options) (*system, netip.AddrPort, error) {
	s := &system{fd: -1, wakeFD: -1, family: familyOf(addr.Addr())}
	bound, err := s.bind(addr, options)
	if err != nil {
		_ = s.close()
		return nil, bound, fmt.Errorf("listen udp %v: %w", addr, err)
	}
	s.in.init(options.Coalesce)
	return s, bound, nil
}

func (s *system) bind(addr netip.AddrPort, options Options) (bound netip.AddrPort, err error) {
	if s.wakeFD, err = unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC); err != nil {
		return bound, err
	}
	if s.fd, err = unix.Socket(int(s.family), unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0); err != nil {
		return bound, err
	}
	set := func(level, option, value int) { err = errors.Join(err, unix.SetsockoptInt(s.fd, level, option, value)) }
	set(unix.SOL_SOCKET, unix.SO_RCVBUF, BufferSize)
	set(unix.SOL_SOCKET, unix.SO_SNDBUF, BufferSize)
	// Our packets fit every real path. Ignoring what ICMP claims keeps one peer from failing segmented sends.
	set(unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_PROBE)
	if s.family == unix.AF_INET6 {
		set(unix.IPPROTO_IPV6, unix.IPV6_V6ONLY, 0)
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

func (s *system) canSegment() bool {
	_, err := unix.GetsockoptInt(s.fd, unix.SOL_UDP, unix.UDP_SEGMENT)
	return err == nil
}

func refusesSegments(err error) bool {
	return errors.Is(err, unix.EIO) || errors.Is(err, unix.EINVAL)
}

func (s *system) wait(d time.Duration) {
	fds := [...]unix.PollFd{{Fd: int32(s.fd), Events: unix.POLLIN}, {Fd: int32(s.wakeFD), Events: unix.POLLIN}}
	poll(fds[:], d)
	if fds[1].Revents != 0 {
		var count [8]byte
		_, _ = unix.Read(s.wakeFD, count[:])
	}
}

// poll may return early, on a signal; every caller looks again.
func poll(fds []unix.PollFd, d time.Duration) {
	timeout := unix.NsecToTimespec(d.Nanoseconds())
	_, _ = unix.Ppoll(fds, &timeout, nil)
}

func (s *system) wake() {
	one := [8]byte{1}
	_ = s.shared(func() error { _, err := unix.Write(s.wakeFD, one[:]); return err })
}

func (s *system) writeTo(datagram []byte, to netip.AddrPort) error {
	if !s.family.reaches(to.Addr()) {
		return unix.EAFNOSUPPORT
	}
	return s.shared(func() error { return unix.Sendto(s.fd, datagram, 0, s.family.sockaddr(to)) })
}

func (s *system) readDrops() uint64 {
	var info [unix.SK_MEMINFO_VARS]uint32
	size := uint32(unsafe.Sizeof(info))
	_ = s.shared(func() error {
		_, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(s.fd), unix.SOL_SOCKET, unix.SO_MEMINFO,
			uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
		return errno
	})
	return uint64(info[unix.SK_MEMINFO_DROPS])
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
	return errors.Join(unix.Close(s.fd), unix.Close(s.wakeFD))
}
