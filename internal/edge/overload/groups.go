package overload

import (
	"math"
	"slices"

	"spillway.example/spillway/internal/base/mono"
)

// Some of an edge's viewers may share a bottleneck that the others do not, such as one provider's peering link.
// They are found by having their troubles at the same moments, whatever their addresses, and get a controller of their own.
// It paces them and lowers their layers. It takes no seat, since no other edge would serve them better.

const (
	mostGroups = 32
	// A viewer joins a group on joinEvidence, and leaves once as much has spoken against that.
	joinEvidence = 6
	// A viewer is a suspect with trouble in suspectBins.
	suspectBins = 3
	// A bin is weighed once it is settledBins old, by when most reports on it have come.
	settledBins = int(group / 2 / binSpan)
	// A group whose viewers are suffering starts at firstShare of what they are sent.
	firstShare = 1.0 / 3
	// Layers fill groupFill of a group's rate. Its turns leave gaps, and its repairs and other traffic are not reckoned.
	groupFill = 0.85
)

// subgroup is the viewers behind one bottleneck. Shards use only its lane.
type subgroup struct {
	lane lane
	bottleneck
	formedAt mono.Time
	offshoot *subgroup // for those who are leaving it
	apart    bool      // it has been split from another, so only viewers outside any group join it, and its own join no other
	size     int       // as of the last sample
	members  []int     // indexes into the sample
}

// groups finds them and runs their controllers.
type groups struct {
	all     []*subgroup
	weighed uint16 // the latest bin in which members were
	seed    int

	// These are scratch space.
	suspects []int
	patterns []pattern
	viewers  []Viewer
	had      []int
}

// step takes a sample, and the edge's own path. Trouble that all share says nothing of a group.
func (gs *groups) step(now mono.Time, s *Sample, p *path, starved bool) {
	edge, mostTroubled := p.pattern, p.vote.standing
	gs.record(now, s.Feedback)
	bin := binAt(now)
	edge = edge.at(bin)
	shared := edge.troubled | edge.troubled<<1 | edge.troubled>>1 | p.sharedBins(now)
	if mostTroubled {
		shared |= ^edge.heard
	} else {
		shared |= ^edge.heard &^ (1<<(settledBins/2) - 1)
	}
	// Requests overflow the edge's own path for a few slots at a time. Those whose ticks fall there would pass for a group.
	starved = starved || p.enforced() && p.requests.crowd(p.capacity()) && p.present-p.crushedAt < slotsIn(2*group)
	heard := gs.review(now, s.Viewers, shared)
	if !starved {
		gs.form(now, s.Viewers, shared, heard, p.present-p.soundFrom >= slotsIn(group/2))
		for _, g := range gs.all {
			gs.split(now, g, s.Viewers, shared)
		}
	}
	gs.all = slices.DeleteFunc(gs.all, func(g *subgroup) bool {
		over := len(g.members) == 0 || len(g.members) < leastWitnesses/2 && now.Sub(g.formedAt) >= group || isEverybody(len(g.members), heard) || !g.limited() && now.Sub(g.formedAt) >= lapse
		if over {
			g.formedAt = 0 // so that nobody joins it as an offshoot
			for _, i := range g.members {
				s.Viewers[i].Member.join(nil)
			}
		} else {
			if g.links.others, g.links.shared = g.othersLoss(&p.history), 0; mostTroubled { // otherwise those who lose packets may be behind the same bottleneck, in another group
				g.links.shared = g.links.others
			}
			gs.control(now, g, s.Viewers, &p.history, starved || mostTroubled && edge.troubled&0b1111 != 0 && !g.limited())
		}
		return over
	})
}

// isEverybody reports whether a group leaves too few viewers outside to tell its bottleneck from the edge's.
func isEverybody(members, of int) bool { return of-members < max(of/quickShare, leastWitnesses/2) }

func (m *Member) join(g *subgroup) {
	m.group.Store(g)
	if m.belief = joinEvidence; g == nil {
		m.steps.Store(0)
	}
}

func (gs *groups) record(now mono.Time, feedback []*Feedback) {
	if len(gs.all) == 0 {
		return
	}
	for _, g := range gs.all {
		g.advance(now)
		g.members, g.size = g.members[:0], len(g.members)
	}
	for _, f := range feedback {
		for _, part := range f.groups {
			part.group.sent(f.slot, part.bits)
		}
		for i := range f.reports {
			if r := &f.reports[i]; r.group != nil && r.sentAt >= r.group.formedAt.Add(Interval/2) {
				r.group.reported(r)
			}
			if r := &f.reports[i]; r.group != nil && !r.group.limited() && slotAt(r.sentAt) >= r.group.oldest() {
				r.group.at(slotAt(r.sentAt)).census.note(r)
			}
		}
	}
}

