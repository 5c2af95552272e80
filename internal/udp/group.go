package udp

import (
	"net/netip"

	"spillway.example/spillway/internal/mono"
)

// Reader takes the datagrams of one of a Group's sockets.
type Reader interface {
	// Datagram gets one datagram and the time at which the kernel received it.
	// It may be changed, but is valid only during the call.
	Datagram(at mono.Time, from netip.AddrPort, datagram []byte)
	// Drained follows each run of datagrams.
	Drained()
}
