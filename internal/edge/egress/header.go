package egress

import (
	"encoding/binary"

	"spillway.example/spillway/internal/rtc/gcm"
)

// The RTP header (RFC 3550) and its one-byte extensions (RFC 8285).
const (
	fixedHeader  = 12
	version2     = 0x80
	hasPadding   = 0x20
	hasExtension = 0x10
	markerBit    = 0x80
	oneByteForm  = 0xbede
	sequenceAt   = 2

	// longestHeader is what media.MaxPayload leaves room for.
	longestHeader = 28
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
	if hint := l.hintOf(f); hint.set {
		b[0]++ // one CSRC
		binary.BigEndian.PutUint32(b[size:], hint.value)
		size += 4
	}
	if l.named && f.Key {
		b[0]++
		binary.BigEndian.PutUint32(b[size:], uint32(f.Publication.Name|1))
		size += 4
	}
	// Each extension fills one word, and begins with its id and its length less one.
	end := size + 4
	if l.Numbered() && f.first >= l.numberedFrom {
		b[end], h.numberAt = l.numberID<<4|1, uint8(end+1)
		end += 4
	}
	if f.Turns != 0 && l.turnID != 0 && end < longestHeader {
		b[end], b[end+1] = l.turnID<<4, f.Turns
		end += 4
	}
	// Two CSRCs leave no room for the playout delay within 1,200 bytes. That happens only in a move, and a browser keeps its last.
	if delay, stated := l.delayOf(f); stated && size < fixedHeader+8 && end < longestHeader {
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

// pad brings packets that have this header to a size. What is too much for RTP's padding lengthens the header extensions.
func (h *header) pad(packets []gcm.Packet, size int) {
	for i := range packets {
		p, words := &packets[i], 0
		spare := size - int(h.size) - len(p.Payload)
		if spare > maxPadding && h.numberAt != 0 {
			words = (spare - maxPadding + 3) / 4
			length := h.numberAt - wordsBeforeNumber
			binary.BigEndian.PutUint16(p.Header[length:], uint16(h.bytes[length+1])+uint16(words))
		}
		first := h.bytes[0]
		if spare > 0 {
			first |= hasPadding
		}
		p.Header[0], p.HeaderSize, p.Padding = first, uint16(int(h.size)+4*words), uint8(spare-4*words)
	}
}

// number gives packets that have this header their transport-wide numbers, if it has a place for one.
func (h *header) number(packets []gcm.Packet, first uint16) {
	if at := int(h.numberAt); at != 0 {
		for i := range packets {
			binary.BigEndian.PutUint16(packets[i].Header[at:at+2], first+uint16(i))
		}
	}
}
