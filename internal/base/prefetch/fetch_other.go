//go:build !amd64

package prefetch

import "unsafe"

func fetch(unsafe.Pointer, uintptr) {}

func own(unsafe.Pointer, uintptr) {}
