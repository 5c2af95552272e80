package audience

import (
	"reflect"
	"runtime"
	"slices"
	"time"
	"unsafe"
)

const (
	cacheLine = 64
	// A packet touches little of an array over maxArray bytes, or of a slice beyond maxElements.
	maxArray    = 1024
	maxElements = 8
	// surveyAfter is how long after it connects a viewer has all its parts: the first report from the server is in.
	surveyAfter = 1500 * time.Millisecond
)

// seldom names the fields, here and in the packages below, that a sound packet does not touch. They are left out for speed alone.
var seldom = []string{
	"spec", "up", "config", "doors", "random", "past", "formats", "slots", "Sessions", "Gaps", "Late",
	"candidates", "sent", "out", "dec", "srtcpCipher", "srtcpSessionSalt", "srtcpSSRCStates",
}

// footprint points into each cache line of the objects that make up a viewer.
//
// By the time of its next packet, a viewer among thousands has left the processor's caches. Handling the
// packet follows some thirty pointers through the viewer, Pion and the checker, and waits for memory at
// each in turn. Loads from a list do not depend on each other, so the processor makes them side by side.
type footprint []*byte

// fetch brings the lines into the cache. What it reads is thrown away, so a footprint that is out
// of date does no harm, even if it points into a pooled buffer that has found another owner.
//
//go:norace
func (f footprint) fetch() {
	var sum byte
	for _, line := range f {
		sum += *line
	}
	runtime.KeepAlive(sum)
}

// survey lists what can be reached from a pointer, except through the given pointers or
// a struct that has a lock. No other goroutine may be changing any of it.
func survey(root any, except ...any) footprint {
	s := surveyor{seen: map[unsafe.Pointer]bool{}, listed: map[uintptr]bool{}}
	for _, pointer := range except {
		s.seen[reflect.ValueOf(pointer).UnsafePointer()] = true
	}
	s.walk(reflect.ValueOf(root))
	return slices.Clone(s.lines)
}

type surveyor struct {
	lines  footprint
	seen   map[unsafe.Pointer]bool // objects
	listed map[uintptr]bool        // lines
}

func (s *surveyor) walk(v reflect.Value) {
	if v.Kind() == reflect.Struct {
		for i := range v.NumField() {
			if !slices.Contains(seldom, v.Type().Field(i).Name) {
				s.walk(v.Field(i))
			}
		}
		return
	}
	if v.CanAddr() {
		s.list(v.Addr().UnsafePointer(), v.Type().Size())
	}
	switch v.Kind() {
	case reflect.Interface:
		s.walk(v.Elem())
	case reflect.Pointer:
		if s.meets(v) && !hasLock(v.Type().Elem()) {
			s.walk(v.Elem())
		}
	case reflect.Slice:
		if s.meets(v) && v.Cap() > 0 {
			s.list(v.UnsafePointer(), 1)
			for i := range min(v.Len(), maxElements) {
				s.walk(v.Index(i))
			}
		}
	case reflect.Map:
		if v.Type().Key().Kind() == reflect.Uint32 && s.meets(v) { // only maps by SSRC: to walk one that is shared would be fatal
			s.list(v.UnsafePointer(), 1)
			for _, value := range v.Seq2() {
				s.walk(value)
			}
		}
	}
}

// meets reports whether v points to an object that has not been seen.
func (s *surveyor) meets(v reflect.Value) bool {
	object := v.UnsafePointer()
	first := object != nil && !s.seen[object]
	s.seen[object] = true
	return first
}

func (s *surveyor) list(start unsafe.Pointer, size uintptr) {
	for offset := uintptr(0); offset < size && size <= maxArray; offset += cacheLine {
		if line := (uintptr(start) + offset) / cacheLine; !s.listed[line] {
			s.listed[line], s.lines = true, append(s.lines, (*byte)(unsafe.Add(start, offset)))
		}
	}
}

func hasLock(t reflect.Type) bool {
	for i := 0; t.Kind() == reflect.Struct && i < t.NumField(); i++ {
		if t.Field(i).Type.PkgPath() == "sync" {
			return true
		}
	}
	return false
}
