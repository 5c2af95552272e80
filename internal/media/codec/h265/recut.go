package h265

import (
	"errors"
	"math"
	"slices"

	"spillway.example/spillway/internal/media"
)

// These come of an encoder's settings, so no later keyframe mends them.
var (
	ErrProfile    = errors.New("h265: only the Main and Main 10 profiles are carried")
	ErrInterlaced = errors.New("h265: interlaced video is not carried")
	ErrReordered  = errors.New("h265: pictures come out of order; set the encoder's B-frames to 0")
)

var (
	errSlices = errors.New("h265: a frame lacks its first slice, or has those of two pictures")
	errNoKey  = errors.New("h265: a picture comes before the first keyframe")
)

// Recutter implements codec.Recutter. It keeps the track's parameter sets, and puts them before every keyframe.
// Every keyframe that it yields is an IDR picture, so a viewer can be sent to it from any other picture.
type Recutter struct {
	sets   sets
	inBand bool // some have come with the video, so a loss may have held others
	unsent bool // a PPS has changed since the last frame

	keyed     bool
	group     group // since the latest keyframe
	reordered bool  // pictures have come out of order, since an SPS last ruled that out
}

// NewRecutter starts from the parameter sets in the SDP. It ignores malformed ones, since the stream may yet bring good ones.
func NewRecutter(signalled [][]byte) *Recutter {
	r := &Recutter{sets: sets{}, group: group{sets: map[uint32]pictureSet{}}}
	for _, unit := range signalled {
		_, _ = r.put(unit)
	}
	return r
}

// MayReorder reports whether the latest keyframe allows for pictures that come out of order.
func (r *Recutter) MayReorder() bool { return r.group.sequence.mayReorder }

// Begin implements codec.Recutter.
func (r *Recutter) Begin(_ uint32, missing int) {
	if missing > 0 {
		r.forget()
	}
}

// Salvage implements codec.Recutter. It keeps nothing, since what is missing may have replaced any set.
func (r *Recutter) Salvage([][]byte) { r.forget() }

func (r *Recutter) forget() {
	if r.group.unbroken = false; r.inBand {
		clear(r.sets)
	}
}

// Recut lays a frame out afresh.
func (r *Recutter) Recut(payloads [][]byte) (*media.Frame, error) {
	units, err := gather(payloads)
	if err == nil {
		units, err = r.absorb(units)
	}
	if err != nil {
		r.forget()
		return nil, err
	}
	coded := slices.DeleteFunc(slices.Clone(units), func(unit []byte) bool { return !isSlice(typeOf(unit)) })
	if len(coded) == 0 {
		return nil, nil
	}
	for i, slice := range coded {
		if isFirst(slice[headerBytes:]) != (i == 0) || typeOf(slice) != typeOf(coded[0]) {
			return nil, errSlices
		}
	}
	frame, sets := &media.Frame{Codec: media.H265, Key: isKey(typeOf(coded[0]))}, [][]byte(nil)
	switch {
	case frame.Key:
		sets, err = r.sets.from(typeVPS), r.takeKey(frame, coded[0])
	case !r.keyed:
		err = errNoKey
	case r.unsent:
		sets = r.sets.from(typePPS)
	default:
		// No picture of its own sub-layer refers to it (section 7.4.2.2), and there is none above. Nor is picture order counted from it (8.3.1).
		kind := typeOf(coded[0])
		frame.Disposable = kind <= lastNonReference && kind%2 == 0 && temporalID(coded[0]) == r.group.sequence.subLayers-1 && len(coded) == len(units)
	}
	if err != nil {
		return nil, err
	}
	goesBack, err := r.group.take(units)
	if r.reordered = r.reordered || goesBack; r.reordered {
		return nil, ErrReordered
	}
	if r.keyed = err == nil; err != nil {
		return nil, err
	}
	r.unsent, frame.Payloads = false, pack(sets, media.MaxPayload)
	frame.Preamble = frame.Key && len(frame.Payloads) == 1
	frame.Payloads = append(frame.Payloads, pack(units, media.MaxPayload)...)
	return frame, nil
}

// absorb takes a frame's parameter sets, and returns the units that are still to be sent. It drops
// delimiters and filler, and the timed messages of a recording that is being sent again.
func (r *Recutter) absorb(units [][]byte) (rest [][]byte, _ error) {
	for _, unit := range units {
		switch kind := typeOf(unit); {
		case inHigherLayer(unit):
			return nil, ErrProfile
		case isParameterSet(kind):
			changed, err := r.put(unit)
			if r.inBand, r.unsent = true, r.unsent || changed && kind == typePPS; err != nil {
				return nil, err
			}
		case kind != typeDelimiter && kind != typeFiller && !isTimedMessage(unit):
			rest = append(rest, unit)
		}
	}
	return rest, nil
}

func (r *Recutter) takeKey(frame *media.Frame, slice []byte) error {
	sequence, err := r.sets.sequenceOf(slice)
	if r.keyed = err == nil; err != nil {
		return err
	}
	r.group.sequence, r.reordered = sequence, r.reordered && sequence.mayReorder
	frame.Width, frame.Height = uint16(min(sequence.Width, math.MaxUint16)), uint16(min(sequence.Height, math.MaxUint16))
	return nil
}

func (r *Recutter) put(unit []byte) (changed bool, err error) {
	if changed, err = r.sets.put(unit); changed && typeOf(unit) == typePPS {
		set, _ := readPictureSet(unit)
		r.group.sets[set.id] = set
	}
	return changed, err
}
