package cascade

import (
	"slices"
	"sync"

	"spillway.example/spillway/internal/base/mailbox"
	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/tree"
	"spillway.example/spillway/internal/media"
)

// inbox holds work for the node's goroutine, from callers that must not wait for it.
type inbox struct {
	wake  func()
	calls mailbox.Box[func(now mono.Time)]

	mu               sync.Mutex
	keyframeRequests []keyframeRequest // each at most once, however many viewers ask
}

type keyframeRequest struct {
	stream media.StreamID
	layer  media.TrackID
}

func (b *inbox) post(call func(now mono.Time)) {
	b.calls.Put(call)
	b.wake()
}

func (b *inbox) requestKeyframe(request keyframeRequest) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !slices.Contains(b.keyframeRequests, request) {
		b.keyframeRequests = append(b.keyframeRequests, request)
		b.wake()
	}
}

func (b *inbox) runCalls(now mono.Time) {
	for _, call := range b.calls.Take() {
		call(now)
	}
}

// deliverRequests follows a step's reading, and dates all requests by its start. A shard may have asked just before a keyframe that was read meanwhile.
func (b *inbox) deliverRequests(began mono.Time, edge *tree.Edge) {
	b.mu.Lock()
	keyframeRequests := b.keyframeRequests
	b.keyframeRequests = nil
	b.mu.Unlock()
	for _, request := range keyframeRequests {
		edge.RequestKeyframe(began, request.stream, request.layer)
	}
}
