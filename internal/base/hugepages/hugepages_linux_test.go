package hugepages

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"spillway.example/spillway/internal/base/testkit"
)

func TestWhatIsAllocatedAfterwardsMayHaveHugePages(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("this kernel has no huge pages")
	}
	Use(256 << 20)
	later := make([]byte, 100<<20)
	at, inside := uintptr(unsafe.Pointer(&later[len(later)-1])), false
	for line := range strings.Lines(string(testkit.Must(os.ReadFile("/proc/self/smaps")))) {
		var from, to uintptr
		if n, _ := fmt.Sscanf(line, "%x-%x", &from, &to); n == 2 {
			inside = from <= at && at < to
		}
		if inside && strings.HasPrefix(line, "VmFlags:") && strings.Contains(line, " hg") {
			return
		}
	}
	t.Error("the memory is not marked for huge pages")
}

func TestTheFirstBytesAreBackedAndBackedAgainOnceTheyAreGivenBack(t *testing.T) {
	const wanted = 2*step + step/2
	memory := testkit.Must(unix.Mmap(-1, 0, 4*step, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON))
	t.Cleanup(func() { _ = unix.Munmap(memory) })
	if unix.Madvise(memory[:1], unix.MADV_POPULATE_WRITE) != nil {
		t.Skip("this kernel cannot back memory in advance")
	}
	heap, pages := Heap{start: uintptr(unsafe.Pointer(&memory[0])), length: len(memory)}, make([]byte, len(memory)/os.Getpagesize())
	for range 2 {
		_ = unix.Madvise(memory, unix.MADV_DONTNEED)
		memory[0] = 7
		steps := 1
		for !heap.Back(wanted) {
			steps++
		}
		_, _, _ = unix.Syscall(unix.SYS_MINCORE, heap.start, uintptr(len(memory)), uintptr(unsafe.Pointer(&pages[0])))
		if backed := bytes.IndexByte(pages, 0) * os.Getpagesize(); steps != 3 || backed < wanted || backed > 3*step || memory[0] != 7 {
			t.Errorf("%d steps backed %d bytes, and left %d in the first", steps, backed, memory[0])
		}
	}
}
