package fleet

import (
	"errors"
	"net"
	"syscall"
)

// A node that is silent may be running behind a cut. One whose machine refuses the connection is not running.

// reply is what came of calling a node.
type reply int

const (
	failed reply = iota
	answered
	refused
)

// call swaps member lists with one node.
func (f *Fleet) call(address string) reply {
	switch {
	case <-f.exchange(address):
		return answered
	case f.refuses(address):
		return refused
	}
	return failed
}

// refuses reports whether the machine at a gossip address says that nothing listens there.
func (f *Fleet) refuses(address string) bool {
	var conn net.Conn
	var err error
	if transport := f.config.Transport; transport != nil {
		conn, err = transport.DialTimeout(address, seedPatience)
	} else {
		conn, err = net.DialTimeout("tcp", address, seedPatience)
	}
	if err == nil {
		conn.Close()
	}
	return errors.Is(err, syscall.ECONNREFUSED)
}
