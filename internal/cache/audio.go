package cache

import "spillway.example/spillway/internal/media"

// AudioCursor chooses the sound of one stream for one viewer. It starts at the live edge, and keeps near it.
type AudioCursor struct {
	follower
	resume   *uint32 // as for a Cursor
	next     int64
	started  bool
	position media.Position // of the last frame taken
	handOver media.Position // the last that is ours to send
}

// NewAudioCursor returns a cursor at the live edge, or after a video timestamp if that is later.
func NewAudioCursor(store *Store, id media.StreamID, after *uint32) AudioCursor {
	return AudioCursor{follower: follower{store: store, id: id}, resume: after, position: beginning, handOver: forever}
}

// HandOver ends the cursor at a position that Cursor.HandOver returned.
func (c *AudioCursor) HandOver(after media.Position) { c.handOver = after }

// Next takes the next frame, if there is one.
func (c *AudioCursor) Next() *media.Frame {
	if c.follow() {
		c.started = false
	}
	if c.publication == nil {
		return nil
	}
	track := c.publication.Audio()
	newest := track.newest.Load()
	if newest == nil || c.started && c.next > newest.number {
		return nil
	}
	if c.resume != nil {
		c.position, c.resume = resumePosition(c.publication, *c.resume), nil
	}
	f := track.at(c.next)
	if !c.started || f == nil || newest.Position-f.Position > maxLag {
		f = newest
	}
	for ; f != nil && f.Position <= c.handOver; f = track.at(c.next) {
		c.next, c.started = f.number+1, true
		if f.Position > c.position {
			c.position = f.Position
			return f.Frame
		}
	}
	return nil
}
