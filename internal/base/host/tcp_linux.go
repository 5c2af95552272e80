//go:build !race

package host

import (
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"strconv"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Package net tells the runtime of each system call, although none of them blocks. That wakes the runtime's monitor thread, which
// then naps for 20 µs at a time until the process is idle again. It took a sixth of a front door's time (journal/a-join-in-a-large-fleet.md).
// So these connections make raw calls, and still wait in the runtime's poller. The race detector needs to see package net's calls.

const (
	// mostAtOnce keeps a raw call short, since the collector cannot stop it.
	mostAtOnce = 64 << 10
	// These are package net's keep-alive settings.
	keepAliveSeconds, keepAliveProbes = 15, 9
)

// rawListener accepts rawConns.
type rawListener struct {
	file *os.File
	raw  syscall.RawConn
	addr net.Addr
}

// withRawAccepts takes over a listener. Its connections inherit the options that package net would set on each.
func withRawAccepts(plain *net.TCPListener) (net.Listener, error) {
	defer plain.Close()
	file, err := plain.File()
	if err != nil {
		return nil, err
	}
	l := &rawListener{file: file, addr: plain.Addr()}
	l.raw, _ = file.SyscallConn() // fails only for a nil file
	_ = l.raw.Control(func(fd uintptr) {
		set := func(level, option, value int) error { return unix.SetsockoptInt(int(fd), level, option, value) }
		err = errors.Join(set(unix.IPPROTO_TCP, unix.TCP_NODELAY, 1), set(unix.SOL_SOCKET, unix.SO_KEEPALIVE, 1),
			set(unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, keepAliveSeconds), set(unix.IPPROTO_TCP, unix.TCP_KEEPINTVL, keepAliveSeconds),
			set(unix.IPPROTO_TCP, unix.TCP_KEEPCNT, keepAliveProbes))
	})
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return l, nil
}

func (l *rawListener) Addr() net.Addr { return l.addr }

func (l *rawListener) Close() error { return l.file.Close() }

func (l *rawListener) Accept() (net.Conn, error) {
	var (
		accepted uintptr
		errno    syscall.Errno
		peer     unix.RawSockaddrInet6 // the larger of the two kinds
	)
	err := l.raw.Read(func(fd uintptr) bool {
		for errno = unix.EINTR; errno == unix.EINTR || errno == unix.ECONNABORTED; {
			size := uint32(unix.SizeofSockaddrInet6)
			accepted, _, errno = unix.RawSyscall6(unix.SYS_ACCEPT4, fd, uintptr(unsafe.Pointer(&peer)), uintptr(unsafe.Pointer(&size)), unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0, 0)
		}
		return errno != unix.EAGAIN
	})
	if err != nil || errno != 0 {
		return nil, &net.OpError{Op: "accept", Net: "tcp", Addr: l.addr, Err: cause("accept4", err, errno)}
	}
	var own unix.RawSockaddrInet6
	size := uint32(unix.SizeofSockaddrInet6)
	// If that fails, the address is unspecified.
	_, _, _ = unix.RawSyscall(unix.SYS_GETSOCKNAME, accepted, uintptr(unsafe.Pointer(&own)), uintptr(unsafe.Pointer(&size)))
	return newRawConn(os.NewFile(accepted, "tcp"), addressOf(&own), addressOf(&peer)), nil
}

func addressOf(raw *unix.RawSockaddrInet6) net.Addr {
	address := netip.AddrFrom16(raw.Addr).Unmap()
	if raw.Family == unix.AF_INET {
		address = netip.AddrFrom4((*unix.RawSockaddrInet4)(unsafe.Pointer(raw)).Addr)
	} else if raw.Scope_id != 0 {
		address = address.WithZone(strconv.Itoa(int(raw.Scope_id)))
	}
	port := binary.BigEndian.Uint16(binary.NativeEndian.AppendUint16(nil, raw.Port))
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(address, port))
}

// socket is what an *os.File and a *net.TCPConn have in common.
type socket interface {
	io.Closer
	syscall.Conn
	SetDeadline(time.Time) error
	SetReadDeadline(time.Time) error
	SetWriteDeadline(time.Time) error
}

// rawConn is a TCP connection.
type rawConn struct {
	socket
	raw           syscall.RawConn
	local, remote net.Addr
}

func newRawConn(s socket, local, remote net.Addr) *rawConn {
	raw, _ := s.SyscallConn() // fails only for a nil socket
	return &rawConn{s, raw, local, remote}
}

func withRawCalls(plain *net.TCPConn) net.Conn {
	return newRawConn(plain, plain.LocalAddr(), plain.RemoteAddr())
}

func (c *rawConn) LocalAddr() net.Addr  { return c.local }
func (c *rawConn) RemoteAddr() net.Addr { return c.remote }

// transfer is one Read or Write.
type transfer struct {
	data  []byte
	done  int
	errno syscall.Errno
}

// call makes the system call once for the rest of the data.
func (t *transfer) call(trap, fd uintptr) {
	rest := t.data[t.done:]
	n, _, errno := unix.RawSyscall(trap, fd, uintptr(unsafe.Pointer(unsafe.SliceData(rest))), uintptr(min(len(rest), mostAtOnce)))
	if t.errno = errno; errno == 0 {
		t.done += int(n)
	}
}

func (t *transfer) read(fd uintptr) (over bool) {
	for t.call(unix.SYS_READ, fd); t.errno == unix.EINTR; {
		t.call(unix.SYS_READ, fd)
	}
	return t.errno != unix.EAGAIN
}

func (t *transfer) write(fd uintptr) (over bool) {
	for t.errno = 0; t.done < len(t.data) && (t.errno == 0 || t.errno == unix.EINTR); {
		t.call(unix.SYS_WRITE, fd)
	}
	return t.errno != unix.EAGAIN
}

func (c *rawConn) Read(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	t := transfer{data: p}
	err := c.failure("read", c.raw.Read(t.read), &t)
	if err == nil && t.done == 0 {
		return 0, io.EOF
	}
	return t.done, err
}

func (c *rawConn) Write(p []byte) (int, error) {
	t := transfer{data: p}
	err := c.failure("write", c.raw.Write(t.write), &t)
	return t.done, err
}

// CloseWrite is as for a *net.TCPConn.
func (c *rawConn) CloseWrite() (err error) {
	failed := c.raw.Control(func(fd uintptr) { err = unix.Shutdown(int(fd), unix.SHUT_WR) })
	return errors.Join(failed, err)
}

// failure returns the error that package net would, given that of the wait for the socket.
func (c *rawConn) failure(op string, waited error, t *transfer) error {
	if waited == nil && t.errno == 0 {
		return nil
	}
	return &net.OpError{Op: op, Net: "tcp", Source: c.local, Addr: c.remote, Err: cause(op, waited, t.errno)}
}

func cause(call string, waited error, errno syscall.Errno) error {
	switch {
	case waited == nil:
		return os.NewSyscallError(call, errno)
	case errors.Is(waited, os.ErrDeadlineExceeded):
		return os.ErrDeadlineExceeded
	}
	return net.ErrClosed
}
