package sender

import (
	"cmp"
	"math"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/prefetch"
	"spillway.example/spillway/internal/edge/cache"
	"spillway.example/spillway/internal/edge/overload"
)

// demandWeight smooths demand over about a group of plans. Rates ebb between keyframes, and a new sender's first are far too high.
const demandWeight = 1.0 / 16

// usualWeight has the usual rate of the lowest layers follow a rise over about 20 s.
const usualWeight = demandWeight / 8

// quietAfter is longer than the pauses of a still screen.
const quietAfter = 2 * time.Second

// demand is what passes between a viewer's shard and the control loop.
type demand struct {
	tariff Tariff

	// The shard writes these.
	mean      ladder      // without a rise of the sender's bitrate, which may be a passing burst
	peak      ladder      // with it, and at once, since lowering a layer takes up to a group as it is
	payload   int         // bit/s of the video that it asked for and its link takes
	migrating atomic.Bool // it was taken over from another edge, and has yet to acknowledge media
	checked   atomic.Bool // as in overload.Viewer
	quiet     atomic.Bool // it has been sent no media for quietAfter
	sending   AtomicRate
	hidden    AtomicRate
	flow      [cache.DropMiddle + 1]AtomicRate
	// These are the lowest layers' rates before any burst, and at this moment.
	usual, current AtomicRate
	surcharge      atomic.Int64 // bit/s, in its lowest layers
	keyframe       atomic.Int64 // bytes, of the largest among the layers that it is on
	below          atomic.Int32 // by how many steps those are below the ones that it asked for
	planned        int          // the steps down by which its layers were last chosen

	// The control loop writes these.
	steps   atomic.Int32
	surplus atomic.Bool
}

// ladder is what a viewer would take, by steps down.
type ladder struct {
	wanted [overload.Bottom + 1]overload.Rate // whatever its link
	taken  [overload.Bottom + 1]AtomicRate
}

// follow smooths in what is wanted now, or goes straight up to it if it has risen.
// The viewer's link takes a share of its highest layers, and at least the bit/s that it is being sent.
func (l *ladder) follow(wanted *[overload.Bottom + 1]overload.Rate, risen bool, share, sending float64) {
	for steps, rate := range wanted {
		if had := l.wanted[steps]; had.Bits > 0 && (!risen || rate.Bits < had.Bits) {
			rate = had.Times(1 - demandWeight).Plus(rate.Times(demandWeight))
		}
		l.wanted[steps] = rate
	}
	fits := max(l.wanted[0].Bits*share, l.wanted[overload.Bottom].Bits, sending)
	for steps, rate := range l.wanted {
		if rate.Bits > fits {
			rate = rate.Times(fits / rate.Bits)
		}
		l.taken[steps].Store(rate)
	}
}

// AtomicRate is a rate that one goroutine writes and another reads.
type AtomicRate struct{ both atomic.Uint64 }

// Store keeps seven digits of it.
func (s *AtomicRate) Store(r overload.Rate) {
	s.both.Store(uint64(math.Float32bits(float32(r.Bits)))<<32 | uint64(math.Float32bits(float32(r.Packets))))
}

// Load returns what was last stored.
func (s *AtomicRate) Load() overload.Rate {
	both := s.both.Load()
	return overload.Rate{Bits: float64(math.Float32frombits(uint32(both >> 32))), Packets: float64(math.Float32frombits(uint32(both)))}
}

// lowered returns how many layers the viewer must go without.
func (d *demand) lowered() int { return int(d.steps.Load()) }

// restate is state after a change that the viewer has asked for. That is no burst of a sender's, and counts at once.
func (d *demand) restate(streams []stream) {
	clear(d.mean.wanted[:])
	clear(d.peak.wanted[:])
	usual := d.usual.Load()
	d.usual.Store(overload.Rate{})
	if d.state(streams, 0, false); d.payload == 0 {
		d.usual.Store(usual)
	}
}

