// Package bundle puts a link's messages end to end, and cuts them into datagrams of one size.
//
// A segmented send takes only datagrams of one size, and each frame's chunks have a size of their own. As a bundle, all that
// is waiting for a link leaves in one send, with no padding. The price is that a lost datagram usually takes two messages with it.
//
// Each message follows its length, in two bytes. Each piece travels with its lead: how many of its bytes continue a message from
// the piece before. So a receiver that has missed a piece can go on at the next message.
package bundle

import (
	"encoding/binary"
	"iter"

	"spillway.example/spillway/internal/cascade/wire"
)

const (
	// PieceSize is that of every piece but a bundle's last.
	PieceSize  = wire.MaxMessage
	lengthSize = 2
)

// Packer builds one bundle at a time, and reuses its memory. Its zero value is ready.
type Packer struct {
	data  []byte
	leads []int // of each piece
}

// Add appends a message of up to wire.MaxMessage bytes.
func (p *Packer) Add(message []byte) {
	start := len(p.data)
	p.data = append(binary.BigEndian.AppendUint16(p.data, uint16(len(message))), message...)
	for at := len(p.leads) * PieceSize; at < len(p.data); at += PieceSize {
		lead := 0
		if at > start {
			lead = min(len(p.data)-at, PieceSize)
		}
		p.leads = append(p.leads, lead)
	}
}

// Fits reports whether the bundle can take a message and stay within so many pieces.
func (p *Packer) Fits(message []byte, pieces int) bool {
	return len(p.data)+lengthSize+len(message) <= pieces*PieceSize
}

// Pieces yields each piece with its lead. The pieces are valid until Reset.
func (p *Packer) Pieces() iter.Seq2[[]byte, int] {
	return func(yield func([]byte, int) bool) {
		for i, lead := range p.leads {
			if !yield(p.data[i*PieceSize:min((i+1)*PieceSize, len(p.data))], lead) {
				return
			}
		}
	}
}

// Reset begins the next bundle.
func (p *Packer) Reset() { p.data, p.leads = p.data[:0], p.leads[:0] }

// Unpacker takes one link's pieces apart. Its zero value is ready.
type Unpacker struct {
	partial []byte // the start of a message, with its length
	next    uint32 // the number of the piece that continues it
}

// Take delivers the messages that a piece completes, each of which is valid only during the call.
// Consecutive pieces have consecutive numbers. A message is lost unless its pieces come one after another.
func (u *Unpacker) Take(number uint32, lead int, piece []byte, deliver func(message []byte)) {
	if lead > len(piece) {
		return
	}
	if number != u.next || len(u.partial) > lengthSize+wire.MaxMessage {
		u.partial = u.partial[:0]
	}
	if u.next = number + 1; len(u.partial) > 0 {
		u.partial = append(u.partial, piece[:lead]...)
		if message, _, whole := cutMessage(u.partial); whole {
			u.partial = u.partial[:0]
			deliver(message)
		}
	}
	if lead == len(piece) {
		return
	}
	message, rest, whole := cutMessage(piece[lead:])
	for ; whole; message, rest, whole = cutMessage(rest) {
		deliver(message)
	}
	u.partial = append(u.partial[:0], rest...)
}

func cutMessage(data []byte) (message, rest []byte, whole bool) {
	if len(data) < lengthSize {
		return nil, data, false
	}
	end := lengthSize + int(binary.BigEndian.Uint16(data))
	if len(data) < end {
		return nil, data, false
	}
	return data[lengthSize:end:end], data[end:], true
}
