//go:build !linux || race

package host

import "net"

func withRawAccepts(plain *net.TCPListener) (net.Listener, error) { return plain, nil }

func withRawCalls(plain *net.TCPConn) net.Conn { return plain }
