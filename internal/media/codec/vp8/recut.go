package vp8

import (
	"errors"

	"github.com/pion/rtp/codecs"

	"spillway.example/spillway/internal/media"
)

const (
	longIDBit = 0x80 // in the first byte of a picture id: it has 15 bits, and not 7
	// disprovenAfter steps, none of them by one, show that a sender's picture ids do not count its frames.
	disprovenAfter = 3
)

var errMissingPicture = errors.New("vp8: the picture ids show that a frame is missing")

// Recutter implements codec.Recutter. It follows the picture ids (RFC 7741, section 4.2), which
// show a frame to be missing where RTP's numbers cannot: the sender dropped it before numbering it.
type Recutter struct {
	id, mask uint16 // of the latest frame; the mask is zero if that had none
	counts   bool   // ids have risen by one
	jumps    int
	prover   prover
}

// Recut lays a frame out afresh.
func (r *Recutter) Recut(payloads [][]byte) (*media.Frame, error) {
	data, err := Format{}.Unpack(make([]byte, 0, len(payloads)*media.MaxPayload), payloads)
	if err != nil {
		return nil, err
	}
	frame, err := Format{}.layOut(data)
	if err != nil {
		return nil, err
	}
	if !r.follows(payloads[0]) && !frame.Key {
		return nil, errMissingPicture
	}
	r.prover.mark(frame, data)
	return frame, nil
}

// Begin does nothing: a keyframe needs nothing that came before it.
func (*Recutter) Begin(uint32, int) {}

// Salvage does nothing, likewise.
func (*Recutter) Salvage([][]byte) {}

// follows takes a frame's first payload, and reports whether no frame is known to be missing before it.
func (r *Recutter) follows(payload []byte) bool {
	const idAt = 2
	var descriptor codecs.VP8Packet
	var mask uint16
	if _, err := descriptor.Unmarshal(payload); err == nil && descriptor.I == 1 {
		if mask = 1<<7 - 1; payload[idAt]&longIDBit != 0 {
			mask = 1<<15 - 1
		}
	}
	step := (descriptor.PictureID - r.id) & mask & r.mask
	r.id, r.mask, r.counts = descriptor.PictureID, mask, r.counts || step == 1
	if step <= 1 {
		return true
	}
	r.jumps++
	return !r.counts && r.jumps > disprovenAfter
}
