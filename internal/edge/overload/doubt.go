package overload

const (
	// A limit may understate its path by a fifth, and a token bucket adds to that. A path that has carried disproofRatio times its limit has none.
	disproofRatio = 1.5
	// A path has narrowed if it was once seen to carry narrowedBy times its limit.
	narrowedBy = 2.0
)

// doubt gathers the evidence against a limit. One that is wrong refuses viewers for nothing, and would rise only as fast as
// the few whom it lets in can probe it. But to lift one that is right lets in a crowd that takes everyone's picture.
type doubt struct {
	former Rate // the capacity before there was a limit
	brim   Rate // what the path delivered when it was last full
	passed Rate // the most that it has delivered since
}

func (d *doubt) filled(delivered Rate) { d.brim, d.passed = delivered, Rate{} }

// disproves takes the capacity when the path was last full and now, and the slots between.
// Either bits or packets may be short, so both must have been exceeded. It takes less if the path is known to have been far wider,
// but still more bits, since lower layers bring more packets by themselves.
func (d *doubt) disproves(ceiling, capacity Rate, since int64) bool {
	widened := !ceiling.Times(narrowedBy).exceeds(d.former) && since >= slotsIn(group) &&
		capacity.Bits > near*ceiling.Bits && !d.brim.Times(outrunBy).exceeds(d.passed)
	return widened || !ceiling.Times(disproofRatio).exceeds(capacity)
}
