package timed

import (
	"cmp"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

// Log is a stream's recent messages at one node, in the order of their serial numbers. A Log never changes.
// It has the last KeysKept, and all that are still owed, up to maxKept.
type Log []Entry

// Entry is a message, and when the origin on air took it. That time is zero if it is not known.
type Entry struct {
	Message
	At mono.Time
	// Overtaken marks a copy that reached the origin on air after a later message, so that viewers may never get it.
	Overtaken bool
	// Delivered marks a message that frames on air have brought to every viewer who stayed. Any other is still owed to them.
	Delivered bool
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

// Has reports whether the log has a message with the serial number.
func (l Log) Has(serial uint64) bool {
	_, found := l.find(serial)
	return found
}

// With returns a log that also has the entry.
func (l Log) With(entry Entry) Log {
	at, found := l.find(entry.Serial)
	if found || entry.Serial == 0 {
		return l
	}
	return slices.Concat(l[:at], Log{entry}, l[at:]).trimmed()
}

// withDelivered returns a log in which no message up to a serial number is owed.
func (l Log) withDelivered(serial uint64) Log {
	count, _ := l.find(serial + 1)
	if count <= l.deliveredCount() {
		return l
	}
	l = slices.Clone(l)
	for i := range count {
		l[i].Delivered = true
	}
	return l.trimmed()
}

func (l Log) trimmed() Log { return l.last(min(max(len(l.Owed()), KeysKept), maxKept)) }

func (l Log) last(count int) Log { return l[max(len(l)-count, 0):] }

// deliveredCount returns how many messages come before the first that is owed.
func (l Log) deliveredCount() (count int) {
	for count < len(l) && l[count].Delivered {
		count++
	}
	return count
}

// delivered returns the serial number up to which no message is owed.
func (l Log) delivered() uint64 { return l[:l.deliveredCount()].Latest().Serial }

// digest is the same for logs that end in the same KeysKept messages. It is never zero.
func (l Log) digest() (sum uint64) {
	const prime = 0x100000001b3
	for _, entry := range l.last(KeysKept) {
		sum = sum*prime + entry.Serial
	}
	return max(sum, 1)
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

// Owed returns what viewers may lack if another sender takes over now, and the latest message in any case.
func (l Log) Owed() Log { return l.last(max(len(l)-l.deliveredCount(), 1)) }

// Export returns the messages for another node.
func (l Log) Export(now mono.Time) (messages []Aged) {
	for _, entry := range l {
		messages = append(messages, Aged{entry.Message, now.Sub(entry.At)})
	}
	return messages
}

// Aged is an Entry between nodes, which share no clock.
type Aged struct {
	Message Message
	Age     time.Duration
}