// state tells the control loop what the viewer takes and would take. The budget is its link's, or zero if that is not known yet.
// While no sender is live its demand stands, or its place would be given away.
func (d *demand) state(streams []stream, budget int, bursting bool) {
	var mean, peak [overload.Bottom + 1]overload.Rate
	var peakSending, sending, catchUp overload.Rate
	keyframe, below := 0, overload.Bottom
	var flow [cache.DropMiddle + 1]overload.Rate
	var hidden overload.Rate                       // the room that is kept for hidden video
	var trueSize, current overload.Rate            // of the lowest layers
	payload, lowest, kept, risen := 0, 0, 0, false // kept is the payload for which paused lines keep room
	for i := range streams {
		s := &streams[i]
		p := s.frames.Publication()
		if p == nil || s.unseated() || len(s.frames.Layers()) == 0 && !p.SoundOnly() || s.muted && (s.listening || p.SoundOnly()) {
			continue
		}
		var sound overload.Rate
		if s.sound != nil && !s.muted {
			sound = s.sound.rate(d.tariff, p.Audio(), s.sound.track.Redundancy())
			trueSize = trueSize.Plus(s.sound.rate(Tariff{}, p.Audio(), s.sound.track.Redundancy()))
		}
		peakSending, sending, current = peakSending.Plus(sound), sending.Plus(sound), current.Plus(sound)
		for level := range flow {
			flow[level] = flow[level].Plus(sound)
		}
		for steps := range mean {
			mean[steps], peak[steps] = mean[steps].Plus(sound), peak[steps].Plus(sound)
		}
		if s.listening || p.SoundOnly() {
			payload, lowest = payload+p.Audio().Rate(), lowest+p.Audio().Rate()
			continue
		}
		layers := s.frames.Layers()
		top := s.top(layers)
		if s.paused {
			top, kept = 0, kept+layers[0].Rate()
		}
		if s.hidden {
			hidden = hidden.Plus(d.tariff.Track(layers[0], 0))
		}
		payload, lowest = payload+layers[top].Rate(), lowest+layers[0].Rate()
		trueSize, current = trueSize.Plus(Tariff{}.Track(layers[0], 0)), current.Plus(d.tariff.Track(layers[0], layers[0].Drift()))
		for steps := range mean {
			layer := layers[max(top-steps, 0)]
			mean[steps] = mean[steps].Plus(d.tariff.Track(layer, 0))
			peak[steps], risen = peak[steps].Plus(d.tariff.Track(layer, layer.Rise())), risen || layer.Rise() > 0
		}
		if s.paused {
			continue
		}
		layer := cmp.Or(s.frames.Layer(), s.frames.Target(), layers[0])
		present := d.tariff.Track(layer, 0)
		keyframe = max(keyframe, layer.Keyframe())
		if rank := cache.RankIn(layers, layer); rank > 0 {
			below = min(below, max(top-rank, 0))
		}
		peakSending, sending = peakSending.Plus(d.tariff.Track(layer, layer.Rise())), sending.Plus(present)
		catchUp = catchUp.Plus(present.Times(float64(s.frames.CatchUpRate()) / float64(max(layer.Rate(), 1))))
		for level := range flow {
			left := float64(layer.ThinnedRate(cache.Thinning(level))) / float64(max(layer.Rate(), 1))
			flow[level] = flow[level].Plus(d.tariff.Track(layer, layer.Drift()).Times(left))
		}
	}
	for steps := range mean {
		mean[steps], peak[steps] = d.tariff.Session(mean[steps]), d.tariff.Session(peak[steps])
	}
	for level, rate := range flow {
		d.flow[level].Store(d.tariff.Session(rate))
	}
	if sending == (overload.Rate{}) { // its heartbeats take some of that room
		hidden = hidden.Plus(d.tariff.Payload(0, 1/thinHeartbeat.Seconds()).Times(-1))
	}
	d.hidden.Store(overload.Rate{Bits: max(hidden.Bits, 0), Packets: max(hidden.Packets, 0)})
	d.keyframe.Store(int64(keyframe))
	d.below.Store(int32(below))
	d.sending.Store(d.tariff.Session(sending.Plus(catchUp)))
	if d.payload = payload; payload == 0 {
		return
	}
	if budget > 0 {
		d.payload = min(payload, max(budget, lowest))
	}
	share := float64(d.payload) / float64(payload)
	d.payload -= kept
	d.mean.follow(&mean, false, share, sending.Bits)
	d.peak.follow(&peak, risen, share, peakSending.Bits)
	d.surcharge.Store(int64(d.mean.taken[overload.Bottom].Load().Bits * max(1-trueSize.Bits/mean[overload.Bottom].Bits, 0)))
	d.current.Store(d.tariff.Session(current))
	d.followUsual(bursting)
}

