// Package synth writes H.264 and Opus that real decoders play, and AV1 that servers carry, with no codec
// installed, and reads back the truth that each frame carries about itself.
//
// The checker relies on this package, so it shares no code with the server.
package synth

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"time"
)

// Truth is what a frame says about itself.
type Truth struct {
	Sent        time.Time // on the wall clock, to the microsecond
	Stream      StreamTag
	Frame       uint32 // shared by a stream's layers, rising across its publications; audio counts apart
	Reference   uint32 // the frame of the same layer that this one depends on; its own number if none
	Length      int    // coded bytes: the NAL units but for parameter sets, or the Opus packet
	Publication uint16 // counts the sender's sessions, from 1
	Layer       uint8  // 0 has the lowest bitrate
	Key         bool
	Disposable  bool // no frame refers to it
	Middle      bool // only the disposable frame after it does
	AboveMiddle bool // it is that frame
	Audio       bool
	AV1         bool // its layer is of that ladder
}

// StreamTag stands for a stream's name in a few bytes.
type StreamTag uint32

// TagOf returns the tag that the frames of the named stream carry.
func TagOf(stream string) StreamTag {
	return StreamTag(crc32.Checksum([]byte(stream), castagnoli) >> 4)
}

// On the wire the truth is a marker and then its fields, seven bits to a byte with the
// top bit set. So it holds no zero bytes, and H.264's start-code escapes leave it alone.
const (
	truthMarker   = "\xf3\xd0\xe9\xec"
	checksumBytes = 5
	truthBytes    = len(truthMarker) + 4 + 5 + 5 + 3 + 3 + 1 + 8 + checksumBytes

	// headBytes is how far into a frame's coded bytes the truth may reach.
	headBytes = 64

	layerMask      = 0x03
	av1Flag        = 0x04
	middleFlag     = 0x08 // beside disposableFlag, it stands for AboveMiddle
	keyFlag        = 0x10
	audioFlag      = 0x20
	disposableFlag = 0x40
)

// blankTruth reserves the room that seal fills in.
var blankTruth = append([]byte(truthMarker), bytes.Repeat([]byte{0x80}, truthBytes-len(truthMarker))...)

// seal writes the truth, with the length and checksum of the given units, over the
// blankTruth near the start of the first.
func seal(t Truth, units ...[]byte) Truth {
	t.Length = 0
	for _, unit := range units {
		t.Length += len(unit)
	}
	before, room, _ := bytes.Cut(units[0], []byte(truthMarker))
	fields := t.appendFields(room[:0])

	var d digest
	for _, unit := range units {
		d.write(unit)
	}
	appendField(fields, uint64(d.checksum(len(before))), checksumBytes)
	return t
}

func (t Truth) appendFields(b []byte) []byte {
	flags := uint64(t.Layer & layerMask)
	if t.Key {
		flags |= keyFlag
	}
	if t.AV1 {
		flags |= av1Flag
	}
	if t.Audio {
		flags |= audioFlag
	}
	if t.Disposable {
		flags |= disposableFlag
	}
	if t.Middle || t.AboveMiddle {
		flags |= middleFlag
	}
	b = appendField(b, uint64(t.Stream), 4)
	b = appendField(b, uint64(t.Frame), 5)
	b = appendField(b, uint64(t.Reference), 5)
	b = appendField(b, uint64(t.Length), 3)
	b = appendField(b, uint64(t.Publication), 3)
	b = appendField(b, flags, 1)
	return appendField(b, uint64(t.Sent.UnixMicro()), 8)
}

func appendField(b []byte, value uint64, width int) []byte {
	for shift := 7 * (width - 1); shift >= 0; shift -= 7 {
		b = append(b, 0x80|byte(value>>shift))
	}
	return b
}

// parseTruth reads the truthBytes that b starts with.
func parseTruth(b []byte) (t Truth, checksum uint64) {
	end := len(truthMarker)
	field := func(width int) uint64 { // all its digits at once, from the word that ends with it
		end += width
		value := (binary.BigEndian.Uint64(b[end-8:]) ^ 0x8080808080808080) & (1<<(8*width) - 1)
		value = value>>8&0x00ff00ff00ff00ff<<7 + value&0x00ff00ff00ff00ff
		value = value>>16&0x0000ffff0000ffff<<14 + value&0x0000ffff0000ffff
		return value>>32<<28 + value&0xffffffff
	}
	t.Stream = StreamTag(field(4))
	t.Frame = uint32(field(5))
	t.Reference = uint32(field(5))
	t.Length = int(field(3))
	t.Publication = uint16(field(3))
	flags := field(1)
	t.Layer, t.Key, t.Audio, t.Disposable = uint8(flags&layerMask), flags&keyFlag != 0, flags&audioFlag != 0, flags&disposableFlag != 0
	t.Middle, t.AboveMiddle = flags&middleFlag != 0 && !t.Disposable, flags&middleFlag != 0 && t.Disposable
	t.AV1 = flags&av1Flag != 0
	t.Sent = time.UnixMicro(int64(field(8)))
	return t, field(checksumBytes)
}

// digest takes a frame's coded bytes in pieces of any size. It keeps the head, where
// the truth lies, and only a running CRC-32C of the rest.
type digest struct {
	length int
	rest   uint32
	head   [headBytes]byte
}

func (d *digest) write(b []byte) {
	kept := 0
	if d.length < headBytes {
		kept = copy(d.head[d.length:], b)
	}
	d.length += len(b)
	if kept < len(b) {
		d.rest = update(d.rest, b[kept:])
	}
}

func (d *digest) kept() []byte { return d.head[:min(d.length, headBytes)] }

// checksum covers every byte but the checksum field of the truth at the given offset.
func (d *digest) checksum(truthAt int) uint32 {
	end := truthAt + truthBytes
	sum := crc32.Update(d.rest, castagnoli, d.head[:end-checksumBytes])
	return crc32.Update(sum, castagnoli, d.kept()[end:])
}
