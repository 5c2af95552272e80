package synth

// Held is the pictures that a decoder holds for reference: one of the base level, and any middle one that has followed it.
// The zero Held has none.
type Held struct {
	base, middle reference
	anyBase      bool // it holds a base picture whose number is not known
}

type reference struct {
	held        bool
	frame       uint32
	layer       uint8
	publication uint16
	av1         bool
}

func (t Truth) picture(frame uint32) reference {
	return reference{true, frame, t.Layer, t.Publication, t.AV1}
}

// Decodes reports whether the decoder holds what a frame needs.
func (h *Held) Decodes(t Truth) bool {
	needed := t.picture(t.Reference)
	if t.AboveMiddle {
		return needed == h.middle
	}
	return t.Key || needed == h.base || h.anyBase && h.middle == t.picture(h.middle.frame)
}

// Take has the decoder decode a frame.
func (h *Held) Take(t Truth) {
	switch {
	case t.AboveMiddle:
	case t.Middle:
		*h = Held{base: t.picture(t.Reference), middle: t.picture(t.Frame)}
	case t.Disposable:
		*h = Held{base: t.picture(t.Reference)}
	default:
		*h = Held{base: t.picture(t.Frame)}
	}
}

// Assume gives the decoder what a frame needs, for a reader that may have missed some of what the decoder got.
func (h *Held) Assume(t Truth) {
	if *h = (Held{base: t.picture(t.Reference)}); t.AboveMiddle {
		*h = Held{middle: h.base, anyBase: true}
	}
}
