package transport

import (
	"time"

	"spillway.example/spillway/internal/mono"
)

const (
	// throttleBurst is how much unused time a shard may make up for: a nap, and some to spare.
	throttleBurst = 4 * time.Millisecond
	// wireOverhead is what UDP and IPv6 add to a datagram.
	wireOverhead = 48
)

// throttle holds a shard to its share of the machine's link. A keyframe falls due for every
// viewer at once, at several times the mean rate, and a link that is slower than the
// processor would drop it, together with this node's reports to its parents.
type throttle struct {
	bitrate int       // zero is unlimited
	freeAt  mono.Time // when the link will have taken all that was charged
}

// charge counts a datagram.
func (t *throttle) charge(size int) {
	if t.bitrate > 0 {
		t.freeAt = t.freeAt.Add(time.Duration(size+wireOverhead) * 8 * time.Second / time.Duration(t.bitrate))
	}
}

// open reports whether more may be sent.
func (t *throttle) open(now mono.Time) bool {
	t.freeAt = max(t.freeAt, now.Add(-throttleBurst))
	return t.freeAt <= now
}
