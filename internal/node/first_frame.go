package node

import (
	"slices"
	"time"

	"spillway.example/spillway/internal/edge/cache"
	"spillway.example/spillway/internal/media"
)

// An offer waits up to firstFrameWait, which is well below the time after which a client asks another door.
const firstFrameWait, firstFramePoll = 200 * time.Millisecond, 5 * time.Millisecond

// publications is the part of an edge that knows which streams have begun, and which of those have had a frame to start from.
type publications interface {
	Publication(media.StreamID) *cache.Publication
	Live(media.StreamID) *cache.Publication
}

// awaitFirstFrame holds an offer that would be refused only because a stream has begun and its first frame is still on its way.
// Lists name such a stream already, so a client that follows them asks at just that moment.
func awaitFirstFrame(edge publications, streams []media.StreamID) {
	begun := func(id media.StreamID) bool { return edge.Publication(id) != nil }
	live := func(id media.StreamID) bool { return edge.Live(id) != nil }
	for range firstFrameWait / firstFramePoll {
		if slices.ContainsFunc(streams, live) || !slices.ContainsFunc(streams, begun) {
			return
		}
		time.Sleep(firstFramePoll)
	}
}
