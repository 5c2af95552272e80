package synth

import (
	"encoding/binary"
	"math/rand/v2"
)

// Synthetic AV1 has real headers, which say truly what each frame refers to. Its tiles are noise, which no decoder plays.

// OBU types (AV1 section 6.2.2), and the bits of a payload's first byte (section 4.4 of its format for RTP).
const (
	obuSequence, obuDelimiter, obuFrame, obuPadding = 1, 2, 6, 15
	obuExtension                                    = 0x04

	av1Continues, av1Unfinished = 0x80, 0x40
)

// fieldBits packs fields, each given as its value and its width, into whole bytes.
func fieldBits(out []byte, fields ...int) []byte {
	for count := 0; len(fields) > 0; fields = fields[2:] {
		for bit := fields[1] - 1; bit >= 0; bit, count = bit-1, count+1 {
			if count%8 == 0 {
				out = append(out, 0)
			}
			out[len(out)-1] |= byte(fields[0]>>bit&1) << (7 - count%8)
		}
	}
	return out
}

// AV1Sequence returns the sequence header for a height, as an OBU without its size (section 5.5).
func AV1Sequence(height int) []byte {
	return fieldBits([]byte{obuSequence << 3},
		0, 12, // Main, without timing, and one operating point,
		0x107, 12, 9, 5, 0, 1, // which has three temporal levels at level 4.1
		15, 4, 15, 4, height*16/9-1, 16, height-1, 16,
		0, 14, // no frame ids, order hints or other tools
		0, 8, // 8-bit 4:2:0, without film grain
		1, 1)
}

// AppendAV1Header appends the start of a frame's OBU, as far as its references (section 5.9.2).
// The base level lies in buffer 0, and the middle one in buffer 1.
func AppendAV1Header(out []byte, t Truth) []byte {
	const everyReference = 0o1111111
	level, writes, reads := 0, 1, 0
	switch {
	case t.Key:
		return fieldBits(append(out, obuFrame<<3|obuExtension, 0), 0b0_00_1_1_0_0, 7)
	case t.AboveMiddle:
		level, writes, reads = 2, 0, 1
	case t.Disposable:
		level, writes = 2, 0
	case t.Middle:
		level, writes = 1, 2
	}
	return fieldBits(append(out, obuFrame<<3|obuExtension, byte(level<<5)), 0b0_01_1_0_1_0_111, 10, writes, 8, reads*everyReference, 21)
}

// encodeAV1 returns a frame's one OBU.
func (v *Video) encodeAV1(truth Truth, size int) ([][]byte, Truth) {
	frame := append(AppendAV1Header(v.coder.out[:0], truth), blankTruth...)
	for noise := rand.NewPCG(uint64(truth.Frame), v.coder.grain); len(frame) < size; {
		frame = binary.LittleEndian.AppendUint64(frame, noise.Uint64())
	}
	v.coder.out, v.coder.keyframes, v.coder.disposable = frame, 1, truth.Disposable
	v.units = append(v.units[:0], frame)
	return v.units, seal(truth, frame)
}

// AddAV1 is Add for a payload of AV1. One that follows the end of an OBU is damage, since browsers take that for the end of the frame.
func (r *Reader) AddAV1(payload []byte) {
	if len(payload) == 0 {
		return
	}
	continues, count := payload[0]&av1Continues != 0, int(payload[0]>>4&3)
	r.malformed = r.malformed || continues != r.fragmenting || r.begun && !continues
	r.begun, r.fragmenting = true, payload[0]&av1Unfinished != 0
	for rest := payload[1:]; len(rest) > 0; count, continues = count-1, false {
		element := rest
		if rest = nil; count != 1 {
			size, length := binary.Uvarint(element)
			if length <= 0 || size == 0 || size > uint64(len(element)-length) {
				r.malformed = true
				return
			}
			element, rest = element[length:][:size], element[length:][size:]
		}
		if !continues {
			r.header[0] = element[0]
		}
		switch r.header[0] >> 3 {
		case obuSequence:
			r.sps, r.pps = true, true
		case obuDelimiter, obuPadding:
		default:
			r.digest.write(element)
		}
	}
}
