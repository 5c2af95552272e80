package h265

import (
	"errors"

	"spillway.example/spillway/internal/media/codec/rbsp"
)

// A CRA picture, which opens a group with x265's defaults, resets only a decoder that begins with it. Any other keeps its old
// pictures, and can mistake them for the new group's if it has come from another place, layer or sender. ffmpeg does that at a
// BLA picture too. So each of those becomes an IDR picture, which has the order count 0, and its group is counted from there.
// Only the slices' headers change. See journal/h265.md.

// ErrOpenGroup comes of an encoder's settings.
var ErrOpenGroup = errors.New("h265: an open GOP with long-term references or extensions is not carried; turn off open GOP")

var errSliceHeader = errors.New("h265: a slice's header is malformed, or names a PPS that has not come")

// group follows the picture order count, which says in what order a decoder shows the pictures. Their timestamps may not.
type group struct {
	sequence Sequence
	// sets has each PPS as the viewers' decoders do, which go on using one that a loss has made the track forget.
	sets map[uint32]pictureSet

	first, latest uint32 // the low bits of the encoder's counts for the keyframe, and for the latest picture
	unbroken      bool   // nothing is missing since that picture
}

// take closes the group for a picture's units, which it replaces with copies where they change.
// It reports whether the picture is to be shown before the one that came before it.
func (g *group) take(units [][]byte) (goesBack bool, err error) {
	span := uint32(1) << g.sequence.orderBits
	for i, unit := range units {
		if !isSlice(typeOf(unit)) {
			continue
		}
		h, key := openSlice(unit), isKey(typeOf(unit))
		if set, known := g.sets[h.setID]; !known || !h.readOrder(set, &g.sequence) {
			return false, errSliceHeader
		}
		if isFirst(unit[headerBytes:]) {
			// Two pictures in a row are at most half the span apart (section 8.3.1).
			goesBack = !key && g.unbroken && (h.order-g.latest)%span > span/2
			if g.latest, g.unbroken = h.order, true; key {
				g.first = h.order
			}
		}
		switch {
		case key && !isIDR(typeOf(unit)):
			units[i], err = asIDR(&h)
		case g.first == 0 || h.dependent:
		case h.longTerm: // those are named by their counts, and not by their distances
			err = ErrOpenGroup
		default:
			units[i] = withOrder(&h, (h.order-g.first)%span)
		}
		if err != nil {
			return false, err
		}
	}
	return goesBack, nil
}

// asIDR returns a slice of a CRA or BLA picture without its order and references. No picture after it in order refers to an earlier one.
func asIDR(h *sliceHeader) ([]byte, error) {
	length, ok := h.readIntraRest()
	if h.set.extended {
		return nil, ErrOpenGroup
	} else if !ok {
		return nil, errSliceHeader
	}
	r, w := &rbsp.Reader{Data: h.unit}, new(rbsp.Writer)
	w.Bits(r.Bits(8)&^typeBits|typeIDR<<1, 8)
	w.Copy(r, 8+1)
	r.Flag()
	w.Bits(0, 1) // no_output_of_prior_pics_flag would drop the pictures that wait to be shown
	w.Copy(r, h.orderAt-r.Offset)
	r.Bits(h.referencesEnd - h.orderAt)
	w.Copy(r, length-r.Offset)
	return append(w.Unit(), h.r.Data...), nil
}

// withOrder returns a slice with another order count.
func withOrder(h *sliceHeader, order uint32) []byte {
	r, w := &rbsp.Reader{Data: h.unit}, new(rbsp.Writer)
	w.Copy(r, h.orderAt)
	r.Bits(h.sequence.orderBits)
	w.Bits(order, h.sequence.orderBits)
	w.Copy(r, -r.Offset&7)
	for next := uint32(0); next == 0 && len(r.Data) > 0; { // what follows a byte that is not zero is escaped as before
		next = r.Bits(8)
		w.Bits(next, 8)
	}
	return append(w.Bytes(), r.Data...)
}
