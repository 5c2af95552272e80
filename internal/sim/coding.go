package sim

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/codec"
	"spillway.example/spillway/internal/media/codec/av1"
	"spillway.example/spillway/internal/media/codec/h264"
	"spillway.example/spillway/internal/media/codec/vp8"
	"spillway.example/spillway/lab/synth"
)

// picture is the truth that a frame carries about itself.
type picture struct {
	number     uint32 // it was taken so many frame intervals after the world began
	layer      uint8
	key        bool
	disposable bool
	middle     bool  // only the picture after it refers to it
	passes     uint8 // the pictures between it and its reference
	sinceBase  uint8 // how many pictures ago the last one came that was neither disposable nor middle
}

// follows reports whether a decoder that has just had the given picture can take this one.
func (p picture) follows(last picture) bool {
	reference := p.number - 1 - uint32(p.passes)
	return p.key || p.layer == last.layer && (reference == last.number-uint32(last.sinceBase) || last.middle && reference == last.number)
}

// coding is how a stream's pictures travel. Its headers are real, and no decoder could play what follows them.
type coding interface {
	codec() media.Codec
	// pack returns a frame of about the given size, which has so many references before it in its group.
	pack(p picture, size int, references uint8) [][]byte
	// unpack reports whether the payloads are a whole frame. It may use scratch.
	unpack(scratch *[]byte, payloads [][]byte) (picture, bool)
	// peek reports whether a picture begins in the payload.
	peek(payload []byte) (picture, bool)
}

// codingOf returns H.264 for the first of two ladders, and for a stream with temporal levels, whose headers are the simpler to write.
func (s stream) codingOf(layer int) coding {
	if s.av1 && layer < media.MaxLayers {
		return asAV1{}
	}
	if (s.disposable > 0 || s.twoLadders) && layer < media.MaxLayers {
		return asH264{middle: s.middle > 0}
	}
	return asVP8{}
}

// codingIn returns the coding that a viewer reads a codec with.
func (s stream) codingIn(codec media.Codec) coding {
	if codec == media.VP8 {
		return asVP8{}
	}
	return s.codingOf(0)
}

// asVP8 makes a frame of a keyframe's header, or as many bytes of a delta; its picture; filling; and a checksum.
type asVP8 struct{ vp8.Format }

const numberAt, layerAt, pictureEnd = 10, 14, 15

func (asVP8) codec() media.Codec { return media.VP8 }

func (c asVP8) pack(p picture, size int, _ uint8) [][]byte {
	frame := make([]byte, max(size, pictureEnd+crc32.Size)-crc32.Size)
	if frame[0] = 1; p.key {
		copy(frame, "\x00\x00\x00\x9d\x01\x2a")
		binary.LittleEndian.PutUint16(frame[6:], 320<<(p.layer%media.MaxLayers))
		binary.LittleEndian.PutUint16(frame[8:], 180<<(p.layer%media.MaxLayers))
	}
	binary.BigEndian.PutUint32(frame[numberAt:], p.number)
	frame[layerAt] = p.layer
	return c.Pack(binary.BigEndian.AppendUint32(frame, crc32.ChecksumIEEE(frame)), media.MaxPayload)
}

func (c asVP8) unpack(scratch *[]byte, payloads [][]byte) (picture, bool) {
	frame, err := c.Unpack((*scratch)[:0], payloads)
	end := len(frame) - crc32.Size
	if *scratch = frame; err != nil || end < pictureEnd || binary.BigEndian.Uint32(frame[end:]) != crc32.ChecksumIEEE(frame[:end]) {
		return picture{}, false
	}
	return c.read(frame), true
}

func (c asVP8) peek(payload []byte) (picture, bool) {
	if !c.Begins(payload) || len(payload) <= pictureEnd {
		return picture{}, false
	}
	return c.read(payload[1:]), true
}

func (asVP8) read(frame []byte) picture {
	return picture{number: binary.BigEndian.Uint32(frame[numberAt:]), layer: frame[layerAt], key: frame[0]&1 == 0}
}

