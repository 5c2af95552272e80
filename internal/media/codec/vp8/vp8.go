// Package vp8 is the VP8 payload format (RFC 7741).
//
// Frames leave with a bare one-byte descriptor. Without picture ids a browser
// chains frames by sequence number, so a layer switch has nothing to rewrite.
package vp8

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/pion/rtp/codecs"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/codec/cut"
)

const (
	startBit      = 0x10 // in the descriptor: a partition starts here
	partitionMask = 0x07
	extendedBit   = 0x80 // a byte of flags follows
	reservedBits  = 0x48
	reservedFlags = 0x0f
	deltaBit      = 0x01 // in the frame's first byte

	// A keyframe opens with a 3-byte tag, a start code, and its size (RFC 6386, section 9.1).
	startCodeAt   = 3
	widthAt       = 6
	heightAt      = 8
	keyHeaderSize = 10
	sizeMask      = 0x3fff // the two bits above say how to scale
)

var (
	startCode = []byte{0x9d, 0x01, 0x2a}

	errNoStart   = errors.New("vp8: the frame lacks its first payload")
	errEmpty     = errors.New("vp8: a frame without data")
	errKeyHeader = errors.New("vp8: malformed keyframe header")
)

// Format implements codec.Format.
type Format struct{}

// Begins reports whether the payload starts the first partition.
func (Format) Begins(payload []byte) bool {
	return len(payload) > 0 && payload[0]&(startBit|partitionMask) == startBit
}

// BeginsKey reports whether the payload is the first of a keyframe.
func (f Format) BeginsKey(payload []byte) bool {
	if !f.Begins(payload) {
		return false
	}
	data, err := new(codecs.VP8Packet).Unmarshal(payload)
	return err == nil && len(data) > 0 && data[0]&deltaBit == 0
}

// BeginsLaterSlice is always false: VP8 has no slices.
func (Format) BeginsLaterSlice([]byte) bool { return false }

// HasPicture is true of any data.
func (Format) HasPicture(payload []byte) bool { return len(payload) > 0 }

// Plausible reports whether the payload has a descriptor whose reserved bits are clear, and data after it.
func (Format) Plausible(payload []byte) bool {
	data, err := new(codecs.VP8Packet).Unmarshal(payload)
	return err == nil && len(data) > 0 && payload[0]&reservedBits == 0 && (payload[0]&extendedBit == 0 || payload[1]&reservedFlags == 0)
}

// IsKey reports whether the payloads hold a keyframe.
func (f Format) IsKey(payloads [][]byte) bool { return len(payloads) > 0 && f.BeginsKey(payloads[0]) }

// Unpack appends the frame to dst without its descriptors.
func (f Format) Unpack(dst []byte, payloads [][]byte) ([]byte, error) {
	if len(payloads) == 0 || !f.Begins(payloads[0]) {
		return dst, errNoStart
	}
	for _, payload := range payloads {
		data, err := new(codecs.VP8Packet).Unmarshal(payload)
		if err != nil {
			return dst, err
		}
		dst = append(dst, data...)
	}
	return dst, nil
}

// Pack cuts a frame evenly.
func (Format) Pack(frame []byte, limit int) [][]byte {
	out := cut.NewPayloads(len(frame), limit)
	descriptor := byte(startBit)
	for piece := range cut.Evenly(frame, limit-1) {
		out.Write(descriptor)
		out.Write(piece...)
		out.Finish()
		descriptor = 0
	}
	return out.List
}

// layOut cuts a frame afresh.
func (f Format) layOut(data []byte) (*media.Frame, error) {
	if len(data) == 0 {
		return nil, errEmpty
	}
	frame := &media.Frame{Codec: media.VP8, Key: data[0]&deltaBit == 0}
	if frame.Key {
		if len(data) < keyHeaderSize || !bytes.HasPrefix(data[startCodeAt:], startCode) {
			return nil, errKeyHeader
		}
		frame.Width = binary.LittleEndian.Uint16(data[widthAt:]) & sizeMask
		frame.Height = binary.LittleEndian.Uint16(data[heightAt:]) & sizeMask
	}
	frame.Payloads = f.Pack(data, media.MaxPayload)
	return frame, nil
}
