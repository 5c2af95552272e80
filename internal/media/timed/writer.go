package timed

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
)

// Carrier puts user data into the frames of one codec.
type Carrier interface {
	AddUserData(frame *media.Frame, data [][]byte)
}

// Writer puts messages into one sender's frames. It does no I/O.
type Writer struct {
	// Trail is how much of the video a takeover by the sender may skip.
	Trail time.Duration

	layers [media.VideoTracks]layer
	newest media.Position // of any layer
	air    airTime

	onAir   bool
	airedAt time.Duration // the airTime of its takeover

	sent    uint64         // as Sent last returned it
	sending uint64         // what it will return
	sentBy  media.Position // once the frames up to this one have left

	checkpoints []checkpoint // oldest first
	checked     uint64       // the serial number of the last that was made
}

type layer struct {
	written  uint64 // the latest serial number
	position media.Position
	begun    bool
	servedAt time.Duration // every viewer that was ready to go on at this airTime has had a keyframe
}

func (w *Writer) runs(l layer) bool { return l.begun && w.newest-l.position <= layerStopped }

// NewWriter returns a writer for a sender that begins after a message. Only its keyframes carry that one, or any before it.
func NewWriter(latest Message) (w Writer) {
	for i := range w.layers {
		w.layers[i].written = latest.Serial
	}
	return w
}

// Carried returns the serial number up to which every running layer has had the messages.
func (w *Writer) Carried() uint64 {
	carried, found := w.layers[0].written, false
	for _, l := range w.layers {
		if w.runs(l) && (!found || l.written < carried) {
			carried, found = l.written, true
		}
	}
	return carried
}

// Sent returns the serial number up to which messages have left the origin, given how far its frames have. Call it often.
func (w *Writer) Sent(taken media.Position) uint64 {
	if taken >= w.sentBy {
		w.sent = w.sending
	}
	if w.sent == w.sending {
		w.sending, w.sentBy = w.Carried(), w.newest
	}
	return w.sent
}

// Write adds to a frame that nobody else has yet the messages that its layer has not had. Those that do not fit wait for the next.
// A keyframe also repeats all that are owed, and the latest in any case.
func (w *Writer) Write(now mono.Time, frame *media.Frame, carrier Carrier, log Log) {
	l := &w.layers[frame.Track]
	l.noteFrame(w.air.noteFrame(now), frame)
	l.position, l.begun, w.newest = frame.Position, true, max(w.newest, frame.Position)
	due, room := log.After(l.written).Owed(), max(media.MaxFramePayloads-len(frame.Payloads), 0)
	if frame.Key {
		due = log.last(max(min(len(log.Owed()), room/unitsPerMessage), len(due)))
	}
	var units [][]byte
	for _, entry := range due {
		more := log.original(entry.Message).userData()
		if len(units)+len(more) > room {
			break
		}
		units, l.written = append(units, more...), max(l.written, entry.Serial)
	}
	if len(units) > 0 {
		frame.Keep()
		carrier.AddUserData(frame, units)
	}
}
