package ingest

import (
	"maps"
	"slices"
	"sync"
)

// note says what the gateway does about one video track.
type note struct {
	converting bool
	impaired   bool // viewers get less than they should
	text       string
}

// notes holds a feed's notes, by layer. Any goroutine may use it.
type notes struct {
	mu      sync.Mutex
	byLayer map[int]note
}

// set reports whether the note is news.
func (n *notes) set(layer int, next note) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.byLayer == nil {
		n.byLayer = map[int]note{}
	}
	news := n.byLayer[layer] != next
	n.byLayer[layer] = next
	return news
}

// sum returns one note for the feed, with the text of its first impaired track, or else of its first that has one.
func (n *notes) sum() (sum note) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, layer := range slices.Sorted(maps.Keys(n.byLayer)) {
		next := n.byLayer[layer]
		if sum.text == "" || next.impaired && !sum.impaired {
			sum.text = next.text
		}
		sum.converting, sum.impaired = sum.converting || next.converting, sum.impaired || next.impaired
	}
	return sum
}