// followUsual has the usual rate of the lowest layers fall with their mean, and rise slowly with it unless that is a burst.
func (d *demand) followUsual(bursting bool) {
	switch usual, mean := d.usual.Load(), d.mean.taken[overload.Bottom].Load(); {
	case usual.Bits == 0 || mean.Bits < usual.Bits:
		d.usual.Store(mean)
	case !bursting:
		d.usual.Store(usual.Times(1 - usualWeight).Plus(mean.Times(usualWeight)))
	}
}

// The methods below are for admission and the control loop. Any goroutine may call them.

// Price returns the rate of the viewer's lowest layers.
func (tx *Sender) Price() overload.Rate { return tx.demand.mean.taken[overload.Bottom].Load() }

// Lowered returns how many layers the viewer must go without.
func (tx *Sender) Lowered() int { return tx.demand.lowered() }

// Lower sets that.
func (tx *Sender) Lower(steps int) {
	if steps != tx.Lowered() { // an atomic store waits for its cache line, and for every store before it
		tx.demand.steps.Store(int32(steps))
	}
}

// Surplus reports whether the viewer is one of those that a late shard passes over.
func (tx *Sender) Surplus() bool { return tx.demand.surplus.Load() }

// SetSurplus sets that.
func (tx *Sender) SetSurplus(surplus bool) {
	if surplus != tx.Surplus() {
		tx.demand.surplus.Store(surplus)
	}
}

// PrefetchSample starts loading what Sample reads.
func (tx *Sender) PrefetchSample() {
	prefetch.Value(&tx.arrival)
	prefetch.Value(&tx.receiver.troubledAt)
	prefetch.Value(&tx.demand)
}

// Sample returns the viewer as the controller sees it.
func (tx *Sender) Sample(playing bool) overload.Viewer {
	d, a := &tx.demand, &tx.arrival
	sample := overload.Viewer{
		Since: a.Since, Moved: a.Moved, Fresh: a.Fresh, Stays: a.Stays, Playing: playing, Quiet: d.quiet.Load(), Hidden: d.hidden.Load(), Migrating: d.migrating.Load(), Checked: d.checked.Load(),
		Keyframe: float64(8 * d.keyframe.Load()), Sending: d.sending.Load(), Steps: d.lowered(), Surcharge: float64(d.surcharge.Load()),
		Timed: tx.receiver.timed.Load(), Troubled: mono.Time(tx.receiver.troubledAt.Load()), Member: &tx.receiver.member,
	}
	if !sample.Migrating { // it goes on with the layers of its last edge
		sample.Below = int(d.below.Load())
	}
	for steps := range sample.Demand {
		sample.Demand[steps] = d.mean.taken[steps].Load()
		sample.Rise[steps] = d.peak.taken[steps].Load().Plus(sample.Demand[steps].Times(-1))
	}
	lowest := sample.Demand[overload.Bottom]
	sample.Swell, sample.Drift = lowest.Plus(d.usual.Load().Times(-1)), d.current.Load().Plus(lowest.Times(-1))
	for level := range sample.Flow {
		sample.Flow[level] = d.flow[level].Load()
	}
	return sample
}