// asH264 makes a frame of one slice: its header, its picture as text, filling, and a checksum of those two as text.
type asH264 struct {
	h264.Format
	middle bool
}

const (
	pictureMark, pictureText = "picture", "%d %d %t %t %t %d %d ;"
	checksumText, sumDigits  = "%08x", 8
	startCode                = "\x00\x00\x01"
)

func (asH264) codec() media.Codec { return media.H264 }

func (c asH264) pack(p picture, size int, references uint8) [][]byte {
	// The lab's parameter sets give frame_num eight bits. Default reference lists and marking follow it.
	head := []byte{0, 0, 1, 0x41, 0x9a | references>>7, references << 1, 0x3f}
	switch {
	case p.disposable:
		head[len(startCode)] = 0x01
	case p.middle:
		head[len(startCode)] = 0x21
	case p.key:
		sps, pps := must(synth.NewVideo(synth.VideoConfig{Height: 180 << p.layer, Middle: c.middle})).ParameterSets()
		head = bytes.Join([][]byte{nil, sps, pps, {0x65, 0x88, 0x80, 0x4f}}, []byte(startCode))
	case c.middle: // its list begins with the reference before last
		head = append(head[:len(head)-1], 0xd1, 0x1f)
	}
	return c.Pack(appendText(head, p, size), media.MaxPayload)
}

func appendText(head []byte, p picture, size int) []byte {
	body := fmt.Appendf([]byte(pictureMark), pictureText, p.number, p.layer, p.key, p.disposable, p.middle, p.passes, p.sinceBase)
	body = append(body, bytes.Repeat([]byte{'.'}, max(size-len(head)-len(body)-sumDigits, 0))...)
	return fmt.Appendf(append(head, body...), checksumText, crc32.ChecksumIEEE(body))
}

func (c asH264) unpack(scratch *[]byte, payloads [][]byte) (picture, bool) {
	return unpackText(c, scratch, payloads)
}

func unpackText(format codec.Format, scratch *[]byte, payloads [][]byte) (picture, bool) {
	frame, err := format.Unpack((*scratch)[:0], payloads)
	start, end := bytes.Index(frame, []byte(pictureMark)), len(frame)-sumDigits
	if *scratch = frame; err != nil || start < 0 || start > end || string(frame[end:]) != fmt.Sprintf(checksumText, crc32.ChecksumIEEE(frame[start:end])) {
		return picture{}, false
	}
	return asH264{}.peek(frame)
}

func (asH264) peek(payload []byte) (p picture, ok bool) {
	_, text, found := bytes.Cut(payload, []byte(pictureMark))
	if found {
		_, err := fmt.Fscanf(bytes.NewReader(text), pictureText, &p.number, &p.layer, &p.key, &p.disposable, &p.middle, &p.passes, &p.sinceBase)
		ok = err == nil
	}
	return p, ok
}

// asAV1 makes a frame of one OBU, with the same text behind its header.
type asAV1 struct{ av1.Format }

func (asAV1) codec() media.Codec { return media.AV1 }

func (c asAV1) pack(p picture, size int, _ uint8) [][]byte {
	const hasSize, afterAMiddleFrame = 0x02, 3
	var head []byte
	if p.key {
		sequence := synth.AV1Sequence(180 << p.layer)
		head = append([]byte{sequence[0] | hasSize, byte(len(sequence) - 1)}, sequence[1:]...)
	}
	truth := synth.Truth{Key: p.key, Disposable: p.disposable, Middle: p.middle, AboveMiddle: p.sinceBase == afterAMiddleFrame}
	return c.Pack(appendText(synth.AppendAV1Header(head, truth), p, size), media.MaxPayload)
}

func (c asAV1) unpack(scratch *[]byte, payloads [][]byte) (picture, bool) {
	return unpackText(c, scratch, payloads)
}

func (asAV1) peek(payload []byte) (picture, bool) { return asH264{}.peek(payload) }
