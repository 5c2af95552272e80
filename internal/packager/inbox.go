package packager

import (
	"errors"
	"sync"

	"spillway.example/spillway/internal/media"
)

const (
	// maxInboxBytes bounds the frames that wait for the packager's goroutine. It is 20 s of 100 Mbit/s.
	maxInboxBytes = 256 << 20
	// frameOverhead is about what a waiting frame takes besides its payloads.
	frameOverhead = 512
)

var errInboxFull = errors.New("the packager cannot keep up with its streams")

// inboxLimit bounds the frames in the packager's inbox. Its zero value is that of an empty inbox, and it is safe for concurrent use.
type inboxLimit struct {
	mu      sync.Mutex
	bytes   int
	refused map[streamTrack]bool // the tracks whose latest frame had no room
}

type streamTrack struct {
	stream media.StreamID
	track  media.TrackID
}

// admit returns the frame to queue, or nil if there is no room. A frame that follows a refused one says so.
func (l *inboxLimit) admit(id media.StreamID, frame *media.Frame) *media.Frame {
	l.mu.Lock()
	defer l.mu.Unlock()
	track, size := streamTrack{id, frame.Track}, frame.Size()+frameOverhead
	if l.bytes+size > maxInboxBytes {
		if l.refused == nil {
			l.refused = map[streamTrack]bool{}
		}
		l.refused[track] = true
		return nil
	}
	if l.bytes += size; l.refused[track] {
		delete(l.refused, track)
		frame = new(*frame) // an edge may share the original
		frame.AfterLoss = true
	}
	return frame
}

// release frees the room of a frame that has left the inbox.
func (l *inboxLimit) release(frame *media.Frame) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.bytes -= frame.Size() + frameOverhead
}
