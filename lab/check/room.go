package check

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"spillway.example/spillway/lab/record"
)

const (
	// recovery is how long a node that was woken or restarted may take to serve again.
	recovery = 10 * record.Second
	// seatNews is how old a front door's knowledge of the seats may be, when a request comes.
	seatNews = record.Second / 4
	// hiddenSeats is the largest share of seats that may be put down to offers which the record does not show, and to goodbyes on their way.
	hiddenSeats = 0.02
	// saturation is the share of its cores that an edge must be using to say that it has none to spare.
	saturation = 0.9
	// linkShare is the same for its link's rate. A mean cannot come nearer, since a keyframe falls due for all viewers at once.
	linkShare = 0.75
	// seenShare is the same for the most that a limited path has been seen to pass so far.
	seenShare = 0.9
	// joinRate is the stated rate at which an edge admits viewers, a second for each core.
	joinRate = 250
	// A rush is an audience that grows by rushGrowth within seconds, or rushSize viewers who ask together.
	rushGrowth, rushSize = 1.2, 20
	// rushShare is how busy a limited path must be for those who ask together to be a danger to it.
	rushShare = 0.5
)

// demand is a request for a seat that was refused.
type demand struct {
	record.Span          // from the request to the refusal
	moving      bool     // it may use the seats that are kept for movers
	limit       string   // what the refusal says has run out
	reach       []string // the edges that the door may use; nil for all
	reserved    int64    // seats that may be held by offers which the record does not show
}

// These are the limits of demands that were refused as "measuring" and as "queued".
const unmeasured, queued = "unmeasured", "queued"

// lowestLayers is the limit of a demand that asks whether a dead edge's viewer would have fitted at all.
const lowestLayers = "lowest layers"

// lately returns the span whose measurements can bear a refusal out.
func (d demand) lately() record.Span {
	return record.Span{From: d.To - newsDelay, To: d.To + record.Second}
}

// hasRoom reports whether healthy edges within reach had seats to spare all the while that a request was under way.
// The seats of an edge that has used up what the refusal names as its limit do not count.
func (t *trial) hasRoom(d demand, outOfReach func(edge string) bool) bool {
	healthy, down := t.healthyEdges(d.To, d.reach)
	seats := t.seats()
	if d.moving && t.fleet.Seats > 0 {
		seats += seats / 4
	}
	lately := d.lately()
	if d.limit == "joins" && t.admitting(lately, d.To) {
		return false
	}
	meanwhile := d.Widen(seatNews, 0).Within(lately.Widen(-release, 0))
	free, justFreed := int64(healthy)*seats, int64(0)
	edges := slices.DeleteFunc(slices.Collect(maps.Keys(t.holdings.byEdge)), func(edge string) bool {
		return down[edge] || d.reach != nil && !slices.Contains(d.reach, edge)
	})
	ample := d.reserved + max(int64(hiddenSeats*float64(free)), 1)
	for i, edge := range edges {
		switch {
		case free-int64(len(edges)-i)*seats > ample: // even if the rest were all full
			return true
		case outOfReach(edge), t.exhausted(edge, d.limit, lately):
			free -= seats
		default:
			fullest := min(seats, t.holdings.byEdge[edge].peak(meanwhile))
			free -= fullest
			justFreed += min(seats, t.holdings.lingering[edge].peak(meanwhile)) - fullest
		}
	}
	return healthy > 0 && free > d.reserved+t.forgiven(int64(healthy)*seats, justFreed, meanwhile)
}

// forgiven returns how many of so many seats may have been held during a span, although nobody sat in them.
// Of the seats that count as free, justFreed would not if every goodbye had been slow. No other goodbye is an excuse.
func (t *trial) forgiven(seats, justFreed int64, span record.Span) int64 {
	most, leaving := int64(hiddenSeats*float64(seats)), min(justFreed, t.holdings.leaving.peak(span))
	if !t.faultDuring(span.Widen(abandoned, 0), record.BadViewers) {
		most = min(most, t.holdings.unseen.peak(span)+leaving)
	}
	return max(most, min(leaving, 1)) // a small fleet's share is under one seat
}

