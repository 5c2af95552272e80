package udp

import (
	"net"
	"net/netip"

	"golang.org/x/sys/unix"
)

// WriteTrain sends a train on one of the standard library's sockets. It reports false if the route takes no trains,
// and nothing was sent. After any other failure the train is lost.
func WriteTrain(conn *net.UDPConn, train []byte, segment int, to netip.AddrPort) (taken bool) {
	control := appendControl(new(controlRoom).bytes()[:0], unix.SOL_UDP, unix.UDP_SEGMENT, uint16(segment))
	_, _, err := conn.WriteMsgUDPAddrPort(train, control, to)
	return !refusesSegments(err)
}
