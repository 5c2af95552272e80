package clock

import "time"

// jumps takes the jumps out of one track's timestamps.
type jumps struct {
	offset  time.Duration
	dts     time.Duration // of the latest packet, as it came
	stride  time.Duration // and its distance from the one before
	roseAt  time.Duration // when that was last other than zero
	roseTo  time.Duration // and the place then
	place   time.Duration // of the latest packet
	step    time.Duration // the latest ordinary one, from a packet's place to the next
	trails  time.Duration // how far the muxer had put the latest packet behind the other tracks
	doubted bool          // the latest packet did not follow from the one before
	trusted time.Duration // the place of the one before it, in that case

	left, leftAt time.Duration // the offset before its latest jump, and when that was corrected
	slips        [8]slip       // the latest first
}

// slip is a packet that was believed, although it was not quite where it was expected. A small jump looks like that
// to a track with long packets, such as slides or a transport stream's audio, while another track can tell.
type slip struct {
	by          time.Duration
	from, to    time.Duration // the arrivals of the packet before and of this one
	step, usual time.Duration // the track's, before it
}

// begin gives a track the offset of the others if that puts its first packet near theirs, and otherwise places it on arrival.
func (c *Clock) begin(t *track, now, dts time.Duration) {
	tolerance := muxSpread
	if now < muxSpread { // they begin together, perhaps with a backlog
		tolerance = maxLead
	}
	t.offset = now - dts
	for other := range c.others(t) {
		expected := other.place + now - other.arrived
		if (dts + other.offset - expected).Abs() <= tolerance {
			t.offset, t.skipped = other.offset, other.skipped
			break
		}
		t.offset, t.skipped = now-other.usual-dts, other.skipped
	}
	t.started, t.arrived, t.dts, t.roseAt, t.place = true, now, dts, now, dts+t.offset
	t.roseTo, t.usual, t.first, t.left = t.place, now-t.place, now-t.place, t.offset
}

// locate finds the place of a track's next packet.
func (c *Clock) locate(t *track, now, dts time.Duration) {
	stride := dts - t.dts
	regular := stride <= maxLead && stride < 2*t.stride && t.stride < 2*stride // as with slides, each of which is a leap
	if t.dts, t.stride = dts, stride; stride != 0 {
		t.roseAt = now
	}
	if !t.doubted {
		t.trusted = t.place
	}
	stated, expected := dts+t.offset, t.expect(now)
	step, frozen := stated-t.place, now-t.roseAt > jitter
	if frozen {
		expected = t.roseTo + now - t.roseAt
	}
	back, leap := stated < t.trusted-jitter || frozen, step > 2*t.step+jitter
	early := now-stated < t.usual-jitter && !regular && !c.reached(t, stated)
	shared, found := c.sharedOffset(t, dts, expected)
	switch jumped := back || leap && early; {
	case found && !frozen && (jumped || leap && expected-stated > muxSpread):
		c.move(t, now, shared)
		t.place = dts + shared
	case !jumped:
		t.believe(now, stated)
		c.follow(t, now)
	case !t.doubted:
		t.place, t.doubted = expected, true
	default:
		c.move(t, now, expected-dts)
		t.place = expected
	}
	if stride != 0 {
		t.roseTo = t.place
	}
	t.trails = 0
	for _, other := range c.tracks {
		if other.started && other.offset == t.offset {
			t.trails = max(t.trails, min(other.place-t.place, muxSpread))
		}
	}
}

// believe puts a packet at the place that it states.
func (t *track) believe(now, place time.Duration) {
	step, expected := place-t.place, t.step
	if t.step > jitter { // long packets differ in length, and come one at a time
		expected = now - t.arrived
	}
	if (step - expected).Abs() > jitter/2 {
		copy(t.slips[1:], t.slips[:])
		t.slips[0] = slip{step - expected, t.arrived, now, t.step, t.usual}
	}
	if t.place, t.doubted = place, false; step > 0 {
		t.step = step
	}
}

// follow takes a track along with another that has jumped away from their offset, if it has slipped by as much at that time.
func (c *Clock) follow(t *track, now time.Duration) {
	for _, other := range c.tracks {
		by := other.offset - t.offset
		if !other.started || other.left != t.offset || by == 0 {
			continue
		}
		for _, s := range t.slips {
			if other.leftAt >= s.from-muxSpread && other.leftAt <= s.to+muxSpread && (s.by+by).Abs() < min(by.Abs()/2, maxSkew) {
				t.place, t.step, t.usual = t.place+by, s.step, s.usual
				c.move(t, now, other.offset)
				return
			}
		}
	}
}

func (c *Clock) move(t *track, now, offset time.Duration) {
	c.Corrected(t.Track, offset-t.offset)
	t.left, t.leftAt, t.offset, t.doubted = t.offset, now, offset, false
	clear(t.slips[:])
}

// expect returns the likely place of a packet whose timestamp is of no use: a step on, unless its arrival says otherwise.
func (t *track) expect(now time.Duration) time.Duration {
	if next := t.place + t.step; (now-next-t.usual-t.behind).Abs() <= maxSkew && t.step > 0 {
		return next
	}
	return max(now-t.usual-t.behind, t.place)
}

// sharedOffset returns another track's offset that differs from this one's, and puts a packet about where it was expected.
func (c *Clock) sharedOffset(t *track, dts, expected time.Duration) (offset time.Duration, found bool) {
	least := min(muxSpread, (dts + t.offset - expected).Abs())
	for _, other := range c.tracks {
		if miss := (dts + other.offset - expected).Abs(); other.started && miss < least {
			offset, found, least = other.offset, true, miss
		}
	}
	return offset, found
}

// reached reports whether another track has got to a place without jumping. A leap to there is a gap, such as dropped frames leave.
func (c *Clock) reached(t *track, place time.Duration) bool {
	for other := range c.others(t) {
		if other.offset == t.offset && !other.doubted && other.place-t.trails >= place-jitter {
			return true
		}
	}
	return false
}
