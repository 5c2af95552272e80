package media

import "time"

// Position is an instant on a stream's timeline, in ticks of the 90 kHz video
// clock. All tracks and all publications of a stream share the timeline. Its
// low 32 bits are the RTP timestamp that a live viewer sees.
type Position int64

const (
	// Second is one second of timeline.
	Second Position = 90_000
	// SameInstant is how far apart two layers may place one captured picture:
	// sender reports are only good to a millisecond or two.
	SameInstant = 4 * Second / 1000
	// MaxSkew bounds a frame's Skew and Slip.
	MaxSkew = 24 * 3600 * Second
)

// Ticks converts a duration to a stretch of timeline.
func Ticks(d time.Duration) Position { return Position(d.Microseconds() * 9 / 100) }

// Duration converts a stretch of timeline to a duration.
func (p Position) Duration() time.Duration { return time.Duration(p*100/9) * time.Microsecond }

// After reports whether p shows a later picture than q, on whichever layers they lie.
func (p Position) After(q Position) bool { return p > q+SameInstant }

// Timestamp returns p as an RTP timestamp on the codec's clock.
func (p Position) Timestamp(c Codec) uint32 {
	if c == Opus {
		return uint32(p * 8 / 15) // 48 kHz
	}
	return uint32(p)
}

// Until returns how far past p the nearest position lies that has the given timestamp on the codec's clock.
func (p Position) Until(timestamp uint32, c Codec) Position {
	ticks := Position(int32(timestamp - p.Timestamp(c)))
	if c == Opus {
		return ticks * 15 / 8
	}
	return ticks
}

// Nearest returns the position closest to p that has the given video timestamp.
func (p Position) Nearest(timestamp uint32) Position {
	return p + Position(int32(timestamp-uint32(p)))
}

// GuessedLead is how far past its last frame a viewer takes a drain's hand-over to be, if no frame has come
// to tell it: the edge's lead, and the stall. An edge never hands over later, or both edges could send a group.
const GuessedLead = 700 * Second / 1000

// NearKeyframes is how close two layers' keyframes must lie for an origin to suspect that they show one picture, and to give the later one that much Skew.
const NearKeyframes = 300 * Second / 1000
