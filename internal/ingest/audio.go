package ingest

import "time"

// maxAudioError is how far evenly stamped audio may be from the feed's own timestamps. Viewers notice no lip-sync error under 45 ms (ITU-R BT.1359).
const maxAudioError = 40 * time.Millisecond

// audioClock stamps Opus packets so that each begins exactly where the one before has ended.
// RTMP rounds timestamps to milliseconds, and browsers discard a packet that overlaps another and conceal every gap.
type audioClock struct {
	started bool
	next    time.Duration
}

// stamp returns the time of a packet of the given length. It reports false if the packet must be dropped to keep the audio in sync.
func (c *audioClock) stamp(pts, length time.Duration, afterLoss bool) (at time.Duration, keep bool) {
	switch ahead := pts - c.next; {
	case !c.started || ahead > maxAudioError || afterLoss && ahead > length/2:
		c.started, c.next = true, pts
	case ahead < -maxAudioError:
		return 0, false
	}
	at, c.next = c.next, c.next+length
	return at, true
}
