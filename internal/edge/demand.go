package edge

import (
	"cmp"
	"math"
	"sync/atomic"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/cache"
	"spillway.example/spillway/internal/edge/overload"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/rtc/transport"
)

const (
	// A packet takes packetOverhead bytes for RTP and SRTP, and its payload grows by paddingShare at most.
	packetOverhead, paddingShare = 36, 0.06
	// demandWeight smooths demand over about a group of plans. Rates ebb between keyframes, and a new sender's first are far too high.
	demandWeight = 1.0 / 16
)

// demand is what passes between a viewer's shard and the control loop.
type demand struct {
	came   mono.Time // when its handshake could begin
	since  mono.Time // the same, or that of the session which it replaces
	moved  bool
	fresh  bool // it migrated while it was still a newcomer, whose higher layers are not promised
	tariff tariff
	stays  bool // it is never handed over to even out the load

	// The shard writes these.
	mean      ladder // without a rise of the sender's bitrate, which may be a passing burst
	peak      ladder // with it, and at once, since lowering a layer takes up to a group as it is
	payload   int    // bit/s of the video that it asked for and its link takes
	connected atomic.Bool
	migrating atomic.Bool // it was taken over from another edge, and has yet to acknowledge media
	sending   sharedRate
	surcharge atomic.Int64 // bit/s, in its lowest layers
	planned   int          // the steps down by which its layers were last chosen

	// The control loop writes these.
	steps     atomic.Int32
	displaced atomic.Bool // it is silent, and others need what it was being sent
	surplus   atomic.Bool
	leaving   atomic.Int64 // until when it is to be handed over, or mono.Never once it has been
}

// ladder is what a viewer would take, by steps down.
type ladder struct {
	wanted [overload.Bottom + 1]overload.Rate // whatever its link
	taken  [overload.Bottom + 1]sharedRate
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
		l.taken[steps].store(rate)
	}
}

// sharedRate is a rate that one goroutine writes and another reads.
type sharedRate struct{ both atomic.Uint64 }

func (s *sharedRate) store(r overload.Rate) {
	s.both.Store(uint64(math.Float32bits(float32(r.Bits)))<<32 | uint64(math.Float32bits(float32(r.Packets))))
}

func (s *sharedRate) load() overload.Rate {
	both := s.both.Load()
	return overload.Rate{Bits: float64(math.Float32frombits(uint32(both >> 32))), Packets: float64(math.Float32frombits(uint32(both)))}
}

// open starts the demand. A viewer who comes while others go without layers is the first to do so too.
func (d *demand) open(at mono.Time, moved, lowering bool) {
	d.came, d.since, d.moved = at, at, moved
	if lowering {
		d.steps.Store(overload.Bottom)
	}
}

// inherit takes the standing of the session that this one replaces.
func (d *demand) inherit(old *viewer) {
	d.since = old.demand.since
	d.steps.Store(old.demand.steps.Load())
}

// price returns the rate of the viewer's lowest layers.
func (d *demand) price() overload.Rate { return d.mean.taken[overload.Bottom].load() }

// lowered returns how many layers the viewer must go without.
func (d *demand) lowered() int { return int(d.steps.Load()) }

// state tells the control loop what the viewer takes and would take. The budget is its link's, or zero if that is not known yet.
// While no sender is live its demand stands, or its place would be given away.
func (d *demand) state(streams []stream, budget int) {
	var mean, peak [overload.Bottom + 1]overload.Rate
	var peakSending, sending, catchUp overload.Rate
	var trueSize overload.Rate // of the lowest layers
	payload, lowest, risen := 0, 0, false
	for i := range streams {
		s := &streams[i]
		p := s.frames.Publication()
		if p == nil || len(p.Layers()) == 0 && !p.SoundOnly() || s.muted && s.soundOnly() {
			continue
		}
		var sound overload.Rate
		if s.sound != nil && !s.muted {
			sound = s.sound.rate(d.tariff, p.Audio(), s.sound.track.Redundancy())
			trueSize = trueSize.Plus(s.sound.rate(tariff{}, p.Audio(), s.sound.track.Redundancy()))
		}
		peakSending, sending = peakSending.Plus(sound), sending.Plus(sound)
		for steps := range mean {
			mean[steps], peak[steps] = mean[steps].Plus(sound), peak[steps].Plus(sound)
		}
		if s.soundOnly() {
			payload, lowest = payload+p.Audio().Rate(), lowest+p.Audio().Rate()
			continue
		}
		layers := p.Layers()
		top := min(s.wanted, len(layers)-1)
		payload, lowest = payload+layers[top].Rate(), lowest+layers[0].Rate()
		trueSize = trueSize.Plus(tariff{}.track(layers[0], 0))
		for steps := range mean {
			layer := layers[max(top-steps, 0)]
			mean[steps] = mean[steps].Plus(d.tariff.track(layer, 0))
			peak[steps], risen = peak[steps].Plus(d.tariff.track(layer, layer.Rise())), risen || layer.Rise() > 0
		}
		layer := cmp.Or(s.frames.Layer(), s.frames.Target(), layers[0])
		present := d.tariff.track(layer, 0)
		peakSending, sending = peakSending.Plus(d.tariff.track(layer, layer.Rise())), sending.Plus(present)
		catchUp = catchUp.Plus(present.Times(float64(s.frames.CatchUpRate()) / float64(max(layer.Rate(), 1))))
	}
	d.sending.store(sending.Plus(catchUp))
	if d.payload = payload; payload == 0 {
		return
	}
	if budget > 0 {
		d.payload = min(payload, max(budget, lowest))
	}
	share := float64(d.payload) / float64(payload)
	d.mean.follow(&mean, false, share, sending.Bits)
	d.peak.follow(&peak, risen, share, peakSending.Bits)
	d.surcharge.Store(int64(d.price().Bits * (1 - trueSize.Bits/mean[overload.Bottom].Bits)))
}

// tariff turns media into what the port will charge for it.
type tariff struct {
	leastCharge int // bytes a packet
}

// track returns a track's rate and a rise of so many bit/s.
func (c tariff) track(t *cache.Track, rise int) overload.Rate {
	return c.payload(float64(t.Rate()+rise), float64(t.PacketRate())+float64(rise)/(8*media.MaxPayload))
}

// payload adds padding and headers to a payload of so many bits and packets a second.
func (c tariff) payload(payload, packets float64) overload.Rate {
	bits := (1+paddingShare)*payload + 8*(packetOverhead+transport.WireOverhead)*packets
	return overload.Rate{Bits: max(bits, 8*float64(c.leastCharge)*packets), Packets: packets}
}

// sample returns the demand as the controller sees it.
func (d *demand) sample() overload.Viewer {
	v := overload.Viewer{Since: d.since, Moved: d.moved, Fresh: d.fresh, Stays: d.stays, Playing: d.connected.Load(), Migrating: d.migrating.Load(), Sending: d.sending.load(), Steps: d.lowered()}
	v.Surcharge = float64(d.surcharge.Load())
	for steps := range v.Demand {
		v.Demand[steps] = d.mean.taken[steps].load()
		v.Rise[steps] = d.peak.taken[steps].load().Plus(v.Demand[steps].Times(-1))
	}
	return v
}
