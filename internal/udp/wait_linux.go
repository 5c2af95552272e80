package udp

import (
	"errors"
	"os"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// waiter parks a goroutine until a socket is readable.
//
// The socket itself stays out of Go's poller, where every datagram received and
// every send completed would wake a thread. The poller watches an epoll set
// instead, in which the socket is armed only while someone waits. Blocking in a
// system call would do as well, but keeps the runtime's monitor thread spinning.
type waiter struct {
	socket int
	set    *os.File
	raw    syscall.RawConn
	woken  atomic.Bool
}

func newWaiter(socket int) (*waiter, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	err = errors.Join(unix.SetNonblock(fd, true), unix.EpollCtl(fd, unix.EPOLL_CTL_ADD, socket, &unix.EpollEvent{}))
	w := &waiter{socket: socket, set: os.NewFile(uintptr(fd), "epoll")}
	if err == nil {
		w.raw, err = w.set.SyscallConn()
	}
	if err != nil {
		return nil, errors.Join(err, w.set.Close())
	}
	return w, nil
}

func (w *waiter) wait(d time.Duration) {
	_ = w.set.SetReadDeadline(time.Now().Add(d))
	if !w.woken.Load() {
		_ = w.raw.Read(w.fired) // the only error is the deadline
	}
	w.woken.Store(false)
}

// fired reports whether the socket has become readable, and arms it if not.
func (w *waiter) fired(set uintptr) bool {
	var event unix.EpollEvent
	if n, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, set, uintptr(unsafe.Pointer(&event)), 1, 0, 0, 0); n == 1 {
		return true
	}
	event = unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}
	return unix.EpollCtl(int(set), unix.EPOLL_CTL_MOD, w.socket, &event) != nil
}

func (w *waiter) wake() {
	w.woken.Store(true)
	_ = w.set.SetReadDeadline(time.Unix(0, 1))
}