// healthyEdges returns how many edges had a feed and no fault, and the names of those known to have had a fault.
// It counts among the given edges, or among all if that is nil.
func (t *trial) healthyEdges(at record.Millis, among []string) (healthy int, down map[string]bool) {
	down, unnamed := t.down(at, record.EdgeDead, record.EdgeDrain)
	if !t.fed(at) {
		return 0, down
	}
	if among != nil {
		return max(0, len(slices.DeleteFunc(slices.Clone(among), func(edge string) bool { return down[edge] }))-unnamed), down
	}
	return max(0, max(1, t.fleet.Edges)-len(down)-unnamed), down
}

// fed reports whether a path from origins to edges stood.
func (t *trial) fed(at record.Millis) bool {
	tierStood := func(size int, effect record.Effect) bool {
		named, unnamed := t.down(at, effect)
		return size == 0 || len(named)+unnamed < size
	}
	return tierStood(t.fleet.Origins, record.OriginDead) && tierStood(t.fleet.Relays, record.RelayDead)
}

// exhausted reports whether an edge had used up what a refusal names.
func (t *trial) exhausted(edge, limit string, span record.Span) bool {
	switch limit {
	case "processor", "joins": // joins get the processor time that seated viewers leave
		return t.saturated(edge, span)
	case "bitrate":
		return t.linkFull(edge, span) || t.pathFull(edge, span)
	case "packets":
		return t.pathFull(edge, span)
	case "rush":
		return t.rushed(edge, span)
	case lowestLayers:
		return t.fullAtLowestLayers(edge, span)
	case queued:
		return t.admittingAt(edge, span) || t.linkFull(edge, span) || t.pathFull(edge, span) || t.saturated(edge, span)
	case unmeasured: // its audience is growing into the unknown, or its path is full
		return t.rushed(edge, span) || t.pathFull(edge, span)
	}
	return false
}

// rushed reports whether viewers came in a crowd to an edge whose limited path is half full, or faster than any path can be measured.
func (t *trial) rushed(edge string, span record.Span) bool {
	if t.holdings.asking.peak(span) < rushSize {
		return false
	}
	seats := t.holdings.byEdge[edge]
	before := seats.peak(record.Span{From: span.From, To: span.From})
	busy := float64(t.Tally.PathLoad[edge].During(span).Peak()) >= rushShare*float64(time.Second)
	return busy || t.fleet.EdgeRate == 0 && float64(seats.peak(span)) >= rushGrowth*float64(max(before, rushSize))
}

// admitting reports whether the fleet admitted viewers at its stated rate, in some second of a span.
func (t *trial) admitting(span record.Span, at record.Millis) bool {
	edges, _ := t.healthyEdges(at, nil)
	cores := max(1, t.fleet.EdgeCores)
	// Across machines each edge counts as having its machine's cores to itself, which excuses fewer refusals.
	if !t.fleet.SharedCores || len(t.Machines) > 0 {
		cores *= max(1, edges)
	}
	return t.rushes.During(span).Peak() >= int64(joinRate*cores)
}

// admittingAt reports whether an edge admitted viewers at its declared rate for half a second, within a second of the refusal whose span is given.
func (t *trial) admittingAt(edge string, lately record.Span) bool {
	const window = record.Second / 2
	admissions := t.holdings.admissions[edge]
	for first, _ := slices.BinarySearch(admissions, lately.To-2*record.Second); first < len(admissions) && admissions[first] <= lately.To-window; first++ {
		if end, _ := slices.BinarySearch(admissions, admissions[first]+window); float64(end-first) >= t.declaredRate()/2 {
			return true
		}
	}
	return false
}

