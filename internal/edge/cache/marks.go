package cache

import "spillway.example/spillway/internal/media"

// A viewer that catches up has stamps between the live frames' positions. Should it move, the next edge would take those for
// another timeline's, and pass over a keyframe that came during the move. If the sender ignores requests, that costs a whole group.
// So there the stamps keep to marks, which every edge knows: the frames' positions, and catchUp equal steps from each to the next.
// Other streams have none, since each mark is one more position that another timeline's cursor can match by chance.

// mark returns the nth between two frames. It is odd or even as they are.
func mark(from, to, n media.Position) media.Position { return from + (to-from)*n/catchUp&^1 }

// markAt returns the last mark up to a position, or the position itself where the track has none.
func (t *Track) markAt(p media.Position) media.Position {
	if newest := t.newest.Load(); !newest.Deaf || p >= newest.Position {
		return p
	}
	to := t.earliest(func(f *Frame) bool { return f.Position > p })
	if to == nil || to.number == 0 || !to.Deaf {
		return p
	}
	from := t.at(to.number - 1)
	if from == nil {
		return p
	}
	n := media.Position(catchUp - 1)
	for n > 0 && mark(from.Position, to.Position, n) > p {
		n--
	}
	return mark(from.Position, to.Position, n)
}

// firstMark returns where stamps begin that must stay under a ceiling. It leaves them marks to go on with until the next frame comes.
func (t *Track) firstMark(ceiling media.Position) media.Position {
	if !t.newest.Load().Deaf {
		return ceiling
	}
	return t.markAt(ceiling - min(t.frameTime(), media.Ticks(burst)))
}
