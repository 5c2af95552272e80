// Package standin is a send ring in shared memory, for measuring where no card has zero-copy.
// A node that is built with the tag standin writes to it in place of the kernel's, and the lab's card drains it.
package standin

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// Variable names the directory with the queues' files.
	Variable = "STAND_IN_RINGS"
	// DriverCost is burnt by the sender for each frame, in place of a driver's descriptors, doorbell and completions.
	DriverCost = 50 * time.Nanosecond
	// Slots is the length of each ring.
	Slots = 1 << 14
)

// Counter has a cache line of its own.
type Counter struct {
	atomic.Uint32
	_ [124]byte
}

// Queue is a file's content.
type Queue struct {
	Frames                              [16 << 20]byte
	Descriptors                         [Slots]unix.XDPDesc
	Completions                         [Slots]uint64
	Published, Taken, Completed, Reaped Counter
}

// Create adds a queue to a directory. It stays mapped until the process ends.
func Create(dir string) (*Queue, error) {
	file, err := os.CreateTemp(dir, "")
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if err := file.Truncate(int64(unsafe.Sizeof(Queue{}))); err != nil {
		return nil, err
	}
	return mapQueue(int(file.Fd()))
}

// Claim returns a queue that nobody has had.
func Claim() (*Queue, error) {
	dir := os.Getenv(Variable)
	files, _ := os.ReadDir(dir)
	for _, entry := range files {
		path := filepath.Join(dir, entry.Name())
		if file, err := os.OpenFile(path, os.O_RDWR, 0); err == nil {
			defer file.Close()
			if os.Remove(path) == nil {
				return mapQueue(int(file.Fd()))
			}
		}
	}
	return nil, errors.New("this build sends only to the lab's stand-in, which has no queue left")
}

// mapQueue puts the frames on huge pages, as a real ring's are. Those need an address that is aligned.
func mapQueue(fd int) (*Queue, error) {
	const hugePage, size = 2 << 20, unsafe.Sizeof(Queue{})
	room, err := unix.Mmap(-1, 0, int(size+hugePage), unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return nil, err
	}
	room = room[-uintptr(unsafe.Pointer(&room[0]))%hugePage:][:size]
	memory, err := unix.MmapPtr(fd, 0, unsafe.Pointer(&room[0]), size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_POPULATE|unix.MAP_FIXED)
	_ = unix.Madvise(room, unix.MADV_COLLAPSE) // small pages work too
	return (*Queue)(memory), err
}
