package h264

import (
	"math"
	"slices"
)

// losses follows whether the parameter sets that are kept are still the sender's. Some senders have them only where they
// change, which is just before a keyframe. If the packets there are lost, later keyframes may be of another size.
type losses struct {
	inBand bool // the stream has had an SPS. Those in the SDP alone cannot change
	stale  bool // a loss may have held new sets, and none have come since
	unsure bool // one has, only if the next keyframe is late
	gap    gap

	now      uint32  // the timestamp of the payloads in hand
	latest   mark    // the latest reference picture
	pace     float64 // ticks from one to the next
	keyAt    uint32  // the timestamp of the latest keyframe
	unbroken bool    // nothing that may have been another has been lost since
	period   uint32  // the longest time between two keyframes
}

// mark is a picture's frame_num and timestamp.
type mark struct{ number, at uint32 }

// gap is a loss that no slice header has yet shown to be harmless or not.
type gap struct {
	missing  int      // packets
	before   mark     // the latest reference picture before them
	astray   bool     // one header since has not followed that, but may be a bad packet's
	keyAfter int      // how many were missing when that was a keyframe's; else zero
	offered  [][]byte // sets whose picture has not come
	offerAt  uint32
}

// Begin notes the timestamp of the next payloads, and how many packets are missing before them.
func (r *Recutter) Begin(timestamp uint32, missing int) {
	l := &r.losses
	if missing > 0 {
		r.Salvage(nil) // what was carried has no picture to join
		if l.gap.missing == 0 {
			l.gap.before = l.latest
		}
		l.gap.missing += missing
		r.replacement.testing, r.appeal.open = false, false
	}
	l.now = timestamp
}

// Salvage keeps the parameter sets in part of a frame.
func (r *Recutter) Salvage(payloads [][]byte) { r.salvage(payloads, true) }

// salvage is Salvage for a frame that has lost packets, or else is malformed.
func (r *Recutter) salvage(payloads [][]byte, lost bool) {
	for len(payloads) > 0 && isLaterFragment(payloads[0]) {
		if payloads[0][1]&typeMask == typeIDR && r.losses.gap.missing > 0 {
			r.lostKeyStart()
		}
		payloads = payloads[1:]
	}
	carried := len(split(nil, r.carried))
	stream, err := unpack(r.carried, payloads)
	units := split(nil, stream)
	if last := len(units) - 1; err != nil && last >= carried && !isSlice(units[last][0]&typeMask) {
		units = units[:last] // it may be cut short
	}
	r.carried = nil
	before := r.sets
	number, known := r.keep(units, carried)
	if known && units[leadingSlice(units)][0]&priorityMask != 0 {
		r.numbering.reference = number
	}
	r.vet(before, broughtBy(units), lost && known && units[leadingSlice(units)][0]&typeMask == typeIDR)
}

// lostKeyStart notes that one of the missing packets held the start of a keyframe. Any other may have held its sets.
func (r *Recutter) lostKeyStart() {
	l, g := &r.losses, &r.losses.gap
	if g.missing == 1 || g.offered != nil && g.offerAt == l.now {
		r.closeGap(g.offered != nil, true)
	} else {
		g.astray, g.keyAfter = true, g.missing
	}
	r.numbering.reference, l.latest, l.keyAt, l.unbroken = 0, mark{0, l.now}, l.now, false
}

func isLaterFragment(payload []byte) bool {
	return len(payload) > 1 && payload[0]&typeMask == typeFUA && payload[1]&firstPiece == 0
}

// keep takes the parameter sets of a frame, whatever becomes of its picture, and returns its frame_num if that can be read.
// The first units were carried over. One bad packet may look like a set, so an SPS is taken only with a keyframe, or for want of any other.
func (r *Recutter) keep(units [][]byte, carried int) (number uint32, known bool) {
	r.prepareAppeal(units)
	l, leading := &r.losses, leadingSlice(units)
	hasSequence := slices.ContainsFunc(units, func(unit []byte) bool { return unit[0]&typeMask == typeSPS })
	if leading < 0 {
		if hasSequence {
			l.gap.offered, l.gap.offerAt = units, l.now
		}
		return 0, false
	}
	key := units[leading][0]&typeMask == typeIDR
	if !hasSequence {
		r.adopt(units[carried:])
		r.appeal.judgeGap(units[leading])
	} else if key || l.stale || len(r.sets.sequences) == 0 {
		if sequence, picture := r.adoptSequence(units); sequence && (picture || key && l.gap.missing == 0) {
			l.stale, l.unsure, l.unbroken, l.gap = false, false, l.unbroken && l.gap.missing == 0, gap{}
		}
	}
	r.testReplacement(units[leading])
	header, err := parseSliceHeader(units[leading])
	set, known := r.sets.sequenceOf(header.pictureSetID)
	if err != nil || !known || units[leading][0]&forbiddenBit != 0 {
		return 0, false
	}
	number, lap := header.frameNumber(set.sequenceSet), uint32(1)<<set.syntax.FrameNumberBits
	r.judge(number, lap, key)
	l.note(number, lap, key, units[leading][0]&priorityMask != 0)
	return number, true
}

