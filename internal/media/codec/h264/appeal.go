package h264

import "slices"

// A frame that changes a parameter set and is then refused leaves both the old set and the new in doubt. An encoder that never
// repeats its sets would get no further. But its later pictures are evidence: one that cannot be read with the new sets, and is
// whole with the old, shows that the new ones were noise. They then count for no more than a packet that does not read as a set.
// See journal/bugs/stray-sps-stops-video.md.

// appeal is the state from before the latest frame that brought parameter sets.
type appeal struct {
	open   bool   // no set was in doubt then, and no packet has been lost since
	at     uint32 // that frame's timestamp
	sets   parameterSets
	trust  trust
	inBand bool
	gap    gap // just before that frame, until a later picture has shown that it held no keyframe

	withOld, withNew *Proof // of one later picture; nil unless that is being read
}

// prepareAppeal comes before a frame's sets are taken.
func (r *Recutter) prepareAppeal(units [][]byte) {
	if l := &r.losses; slices.ContainsFunc(units, isParameterSet) {
		// A PPS can change at any picture, so no frame_num clears a gap of having held another.
		clearable := l.gap.missing == 0 || len(broughtBy(units).ids) == 0 && !l.gap.astray && l.gap.offered == nil
		sure := !l.stale && !l.unsure && clearable && r.vetting.doubted == idSet{}
		r.appeal = appeal{open: sure, at: l.now, sets: r.sets, trust: r.vetting.trust, inBand: l.inBand, gap: l.gap}
	}
}

// judgeGap reads the next picture's first slice with the old sets. The appeal goes on only if its frame_num rules out a keyframe,
// and with that a third SPS, in the gap. Each missing packet has cost one picture at most, and the frame in doubt another.
func (a *appeal) judgeGap(slice []byte) {
	if !a.open || a.gap.missing == 0 {
		return
	}
	header, err := parseSliceHeader(slice)
	set, known := a.sets.sequenceOf(header.pictureSetID)
	if a.open = err == nil && known && slice[0]&typeMask != typeIDR; a.open {
		number, lap, lost := header.frameNumber(set.sequenceSet), uint32(1)<<set.syntax.FrameNumberBits, uint32(a.gap.missing)+1
		a.open = (number-1)%lap >= lost && (number-a.gap.before.number-1)%lap <= lost
	}
	a.gap = gap{}
}

// Appeal takes the payloads that Recut has just had. If their picture may lift a doubt about the
// parameter sets, it returns the work of reading it both ways. The result takes effect with a later frame.
func (r *Recutter) Appeal(payloads [][]byte) (readings []*Reading) {
	a := &r.appeal
	inDoubt := r.losses.stale || r.vetting.doubted != idSet{}
	if !a.open || a.gap.missing > 0 || !inDoubt || a.withOld != nil || a.at == r.losses.now {
		return nil
	}
	a.withOld, a.withNew = &Proof{sets: a.sets}, &Proof{sets: r.sets}
	return slices.DeleteFunc([]*Reading{a.withOld.Extend(payloads), a.withNew.Extend(payloads)}, func(r *Reading) bool { return r == nil })
}

// settleAppeal goes back to the old sets, once a picture has disproved the new ones.
func (r *Recutter) settleAppeal() {
	a, l := &r.appeal, &r.losses
	if !a.open || a.withOld == nil {
		return
	}
	switch withOld, withNew := a.withOld.Verdict(), a.withNew.Verdict(); {
	case withOld == Pending || withNew == Pending:
	case withOld == Whole && withNew != Whole:
		r.sets, r.vetting.trust, r.replacement = a.sets, a.trust, replacement{}
		r.sets.unsent, l.inBand = true, a.inBand
		l.stale, l.unsure, l.unbroken, l.gap = false, false, false, gap{}
		*a = appeal{}
	default:
		a.withOld, a.withNew = nil, nil
	}
}
