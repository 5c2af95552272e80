package overload

import (
	"cmp"
	"math"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge/cache"
	"spillway.example/spillway/internal/media"
)

// Bottom is the number of steps down that takes any viewer to its lowest layers.
const Bottom = media.MaxLayers - 1

// settledAfter is how long a newcomer's layers may be taken for other newcomers' seats.
const settledAfter = 10 * time.Second

// pricedAfter is how long the processor's prices take to follow a jump in the audience.
const pricedAfter = 2 * group

// headroom is set aside beside the processor time of a crowd's lowest layers. It is spent on the crowd's higher layers,
// which can be taken back when the core slows. A seat cannot, and earlier viewers would pay for it with their layers.
const headroom = 0.5

// joinTraffic is what a join takes of a path, with its request, checks and handshake.
var joinTraffic = Rate{Bits: 200e3, Packets: 40}

// load is a share of each scarce resource.
type load [3]float64

// The resources.
const (
	processor = iota
	bits
	packets
)

var limits = [...]signal.Limit{processor: signal.Processor, bits: signal.Bitrate, packets: signal.Packets}

var (
	// Newcomers get so much less of a path that has lately overflowed. A seat that was given on a lucky probe cannot be taken back.
	wariness = load{bits: 0.09, packets: 0.09}

	// Higher layers get so much less of a path that has narrowed. Each viewer's own estimate has fallen with it,
	// so the backlog of one large keyframe would make them all give up a group.
	narrowedMargin = load{bits: 0.18, packets: 0.18}

	leastForJoins = load{bits: 0.14, packets: 0.07} // so that movers get in; their packets cannot be paced
)

// leastRaise lets the last of the spare time be given out.
const leastRaise = 0.02

func (l load) plus(k float64, m load) load {
	return load{l[0] + k*m[0], l[1] + k*m[1], l[2] + k*m[2]}
}

// fits reports whether more can be added without taking a resource further beyond its mark.
func (l load) fits(more, mark load) bool {
	for r := range l {
		if more[r] > 0 && l[r]+more[r] > mark[r] {
			return false
		}
	}
	return true
}

// Viewer is one seat. The controller fills in the second part.
type Viewer struct {
	Since     mono.Time
	Moved     bool             // it came from another edge
	Fresh     bool             // it was still a newcomer there
	Playing   bool             // it has connected
	Quiet     bool             // it has been sent no media for a group, as when its video is hidden and has no sound
	Migrating bool             // it was taken over from another edge, and has yet to acknowledge media
	Checked   bool             // the checks of that are over, and its heartbeats take no more than its media will
	Stays     bool             // it may never ask again if it is sent away
	Demand    [Bottom + 1]Rate // what it would take, by steps down from the layers that it asked for
	// Hidden is the part of that which is only kept, for video that it has paused.
	Hidden Rate
	// Surcharge is the part of its lowest layers' bit/s that is charged for small packets, and never sent.
	Surcharge float64
	// Rise comes on top of Demand when the sender's bitrate has just risen. That may be a passing burst,
	// so it costs layers, which come back, and never a seat.
	Rise [Bottom + 1]Rate
	// Swell is the part of its lowest layers' Demand that has come on top of their usual rate. Drift makes their rate of this moment of it.
	Swell, Drift Rate
	Sending      Rate // the layers that it is on, which change only at a keyframe, and its catching up
	// Flow is what those layers take at this moment, by how far they are thinned. If it is zero, Sending stands for it.
	Flow     [cache.DropMiddle + 1]Rate
	Keyframe float64 // the bits of the largest among those layers
	Below    int     // by how many steps they are below those that it asked for
	Timed    bool    // it reports when its packets arrive
	// Troubled is when its packets last met a queue, were lost, or drew no feedback in time. It is zero if they never have.
	Troubled mono.Time
	Member   *Member // nil if it is never to be in a group

	Steps   int  // how many layers it goes without; the last decision's, on the way in
	Surplus bool // it is served only while its shard is on time
	Shed    bool // it is to be sent away

	yields     bool // it gives its higher layers up for newcomers, however long it has watched
	standing   standing
	otherSteps int // the steps that other limits have left it
}

