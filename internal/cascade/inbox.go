package cascade

import (
	"slices"
	"sync"

	"spillway.example/spillway/internal/cascade/tree"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/mono"
)

// inbox holds work for the node's goroutine, from callers that must not wait for it.
type inbox struct {
	wake func()

	mu    sync.Mutex
	calls []func(now mono.Time)
	wants []keyframeWant // each at most once, however many viewers ask
}

type keyframeWant struct {
	stream media.StreamID
	layer  media.Track
}

func (b *inbox) post(call func(now mono.Time)) {
	b.mu.Lock()
	b.calls = append(b.calls, call)
	b.mu.Unlock()
	b.wake()
}

func (b *inbox) want(want keyframeWant) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !slices.Contains(b.wants, want) {
		b.wants = append(b.wants, want)
		b.wake()
	}
}

func (b *inbox) deliver(now mono.Time, node *tree.Node) {
	b.mu.Lock()
	calls, wants := b.calls, b.wants
	b.calls, b.wants = nil, nil
	b.mu.Unlock()
	for _, call := range calls {
		call(now)
	}
	for _, want := range wants {
		node.WantKeyframe(now, want.stream, want.layer)
	}
}
