package timed

import (
	"maps"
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

	layers    [media.VideoTracks]layer
	newest    media.Position            // of any layer
	carriedAt map[uint64]media.Position // by serial number: the last picture in which a layer had a message for the first time

	sent    uint64         // as Sent last returned it
	sending uint64         // what it will return
	sentBy  media.Position // once the frames up to this one have left

	checkpoint checkpoint
}

type layer struct {
	written  uint64 // the latest serial number
	position media.Position
	begun    bool
	flow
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
// A keyframe also repeats the latest, all that a viewer who changes layers there may lack, and after a break all that are owed.
// MayBegin says that a keyframe may be the first of a publication.
func (w *Writer) Write(now mono.Time, frame *media.Frame, carrier Carrier, log Log, mayBegin bool) {
	l := &w.layers[frame.Track]
	repeats := l.note(now, frame, (frame.Position - l.position).Duration(), w.span(), mayBegin)
	l.position, l.begun, w.newest = frame.Position, true, max(w.newest, frame.Position)
	due, room := log.After(l.written).Owed(), max(media.MaxFramePayloads-len(frame.Payloads), 0)
	if frame.Key {
		count := max(1, w.lacking(frame, log.Owed()))
		if repeats {
			count = len(log.Owed())
		}
		due = log.last(max(min(count, room/unitsPerMessage), len(due)))
	}
	var units [][]byte
	for _, entry := range due {
		more := log.original(entry.Message).userData()
		if len(units)+len(more) > room {
			break
		}
		if units = append(units, more...); entry.Serial > l.written {
			l.written = entry.Serial
			w.noteCarried(entry.Serial, frame.Position+frame.Slip+frame.Skew, log)
		}
	}
	if len(units) > 0 {
		frame.Keep()
		carrier.AddUserData(frame, units)
	}
}

// lacking returns how many of the last messages some layer has not had in a picture before this one.
func (w *Writer) lacking(frame *media.Frame, log Log) int {
	carried := w.Carried()
	for i, entry := range log {
		if at, known := w.carriedAt[entry.Serial]; entry.Serial > carried || known && at >= frame.Position-frame.Skew {
			return len(log) - i
		}
	}
	return 0
}

func (w *Writer) noteCarried(serial uint64, at media.Position, log Log) {
	if w.carriedAt == nil {
		w.carriedAt = map[uint64]media.Position{}
	}
	maps.DeleteFunc(w.carriedAt, func(serial uint64, _ media.Position) bool { return serial < log[0].Serial })
	w.carriedAt[serial] = max(w.carriedAt[serial], at)
}
