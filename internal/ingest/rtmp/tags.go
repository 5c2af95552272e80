package rtmp

import (
	"encoding/binary"

	"github.com/bluenviron/gortmplib/pkg/message"
)

// The first byte of a message of enhanced RTMP has these marks. Its low four bits are the kind of packet.
const enhancedVideo, enhancedAudio, packetKind = 0x80, 0x90, 0x0f

// aggregate yields the messages within an aggregate message (RTMP 7.1.6), which are FLV tags.
type aggregate struct {
	rawMessage
	begun bool
	shift uint32 // the first has the aggregate's own timestamp, and the others keep their distances from it
}

func (a *aggregate) next() (rawMessage, error) {
	const tagHeaderBytes, backPointerBytes = 11, 4
	if len(a.body) < tagHeaderBytes || len(a.body) < tagHeaderBytes+uint24(a.body[1:]) {
		return rawMessage{}, malformed("an RTMP aggregate message ends inside one of its parts")
	}
	end, timestamp := tagHeaderBytes+uint24(a.body[1:]), uint32(a.body[7])<<24|uint32(uint24(a.body[4:]))
	if !a.begun {
		a.begun, a.shift = true, a.timestamp-timestamp
	}
	m := rawMessage{kind: message.Type(a.body[0]), timestamp: timestamp + a.shift, streamID: a.streamID, body: a.body[tagHeaderBytes:end]}
	a.body = a.body[min(end+backPointerBytes, len(a.body)):]
	switch isData := m.kind == message.TypeDataAMF0 || m.kind == message.TypeDataAMF3; {
	case isData && len(m.body) > maxControlBytes:
		return m, errLargeControl
	case !isData && m.kind != message.TypeAudio && m.kind != message.TypeVideo:
		return m, malformed("an RTMP aggregate message holds more than audio, video and data")
	}
	return m, nil
}

// withoutModifiers takes out the ModEx fields of enhanced RTMP. The only one that is defined refines a timestamp by under a millisecond.
func (m rawMessage) withoutModifiers() rawMessage {
	const modEx, longSize = 7, 0xff
	for len(m.body) > 3 && m.body[0]&packetKind == modEx &&
		(m.kind == message.TypeVideo && m.body[0]&enhancedVideo != 0 || m.kind == message.TypeAudio && m.body[0]&^packetKind == enhancedAudio) {
		end := 3 + int(m.body[1])
		if m.body[1] == longSize {
			end = 5 + int(binary.BigEndian.Uint16(m.body[2:]))
		}
		if end >= len(m.body) {
			break
		}
		m.body[end] = m.body[0]&^packetKind | m.body[end]&packetKind
		m.body = m.body[end:]
	}
	return m
}

// dispensable reports whether the feed is as good without a message. The library fails on many such messages,
// such as AMF3 data, colour metadata, and the empty sequence header that ffmpeg sends while it lacks the real one.
func (m rawMessage) dispensable() bool {
	const metadata, commandFrame, tagHeaderBytes = 4, 5, 5
	switch m.kind {
	case message.TypeDataAMF0, message.TypeDataAMF3, message.TypeCommandAMF0, message.TypeCommandAMF3, message.TypeUserControl:
		return true
	case message.TypeVideo:
		switch {
		case len(m.body) == 0 || m.body[0]&^enhancedVideo>>4 == commandFrame:
			return true
		case m.body[0]&enhancedVideo == 0:
			return legacyVideo[m.body[0]&packetKind] != "" && len(m.body) <= tagHeaderBytes
		}
		return m.body[0]&packetKind == metadata || len(m.body) <= tagHeaderBytes+3 // at most a composition time follows the header
	case message.TypeAudio:
		return len(m.body) <= legacyAudioBytes
	}
	return false
}

// An audio tag header has these sizes. That of one of several tracks ends with its FourCC and its number.
const legacyAudioBytes, enhancedAudioBytes, multitrackAudioBytes = 2, 5, 7

// splitAudio splits a message at the end of its tag header, if it is audio.
func (m rawMessage) splitAudio() (header, payload []byte) {
	const multitrack = enhancedAudio | 5
	if m.kind != message.TypeAudio || len(m.body) == 0 {
		return nil, nil
	}
	size := legacyAudioBytes
	if m.body[0] == multitrack {
		size = multitrackAudioBytes
	} else if m.body[0]&^packetKind == enhancedAudio {
		size = enhancedAudioBytes
	}
	size = min(size, len(m.body))
	return m.body[:size], m.body[size:]
}