// review moves viewers into and out of the groups that there are, and lists the others who are in trouble. It returns how many report at all.
func (gs *groups) review(now mono.Time, viewers []Viewer, shared uint32) (heard int) {
	bin := binAt(now)
	fresh := (uint32(1)<<min(bin-gs.weighed, patternBins) - 1) << settledBins
	gs.weighed, gs.suspects = bin, gs.suspects[:0]
	for i := range viewers {
		m := viewers[i].Member
		if m == nil {
			continue
		}
		own, g := unpack(m.pattern.Load()).at(bin), m.group.Load()
		if own.heard != 0 {
			heard++
		}
		if own = own.without(shared); g != nil && !m.belongs(own, g, fresh) {
			g = gs.offshoot(now, g)
			m.join(g)
		} else if likeliest := gs.likeliest(own, g, m.suffers(now)); likeliest != g {
			g = likeliest
			m.join(g)
		} else if g == nil && count(own.troubled) >= suspectBins {
			gs.suspects = append(gs.suspects, i)
		}
		if g != nil {
			g.members = append(g.members, i)
		}
	}
	return heard
}

// belongs weighs some fresh bins. A member leaves if it is spared its group's troubles, or has them all the time while the others have none.
func (m *Member) belongs(own pattern, g *subgroup, fresh uint32) bool {
	theirs := g.pattern.at(own.bin)
	m.belief = min(m.belief+float32(own.evidence(theirs, fresh, 0.5)), 2*joinEvidence)
	return m.belief > 0 && (!g.limited() || own.ownTrouble(theirs) < struckShare)
}

// likeliest returns the group to which a viewer belongs, or nil. A larger one need not fit better than its present one, so that the parts of one bottleneck's viewers unite.
func (gs *groups) likeliest(own pattern, present *subgroup, suffers bool) *subgroup {
	best, most := present, float64(joinEvidence)
	if suffers && present == nil { // few of its reports come, and its own repairs would keep the others' link full
		most /= 3
	}
	for _, g := range gs.all {
		if own.troubled == 0 || g == present || present != nil && present.size >= leastWitnesses/2 && (present.apart || g.apart) {
			continue
		}
		theirs := g.pattern.at(own.bin)
		evidence := own.evidence(theirs, allBins, struckShare)
		if present != nil && (g.size <= present.size || !g.limited()) {
			evidence -= max(own.evidence(present.pattern.at(own.bin), allBins, struckShare), 0)
		}
		if present != nil && present.size < leastWitnesses && g.size >= leastWitnesses {
			evidence += joinEvidence / 2
		}
		if evidence >= most && own.ownTrouble(theirs) < 0.5 {
			best, most = g, evidence
		}
	}
	return best
}

// form tries one suspect's pattern on the others. Sound says that no shard has just been starved, which makes false waits.
func (gs *groups) form(now mono.Time, viewers []Viewer, shared uint32, heard int, sound bool) {
	if len(gs.suspects) < leastWitnesses || len(gs.all) == mostGroups {
		return
	}
	patternOf := func(i int) pattern { return unpack(viewers[i].Member.pattern.Load()).at(binAt(now)).without(shared) }
	gs.seed++
	theirs := patternOf(gs.suspects[gs.seed%len(gs.suspects)])
	gs.patterns = gs.patterns[:0]
	for _, i := range gs.suspects {
		if own := patternOf(i); own.evidence(theirs, allBins, struckShare) >= joinEvidence/2 {
			gs.patterns = append(gs.patterns, own)
		}
	}
	theirs = consensus(gs.patterns)
	members := slices.DeleteFunc(gs.suspects, func(i int) bool { return patternOf(i).evidence(theirs, allBins, struckShare) < joinEvidence*2/3 })
	if len(members) < leastWitnesses || count(theirs.troubled) < suspectBins {
		return
	}
	var spared, allSuffering int
	var everybody census
	for i := range viewers {
		if viewers[i].Member != nil {
			own := patternOf(i)
			if own.troubled&theirs.troubled == 0 && count(own.heard&theirs.troubled) >= suspectBins {
				spared++
			}
			if everybody = everybody.plus(1, own.census(theirs.troubled)); viewers[i].Member.suffers(now) {
				allSuffering++
			}
		}
	}
	if spared < max(heard/4, leastWitnesses/2) { // the trouble may be the edge's own
		return
	}
	var matched census
	for _, i := range members {
		matched = matched.plus(1, patternOf(i).census(theirs.troubled))
	}
	if matched.byChance(len(members), everybody, heard) {
		return
	}
	g, suffering, sending := gs.add(now), 0, 0.0
	g.members, g.pattern, g.pattern.bin = slices.Clone(members), theirs, binAt(now)
	for _, i := range members {
		m := viewers[i].Member
		if sending += viewers[i].Sending.Bits; m.suffers(now) {
			suffering++
		}
		m.join(g)
	}
	// A measurement would take another half second, in which their repairs would crowd out the keyframe of a lower layer.
	// But if many others suffer too, these may only have been the unluckiest.
	if sound && 2*suffering > len(members) && 5*(allSuffering-suffering) < 2*(heard-len(members)) {
		g.knee, g.fullAt = firstShare*sending, now
	}
}

