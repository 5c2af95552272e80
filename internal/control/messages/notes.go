package messages

import (
	"github.com/hashicorp/go-msgpack/v2/codec"

	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/timed"
)

// Notes are datagrams between nodes, which get through a cut in one direction.
type Notes interface {
	SendNote(node string, note []byte)
	OnNote(func(note []byte))
}

// note is a timed message in a datagram. An origin that hears nothing can make no call, but its frames still bring viewers
// what is posted at its own door. With the post's key, its successor spares a repeat even to clients that read no keys.
type note struct {
	Stream  media.StreamID
	Message timed.Message
}

var noteFormat = new(codec.MsgpackHandle)

func (s *Service) sendNotes(stream media.StreamID, message timed.Message) {
	var encoded []byte
	codec.NewEncoderBytes(&encoded, noteFormat).MustEncode(note{stream, message})
	for _, origin := range s.config.Running(fleet.Origin) {
		s.config.Notes.SendNote(origin, encoded)
	}
}

func (s *Service) takeNote(encoded []byte) {
	var taken note
	if codec.NewDecoderBytes(encoded, noteFormat).Decode(&taken) == nil {
		s.merge(timed.CopyOf(taken.Stream, taken.Message))
	}
}
