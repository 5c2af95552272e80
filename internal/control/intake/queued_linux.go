package intake

import (
	"net"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// kernelQueuedFor is zero if the kernel does not say.
func kernelQueuedFor(accepted net.Conn) (d time.Duration) {
	socket, ok := accepted.(syscall.Conn)
	if !ok {
		return 0
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // fails only for a closed socket
			var info unix.TCPInfo
			size := uint32(unix.SizeofTCPInfo)
			// The call is raw, or it would wake the runtime's monitor thread. If it fails, the info stays zero.
			_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, fd, unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
			d = time.Duration(info.Last_data_recv) * time.Millisecond
		})
	}
	return d
}
