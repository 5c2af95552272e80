package mpegts

import (
	"encoding/binary"
	"slices"

	"spillway.example/spillway/internal/ingest/feed"
)

// withLayout has the first ADTS frame of a packet spell out its track's channel layout, if that has no number.
// A muxer sends such a layout only once, and every new ffmpeg needs it.
func (r *Reader) withLayout(track int, frames []byte) []byte {
	const headerBytes, lengthShift, maxLength = 7, 13, 1<<13 - 1
	// The mask picks the sync word, the layer, the lack of a checksum, the layout's number and the count of further blocks.
	const mask, spelledOut = 0xfff7_01c0_0000_03, 0xfff1_0000_0000_00
	if len(frames) <= headerBytes {
		return frames
	}
	header, payload := binary.BigEndian.Uint64(frames)>>8, frames[headerBytes:]
	if header&mask != spelledOut {
		return frames
	}
	if payload[0]>>(8-feed.AACElementIDBits) == feed.AACLayoutID {
		r.layouts[track] = feed.AACLayout(payload, feed.AACElementIDBits)
		return frames
	}
	added := uint64(len(r.layouts[track]))
	if header>>lengthShift&maxLength+added > maxLength {
		return frames
	}
	header += added << lengthShift
	return slices.Concat(binary.BigEndian.AppendUint64(nil, header)[1:], r.layouts[track], payload)
}
