// Package hugepages puts the heap on huge pages, and has them backed before they are needed.
package hugepages

// step is how much is backed at once. The address space is locked meanwhile.
const step = 4 << 20

// Heap is the addresses that the heap grows into, from the lowest up. It belongs to one goroutine.
type Heap struct {
	start        uintptr
	length, next int
}

// Back has the kernel back the next step of the heap's first bytes, and reports whether that was their end.
// It then begins again, since the runtime gives pages back. A step that is backed already costs next to nothing.
//
// A huge page's first touch takes up to 8 ms in a virtual machine, which would otherwise fall on whoever allocates (journal/warm-heap.md).
func (h *Heap) Back(bytes int) (done bool) {
	end := min(bytes, h.length)
	if h.next < end {
		populate(h.start+uintptr(h.next), min(step, end-h.next))
	}
	if h.next += step; h.next >= end {
		h.next = 0
	}
	return h.next == 0
}
