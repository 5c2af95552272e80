package synth

import "encoding/binary"

// A condensed fragment has its two bytes of header, the head of its body, and then the size and remainder of the whole body.
const (
	fragmentHeader = 2
	sizeAt         = fragmentHeader + headBytes
	remainderAt    = sizeAt + 2
	condensedSize  = remainderAt + 4
)

// Condense cuts an H.264 payload down, in place, to what a Reader needs of it, which is 72 bytes of a fragment.
// So a packet is checksummed while it is still in the cache, and little is kept until its frame is whole.
// Reader.AddCondensed then comes to the very checksum that Reader.Add would have.
func Condense(payload []byte) []byte {
	if !isCondensable(payload) {
		return payload
	}
	body := payload[fragmentHeader:]
	sum := remainder(body)
	binary.LittleEndian.PutUint16(payload[sizeAt:], uint16(len(body)))
	binary.LittleEndian.PutUint32(payload[remainderAt:], sum)
	return payload[:condensedSize]
}

// isCondensable holds of a payload before it is condensed if and only if it holds afterwards.
func isCondensable(payload []byte) bool {
	return condensedSize <= len(payload) && len(payload) <= maxPiece && payload[0]&nalTypeMask == nalFragment
}

// AddCondensed is Add for a payload that has been through Condense.
func (r *Reader) AddCondensed(payload []byte) {
	if !isCondensable(payload) {
		r.Add(payload)
	} else if r.beginFragment(payload); r.counts(r.header[0]) {
		size, sum := int(binary.LittleEndian.Uint16(payload[sizeAt:])), binary.LittleEndian.Uint32(payload[remainderAt:])
		r.digest.writeCondensed(payload[fragmentHeader:sizeAt], size, sum)
	}
}

// writeCondensed is write for a piece of which only the head, the size and the remainder are left.
func (d *digest) writeCondensed(head []byte, size int, sum uint32) {
	kept := 0
	if d.length < headBytes {
		// The remainder covers the kept bytes too. Added a second time, they cancel.
		kept = copy(d.head[d.length:], head)
		d.rest ^= remainder(head[:kept])
	}
	d.length += size
	d.rest = extend(d.rest, size-kept, sum)
}
