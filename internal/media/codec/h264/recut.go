package h264

import (
	"errors"
	"slices"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/codec/h264/slicedata"
	"spillway.example/spillway/internal/media/timed"
)

// maxCarried bounds the bytes of the units that wait for a picture.
const maxCarried = 64 << 10

// ErrNoParameterSets means that a picture came before the parameter sets that it uses.
var ErrNoParameterSets = errors.New("h264: a picture without its SPS and PPS")

var (
	errNoFirstSlice   = errors.New("h264: the frame lacks its first slice")
	errNoPicture      = errors.New("h264: SEI or parameter sets without a picture")
	errMissingPicture = errors.New("h264: frame_num shows that a picture is missing")
	errStaleSets      = errors.New("h264: a keyframe without SPS and PPS, after a loss that may have held new ones")
	errNewSequence    = errors.New("h264: the SPS changes without a keyframe")
)

// Recutter implements codec.Recutter. It keeps the track's current parameter
// sets and puts them before every keyframe, however the sender supplied them.
type Recutter struct {
	sets      parameterSets
	sequence  sequenceSet // that of the latest keyframe; zero before the first
	numbering numbering
	losses    losses
	vetting   vetting
	middle    middle
	announced idSet // the picture sets that last led a frame

	replacement replacement
	appeal      appeal

	carried   []byte // units that came without a picture, in Annex B form. They join the next
	doubted   bool   // something has come with a timestamp of its own and no picture, and may have taken the place of one
	pictureAt uint32 // the timestamp of the latest picture

	bidirected    bool
	recoveryPoint bool

	buffer  []byte           // scratch, reused for each frame
	headers slicedata.Parser // likewise
}

// NewRecutter starts from the parameter sets in the SDP. It ignores malformed
// ones, since the stream may yet bring good ones.
func NewRecutter(signalled [][]byte) *Recutter {
	r := &Recutter{sets: parameterSets{sequences: map[uint32]keptSequence{}, pictures: map[uint32]keptPicture{}}}
	r.vetting.changedAt = map[uint32]uint32{}
	for _, unit := range signalled {
		if len(unit) > 0 && isParameterSet(unit) {
			r.sets, _ = r.sets.with(unit)
		}
	}
	return r
}

// BFrames reports whether the track has had a bidirectionally predicted slice.
func (r *Recutter) BFrames() bool { return r.bidirected }

// IntraRefresh reports whether the track's latest place to start was a recovery point, not an IDR picture.
func (r *Recutter) IntraRefresh() bool { return r.recoveryPoint }

// UnusualPixels names the track's bit depth and chroma format, unless they are 8-bit 4:2:0.
func (r *Recutter) UnusualPixels() string {
	if r.sequence == (sequenceSet{}) {
		return ""
	}
	return r.sequence.unusualPixels()
}

// Recut lays a frame out afresh.
func (r *Recutter) Recut(payloads [][]byte) (frame *media.Frame, err error) {
	r.settleAppeal()
	carried, doubted := r.carried, r.doubted
	r.carried, r.doubted = nil, false
	r.buffer, err = unpack(append(r.buffer[:0], carried...), payloads)
	units := split(make([][]byte, 0, 16), r.buffer)
	if err != nil || slices.ContainsFunc(units, func(unit []byte) bool { return unit[0]&forbiddenBit != 0 }) {
		r.carried = carried
		r.salvage(payloads, false)
		return nil, errMalformed
	}
	if leadingSlice(units) < 0 {
		return nil, r.carry(units, doubted)
	}
	r.pictureAt = r.losses.now
	before, brought := r.sets, broughtBy(units)
	r.keep(units, len(split(nil, carried)))
	sets, units, err := r.absorb(units)
	if err == nil {
		frame, err = r.layOut(sets, units, doubted, r.vetting.after(before, brought))
	}
	r.vet(before, brought, err == nil)
	return frame, err
}

// carry keeps for the next picture what may come before one. Filler and the like belonged to the last.
func (r *Recutter) carry(units [][]byte, doubted bool) error {
	var carried []byte
	for _, unit := range units {
		if precedesPicture(unit[0] & typeMask) {
			carried = append(append(carried, startCode...), unit...)
		}
	}
	if len(carried) > maxCarried {
		return errNoPicture
	}
	r.carried, r.doubted = carried, doubted || r.losses.now != r.pictureAt
	return nil
}

// absorb returns the parameter sets after a frame, and its units that are still to be sent. It drops delimiters (RTP marks
// frames itself, and one must not follow the sets that we put first) and the types that RFC 6184 has receivers ignore.
// It also drops the timed messages of a recording that is sent again, since nobody has posted those to this stream.
func (r *Recutter) absorb(units [][]byte) (sets parameterSets, rest [][]byte, err error) {
	sets, rest = r.sets, units[:0]
	for _, unit := range units {
		switch kind := unit[0] & typeMask; {
		case isParameterSet(unit):
			if sets, err = sets.with(unit); err != nil {
				return sets, nil, err
			}
		case kind == typeDelimiter, kind == 0, kind >= typeSTAPA, timed.IsUnit(unit):
		case kind == typeSEI:
			recoveryPoint, _ := parseSEI(unit)
			r.recoveryPoint = r.recoveryPoint || recoveryPoint
			fallthrough
		default:
			rest = append(rest, unit)
		}
	}
	return sets, rest, nil
}

func (r *Recutter) layOut(sets parameterSets, units [][]byte, doubted bool, trust trust) (*media.Frame, error) {
	slice := units[leadingSlice(units)]
	named, err := namedSets(units)
	if err != nil {
		return nil, err
	}
	header, _ := parseSliceHeader(slice)
	if !header.first {
		return nil, errNoFirstSlice
	}
	frame := &media.Frame{Codec: media.H264, Key: slice[0]&typeMask == typeIDR}
	sequence, known := sets.sequenceOf(header.pictureSetID)
	switch {
	case !known && (frame.Key || len(sets.sequences) > 0):
		return nil, ErrNoParameterSets
	case frame.Key && r.losses.doubtsSets():
		return nil, errStaleSets
	case frame.Key || r.sequence == sequenceSet{}:
	case sequence.sequenceSet != r.sequence:
		return nil, errNewSequence
	}
	if known {
		follows := r.numbering.next(slice[0], header.frameNumber(sequence.sequenceSet), sequence.sequenceSet, doubted)
		if slice[0]&priorityMask != 0 {
			r.numbering.reset = r.headers.Resets(sequence.syntax, sets.pictures[header.pictureSetID].unit, slice)
		}
		if !follows {
			return nil, errMissingPicture
		}
	}
	if trust.doubted.meets(named) {
		return nil, errDoubtedSet
	}
	var preamble [][]byte
	if known && (frame.Key || sets.unsent || !r.announced.covers(named)) {
		if preamble, r.announced, err = sets.unitsOf(sequence, named, trust.strays); err != nil {
			return nil, err
		}
		sets.unsent = false
	}
	r.sets, r.bidirected = sets, r.bidirected || header.bidirected
	if frame.Key {
		frame.Preamble, frame.Width, frame.Height = true, sequence.width, sequence.height
		r.sequence, r.recoveryPoint = sequence.sequenceSet, false
	}
	plain := known && preamble == nil && r.numbering.inStep()
	frame.Disposable = plain && holdsOnlyItsPicture(units, sequence.sequenceSet, 0)
	r.markLevel(frame, sets, sequence.sequenceSet, units, plain)
	frame.Payloads = pack(preamble, units, media.MaxPayload)
	return frame, nil
}