// adopt keeps the sound parameter sets among units, and reports which kinds there were.
func (r *Recutter) adopt(units [][]byte) (sequence, picture bool) {
	for _, unit := range units {
		if !isParameterSet(unit) {
			continue
		}
		sets, err := r.sets.with(unit)
		if err != nil {
			continue
		}
		if unit[0]&typeMask == typeSPS {
			r.sets, r.losses.inBand, sequence = sets, true, true
		} else if id, _, _ := parsePictureSet(unit); len(sets.sequences) == 0 || sets.knows(id) {
			r.sets, picture = sets, true
		}
	}
	return sequence, picture
}

// judge decides by a slice header whether the gap before it may have held the start of a keyframe, where frame_num starts again.
// Otherwise each missing packet has cost one picture at most, and a bad packet among them another.
func (r *Recutter) judge(number, lap uint32, key bool) {
	l, g := &r.losses, &r.losses.gap
	since := int((number-1)%lap) + 1 // the fewest pictures since a keyframe
	restarted := since < g.missing
	keyed := g.keyAfter > 0 && since <= g.missing-g.keyAfter+1
	jumped := int((number-g.before.number)%lap) > g.missing+2
	pictures, follows := l.follows(g.before, number, lap)
	switch {
	case g.missing == 0:
		r.closeGap(key && g.offered != nil, true)
	case !g.astray && (key || (jumped || restarted) && !follows):
		if g.astray, g.missing = true, g.missing+1; key {
			g.keyAfter = g.missing
		}
	case !key && !keyed && follows:
		// The numbers have kept pace with the clock. If they have gone round, a keyframe may have hidden just there.
		l.unsure = l.unsure || restarted && since <= pictures+1
		r.closeGap(false, false)
	default:
		pictures, follows = l.follows(mark{0, g.offerAt}, number, lap)
		r.closeGap(key || keyed || restarted || jumped, follows && pictures < int(lap))
	}
}

// follows returns how many reference pictures were due since a mark, and whether a frame_num is within one of that.
func (l *losses) follows(from mark, number, lap uint32) (pictures int, ok bool) {
	elapsed := int32(l.now - from.at)
	if l.pace == 0 || elapsed < 0 {
		return 0, false
	}
	pictures = int(math.Round(float64(elapsed) / l.pace))
	return pictures, (number-from.number-uint32(pictures)+1)%lap <= 2
}

// closeGap ends a gap. If it held a keyframe, the sets before it are taken, and are current if they are known to be that keyframe's.
func (r *Recutter) closeGap(heldKey, itsSets bool) {
	l := &r.losses
	if heldKey {
		sequence, picture := r.adopt(l.gap.offered)
		l.stale, l.unsure, l.unbroken = l.inBand && (!itsSets || !sequence || !picture), false, false
	}
	l.gap = gap{}
}

// note follows the pace of pictures and the period of keyframes.
func (l *losses) note(number, lap uint32, key, reference bool) {
	const smoothing = 16 // pictures
	if elapsed := int32(l.now - l.latest.at); reference && !key && elapsed > 0 && (number-l.latest.number)%lap == 1 {
		if l.pace == 0 {
			l.pace = float64(elapsed)
		} else if float64(elapsed) < float64(lap)*l.pace { // or else a whole lap was lost
			l.pace += (float64(elapsed) - l.pace) / smoothing
		}
	}
	if reference {
		l.latest = mark{number, l.now}
	}
	if !key {
		return
	}
	interval := l.now - l.keyAt
	if l.unsure {
		l.stale = l.stale || l.inBand && float64(interval) > float64(l.period)+l.pace/2
	} else if l.unbroken && l.gap.missing == 0 && int32(interval) > 0 {
		l.period = max(l.period, interval)
	}
	l.keyAt, l.unsure, l.unbroken = l.now, false, true
}

// doubtsSets reports whether a keyframe must not go out with the sets that are kept.
func (l *losses) doubtsSets() bool { return l.stale || l.inBand && l.gap.missing > 0 }
