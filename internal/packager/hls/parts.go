package hls

import "spillway.example/spillway/internal/media"

// A part must last from 85% to 100% of the target, unless it is independent or its segment's last (RFC 8216bis, 4.4.4.9).
// Frames that are missing or far apart may allow no such cut. The playlist then states the nearest length that is allowed,
// and makes up the difference with the next part.
const (
	// A part is closed once it is minPartLength long. That makes five parts of 0.4 s from a group of 2 s at the usual frame rates.
	minPartLength = 39 * media.Second / 100
	partTarget    = 45 * media.Second / 100
	shortestPart  = (85*partTarget + 99) / 100
	// maxOverstated is how far a playlist may run ahead of a segment's frames. Beyond it, a part takes a frame too many, and not one too few.
	maxOverstated = media.Second / 10
)

// partLengths keeps the stated lengths of one segment's parts in step with their frames.
type partLengths struct{ overstated media.Position }

// mayEndAt reports whether a part that is not independent may have a length.
func (l partLengths) mayEndAt(length media.Position) bool {
	return l.overstated+shortestPart-length <= maxOverstated
}

// state returns the length that playlists give for the next part.
func (l *partLengths) state(length media.Position, mayBeShort bool) media.Position {
	least := shortestPart
	if mayBeShort {
		least = (length + 1) / 2
	}
	stated := min(max(length-l.overstated, least), partTarget)
	l.overstated += stated - length
	return stated
}
