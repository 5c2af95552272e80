package timed

import (
	"time"

	"spillway.example/spillway/internal/media"
)

const (
	// MaxWaiting is the most messages that may wait for a frame.
	MaxWaiting = 64
	// KeysKept is how many of a stream's last messages a repeat is known of.
	KeysKept = 128
	// MaxUnsent is the most messages that may have yet to leave the origin. At the highest rate of posts,
	// it covers frames that are held back for the longest trail.
	MaxUnsent = 6 * MaxWaiting
	// maxKept bounds a log. Frames on air have carried all that it drops, and one keyframe has room for all that it keeps.
	maxKept = MaxUnsent + KeysKept
)

const (
	// Life is how long a stream's messages outlast its last sender: through a reconnect, but not until the next match.
	Life = time.Minute
	// SharedLife is how much of that time they are offered to other nodes. Those would otherwise give them back to one that had just let them go.
	SharedLife = Life * 5 / 6
	// CompareEvery is how often a node asks the others whether they lack any of its messages.
	CompareEvery = 250 * time.Millisecond
	// heldFor is how long an origin's word counts that it has a stream's messages. One comparison may be lost.
	heldFor = 2*CompareEvery + 100*time.Millisecond
)

const (
	// treeDelay is how far the slowest edge may be behind the first child that has taken a frame, repairs included.
	// It also covers the time from an edge's death until its viewers are at another.
	treeDelay = 5 * time.Second
	// keyframeWait is the longest that a viewer waits for a keyframe of a sender that takes requests.
	keyframeWait = 12 * time.Second
	// pauseAfter is the longest gap between frames that is no pause. A still screen sends a frame a second.
	pauseAfter = 1500 * time.Millisecond
	// layerStopped is how far a layer may trail the others before no viewer is taken to be on it.
	layerStopped = 3 * media.Second
)
