// Package av1 is the AV1 payload format for RTP, and as much of AV1's headers as shows what a frame depends on.
//
// A media.Frame is one temporal unit, which has one shown picture. Its OBUs pass unchanged, but for their size fields. See journal/av1.md.
package av1

import (
	"bytes"
	"encoding/binary"
	"errors"
	"iter"
	"slices"

	"spillway.example/spillway/internal/media/timed"
)

// The types of OBU (AV1, section 6.2.2).
const (
	typeSequenceHeader = 1
	typeDelimiter      = 2
	typeFrameHeader    = 3
	typeTileGroup      = 4
	typeMetadata       = 5
	typeFrame          = 6
	typeTileList       = 8
	typePadding        = 15
)

// The bits of an OBU's first byte.
const (
	forbiddenBits = 0x81
	extensionBit  = 0x04
	sizeBit       = 0x02
)

var errOBU = errors.New("av1: malformed OBU")

// obu is one open bitstream unit.
type obu struct {
	header []byte // one byte, or two with the extension. It may say that a size follows, but has none
	body   []byte
}

func typeOf(first byte) byte { return first >> 3 & 0x0f }

func (o obu) kind() byte { return typeOf(o.header[0]) }

// layers returns its temporal and spatial layer.
func (o obu) layers() (temporal, spatial int) {
	if len(o.header) < 2 {
		return 0, 0
	}
	return int(o.header[1] >> 5), int(o.header[1] >> 3 & 3)
}

// cutOBU reads the OBU at the start of data. One without a size takes all of it.
func cutOBU(data []byte) (o obu, rest []byte, err error) {
	if len(data) == 0 || data[0]&forbiddenBits != 0 || data[0]&extensionBit != 0 && len(data) < 2 {
		return o, nil, errOBU
	}
	length := 1 + int(data[0]&extensionBit>>2)
	if o.header, o.body = data[:length], data[length:]; data[0]&sizeBit != 0 {
		o.body, rest, err = cutSized(o.body)
	}
	return o, rest, err
}

// cutSized reads bytes behind their number. AV1's LEB128 is Go's varint.
func cutSized(data []byte) (sized, rest []byte, err error) {
	size, length := binary.Uvarint(data)
	if length <= 0 || size > uint64(len(data)-length) {
		return nil, nil, errOBU
	}
	return data[length:][:size], data[length:][size:], nil
}

// split returns the OBUs of a temporal unit, without those that RTP leaves out (section 5 of its payload format) and those that are empty.
func split(unit []byte) (obus []obu, err error) {
	for len(unit) > 0 {
		var o obu
		if o, unit, err = cutOBU(unit); err != nil {
			return nil, err
		}
		obus = appendCarried(obus, o)
	}
	return obus, nil
}

func appendCarried(obus []obu, o obu) []obu {
	if kind := o.kind(); kind == typeDelimiter || kind == typeTileList || kind == typePadding || len(o.body) == 0 {
		return obus
	}
	return append(obus, o)
}

// appendSized appends OBUs as files and decoders have them.
func appendSized(dst []byte, obus ...obu) []byte {
	for _, o := range obus {
		dst = append(append(dst, o.header[0]|sizeBit), o.header[1:]...)
		dst = append(binary.AppendUvarint(dst, uint64(len(o.body))), o.body...)
	}
	return dst
}

// Metadata stands for H.264's SEI: registered user data such as captions has the same payload in both.
const (
	seiRegistered, metadataRegistered = 4, 4
	// AV1 leaves the types 6 to 31 to users.
	seiUnregistered, metadataUnregistered = 5, 31
	trailingBit                           = 0x80
)

// userData returns the type and payload that an OBU would have as an SEI message. The type is zero if it is no user data.
func (o obu) userData() (seiType int, payload []byte) {
	body := bytes.TrimRight(o.body, "\x00")
	switch {
	case o.kind() != typeMetadata || len(body) < 2:
		return 0, nil
	case body[0] == metadataRegistered:
		seiType = seiRegistered
	case body[0] == metadataUnregistered:
		seiType = seiUnregistered
	}
	return seiType, body[1 : len(body)-1]
}

func isTimedMessage(o obu) bool { return timed.IsSEI(o.userData()) }

// withMetadata puts some ahead of a temporal unit's pictures.
func withMetadata(obus []obu, kind byte, data [][]byte) []obu {
	at := max(slices.IndexFunc(obus, hasFrameHeader), 0)
	for i, one := range data {
		obus = slices.Insert(obus, at+i, obu{[]byte{typeMetadata << 3}, slices.Concat([]byte{kind}, one, []byte{trailingBit})})
	}
	return obus
}

// WithRegisteredData returns a temporal unit with some, such as captions.
func WithRegisteredData(unit []byte, data [][]byte) []byte {
	obus, _ := split(unit)
	return appendSized(nil, withMetadata(obus, metadataRegistered, data)...)
}

// SEI implements codec.Carrier.
func (Format) SEI(unit []byte) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		obus, _ := split(unit)
		for _, o := range obus {
			if kind, payload := o.userData(); kind != 0 && !yield(kind, payload) {
				return
			}
		}
	}
}

// IsKey reports whether a decoder can start at a temporal unit.
func IsKey(unit []byte) bool {
	obus, _ := split(unit)
	return isKey(obus)
}

// SequenceHeader returns a copy of that OBU of a temporal unit, without its size, or nil.
func SequenceHeader(unit []byte) []byte {
	obus, _ := split(unit)
	for _, o := range obus {
		if o.kind() == typeSequenceHeader {
			return append([]byte{typeSequenceHeader << 3}, o.body...)
		}
	}
	return nil
}

// Sample returns a frame as MP4 stores it, which is without a delimiter.
func Sample(payloads [][]byte) ([]byte, error) {
	obus, err := gather(payloads)
	return appendSized(nil, obus...), err
}
