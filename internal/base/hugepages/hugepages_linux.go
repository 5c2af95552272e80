package hugepages

import (
	"runtime/debug"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Use asks for huge pages under the next so many bytes by which the heap grows. An edge, or an audience, visits more memory in each
// round than the processor can map in small pages (journal/cache-misses.md). The host's transparent_hugepage setting decides.
//
// Go has no way to ask. So this takes the bytes without touching them, marks them, and gives them back to be used again.
func Use(bytes int) *Heap {
	var machine unix.Sysinfo_t
	_ = unix.Sysinfo(&machine)
	//nolint:unconvert // the fields are narrower on some platforms
	heap := make([]byte, min(uint64(bytes), uint64(machine.Totalram)*uint64(machine.Unit)/4))
	_ = unix.Madvise(heap, unix.MADV_HUGEPAGE) // a kernel without huge pages refuses
	h := &Heap{start: uintptr(unsafe.Pointer(unsafe.SliceData(heap))), length: len(heap)}
	debug.FreeOSMemory()
	return h
}

// populate changes no contents, so it is safe where the heap is in use. Linux before 5.14 refuses.
func populate(start uintptr, length int) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, uintptr(length), unix.MADV_POPULATE_WRITE)
}
