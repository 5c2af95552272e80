// Package stack spares short-lived goroutines the growing of their stacks.
package stack

// Reserve grows the goroutine's stack to 16 kB, the largest size that the runtime keeps at hand. Call it first thing.
//
// Left alone, a stack doubles two or three times on the way down to the cryptography. Each time the
// runtime looks up and adjusts every frame, in tables that are not in the cache (journal/join-cost.md).
//
//go:noinline
func Reserve() {
	if never {
		var frame [9 << 10]byte
		use(&frame)
	}
}

// never keeps the compiler from dropping the frame, and the processor from clearing it.
var never bool

//go:noinline
func use(*[9 << 10]byte) {}
