package overload

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/pressure"
	"spillway.example/spillway/internal/edge/balance"
	"spillway.example/spillway/internal/edge/outlier"
)

// layers are what a viewer of the model takes, by steps down.
var layers = [Bottom + 1]Rate{{2e6, 200}, {1e6, 110}, {0.4e6, 50}}

const (
	// keyframeSlots is how many slots' worth a keyframe adds to its group.
	keyframeSlots = 20
	// A viewer is sent a train in one of tickSlots.
	tickSlots = 5
)

// model is an edge of one shard, its path and its viewers, in steps of a slot. The whole loop is in internal/sim.
type model struct {
	Controller
	Decision
	now    mono.Time
	random *rand.Rand

	layers                  [Bottom + 1]Rate
	core, seatCost, bitCost float64 // the share of a core that the shard gets, and what takes it
	senderCost              float64 // of the node's own senders
	capacity                Rate    // of the path
	queueLimit              float64 // seconds
	bucket                  float64 // seconds of traffic that pass at once
	link                    func(who int) link
	deaf                    bool // no feedback arrives
	heartbeats              bool // only packets are sent on which none is due
	smooth                  bool // keyframes are no larger than other frames
	elsewhere               int
	requests                Rate    // of the front door, which take the path too
	offers                  float64 // a second

	viewers   []Viewer
	receivers []Receiver
	backlog   float64 // seconds of media that have yet to leave
	queue     float64 // seconds, on the path
	feedback  Feedback
	traffic   Rate
	reports   map[int64][]sentReport // by the slot in which they arrive
	sample    Sample
	moves     balance.Budget

	everLimited      bool
	shed, handedOver int
	offered, dropped float64 // packets
	busy             float64 // seconds
}

// link is a viewer's own.
type link struct {
	loss       float64
	wait, trip time.Duration
	untimed    bool // no report is due on this train
	busy       bool // with the train before, so that the wait is unknown
}

type sentReport struct {
	who, received, lost int
	standsFor           int // viewers. A burst goes to more than those whose slot it is
	sentAt              mono.Time
	wait                time.Duration
}

func newModel(seed uint64) *model {
	return &model{
		Decision: new(Controller).Idle(1), now: mono.Start, random: rand.New(rand.NewPCG(seed, 0)), core: 1, layers: layers, reports: map[int64][]sentReport{},
		capacity: Rate{math.Inf(1), math.Inf(1)}, queueLimit: 0.06, link: func(int) link { return link{} },
	}
}

// carrying makes the core carry so many viewers on their top layer, of whose cost the bits are half.
func (m *model) carrying(viewers float64) *model {
	m.seatCost, m.bitCost = 0.5/viewers, 0.5/viewers/layers[0].Bits
	return m
}

// offer brings viewers, and returns how many are admitted.
func (m *model) offer(count int, moved bool) (admitted int) {
	room := m.room(moved)
	m.offers += float64(count) / group.Seconds()
	for ; admitted < count && len(m.viewers) < room.Viewers; admitted++ {
		v := Viewer{Since: m.now, Moved: moved, Playing: true, Demand: m.layers, Sending: m.layers[Bottom]}
		if m.Lowered > 0 {
			v.Steps = Bottom
		}
		m.viewers, m.receivers = append(m.viewers, v), append(m.receivers, Receiver{})
	}
	return admitted
}

// surge offers so many newcomers a second for a while.
func (m *model) surge(perSecond int, d time.Duration) {
	for range d / Interval {
		m.offer(perSecond/10, false)
		m.run(Interval)
	}
}

// seat brings viewers slowly, and lets them settle.
func (m *model) seat(viewers int) *model {
	m.surge(viewers/5, 5*time.Second)
	m.run(settledAfter + 2*group)
	return m
}

// run returns the share of the packets that the path dropped, and how busy the core was.
func (m *model) run(d time.Duration) (dropped, busy float64) {
	m.offered, m.dropped, m.busy = 0, 0, 0
	for range d / slotSpan {
		m.send()
		if m.now = m.now.Add(slotSpan); m.sample.Span >= Interval {
			m.decide()
		}
	}
	return m.dropped / max(m.offered, 1), m.busy / d.Seconds()
}

