package token

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"runtime"
	"slices"

	"golang.org/x/sys/unix"
)

// writers finds out whether a program has a file open for writing (journal/revocation-writers.md). Its zero value is ready for use.
//
// The kernel tells only the file's owner, or a process with CAP_LEASE. Any other has to follow the file's events, and so misses a writer that stalled before it first looked.
type writers struct {
	events  *inotify // nil until it is needed
	watch   int      // of the file that was last asked about
	written bool     // that file has changed since a writer last closed it
}

// inotify is a queue of events, which is closed once it is unreachable.
type inotify struct{ fd int }

// has reports whether the file is known to have a writer.
func (w *writers) has(file *os.File) bool {
	// A read lease is refused while the file is open for writing.
	switch _, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_RDLCK); {
	case err == nil:
		_, _ = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK) // closing the file would end it too
		return false
	case errors.Is(err, unix.EAGAIN) && !isRemote(file):
		return true
	default:
		return w.follow(file)
	}
}

// isRemote reports whether the file is on a network file system, which also refuses leases for reasons of its own.
func isRemote(file *os.File) bool {
	var system unix.Statfs_t
	return unix.Fstatfs(int(file.Fd()), &system) == nil &&
		slices.Contains([]uint32{unix.NFS_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC}, uint32(system.Type))
}

// follow reports whether the file has been written to since it was first asked about, and not closed after that.
func (w *writers) follow(file *os.File) bool {
	if w.events == nil {
		fd, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
		if err != nil {
			return false
		}
		w.events = &inotify{fd}
		runtime.AddCleanup(w.events, func(fd int) { _ = unix.Close(fd) }, fd)
	}
	if watch, _ := unix.InotifyAddWatch(w.events.fd, file.Name(), unix.IN_MODIFY|unix.IN_CLOSE_WRITE); watch != w.watch {
		_, _ = unix.InotifyRmWatch(w.events.fd, uint32(w.watch)) // it has gone already if the old file has
		w.watch, w.written = watch, false
	}
	for buffer := make([]byte, 4096); ; {
		n, err := unix.Read(w.events.fd, buffer)
		if err != nil {
			break
		}
		var event unix.InotifyEvent // those of a file carry no name
		for queued := bytes.NewReader(buffer[:n]); binary.Read(queued, binary.NativeEndian, &event) == nil; {
			if int(event.Wd) == w.watch {
				w.written = event.Mask&unix.IN_MODIFY != 0
			}
		}
	}
	// Setting the time of a closed file is reported as a change too. Only a real write leaves these two times equal.
	var stat unix.Stat_t
	return w.written && unix.Fstat(int(file.Fd()), &stat) == nil && stat.Mtim == stat.Ctim
}
