// Package mailbox hands work to the goroutine that owns some state, from others that must not wait for it.
package mailbox

import "sync"

// Box is a queue that its owner empties at a stroke. The zero Box is ready, and safe for concurrent use.
type Box[T any] struct {
	mu    sync.Mutex
	items []T
}

// Put adds an item. It reports whether the box was empty, in which case the owner may need waking.
func (b *Box[T]) Put(item T) (first bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.items = append(b.items, item)
	return len(b.items) == 1
}

// Take empties the box, and returns the items in the order in which they were put.
func (b *Box[T]) Take() []T {
	b.mu.Lock()
	defer b.mu.Unlock()
	items := b.items
	b.items = nil
	return items
}

// Len returns how many items are waiting.
func (b *Box[T]) Len() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.items)
}