func (m *model) send() {
	span, slot := slotSpan.Seconds(), slotAt(m.now)
	if finished := m.feedback.Advance(m.now, m.traffic, 0, 0); finished != nil {
		m.sample.Feedback = append(m.sample.Feedback, finished)
	}
	for _, r := range m.reports[slot] {
		if r.who < len(m.receivers) && !m.deaf {
			if m.viewers[r.who].Timed = true; m.feedback.Report(&m.receivers[r.who], r.sentAt, r.received, r.lost, r.wait) {
				for who := r.who; who < min(r.who+r.standsFor, len(m.viewers)); who++ {
					m.viewers[who].Troubled = m.now
				}
			}
		} else if r.who < len(m.receivers) { // its feedback is overdue
			m.viewers[r.who].Troubled = m.now
		}
	}
	delete(m.reports, slot)

	const slots = int64(group / slotSpan)
	due, key := span*float64(slots-keyframeSlots)/float64(slots), slot%slots == 0
	if m.smooth {
		due = span
	}
	var rate Rate
	served := 0
	for i := range m.viewers {
		v := &m.viewers[i]
		if key {
			v.Sending = v.Demand[v.Steps]
		}
		if !v.Surplus || m.backlog < pressure.LateLag.Seconds() {
			rate, served = rate.Plus(v.Sending), served+1
		}
	}
	if m.backlog = min(m.backlog+due, 0.8); key && !m.smooth { // what is older is skipped
		m.backlog += keyframeSlots * span
	}
	seats := m.seatCost * float64(served) * span
	leaves := min(m.backlog, max(m.core*span-seats, span/100)/(m.bitCost*rate.Bits))
	if m.Path.Bits > 0 {
		leaves = min(leaves, span*m.Path.Bits/rate.Bits, span*m.Path.Packets/rate.Packets)
	}
	sent := rate.Times(leaves)
	used := min(seats+m.bitCost*sent.Bits+m.senderCost*span, m.core*span)
	m.backlog, m.traffic, m.busy = m.backlog-leaves, m.traffic.Plus(sent), m.busy+used/m.core
	m.deliver(sent, served, min(max(int(leaves/span), 1), tickSlots))

	s := &m.sample
	s.Requests, m.offers = s.Requests.Plus(m.requests.Times(span)), m.offers*(1-weight(span))
	s.Shards = append(s.Shards, Shard{})[:1]
	s.Shards[0] = Shard{
		Thread: s.Shards[0].Thread + seconds(used), Busy: s.Shards[0].Busy + seconds(used/m.core), Lag: seconds(m.backlog),
		Senders: m.senderCost * span / max(used, 1e-9),
	}
	s.Span, s.Sent, s.Ticks = s.Span+slotSpan, s.Sent.Plus(sent), s.Ticks+int(float64(served)*span/m.Tick.Seconds())
}

// deliver puts a slot's packets through the path's queue and the viewers' links.
func (m *model) deliver(sent Rate, viewers, standsFor int) {
	takes, before := sent.Plus(m.requests.Times(slotSpan.Seconds())).share(m.capacity), m.queue
	overflow := max(m.queue+takes-slotSpan.Seconds()-m.queueLimit, 0)
	loss := overflow / max(takes, 1e-9)
	m.queue = max(m.queue+takes-overflow-slotSpan.Seconds(), -m.bucket)
	m.offered, m.dropped = m.offered+sent.Packets, m.dropped+loss*sent.Packets
	for who := int(slotAt(m.now) % tickSlots); who < viewers; who += tickSlots {
		if m.heartbeats {
			break
		}
		sooner := m.random.Float64()
		own, r := m.link(who), sentReport{who: who, standsFor: standsFor, sentAt: m.now.Add(seconds(sooner * slotSpan.Seconds()))}
		if own.untimed {
			continue
		}
		m.feedback.Sent()
		packets := int(tickSlots*sent.Packets/float64(viewers) + m.random.Float64())
		for range packets {
			if m.random.Float64() < 1-(1-loss)*(1-own.loss) {
				r.lost++
			}
		}
		r.received, r.wait = packets-r.lost, max(own.wait+seconds(max(before+(m.queue-before)*sooner, 0)), 0)
		arrives := slotAt(m.now.Add(own.trip+r.wait)) + tickSlots + m.random.Int64N(2*tickSlots)
		if r.received == 0 || own.busy {
			r.wait = -1
		}
		m.reports[arrives] = append(m.reports[arrives], r)
	}
}

func (m *model) decide() {
	m.sample.Viewers, m.sample.FreeSeats, m.sample.Elsewhere = m.viewers, math.MaxInt32, m.elsewhere
	m.sample.Offers = m.offers
	m.Decision = m.Step(m.now, &m.sample)
	m.moves.Step(m.now, len(m.viewers), outlier.Survey{Peers: min(m.elsewhere, 1)}, false)
	m.HandOver = m.moves.Take(m.HandOver)
	m.sample, m.shed, m.handedOver = Sample{}, m.shed+m.Shed, m.handedOver+m.HandOver
	m.everLimited = m.everLimited || !math.IsInf(m.Path.Packets, 1)
	m.leave(m.Shed + m.HandOver)
}

// leave takes the newest viewers away.
func (m *model) leave(count int) {
	m.viewers, m.receivers = m.viewers[:len(m.viewers)-count], m.receivers[:len(m.viewers)-count]
}

// whole returns how many of the oldest viewers have all that they asked for.
func (m *model) whole() int {
	return slices.IndexFunc(append(slices.Clip(m.viewers), Viewer{Steps: 1}), func(v Viewer) bool { return v.Steps > 0 })
}

// during runs the model, and calls check after each sample.
func (m *model) during(d time.Duration, check func()) {
	for range d / Interval {
		m.run(Interval)
		check()
	}
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// room returns the room for one more viewer.
func (m *model) room(moved bool) Room {
	seated := Audience{Viewers: len(m.viewers)}
	for i := range m.viewers {
		seated.Lowest = seated.Lowest.Plus(m.viewers[i].Demand[Bottom])
	}
	return m.RoomFor(moved, seated, m.layers[Bottom])
}