// standing orders the claims to higher layers. Viewers of one standing are lowered alike.
type standing uint8

const (
	earlier  standing = iota // it has failed over, or had settled while nobody was lowered
	later                    // it has settled since
	newcomer                 // it has yet to
)

// rank gives each viewer its standing. Nobody was lowered at wholeAt.
func rank(now, wholeAt mono.Time, viewers []Viewer, allYield bool) {
	for i := range viewers {
		v := &viewers[i]
		switch v.yields = allYield; {
		case v.settled(wholeAt):
			v.standing = earlier
		case v.settled(now):
			v.standing = later
		default:
			v.standing = newcomer
		}
	}
}

// prices turn a viewer's traffic into load.
type prices struct {
	marks
	seat        load
	bit, packet load
	senders     float64 // the processor time that is not the viewers'
}

func (p *prices) of(r Rate) load { return p.seat.plus(r.Bits, p.bit).plus(r.Packets, p.packet) }

func (p *prices) ofTraffic(r Rate) load { return load{}.plus(r.Bits, p.bit).plus(r.Packets, p.packet) }

func (p *prices) overhead(extra Rate) load {
	return load{processor: p.senders, bits: min(extra.Bits*p.bit[bits], 0.6), packets: min(extra.Packets*p.packet[packets], 0.6)}
}

// totals are the loads of all viewers together.
type totals struct {
	viewers                int
	prices                 prices
	lowest, wanted         load
	rise, swell, drift     load // of the lowest layers
	flow                   [cache.DropMiddle + 1]load
	allotted, sending      Rate
	lowestBits, wantedBits float64
	promised               load    // what newcomers may not take
	crowd                  float64 // the processor time of the crowd's lowest layers
	unpriced               float64 // the processor time that is forecast for moved viewers who came less than pricedAfter ago
	recent                 int     // viewers who came less than settledAfter ago
	recentMovers           int     // those of them who came from another edge
	arrivals               int     // newcomers, in the last group
	arriving               load    // their lowest layers
	moving                 load    // those of the viewers who moved here in the last group
	natives                int     // viewers who came as newcomers, at any time
	connecting             int     // viewers whose handshake or migration is under way
}

// seats is the traffic of some viewers. Prices are linear, so that is added up first and priced once.
type seats struct {
	count int
	rate  Rate
}

func (s *seats) add(r Rate) { s.count, s.rate = s.count+1, s.rate.Plus(r) }

func (p *prices) ofSeats(s seats) load { return p.ofTraffic(s.rate).plus(float64(s.count), p.seat) }

// total adds the viewers up. Those who had not settled at wholeAt, when nobody was last lowered, are the crowd.
func (p *prices) total(now, wholeAt mono.Time, viewers []Viewer) (t totals) {
	var lowest, wanted, moving, unpriced, arriving, crowd, promised, promisedTime seats
	var rise, swell, drift Rate
	var flow [len(t.flow)]seats
	for i := range viewers {
		v := &viewers[i]
		low, high, age := v.Demand[Bottom], v.Demand[0], now.Sub(v.Since)
		lowest.add(low)
		wanted.add(high)
		rise, swell, drift = rise.Plus(v.Rise[Bottom]), swell.Plus(v.Swell), drift.Plus(v.Drift)
		t.allotted, t.sending = t.allotted.Plus(v.peak(v.Steps)), t.sending.Plus(v.Sending)
		for level := range v.Flow {
			flow[level].add(cmp.Or(v.Flow[level], v.Sending))
		}
		if age < settledAfter {
			if t.recent++; v.Moved {
				t.recentMovers++
			}
		}
		if !v.Moved {
			t.natives++
		} else if age < group {
			moving.add(low)
		}
		if v.Moved && age < pricedAfter {
			unpriced.add(high)
		}
		if !v.Playing || v.Migrating {
			t.connecting++
		}
		owed := high
		if !v.settled(now) {
			if owed = low; age < group && (!v.Moved || v.Fresh) {
				arriving.add(low)
			}
		}
		if promised.add(owed); !v.settled(wholeAt) {
			owed = low
			crowd.add(low)
		}
		promisedTime.add(owed)
	}
	t.viewers, t.prices, t.arrivals = len(viewers), *p, arriving.count
	t.lowest, t.wanted, t.moving, t.arriving, t.promised = p.ofSeats(lowest), p.ofSeats(wanted), p.ofSeats(moving), p.ofSeats(arriving), p.ofSeats(promised)
	t.wanted[processor] += p.senders
	t.promised[processor], t.crowd, t.unpriced = p.ofSeats(promisedTime)[processor], p.ofSeats(crowd)[processor], p.ofSeats(unpriced)[processor]
	t.rise, t.swell, t.drift = p.ofTraffic(rise), p.ofTraffic(swell), p.ofTraffic(drift)
	t.lowestBits, t.wantedBits = lowest.rate.Bits, wanted.rate.Bits
	for level := range flow {
		t.flow[level] = p.ofSeats(flow[level])
	}
	return t
}

