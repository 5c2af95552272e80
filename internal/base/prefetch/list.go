package prefetch

import "unsafe"

const (
	lineSize = 64
	// mostRegions allows for a viewer of four streams with audio. A List ignores any more.
	mostRegions = 8
)

// List is a few regions of memory, to be fetched a little at a time.
//
// A core has only about twenty loads under way, and a further prefetch waits for one of them to end.
// So fetching kilobytes at once stalls it, however early that is done. Spread between other work, it costs nearly nothing.
type List struct {
	regions [mostRegions]region
	count   int
}

type region struct {
	start unsafe.Pointer
	size  uintptr
}

// Add puts a slice's elements on a list. What is added last is fetched first.
func Add[T any](l *List, s []T) {
	l.add(unsafe.Pointer(unsafe.SliceData(s)), uintptr(len(s))*unsafe.Sizeof(s[0]))
}

// AddValue puts a value on a list, unless the pointer is nil.
func AddValue[T any](l *List, p *T) { l.add(unsafe.Pointer(p), unsafe.Sizeof(*p)) }

// AddUntil puts a struct on a list, up to the start of one of its fields.
func AddUntil[T, F any](l *List, p *T, field *F) {
	l.add(unsafe.Pointer(p), uintptr(unsafe.Pointer(field))-uintptr(unsafe.Pointer(p)))
}

func (l *List) add(start unsafe.Pointer, size uintptr) {
	if start != nil && size > 0 && l.count < mostRegions {
		l.regions[l.count] = region{start, size}
		l.count++
	}
}

// Fetch starts loading up to so many cache lines, and takes them off the list.
func (l *List) Fetch(lines int) {
	for left := uintptr(lines) * lineSize; left > 0 && l.count > 0; {
		r := &l.regions[l.count-1]
		size := min(left, r.size)
		left, r.size = left-size, r.size-size
		if fetch(unsafe.Add(r.start, r.size), size); r.size == 0 {
			l.count--
		}
	}
}

// Empty reports whether all has been fetched.
func (l *List) Empty() bool { return l.count == 0 }
