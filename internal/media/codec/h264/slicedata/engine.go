package slicedata

import "math/bits"

// engine is CABAC's arithmetic decoder (section 9.3.3.2). It is passed by value, so that a loop keeps it in registers.
type engine struct {
	width  int64 // codIRange
	offset int64 // codIOffset, followed by the bits that have been read ahead
	ahead  int64 // how many those are
}

// A context's state is twice its pStateIdx, plus its likelier value.
// transition is what a decision in that state leads to, laid out so that one cache line holds it.
type transition struct {
	lessLikely [4]uint8 // the range of the less likely value, by the quarter that the width lies in
	next       [4]uint8 // the state after the likelier value, and after the other
}

var transitions, widenings = func() (t [256]transition, w [512]uint8) {
	const surest = 62
	for state := range uint8(128) {
		index, likelier := state>>1, state&1
		t[state] = transition{lessLikelyRange[index], [4]uint8{2*min(index+1, surest) + likelier, 2*afterLessLikely[index] + likelier ^ uint8(one(index == 0))}}
	}
	for width := range w {
		w[width] = uint8(9 - bits.Len(uint(width)))
	}
	return t, w
}()

// filled returns the engine with enough bits read ahead for two decisions and a bypassed one.
func (e engine) filled(r *reader) engine {
	if e.ahead < 16 {
		return e.refilled(r)
	}
	return e
}

//go:noinline
func (e engine) refilled(r *reader) engine {
	return engine{e.width, e.offset<<32 | int64(r.bits(32)), e.ahead + 32}
}

// decide reads one decision. It has no branch, since a processor cannot predict coded data.
func (e engine) decide(context *uint8) (engine, int) {
	state := *context
	t := &transitions[state]
	less := int64(t.lessLikely[e.width>>6&3])
	width := e.width - less
	bound := width << (e.ahead & 63)
	unlikely := (bound - 1 - e.offset) >> 63 // all ones, or zero
	width += (less - width) & unlikely
	*context = t.next[unlikely&1]
	shift := int64(widenings[width&511])
	return engine{width << (shift & 63), e.offset - bound&unlikely, e.ahead - shift}, int(int64(state)^unlikely) & 1
}

// bypass reads a decision whose values are equally likely.
func (e engine) bypass() (engine, int) {
	e.ahead--
	bound := e.width << (e.ahead & 63)
	set := (bound - 1 - e.offset) >> 63
	e.offset -= bound & set
	return e, int(set & 1)
}
