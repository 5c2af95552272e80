package prefetch

import "unsafe"

//go:noescape
func fetch(p unsafe.Pointer, size uintptr)

//go:noescape
func own(p unsafe.Pointer, size uintptr)
