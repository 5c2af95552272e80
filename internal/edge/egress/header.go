package egress

import "encoding/binary"

// The RTP header (RFC 3550) and its one-byte extensions (RFC 8285).
const (
	fixedHeader  = 12
	version2     = 0x80
	hasPadding   = 0x20
	hasExtension = 0x10
	markerBit    = 0x80
	oneByteForm  = 0xbede
	sequenceAt   = 2

	// maxPadding is all that the last byte of a packet can count.
	maxPadding = 255
	// rtxPrefix is the original sequence number, at the start of a repair (RFC 4588).
	rtxPrefix = 2
)

// header is what the headers of one frame's packets share.
type header struct {
	bytes [32]byte
	size  uint8
	// The transport number lies at numberAt, unless that is zero. The extensions' length lies just before it.
	numberAt uint8
}

// wordsBeforeNumber is how far before the transport number the extensions' length lies.
const wordsBeforeNumber = 3

// set makes a zero header that of a frame on a track, sent as RTX or not.
func (h *header) set(l *DownTrack, f *sentFrame, rtx bool) {
	payloadType, ssrc := l.types[f.Codec].media, l.SSRC
	if rtx {
		payloadType, ssrc = l.types[f.Codec].rtx, l.RTXSSRC
	}
	b := &h.bytes
	b[0], b[1] = version2, payloadType
	binary.BigEndian.PutUint32(b[4:], f.timestamp)
	binary.BigEndian.PutUint32(b[8:], ssrc)
	size := fixedHeader
	if l.hint.set && f.first >= l.hinted {
		b[0]++ // one CSRC
		binary.BigEndian.PutUint32(b[size:], l.hint.value)
		size += 4
	}
	if l.named && f.Key {
		b[0]++
		binary.BigEndian.PutUint32(b[size:], uint32(f.Publication.Name|1))
		if size += 4; l.follows && f.first == l.precedingOn && size < fixedHeader+8 {
			b[0]++
			binary.BigEndian.PutUint32(b[size:], l.preceding)
			size += 4
		}
	}
	// Each extension fills one word, and begins with its id and its length less one.
	end := size + 4
	if l.Numbered() && f.first >= l.numberedFrom {
		b[end], h.numberAt = l.numberID<<4|1, uint8(end+1)
		end += 4
	}
	// Two CSRCs leave no room for the playout delay within 1,200 bytes. That happens only in a move, and a browser keeps its last.
	if delay, stated := l.delayOf(f); stated && size < fixedHeader+8 {
		binary.BigEndian.PutUint32(b[end:], uint32(l.delayID<<4|2)<<24|uint32(delay.least)<<12|uint32(delay.most))
		end += 4
	}
	if words := (end-size)/4 - 1; words > 0 {
		b[0] |= hasExtension
		binary.BigEndian.PutUint32(b[size:], oneByteForm<<16|uint32(words))
		size = end
	}
	h.size = uint8(size)
}
