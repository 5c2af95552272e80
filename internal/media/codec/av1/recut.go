package av1

import (
	"bytes"
	"errors"
	"math"
	"slices"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/codec/levels"
)

var (
	errNoSequence = errors.New("av1: a frame comes before its sequence header, or that has changed without a keyframe")
	errIncomplete = errors.New("av1: a temporal unit lacks a picture's tiles, or does not show exactly one picture")
)

// These come of an encoder's settings, so no later keyframe mends them.
var (
	ErrProfile = errors.New("av1: only the Main profile is carried")
	ErrSpatial = errors.New("av1: spatial layers are not carried; send simulcast instead")
)

// Recutter implements codec.Recutter.
type Recutter struct {
	sequence sequence
	header   []byte // that it was read from; nil until there has been a keyframe
	size     size   // of every picture since then; zero if they differ
	levels   levels.Tracker
}

// Recut lays a temporal unit out afresh.
func (r *Recutter) Recut(payloads [][]byte) (*media.Frame, error) {
	obus, err := gather(payloads)
	if err != nil || !slices.ContainsFunc(obus, hasFrameHeader) {
		return nil, err
	}
	obus = slices.DeleteFunc(obus, isTimedMessage) // of an earlier broadcast, which is being sent again
	frame := &media.Frame{Codec: media.AV1, Key: isKey(obus)}
	if obus, err = r.takeSequence(obus, frame.Key); err != nil {
		return nil, err
	}
	if err := r.mark(frame, obus); err != nil {
		return nil, err
	}
	frame.Payloads = pack(obus, media.MaxPayload)
	return frame, nil
}

// takeSequence returns the OBUs with a sequence header only at the start of a keyframe. Browsers take any frame that has one for a keyframe.
func (r *Recutter) takeSequence(obus []obu, key bool) (_ []obu, err error) {
	isHeader := func(o obu) bool { return o.kind() == typeSequenceHeader }
	at := slices.IndexFunc(obus, isHeader)
	if !key {
		if r.header == nil || at >= 0 && !bytes.Equal(obus[at].body, r.header) {
			return nil, errNoSequence
		}
		return slices.DeleteFunc(obus, isHeader), nil
	}
	header := obus[at]
	if r.sequence, err = readSequence(header.body); err == nil && r.sequence.profile != 0 {
		err = ErrProfile
	}
	r.header = bytes.Clone(header.body)
	return slices.Insert(slices.DeleteFunc(obus, isHeader), 0, header), err
}

// mark checks that a temporal unit is whole, and sets what its headers prove.
func (r *Recutter) mark(frame *media.Frame, obus []obu) error {
	use, shown := levels.Use{Upper: true}, 0
	// Frame ids are checked against those before them, and showing an earlier keyframe resets the decoder.
	plain := r.sequence.idBits == 0
	for i, o := range obus {
		temporal, spatial := o.layers()
		if spatial > 0 {
			return ErrSpatial
		}
		if !hasFrameHeader(o) {
			plain = plain && o.kind() == typeTileGroup
			continue
		}
		p, err := r.sequence.readPicture(o, r.size)
		if err != nil {
			return err
		}
		if o.kind() == typeFrameHeader && !p.existing && !p.tiles.coveredBy(obus[i+1:]) {
			return errIncomplete
		}
		if p.shown {
			shown++
		}
		if p.size != r.size {
			r.size = size{}
		}
		if p.key {
			r.size = p.size
			frame.Width, frame.Height = uint16(min(p.width, math.MaxUint16)), uint16(min(p.height, math.MaxUint16))
		}
		plain = plain && !p.existing
		use = levels.Use{Reads: use.Reads | p.reads, Writes: use.Writes | p.writes, Upper: use.Upper && temporal > 0}
	}
	if shown != 1 {
		return errIncomplete
	}
	if frame.Key {
		r.levels.Key()
		return nil
	}
	frame.Disposable, use.Upper = plain && use.Writes == 0, plain && use.Upper
	r.levels.Mark(frame, use)
	return nil
}

// Deep reports whether the latest keyframe had over 8 bits.
func (r *Recutter) Deep() bool { return r.sequence.deep }

// Begin does nothing: a keyframe needs nothing that came before it.
func (*Recutter) Begin(uint32, int) {}

// Salvage does nothing, likewise.
func (*Recutter) Salvage([][]byte) {}
