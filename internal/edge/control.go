package edge

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mailbox"
	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/pressure"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge/overload"
	"spillway.example/spillway/internal/ops/audience"
	"spillway.example/spillway/internal/rtc/transport"
)

// controlLoop connects the overload controller to the edge: it takes the samples, and carries out the decisions.
type controlLoop struct {
	decision         atomic.Pointer[overload.Decision]
	feedback         mailbox.Box[*overload.Feedback]
	elsewhere        atomic.Int64
	shed, handedOver atomic.Int64
	// unsampledMovers counts the sessions that have migrated here since the sample behind the decision.
	unsampledMovers atomic.Int64
	// These count what the node has exchanged by HTTP since the last sample.
	requestBytes, requestSegments atomic.Int64

	// The rest belongs to its goroutine.
	controller overload.Controller
	sample     overload.Sample
	viewers    []*viewer // those of the sample
	sampledAt  mono.Time
	work       []transport.Work // by shard, as of then
	ticks      int64
}

func (c *controlLoop) init(shards int) {
	c.work, c.sample.Shards = make([]transport.Work, shards), make([]overload.Shard, shards)
	c.decision.Store(new(c.controller.Idle(shards)))
}

func (c *controlLoop) decided() *overload.Decision { return c.decision.Load() }

// roomFor returns the room for the next viewer. Moved viewers take no processor time from newcomers until the controller has seen them.
func (c *controlLoop) roomFor(moved bool, seated overload.Audience, price overload.Rate) overload.Room {
	decided := c.decided()
	room := decided.RoomFor(moved, seated, price)
	if room.Limit == signal.Processor {
		room.Viewers += min(int(c.unsampledMovers.Load()), max(decided.Movers.For(seated, price).Viewers-room.Viewers, 0))
	}
	return room
}

// behind reports whether viewers are better off skipping what they are late for. Unlike a change of layer, that saves work at once.
func (c *controlLoop) behind() bool { return c.decided().Pressure >= pressure.Late }

// SetRoomElsewhere tells the edge how many more viewers the other edges have room for.
func (e *Edge) SetRoomElsewhere(seats int) { e.control.elsewhere.Store(int64(seats)) }

// CountRequest tells the edge of bytes that the node has sent or received by HTTP. Any goroutine may call it.
func (e *Edge) CountRequest(bytes int) {
	e.control.requestBytes.Add(int64(bytes))
	e.control.requestSegments.Add(int64(transport.Segments(bytes)))
}

func (e *Edge) runControl() {
	c := &e.control
	c.sampledAt = mono.Now()
	for ticks := time.Tick(overload.Interval); ; {
		select {
		case <-e.stop:
			return
		case <-ticks:
		}
		now, movers := mono.Now(), c.unsampledMovers.Load()
		e.sampleShards(now)
		e.sampleViewers(now)
		e.carryOut(c.controller.Step(now, &c.sample))
		c.unsampledMovers.Add(-movers)
		e.backedUp.reprice(e.priceOf)
		e.register.ObserveIfDue(now)
	}
}

func (e *Edge) sampleShards(now mono.Time) {
	c, s := &e.control, &e.control.sample
	*s = overload.Sample{Span: now.Sub(c.sampledAt), Shards: s.Shards, Viewers: s.Viewers[:0], Feedback: c.feedback.Take()}
	s.Requests = overload.Rate{Bits: float64(8 * c.requestBytes.Swap(0)), Packets: float64(2 * c.requestSegments.Swap(0))} // each is acknowledged
	s.Offers, s.Feed = e.joins.Offers(now), e.feed()
	var ticks int64
	for i, was := range c.work {
		is := e.endpoint.Work(i)
		was.Thread = cmp.Or(was.Thread, is.Thread) // the thread did other work before it was the shard's
		lag := (is.Lateness - was.Lateness) / time.Duration(max(is.Ticks-was.Ticks, 1))
		received, media := is.Received-was.Received, is.Media-was.Media
		s.Shards[i] = overload.Shard{
			Thread: is.Thread - was.Thread, Busy: is.Busy - was.Busy, Lag: max(lag, is.Stalled),
			Senders: float64(media) / float64(max(received+is.Ticks-was.Ticks, 1)), // a packet that is read costs about what a tick does
		}
		s.Sent, s.Received = s.Sent.Plus(amount(is.Traffic)).Plus(amount(was.Traffic).Times(-1)), s.Received+int(received-media)
		c.work[i], ticks = is, ticks+e.shards[i].ticks.Load()
	}
	s.Ticks, c.ticks, c.sampledAt = int(ticks-c.ticks), ticks, now
}

