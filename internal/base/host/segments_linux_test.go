package host

import (
	"net"
	"net/netip"
	"syscall"
	"testing"
)

func TestBothEndsOfASmallConnectionSendSmallSegments(t *testing.T) {
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	listener, err := Host{}.Listen(netip.MustParseAddrPort("127.0.0.1:0"))
	check(err)
	defer listener.Close()
	caller, err := Host{}.DialSmall(t.Context(), listener.Addr().String())
	check(err)
	defer caller.Close()
	called, err := listener.Accept()
	check(err)
	defer called.Close()
	for _, conn := range []net.Conn{caller, called} {
		socket, err := conn.(*net.TCPConn).SyscallConn()
		check(err)
		check(socket.Control(func(fd uintptr) {
			if size, err := syscall.GetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG); err != nil || size > smallSegment {
				t.Errorf("%v sends segments of %d bytes (%v)", conn.LocalAddr(), size, err)
			}
		}))
	}
}