// split parts the viewers behind two bottlenecks that were first full at the same moments. Some of them then have troubles together while the quickest have none.
func (gs *groups) split(now mono.Time, g *subgroup, viewers []Viewer, shared uint32) {
	if !g.limited() || len(g.members) < 2*leastWitnesses || len(gs.all) == mostGroups {
		return
	}
	theirs := g.pattern.at(binAt(now))
	patternOf := func(i int) pattern { return unpack(viewers[i].Member.pattern.Load()).at(theirs.bin).without(shared) }
	var dissent uint32
	for calm := theirs.heard &^ theirs.troubled; calm != 0; calm &= calm - 1 {
		bin, heard, troubled := calm&-calm, 0, 0
		for _, i := range g.members {
			own := patternOf(i)
			heard, troubled = heard+count(own.heard&bin), troubled+count(own.troubled&bin)
		}
		if 4*troubled >= len(g.members) && 4*(heard-troubled) >= len(g.members) {
			dissent |= bin
		}
	}
	if count(dissent) < suspectBins {
		return
	}
	var leaving, staying []int
	spared := 0
	for _, i := range g.members {
		own := patternOf(i)
		if 2*count(own.troubled&dissent) > count(own.heard&dissent) {
			leaving = append(leaving, i)
		} else if staying = append(staying, i); own.troubled&dissent == 0 {
			spared++
		}
	}
	if min(len(leaving), spared) < len(g.members)/4 {
		return
	}
	part := gs.add(now)
	part.members, part.size, part.apart = leaving, len(leaving), true
	part.knee, part.fullAt = g.knee*float64(len(leaving))/float64(max(g.size, 1)), now
	g.members, g.apart = staying, true
	for _, i := range leaving {
		viewers[i].Member.join(part)
	}
}

func (gs *groups) add(now mono.Time) *subgroup {
	g := &subgroup{formedAt: now}
	g.advance(now)
	gs.all = append(gs.all, g)
	return g
}

// offshoot returns the group for a viewer who leaves one, or nil. It may be behind another bottleneck that has had its troubles
// at the same time. So it takes its part of the limit along, which rises if it is not.
func (gs *groups) offshoot(now mono.Time, from *subgroup) *subgroup {
	if g := from.offshoot; g != nil && now.Sub(g.formedAt) < group {
		return g
	}
	if !from.limited() || len(gs.all) == mostGroups || from.size < leastWitnesses {
		return nil
	}
	g := gs.add(now)
	g.knee, g.fullAt, g.size, from.offshoot = from.knee/float64(from.size), now, 1, g
	return g
}

// control runs a group's controller, and shares its rate out as the edge does its own.
func (gs *groups) control(now mono.Time, g *subgroup, viewers []Viewer, edge *history, starved bool) {
	c := conditions{own: func(slot int64) bool { return g.sparesOthers(edge, slot) }, viewers: len(g.members), young: now.Sub(g.formedAt) <= group, starved: starved}
	gs.viewers, gs.had = gs.viewers[:0], gs.had[:0]
	for _, i := range g.members {
		gs.viewers, gs.had = append(gs.viewers, viewers[i]), append(gs.had, viewers[i].Member.Lowered())
		c.need, c.least = c.need+viewers[i].Sending.Bits, c.least+near*alike*viewers[i].Demand[Bottom].Bits
	}
	if g.size > 0 { // those who come or go take their part of its rate along
		g.scale(float64(len(g.members)) / float64(g.size))
	}
	if g.limited() {
		g.knee = max(g.knee, c.least/near)
	}
	g.step(now, c)
	g.lane.setPace(g.pace)

	p, rate := prices{marks: marks{groupFill}}, math.Inf(1)
	if g.limited() {
		rate = g.forLayers(now)
	}
	p.bit[bits] = 1 / rate
	layers := budget{raiseTo: p.admit(), seatBits: math.Inf(1)}
	for i := range gs.viewers {
		gs.viewers[i].standing = earlier
		layers.used = layers.used.plus(1, p.of(gs.viewers[i].peak(Bottom)))
	}
	p.allocate(gs.viewers, gs.had, layers)
	for i := range gs.viewers {
		gs.viewers[i].Member.steps.Store(int32(gs.viewers[i].Steps))
	}
}

// limited returns how many groups have a limit, and their members.
func (gs *groups) limited() (groups, members int) {
	for _, g := range gs.all {
		if g.limited() {
			groups, members = groups+1, members+len(g.members)
		}
	}
	return groups, members
}
