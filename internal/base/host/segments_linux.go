package host

import (
	"errors"
	"syscall"
)

// smallSegment leaves room in 576 bytes for the headers of IPv6 and TCP.
const smallSegment = 512

func limitSegments(_, _ string, socket syscall.RawConn) (err error) {
	failed := socket.Control(func(fd uintptr) {
		err = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, smallSegment)
	})
	return errors.Join(failed, err)
}
