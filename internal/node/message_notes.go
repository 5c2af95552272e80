package node

import (
	"github.com/hashicorp/go-msgpack/v2/codec"

	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/timed"
)

// messageNote is a timed message in a datagram. An origin that hears nothing can make no call, but its frames still bring viewers
// what is posted at its own door. Its successor needs the post's key, or it would deliver a repeat of that post.
type messageNote struct {
	Stream  media.StreamID
	Message timed.Message
}

var noteFormat = new(codec.MsgpackHandle)

func (n *Node) sendMessageNotes(stream media.StreamID, message timed.Message) {
	var note []byte
	codec.NewEncoderBytes(&note, noteFormat).MustEncode(messageNote{stream, message})
	for _, origin := range n.peers().Running(fleet.Origin) {
		n.fleet.SendNote(origin, note)
	}
}

func (n *Node) takeMessageNote(encoded []byte) {
	var note messageNote
	if codec.NewDecoderBytes(encoded, noteFormat).Decode(&note) == nil {
		n.messages().MergeMessages(timed.CopyOf(note.Stream, note.Message))
	}
}
