package cache

import (
	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
)

// AudioCursor chooses the sound of one stream for one viewer. It starts at the live edge, and keeps near it.
// So the next edge never makes up for sound that this one has left out, and a hand-over does not end it.
type AudioCursor struct {
	picture     *Cursor
	publication *Publication // the picture's, when it last looked
	next        int64
	started     bool
	position    media.Position        // of the last frame taken
	name        media.PublicationName // likewise
}

// NewAudioCursor returns a cursor at the live edge, or where a mover's picture resumes if that is later.
func NewAudioCursor(picture *Cursor) AudioCursor {
	return AudioCursor{picture: picture, position: beginning}
}

// Rebase says where the picture's cursor is, after that has moved in memory.
func (c *AudioCursor) Rebase(picture *Cursor) { c.picture = picture }

// CameSince reports whether the edge has received audio of the stream since the given time.
func (c *AudioCursor) CameSince(at mono.Time) bool {
	if c.picture.publication == nil {
		return false
	}
	newest := c.picture.publication.Audio().newest.Load()
	return newest != nil && newest.arrived >= at
}

// Next takes the next frame, if there is one, and returns it with the position to stamp it with.
func (c *AudioCursor) Next() (*media.Frame, media.Position) {
	if c.publication != c.picture.publication {
		c.publication, c.started = c.picture.publication, false
	}
	if c.publication == nil || c.picture.unplaced {
		return nil, 0
	}
	track := c.publication.Audio()
	newest := track.newest.Load()
	if newest == nil || c.started && c.next > newest.number {
		return nil, 0
	}
	f := track.at(c.next)
	if !c.started && c.position == beginning && c.picture.migrated != nil { // it goes on where the last edge stopped
		f, c.started = track.reaching(c.picture.resumed), true
	}
	if !c.started || f == nil || newest.Position-f.Position > maxLag {
		f = newest
	}
	for ; f != nil; f = track.at(c.next) {
		if f.arrived >= c.picture.leaseEnd {
			c.next, c.started = f.number, true
			break
		}
		c.next, c.started = f.number+1, true
		if f.Position > max(c.position, c.picture.resumed) {
			c.position, c.name = f.Position, f.Publication.Name
			return f.Frame, f.Position + c.picture.shift
		}
	}
	return nil, 0
}
