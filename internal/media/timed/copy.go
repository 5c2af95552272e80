package timed

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
)

// Copy is what one node tells another of a stream's messages.
type Copy struct {
	Stream   media.StreamID
	Idle     time.Duration // for how long the stream has had no sender, as far as the node knows
	Sending  bool          // it has one at that node
	Messages []Aged
	// Kept, Latest and Digest describe that node's log, so that another can tell that it lacks earlier messages.
	Kept   int    `codec:",omitempty"`
	Latest uint64 `codec:",omitempty"`
	Digest uint64 `codec:",omitempty"` // zero from a keeper, whose log may have gaps
	// Delivered is the serial number up to which no message is owed to viewers.
	Delivered uint64 `codec:",omitempty"`
	// Unsaved marks a post that the origin on air could not write to its disk.
	Unsaved bool `codec:",omitempty" json:"-"`
}

// idleSince returns when the stream last had a sender, or zero if the copy is no news of that. Two idle nodes must not keep each other's messages alive.
func (c Copy) idleSince(now mono.Time) mono.Time {
	if !c.Sending && len(c.Messages) == 0 {
		return 0
	}
	return now.Add(-c.Idle)
}

// differsBeforeLatest reports whether the node that sent the copy may have messages that a log lacks, although they are not its latest.
func (c Copy) differsBeforeLatest(log Log) bool {
	latest := log.Latest().Serial
	return latest >= c.Latest && len(log) < c.Kept || latest == c.Latest && c.Digest != 0 && c.Digest != log.digest()
}

// CopyOf returns the copy of a message that has just been posted.
func CopyOf(stream media.StreamID, message Message) Copy {
	return Copy{Stream: stream, Messages: []Aged{{Message: message}}}
}

// State is what an origin tells a door that has a message to post.
type State struct {
	Message        // the latest
	Recent  []Aged // those that are owed
	OnAir   bool
	Waiting bool      `codec:",omitempty"` // a sender is connected there, and may be about to go on air
	First   bool      `codec:",omitempty"` // the next message is the first that it takes since its sender went on air
	Sent    uint64    // frames with the messages up to this one have reached the tree
	Clock   mono.Time // the origin's
}

// Post asks the origin on air to give a message its place.
type Post struct {
	Stream  media.StreamID
	Message Message   // with the least serial number that it may have
	By      mono.Time // by the origin's clock; it is refused after that
	Earlier []Aged    // what other nodes have, and this one may lack because it has only just gone on air
	Copied  uint64    // the other origins have the messages up to this one
}
