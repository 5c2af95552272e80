package timed

import (
	"cmp"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
)

const (
	// MaxWaiting is the most messages that may wait for a frame.
	MaxWaiting = 64
	// maxKept leaves as many again for keyframes to repeat. Frames have carried those that a log drops.
	maxKept = 2 * MaxWaiting
	// takeoverSpan is how long a message may be taken before viewers get frames from another sender. After a longer
	// gap they have missed frames, and are owed only the latest.
	takeoverSpan = 5 * time.Second
)

// Log is a stream's recent messages at one origin, in the order of their serial numbers. A Log never changes.
type Log []Entry

// Entry is a message, and when the origin on air took it. That time is zero if it is not known.
type Entry struct {
	Message
	At mono.Time
	// Overtaken marks a copy that reached the origin on air after a later message, so that viewers may never get it.
	Overtaken bool
}

// Latest returns the last message, or the zero one.
func (l Log) Latest() Message {
	if len(l) == 0 {
		return Message{}
	}
	return l[len(l)-1].Message
}

func (l Log) find(serial uint64) (int, bool) {
	return slices.BinarySearchFunc(l, serial, func(e Entry, serial uint64) int { return cmp.Compare(e.Serial, serial) })
}

// With returns a log that also has the entry.
func (l Log) With(entry Entry) Log {
	at, found := l.find(entry.Serial)
	if found || entry.Serial == 0 {
		return l
	}
	return slices.Concat(l[:at], Log{entry}, l[at:])[max(len(l)+1-maxKept, 0):]
}

// After returns the messages above a serial number.
func (l Log) After(serial uint64) Log {
	at, _ := l.find(serial + 1)
	return l[at:]
}

// UpToRepeatOf returns the log as far as an earlier post of the message, or nil if viewers get none.
func (l Log) UpToRepeatOf(message Message) Log {
	for i, entry := range l {
		if message.repeats(entry.Message) && !entry.Overtaken {
			return l[:i+1]
		}
	}
	return nil
}

// original returns one of the log's messages as it was first taken. Origins that were apart may each have numbered a post.
func (l Log) original(message Message) Message {
	for at, _ := l.find(message.Serial); at > 0 && message.repeats(l[at-1].Message); at-- {
		message = l[at-1].Message
	}
	return message
}

// Owed returns what viewers may lack if another sender takes over now: the newest messages, and the latest in any case.
func (l Log) Owed(now mono.Time) Log {
	for len(l) > 1 && now.Sub(l[0].At) > takeoverSpan {
		l = l[1:]
	}
	return l
}

// OwedSince returns what was Owed at a possible change of sender, for as long as viewers may yet enter the new publication.
func (l Log) OwedSince(change, now mono.Time) Log {
	if now.Sub(change) > takeoverSpan {
		return nil
	}
	return l.Owed(change)
}

// Export returns the messages for another origin.
func (l Log) Export(now mono.Time) (messages []Aged) {
	for _, entry := range l {
		messages = append(messages, Aged{entry.Message, now.Sub(entry.At)})
	}
	return messages
}

// Aged is an Entry between origins, which share no clock.
type Aged struct {
	Message Message
	Age     time.Duration
}

// Copy is what one origin tells another of a stream's messages.
type Copy struct {
	Stream   media.StreamID
	Idle     time.Duration // for how long the stream has had no sender, as far as the origin knows
	Sending  bool          // it has one at that origin
	Messages []Aged
	// Kept and Latest describe that origin's log, so that one which has started can tell that it lacks earlier messages.
	Kept   int    `codec:",omitempty"`
	Latest uint64 `codec:",omitempty"`
}

// IdleSince returns when the stream last had a sender, or zero if the copy is no news of that. Two idle nodes must not keep each other's messages alive.
func (c Copy) IdleSince(now mono.Time) mono.Time {
	if !c.Sending && len(c.Messages) == 0 {
		return 0
	}
	return now.Add(-c.Idle)
}

// CopyOf returns the copy of a message that has just been posted.
func CopyOf(stream media.StreamID, message Message) Copy {
	return Copy{Stream: stream, Messages: []Aged{{Message: message}}}
}

// State is what an origin tells a door that has a message to post.
type State struct {
	Message // the latest
	Recent  []Aged
	OnAir   bool
	Sent    uint64    // frames with the messages up to this one have reached the tree
	Clock   mono.Time // the origin's
}

// Orders reports whether the origin takes a Post. One of the previous release does not, and states only its latest message.
func (s State) Orders() bool { return s.Clock != 0 }

// Post asks the origin on air to give a message its place.
type Post struct {
	Stream  media.StreamID
	Message Message   // with the least serial number that it may have
	By      mono.Time // by the origin's clock; it is refused after that
	Earlier []Aged    // what the other origins have, and this one may lack because it has only just gone on air
	Copied  uint64    // the other origins have the messages up to this one
}
