package h264

import (
	"cmp"
	"slices"
	"sync/atomic"

	"spillway.example/spillway/internal/media/codec/h264/slicedata"
)

// Verdict is what reading a picture's slices has shown.
type Verdict uint8

// The verdicts.
const (
	Pending    Verdict = iota // some slices have yet to be read
	Whole                     // they code every macroblock
	Short                     // all can be read, and they leave macroblocks out
	Unreadable                // one breaks the syntax of H.264, and the others leave macroblocks out
	Overfull                  // one breaks the syntax, though the others code every macroblock
)

// Proof finds out whether the slices of one frame make a whole picture. It takes them as they arrive, and leaves
// the slow part, each Reading, to any goroutine. The Proof itself belongs to the goroutine of its Recutter.
type Proof struct {
	sets     parameterSets
	taken    int        // payloads
	readings []*Reading // those that have not been collected

	spans      []slicedata.Span // in order, and joined where they meet
	unreadable bool
}

// Reading is a copy of some slices, with all that it takes to read them.
type Reading struct {
	sets      parameterSets
	units     [][]byte
	cancelled atomic.Bool

	done       atomic.Bool // the two below are set
	spans      []slicedata.Span
	unreadable bool
}

// NewProof begins the proof of the next frame. It must come before that frame's Recut.
func (r *Recutter) NewProof() *Proof {
	r.settleAppeal()
	p := &Proof{sets: r.sets}
	p.absorb(split(nil, r.carried))
	return p
}

// Next begins another proof with the parameter sets that this one has taken, for a caller that recuts nothing.
func (p *Proof) Next() *Proof { return &Proof{sets: p.sets} }

func (p *Proof) absorb(units [][]byte) {
	for _, unit := range units {
		if isParameterSet(unit) {
			p.sets, _ = p.sets.with(unit) // Recut refuses a frame with a malformed one
		}
	}
}

// Extend takes all the frame's payloads so far, of which the last must end a unit. It returns the work of reading the new ones, or nil if there is none.
func (p *Proof) Extend(payloads [][]byte) *Reading {
	fresh, size := payloads[p.taken:], 0
	if p.taken = len(payloads); len(fresh) == 0 {
		return nil
	}
	for _, payload := range fresh {
		size += len(startCode) + len(payload)
	}
	stream, err := unpack(make([]byte, 0, size), fresh)
	if err != nil {
		p.unreadable = true
		return nil
	}
	units := split(nil, stream)
	if p.absorb(units); leadingSlice(units) < 0 {
		return nil
	}
	reading := &Reading{sets: p.sets, units: units}
	p.readings = append(p.readings, reading)
	return reading
}

// Cancel spares the readings that have not begun. The proof has no verdict after it. A nil Proof has none to spare.
func (p *Proof) Cancel() {
	if p == nil {
		return
	}
	for _, reading := range p.readings {
		reading.cancelled.Store(true)
	}
}

// Read reads the slices. It must be called once.
func (r *Reading) Read(parser *slicedata.Parser) {
	if r.cancelled.Load() {
		return
	}
	for _, unit := range r.units {
		if !isSlice(unit[0] & typeMask) {
			continue
		}
		if span, ok := r.span(parser, unit); !ok {
			r.unreadable = true
		} else if !span.Redundant {
			r.spans = append(r.spans, span)
		}
	}
	r.units = nil
	r.done.Store(true)
}

func (r *Reading) span(parser *slicedata.Parser, slice []byte) (slicedata.Span, bool) {
	header, err := parseSliceHeader(slice)
	sequence, known := r.sets.sequenceOf(header.pictureSetID)
	if err != nil || !known {
		return slicedata.Span{}, false
	}
	return parser.Read(sequence.syntax, r.sets.pictures[header.pictureSetID].unit, slice)
}

// Verdict returns what is known of the payloads so far.
func (p *Proof) Verdict() Verdict {
	for ; len(p.readings) > 0; p.readings = p.readings[1:] {
		next := p.readings[0]
		if !next.done.Load() {
			return Pending
		}
		p.spans, p.unreadable = join(append(p.spans, next.spans...)), p.unreadable || next.unreadable
	}
	// A frame may hold two fields, or the rest of a picture whose start is missing. Each picture in it must be whole.
	partial := func(s slicedata.Span) bool { return s.First != 0 || s.End != s.Size }
	switch covered := len(p.spans) > 0 && !slices.ContainsFunc(p.spans, partial); {
	case covered && !p.unreadable:
		return Whole
	case covered && !p.spans[0].Field: // beside a field, it may be of the other
		return Overfull
	case p.unreadable:
		return Unreadable
	}
	return Short
}

// join sorts spans, and makes one of those of a picture that meet or overlap.
func join(spans []slicedata.Span) []slicedata.Span {
	slices.SortFunc(spans, func(a, b slicedata.Span) int {
		return cmp.Or(cmp.Compare(a.Picture, b.Picture), cmp.Compare(a.First, b.First))
	})
	joined := spans[:0]
	for _, span := range spans {
		if last := len(joined) - 1; last >= 0 && joined[last].Picture == span.Picture && joined[last].End >= span.First {
			joined[last].End = max(joined[last].End, span.End)
		} else {
			joined = append(joined, span)
		}
	}
	return joined
}

// EndsUnit reports whether a payload ends where a NAL unit does.
func EndsUnit(payload []byte) bool {
	return len(payload) < 2 || payload[0]&typeMask != typeFUA || payload[1]&lastPiece != 0
}
