// Package timed carries a back end's messages, such as a score, inside video frames, so that viewers get each with a picture.
//
// A message is unregistered user data, in SEI or in AV1's metadata: our UUID, a serial number in 16 hex digits, and the text.
// Origins put it in the next frame of each layer, and the recent ones in every keyframe. A client shows a message only if its
// serial number is above all that it has shown of the stream. So whoever joins, skips or moves has the latest, and has it once.
// A second unit has the key of a message that was posted with one, so that a client also knows a repeat that got a new number.
package timed

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"

	"spillway.example/spillway/internal/media"
)

const (
	// MaxTextBytes lets a message fit one RTP payload. The text must have no zero byte, so that the unit needs no escapes.
	MaxTextBytes = 1000
	// SEIType is that of unregistered user data.
	SEIType = 5

	uuid             = "\x9b\x4f\x1c\x6e\x52\xd7\x4a\x38\xa1\x6c\xe3\x27\x85\xf9\x4d\xb2"
	keyUUID          = "\x3d\xe8\x71\xa5\x9c\x46\x4b\x1f\xb7\x52\x6a\xd9\x14\xc3\x8e\x67"
	serialDigits     = 16
	unitsPerMessage  = 2
	seiUnit, stopBit = 6, 0x80
)

// Message is one that has been posted to a stream. The zero Message is none.
type Message struct {
	Serial uint64
	Text   string
	Key    uint64 `codec:",omitempty"` // the same for repeats of one post, or zero
}

func (m Message) repeats(earlier Message) bool {
	return m.Key != 0 && m.Key == earlier.Key && m.Text == earlier.Text
}

// userData returns the message as unregistered user data. In H.264, each piece takes one RTP payload.
func (m Message) userData() [][]byte {
	data := [][]byte{fmt.Appendf([]byte(uuid), "%0*x%s", serialDigits, m.Serial, m.Text)}
	if m.Key != 0 {
		data = append(data, fmt.Appendf([]byte(keyUUID), "%016x", m.Key))
	}
	return data
}

// seiUnitOf returns a NAL unit with a header and one piece of user data.
func seiUnitOf(header, payload []byte) []byte {
	size := append(bytes.Repeat([]byte{0xff}, len(payload)/0xff), byte(len(payload)%0xff))
	return slices.Concat(header, []byte{SEIType}, size, payload, []byte{stopBit})
}

// InsertSEI gives a frame one more payload for each piece of user data, behind its parameter sets. They are NAL units with the given header.
func InsertSEI(frame *media.Frame, header []byte, data [][]byte) {
	at := 0
	if frame.Preamble {
		at = 1
	}
	for i, one := range data {
		frame.Payloads = slices.Insert(frame.Payloads, at+i, seiUnitOf(header, one))
	}
}

// IsUnit reports whether an RTP payload of H.264 is a message or a key that an origin has added.
func IsUnit(payload []byte) bool {
	return len(payload) > 0 && payload[0] == seiUnit && IsSEIBody(payload[1:])
}

// IsSEIBody reports the same of what follows the header of an SEI unit.
func IsSEIBody(body []byte) bool {
	const maxHeaderBytes = 7
	head := body[:min(len(body), maxHeaderBytes+len(uuid))]
	return bytes.HasPrefix(head, []byte{SEIType}) && (bytes.Contains(head, []byte(uuid)) || bytes.Contains(head, []byte(keyUUID)))
}

// IsSEI reports whether an SEI message is a message or a key that an origin has added.
func IsSEI(seiType int, payload []byte) bool {
	_, isMessage := Parse(seiType, payload)
	_, isKey := parseKey(seiType, payload)
	return isMessage || isKey
}

// parseKey reads an SEI message, and reports whether it is the key of the message before it.
func parseKey(seiType int, payload []byte) (uint64, bool) {
	digits, ours := bytes.CutPrefix(payload, []byte(keyUUID))
	if seiType != SEIType || !ours {
		return 0, false
	}
	key, err := strconv.ParseUint(string(digits), 16, 64)
	return key, err == nil
}

// Parse reads an SEI message, and reports whether it is a timed message.
func Parse(seiType int, payload []byte) (Message, bool) {
	rest, ours := bytes.CutPrefix(payload, []byte(uuid))
	if seiType != SEIType || !ours || len(rest) < serialDigits {
		return Message{}, false
	}
	serial, err := strconv.ParseUint(string(rest[:serialDigits]), 16, 64)
	return Message{Serial: serial, Text: string(rest[serialDigits:])}, err == nil
}