// discountForecast makes viewers who have just moved count against newcomers only as far as the shards are measured to be busy,
// or as far as everybody's lowest layers need. A fuller edge makes fewer sends for each viewer, so the prices
// of the smaller audience forecast too much (journal/bugs/refusals-during-a-takeover.md).
func (t *totals) discountForecast(busy, lowest float64) {
	promised := &t.promised[processor]
	*promised = min(*promised, max(*promised-t.unpriced, busy, lowest))
}

// mayShareDelay reports whether all of so many viewers may run late together, so that the newest need not wait.
// A crowd must not delay earlier viewers. But after a neighbour's failure the newest are its viewers, who were watching too.
func (t *totals) mayShareDelay(viewers int) bool {
	const failoverShare = 0.05
	return float64(t.recent) <= crowdViewers*float64(viewers) || float64(t.recentMovers) > failoverShare*float64(viewers)
}

// lowestShare returns what the lowest layers take of the scarcest resource, over what all that is wanted would.
func (t *totals) lowestShare() float64 {
	most := slices.Max(t.wanted[:])
	if most == 0 {
		return 1
	}
	return t.lowest[slices.Index(t.wanted[:], most)] / most
}

// Movable reports whether the viewer has long been kept low. Only one that has moved before is known to come back if it is handed over.
func (v *Viewer) Movable(now mono.Time) bool {
	return v.Moved && v.Demand[v.Steps].Bits < v.Demand[0].Bits && now.Sub(v.Since) >= settledAfter+group
}

func (v *Viewer) peak(steps int) Rate { return v.Demand[steps].Plus(v.Rise[steps]) }

func (v *Viewer) settled(now mono.Time) bool {
	return !v.yields && (v.Moved && !v.Fresh || now.Sub(v.Since) >= settledAfter)
}

// IsFresh reports whether a viewer who has watched for so long is still a newcomer.
func IsFresh(watched time.Duration) bool { return watched < settledAfter }

// budget is what there is for higher layers.
type budget struct {
	used     load    // by the lowest layers, and all else that comes first
	reserved load    // for the newcomers who will have come by the next keyframe
	raiseTo  load    // the mark for a layer that a viewer does not have yet
	seatBits float64 // the bit/s that the edge's seats stand for, beyond the lowest layers
}

// allocate gives everyone the lowest layers. It then raises the viewers of each standing by one layer at a time, the oldest first.
// Newcomers have nothing to give up alike, so each gets all that still fits. Had holds the viewers' steps so far.
//
// It goes by demand and never by the last allocation, so waiting for a keyframe deepens no cut. Such a wait also makes
// a cut come late, so newcomers get nothing of what is reserved.
func (p *prices) allocate(viewers []Viewer, had []int, b budget) {
	for i := range viewers {
		viewers[i].Steps = Bottom
	}
	for standing := earlier; standing <= newcomer; standing++ {
		if standing == newcomer {
			b.used = b.used.plus(1, b.reserved)
		}
		for steps := Bottom - 1; steps >= 0; steps-- {
			for i := range viewers {
				v := &viewers[i]
				if v.standing != standing {
					continue
				}
				if p.raise(v, steps, had[i], &b); standing == newcomer && !v.yields {
					p.raise(v, 0, had[i], &b)
				}
			}
		}
	}
}

