//go:build !linux

package hugepages

// Use returns a heap of no length: only Linux can be asked.
func Use(int) *Heap { return new(Heap) }

func populate(uintptr, int) {}
