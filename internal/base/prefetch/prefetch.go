// Package prefetch starts loading memory that is about to be used.
//
// Between two of a viewer's ticks, a thousand others push its state out of the core's caches. Read
// field by field, it then costs a hundred misses in turn. Asked for at once, they overlap.
package prefetch

import "unsafe"

// Value fetches all of a value. The pointer may be nil.
func Value[T any](p *T) { fetch(unsafe.Pointer(p), unsafe.Sizeof(*p)) }

// Slice fetches a slice's elements.
func Slice[T any](s []T) {
	var element T
	fetch(unsafe.Pointer(unsafe.SliceData(s)), uintptr(len(s))*unsafe.Sizeof(element))
}

// ForWriting fetches bytes that are about to be overwritten, and that another core or a device has read last.
func ForWriting(b []byte) { own(unsafe.Pointer(unsafe.SliceData(b)), uintptr(len(b))) }

// Until fetches a struct up to the start of one of its fields.
func Until[T, F any](p *T, field *F) {
	fetch(unsafe.Pointer(p), uintptr(unsafe.Pointer(field))-uintptr(unsafe.Pointer(p)))
}

// Closure fetches the start of what a function value has captured.
func Closure[A, B any](f func(A, B)) { fetch(*(*unsafe.Pointer)(unsafe.Pointer(&f)), 1) }
