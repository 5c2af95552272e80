package wire

import (
	"bytes"
	"encoding/binary"

	"spillway.example/spillway/internal/control/framing"
)

const (
	symbolHeaderSize = 7
	// MaxSymbolData is the size of the largest encoded chunk that fits a Symbol.
	MaxSymbolData = MaxMessage - symbolHeaderSize
)

// Symbol is one packet of a block that forward error correction protects: an encoded Chunk, or parity over the block's chunks.
// Its header has a fixed size, so that equal chunks still leave in one segmented send. Another code would need another tag.
type Symbol struct {
	Block  uint32 // counts up on each link
	Index  uint8  // among the block's chunks, or among its parity symbols
	Chunks uint8  // in a parity symbol, how many chunks the block has; zero if Data is a chunk
	Data   []byte
}

// Append appends the symbol as a message.
func (s *Symbol) Append(to []byte) []byte {
	to = binary.BigEndian.AppendUint32(append(to, tagSymbol), s.Block)
	return append(append(to, s.Index, s.Chunks), s.Data...)
}

func parseSymbol(data []byte) (Message, error) {
	if len(data) <= symbolHeaderSize {
		return nil, ErrMalformed
	}
	return &Symbol{Block: binary.BigEndian.Uint32(data[1:]), Index: data[5], Chunks: data[6], Data: bytes.Clone(data[symbolHeaderSize:])}, nil
}

func (*Symbol) tag() byte { return tagSymbol }

// code is never called, because Append writes a symbol.
func (*Symbol) code(c *framing.Coder) { c.Require(false) }
