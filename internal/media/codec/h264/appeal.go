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

	withOld, withNew *Proof // of one later picture; nil unless that is being read
}

// prepareAppeal comes before a frame's sets are taken.
func (r *Recutter) prepareAppeal(units [][]byte) {
	if l := &r.losses; slices.ContainsFunc(units, isParameterSet) {
		sure := !l.stale && !l.unsure && l.gap.missing == 0 && r.vetting.doubted == idSet{}
		r.appeal = appeal{open: sure, at: l.now, sets: r.sets, trust: r.vetting.trust, inBand: l.inBand}
	}
}

// Appeal takes the payloads that Recut has just had. If their picture may lift a doubt about the
// parameter sets, it returns the work of reading it both ways. The result takes effect with a later frame.
func (r *Recutter) Appeal(payloads [][]byte) (readings []*Reading) {
	a := &r.appeal
	inDoubt := r.losses.stale || r.vetting.doubted != idSet{}
	if !a.open || !inDoubt || a.withOld != nil || a.at == r.losses.now {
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
		r.sets.unsent, l.stale, l.inBand, l.unbroken = true, false, a.inBand, false
		*a = appeal{}
	default:
		a.withOld, a.withNew = nil, nil
	}
}
