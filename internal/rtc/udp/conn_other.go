//go:build !linux

package udp

import (
	"net"
	"net/netip"
)

// WriteTrain sends nothing, since only Linux takes trains.
func WriteTrain(*net.UDPConn, []byte, int, netip.AddrPort) (taken bool) { return false }