// feed returns what the links to its parents take of the edge's path each second. Their bits come the other way, and do not count.
func (e *Edge) feed() overload.Rate {
	const upkeep = 60 // packets: heartbeats, acknowledgements and gossip
	return overload.Rate{Packets: float64(e.PacketRate() + upkeep)}
}

func amount(t transport.Traffic) overload.Rate {
	return overload.Rate{Bits: float64(8 * t.Bytes), Packets: float64(t.Packets)}
}

func (e *Edge) sampleViewers(now mono.Time) {
	c, s := &e.control, &e.control.sample
	clear(c.viewers)
	c.viewers = c.viewers[:0]
	short := c.decided().Lowered > 0 || e.roster.len() >= c.decided().Newcomers.Viewers
	e.sweepOffers(now)
	e.ledger.beginSample()
	e.roster.each(func(v *viewer) {
		if seated := v.seating.seated.Load(); !seated && short {
			v.demand.displaced.Store(true)
		} else if seated {
			v.demand.displaced.Store(false)
			e.roster.charge(v)
			seat := v.demand.sample()
			seat.Timed, seat.Troubled = v.receiver.timed.Load(), mono.Time(v.receiver.troubledAt.Load())
			c.viewers, s.Viewers = append(c.viewers, v), append(s.Viewers, seat)
		}
	})
	s.Reserve = e.reserved()
	s.FreeSeats, s.Elsewhere = max(e.seats-len(s.Viewers), 0), int(c.elsewhere.Load())
}

func (e *Edge) carryOut(d overload.Decision) {
	c := &e.control
	if was := c.decision.Swap(&d); (was.Lowered > 0) != (d.Lowered > 0) {
		e.log.Warn("the edge's load changed", "lowering_layers", d.Lowered > 0, "viewers", len(c.viewers))
	}
	e.ledger.settle(d.Spare)
	e.endpoint.Limit(d.Path.Bits, d.Path.Packets)
	if d.Pause > 0 {
		e.endpoint.Pause(d.Pause)
	}
	e.joins.Credits.SetRate(c.sampledAt, d.Joins, d.Measured)
	handOver := d.HandOver
	for i, v := range slices.Backward(c.viewers) {
		v.demand.steps.Store(int32(c.sample.Viewers[i].Steps))
		v.demand.surplus.Store(c.sample.Viewers[i].Surplus)
		switch {
		case c.sample.Viewers[i].Shed && !c.sample.Viewers[i].Playing: // nothing can tell it of an end until it has connected
			e.roster.release(v)
		case c.sample.Viewers[i].Shed: // it asks again at once, and finds another edge or the reason
			v.visit.endsAs(audience.Shed)
			v.session.Close()
		case i >= len(c.viewers)-min(d.Evacuate, int(overload.Interval/drainGap)): // at the pace of a drain
			v.session.Do(v.evacuate)
		case handOver > 0 && c.sample.Viewers[i].Movable(c.sampledAt) && v.demand.handOver(c.sampledAt):
			handOver--
		}
	}
	if c.shed.Add(int64(d.Shed)); d.Shed > 0 {
		e.log.Warn("not even the lowest layers fit; the newest viewers are sent away", "limit", d.Movers.Limit, "viewers", len(c.viewers), "sent_away", d.Shed)
	}
}

// collect passes a shard's feedback on, whenever it has a slot of that.
func (c *controlLoop) collect(now mono.Time, shard *shardState, conn *transport.Conn) {
	traffic := conn.Traffic()
	heard := float64(traffic.Received)
	if finished := shard.feedback.Advance(now, amount(traffic).Plus(overload.Rate{Packets: -heard}), heard, float64(8*traffic.Surcharge)); finished != nil {
		c.feedback.Put(finished)
	}
}

// receiver adds what one viewer says of its packets to its shard's feedback.
type receiver struct {
	overload.Receiver
	conn     *transport.Conn
	feedback *overload.Feedback

	// These are the viewer's vote, which the control loop reads.
	timed      atomic.Bool
	troubledAt atomic.Int64
}

func (r *receiver) sent(numbered int) {
	if r.conn != nil && numbered > 0 && !r.onTCP() {
		r.feedback.Sent()
	}
}

func (r *receiver) Delivered(sentAt mono.Time, received, lost int, wait time.Duration) {
	if r.onTCP() {
		return
	}
	if !r.timed.Load() {
		r.timed.Store(true)
	}
	if r.feedback.Report(&r.Receiver, sentAt, received, lost, wait) {
		r.troubled(mono.Now())
	}
}

// troubled notes that the viewer's packets have met a queue, been lost, or drawn no feedback in time.
func (r *receiver) troubled(now mono.Time) { r.troubledAt.Store(int64(now)) }

func (r *receiver) onTCP() bool { return r.conn != nil && r.conn.OnTCP() }