// declaredRate returns how many viewers a second an edge must admit while others are queued.
func (t *trial) declaredRate() float64 {
	rate := float64(joinRate * max(1, t.fleet.EdgeCores))
	return min(rate, cmp.Or(t.fleet.JoinRate, rate))
}

// pathFull reports whether one more viewer would not have fitted the edge's path, in some second of a span. Stated packets count as a stated bitrate does.
// Otherwise, what the path was seen to pass counts only if it came near that limit, or an edge could set the mark by refusing early.
func (t *trial) pathFull(edge string, span record.Span) bool {
	share := func(load record.Series) float64 { return float64(load.Peak()) / float64(time.Second) }
	seen, load := share(t.Tally.PathLoad[edge].During(record.Span{To: span.To})), share(t.Tally.PathLoad[edge].During(span))
	load += load / float64(max(1, t.seating[edge].During(span).Peak()))
	return seen >= linkShare && load >= seenShare*seen || t.fleet.StatedPackets > 0 && load >= linkShare*t.fleet.StatedPackets
}

// saturated reports whether the operating system charged an edge for nearly all of the cores that it had to itself, or with its machine's other edges, in some second of a span.
// An edge that has shards and no cores is saturated once those are. A machine that its audience fills excuses nothing.
func (t *trial) saturated(edge string, span record.Span) bool {
	question := saturationQuestion{edge, span.From / record.Second, span.To / record.Second}
	if t.saturations == nil {
		t.saturations = map[saturationQuestion]bool{}
	}
	answer, known := t.saturations[question]
	if !known {
		answer = t.findSaturation(edge, span)
		t.saturations[question] = answer
	}
	return answer
}

// saturationQuestion is all that saturated depends on. A collapse asks each one thousands of times.
type saturationQuestion struct {
	edge                    string
	firstSecond, lastSecond record.Millis
}

func (t *trial) findSaturation(edge string, span record.Span) bool {
	var used record.Series
	cores := 0
	machine := slices.IndexFunc(t.Machines, func(m record.Machine) bool { return slices.Contains(m.Nodes, edge) })
	full := func(used record.Series, cores int) bool {
		return cores > 0 && float64(used.Peak()) >= saturation*float64(cores)*float64(record.Second)
	}
	for _, n := range t.Nodes {
		if n.Name == edge && n.Shards > 0 {
			return full(n.CPU.During(span), n.Shards)
		}
		beside := len(t.Machines) == 0 || machine >= 0 && slices.Contains(t.Machines[machine].Nodes, n.Name)
		if n.Name == edge || t.fleet.SharedCores && n.Role == "edge" && beside {
			used.Merge(n.CPU.During(span))
			cores = max(cores, n.Cores)
		}
	}
	return full(used, cores)
}

// linkFull reports whether, in some second of a span, an edge's viewers were sent so much that one more would not have fitted its link.
func (t *trial) linkFull(edge string, span record.Span) bool {
	sent := 8 * float64(t.Tally.Traffic[edge].During(span).Peak())
	each := sent / float64(max(1, t.seating[edge].During(span).Peak()))
	return t.fleet.EdgeRate > 0 && sent+each >= linkShare*float64(t.fleet.EdgeRate)
}

// seats returns what an edge can hold: what the operator says, or else the most that one was seen to hold.
func (t *trial) seats() int64 {
	if t.fleet.Seats > 0 {
		return int64(t.fleet.Seats)
	}
	seats := int64(1)
	for _, series := range t.seating {
		seats = max(seats, series.Peak())
	}
	return seats
}

// down returns the nodes that faults with the given effects had put out of service, or that were still recovering.
func (t *trial) down(at record.Millis, effects ...record.Effect) (named map[string]bool, unnamed int) {
	named = map[string]bool{}
	for _, f := range t.Faults {
		if !slices.Contains(effects, f.Effect) || !f.Widen(0, recovery).Contains(at) {
			continue
		}
		unnamed += max(0, f.Count-len(f.Nodes))
		for _, node := range f.Nodes {
			named[node] = true
		}
	}
	return named, unnamed
}
