// Package parity is forward error correction for the chunks on one long link, where a repair would take too long.
//
// A parent groups all chunks that it sends on the link into blocks, whatever their streams, and ends each block with
// Reed-Solomon parity. The child rebuilds as many lost chunks as it gets parity symbols. journal/far-zones.md has the measurements.
package parity

import (
	"slices"

	"github.com/klauspost/reedsolomon"

	"spillway.example/spillway/internal/cascade/wire"
)

// A full block has blockChunks chunks and blockParity parity symbols. Both numbers are part of the protocol.
const blockChunks, blockParity = 48, 5

// code treats the chunks that a short block lacks, and the bytes that a short chunk lacks, as zeros.
var code = func() reedsolomon.Encoder {
	code, err := reedsolomon.New(blockChunks, blockParity, reedsolomon.WithCauchyMatrix(), reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false))
	must(err)
	return code
}()

// must panics on an error of the library, which only reports wrong counts and sizes of its arguments.
func must(err error) {
	if err != nil {
		panic(err)
	}
}

// parityFor returns how many parity symbols leave about one block in 5,000 incomplete, or fewer, at 1% of random loss.
func parityFor(chunks int) int { return 2 + (chunks+8)/16 }

// Encoder is a parent's side of one link.
type Encoder struct {
	send    func(message []byte)
	block   uint32
	chunks  int // in the open block
	longest int // of those
	parity  [blockParity][wire.MaxSymbolData]byte
	views   [blockParity][]byte // reused
	message []byte              // reused
}

// NewEncoder returns an encoder that passes its messages to send, which must not keep them.
func NewEncoder(send func(message []byte)) *Encoder { return &Encoder{send: send} }

// Send sends an encoded chunk at once, and the block's parity if that fills it. A chunk that is too large for a symbol goes unprotected.
func (e *Encoder) Send(chunk []byte) {
	if len(chunk) > wire.MaxSymbolData {
		e.send(chunk)
		return
	}
	e.write(wire.Symbol{Block: e.block, Index: uint8(e.chunks), Data: chunk})
	for i := range e.parity {
		e.views[i] = e.parity[i][:len(chunk)]
	}
	must(code.EncodeIdx(chunk, e.chunks, e.views[:]))
	if e.chunks, e.longest = e.chunks+1, max(e.longest, len(chunk)); e.chunks == blockChunks {
		e.EndBlock()
	}
}

// EndBlock sends the parity of the open block, if there is one.
func (e *Encoder) EndBlock() {
	if e.chunks == 0 {
		return
	}
	for i := range e.parity {
		if i < parityFor(e.chunks) {
			e.write(wire.Symbol{Block: e.block, Index: uint8(i), Chunks: uint8(e.chunks), Data: e.parity[i][:e.longest]})
		}
		clear(e.parity[i][:e.longest])
	}
	e.block, e.chunks, e.longest = e.block+1, 0, 0
}

func (e *Encoder) write(symbol wire.Symbol) {
	e.message = symbol.Append(e.message[:0])
	e.send(e.message)
}

// Decoder is a child's side of one link. Its zero value is ready.
type Decoder struct {
	blocks [4]block // the latest ones, since a link may reorder packets
}

// block is what has come of one block.
type block struct {
	number  uint32
	chunks  int // how many it has; zero until parity has come
	size    int // of its parity symbols
	symbols [blockChunks + blockParity][]byte
	arrived int
}

// Take notes a symbol and keeps its data. If that completes a block, it returns the encoded chunks that have not come, padded with zeros.
func (d *Decoder) Take(symbol *wire.Symbol) (rebuilt [][]byte, err error) {
	place, limit := int(symbol.Index), blockChunks
	if symbol.Chunks > 0 {
		place, limit = place+blockChunks, limit+blockParity
	}
	if place >= limit || symbol.Chunks > blockChunks {
		return nil, wire.ErrMalformed
	}
	b := &d.blocks[symbol.Block%uint32(len(d.blocks))]
	if b.number != symbol.Block {
		*b = block{number: symbol.Block}
	}
	if b.symbols[place] != nil {
		return nil, nil
	}
	if b.symbols[place], b.arrived = symbol.Data, b.arrived+1; symbol.Chunks > 0 {
		b.chunks, b.size = int(symbol.Chunks), len(symbol.Data)
	}
	if b.arrived != b.chunks {
		return nil, nil
	}
	return b.rebuild()
}

// rebuild needs as many symbols as the block has chunks.
func (b *block) rebuild() (rebuilt [][]byte, err error) {
	symbols, zeros := b.symbols, make([]byte, b.size)
	for i, chunk := range symbols[:blockChunks] {
		if i >= b.chunks {
			symbols[i] = zeros
		} else if chunk != nil && len(chunk) < b.size {
			symbols[i] = append(slices.Clip(chunk), zeros[len(chunk):]...)
		}
	}
	if code.ReconstructData(symbols[:]) != nil {
		return nil, wire.ErrMalformed
	}
	for i, chunk := range b.symbols[:b.chunks] {
		if chunk == nil {
			rebuilt = append(rebuilt, symbols[i])
		}
	}
	return rebuilt, nil
}