// raise takes a viewer up to so many steps, if they fit.
func (p *prices) raise(v *Viewer, steps, had int, b *budget) {
	if steps >= v.Steps {
		return
	}
	more, moreBits, mark := p.ofTraffic(v.peak(steps).minus(v.peak(v.Steps))), v.Demand[steps].Bits-v.Demand[v.Steps].Bits, p.downgrade()
	if steps < had {
		mark = b.raiseTo
	}
	if b.used.fits(more, mark) && moreBits <= b.seatBits {
		v.Steps, b.used, b.seatBits = steps, b.used.plus(1, more), b.seatBits-moreBits
	}
}

// seatRoom returns how many viewers on their lowest layers take what one seat stands for, and the bit/s that the seats leave for higher layers.
func (t *totals) seatRoom(s *Sample) (viewersPerSeat, spareBits float64) {
	if t.lowestBits == 0 {
		return 1, math.Inf(1)
	}
	seat := max(t.wantedBits/float64(t.viewers), s.SeatBitrate)
	if viewersPerSeat = seat * float64(t.viewers) / t.lowestBits; viewersPerSeat < 1+2*priceError { // such layers are alike, and save nothing
		viewersPerSeat = 1
	}
	if s.WholeSeats == 0 || t.viewers <= s.WholeSeats {
		return viewersPerSeat, math.Inf(1)
	}
	return viewersPerSeat, max(seat*float64(s.WholeSeats)-t.lowestBits, 0)
}

// countLowered returns how many get less than they asked for.
func countLowered(viewers []Viewer) (lowered int) {
	for i := range viewers {
		if v := &viewers[i]; v.Demand[v.Steps].Bits < v.Demand[0].Bits {
			lowered++
		}
	}
	return lowered
}

// raiseMark returns the load up to which layers are raised. Once viewers have been low for long, the price of their
// higher layers is a guess. Those then get half of the processor time that is spare, and more when that has been measured.
//
// An edge that refuses newcomers for want of processor time must be using it. So there, the layers are raised until its shards are full.
func (m marks) raiseMark(sending load, lowFor time.Duration, refuses bool) load {
	mark := m.admit()
	if refuses {
		mark[processor] = fullBusy + leastRaise
	}
	if lowFor >= settledAfter {
		mark[processor] = min(mark[processor], (mark[processor]+sending[processor])/2+leastRaise)
	}
	return mark
}

// joins returns how many a second the path has room for, beside what is being sent.
// Half of what is spare is left for keyframes, which movers ask for, and for those who are refused.
func (p *prices) joins(sending load) float64 {
	each, joins := p.of(joinTraffic).plus(-1, p.seat), math.Inf(1)
	for _, r := range []int{bits, packets} {
		joins = min(joins, max((p.shed()[r]-sending[r])/2, leastForJoins[r])/each[r])
	}
	return math.Ceil(joins)
}

// moversRoom returns the room for viewers who fail over, beside the load of the lowest layers. The moves' own checks and calls
// raise that load for some seconds. They do not take away the share that was kept in reserve, as long as nobody would be shed.
func (t *totals) moversRoom(lowest load, reserve float64) Room {
	most := t.room(lowest, t.prices.failover()).most
	if reserve > 0 {
		kept, unshed := t.loadOf(int(math.Ceil(float64(t.natives)/(1-reserve)))), t.room(lowest, t.prices.shed()).most
		for r := range most {
			most[r] = max(most[r], min(kept[r], unshed[r]))
		}
	}
	return t.roomUpTo(most)
}

// headroomToCome returns how much of the processor time under a mark will be the headroom of those who take the rest.
// A crowd can fill an edge between two samples, so it must be set aside before they are seated.
func (t *totals) headroomToCome(mark float64) float64 {
	const step = 0.25 // of its viewers may come without, since the next sample makes up for so few
	lowest := t.lowest[processor]
	spare := mark - t.promised[processor] - step*lowest
	if spare <= 0 || lowest <= 0 {
		return 0
	}
	// No headroom is kept until all that is wanted no longer fits.
	fits, wants := max(shedLimit[processor]-t.wanted[processor], 0), t.wanted[processor]/lowest
	return min(spare*headroom/(1+headroom), max(spare*wants-fits, 0)/(1+wants))
}
