package sender

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/pressure"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge/bwe"
	"spillway.example/spillway/internal/edge/cache"
	"spillway.example/spillway/internal/edge/egress"
	"spillway.example/spillway/internal/edge/liveness"
	"spillway.example/spillway/internal/edge/overload"
	"spillway.example/spillway/internal/media"
)

const (
	// planEvery is how often a viewer's layers are chosen again.
	planEvery = 150 * time.Millisecond
	// checkedAfter is how long the checks of a migration take. Its viewer may then wait a whole group for a keyframe.
	checkedAfter = 400 * time.Millisecond
	// A picture for everyone comes before a better one for some. So while other joins wait, a viewer
	// stays on the layers that it began with, for up to yieldFor. That leaves it two groups to rise in within 10 s.
	yieldFor = 5 * time.Second
)

// menu is scratch space for the layers that a viewer could have.
type menu struct {
	layers  [signal.MaxLines][media.MaxLayers]*cache.Track
	rates   [signal.MaxLines][media.MaxLayers]int
	demands [signal.MaxLines]bwe.Demand
	chosen  [signal.MaxLines]int
}

// main returns the main picture: the first of the streams with the highest wanted layer.
func (tx *Sender) main() *stream {
	main := &tx.streams[0]
	for i := range tx.streams {
		if s := &tx.streams[i]; (s.wanted > main.wanted || main.soundOnly()) && !s.soundOnly() {
			main = s
		}
	}
	return main
}

// PlanDue reports whether to choose the viewer's layers now. A shard that is behind puts that off once.
// An upgrade that the control loop has taken back cannot wait, because the ledger has given its room to others.
func (tx *Sender) PlanDue(now mono.Time, behind bool) bool {
	since := now.Sub(tx.progress.planned)
	return since >= 2*planEvery || since >= planEvery && !behind || tx.demand.lowered() > tx.demand.planned || tx.waiting()
}

// waiting reports whether a stream is about to start, so that its layer must be chosen now.
func (tx *Sender) waiting() bool {
	for i := range tx.streams {
		if s := &tx.streams[i]; s.frames.Publication() != nil && s.frames.Layer() == nil && !s.soundOnly() || tx.mayOpen(s) {
			return true
		}
	}
	return false
}

// Limits are those that a migration puts on the choice of layers.
type Limits struct {
	Lowest bool // the session is about to go to an edge that has room for no more than its lowest layers
	Blind  bool // nothing tells the edge what the viewer's link carries, so it keeps to the layers that the last edge sent
	// Unheard says that the viewer's feedback goes to an edge that is away, so that no loss can be repaired.
	Unheard bool
}

// Planned is what the session must know of a choice of layers.
type Planned struct {
	First      bool // the viewer has had none before, and so counts from now on
	MainLayer  int  // the rank on which the main picture was being sent, or -1
	Idle       bool // nobody sends any of the streams
	Switched   bool // some stream has changed its layer since the last choice
	LacksCodec bool // a stream has turned to a codec that the offer did not have
	Repriced   bool // a held line has been given room, which no other may be given too
}

// Plan aims every stream at the layer that the viewer wants, its link takes and the edge can afford.
func (tx *Sender) Plan(now mono.Time, limits Limits) (planned Planned) {
	if planned.Repriced = tx.openHeld(now); planned.Repriced {
		tx.demand.restate(tx.streams)
	}
	m, main, lowered, sound := &tx.shard.menu, tx.main(), tx.demand.lowered(), 0
	if tx.demand.planned = lowered; limits.Lowest {
		lowered = overload.Bottom
	}
	tx.repairs.unheard = limits.Unheard
	lowered = max(lowered, tx.receiver.member.Lowered())
	planned.LacksCodec = tx.endsForCodec()
	yields := now.Sub(tx.arrival.Since) < yieldFor && tx.shared.JoinsWait(now)
	for i := range tx.streams {
		s := &tx.streams[i]
		s.quiesce(now)
		s.frames.ReviewLadder(now)
		layers := s.choices(m.layers[i][:0], now, lowered)
		if yields && len(layers) > 0 {
			layers = layers[:max(cache.RankIn(layers, s.frames.Layer()), 0)+1]
		}
		if s.carried > 0 && limits.Blind {
			layers = layers[:min(len(layers), s.carried)]
		}
		demand := bwe.Demand{Rates: m.rates[i][:0], Current: max(cache.RankIn(layers, s.frames.Target()), 0), Main: s == main}
		for _, layer := range layers {
			demand.Rates = append(demand.Rates, layer.SteadyRate())
		}
		m.demands[i] = demand
		if s.sound != nil && !s.silenced() && (len(layers) > 0 || s.paused && s.frames.Publication() != nil) {
			sound += s.frames.Publication().Audio().Rate()
		}
	}
	if lowered > 0 || tx.shared.behind() || main.suspended() {
		tx.link.PutOffProbes(now) // an edge that is short itself has nothing to spare for padding
	}
	budget := tx.link.Choose(now, sound, m.demands[:len(tx.streams)], m.chosen[:len(tx.streams)])
	tx.planRedundancy(now)
	tx.planPlayout(now, main)
	tx.demand.state(tx.streams, budget, tx.shared.Decided().Bursting)
	tx.account.Padding = tx.padding(now)
	tx.noteHealth(now, main, m.demands[:len(tx.streams)], budget, limits)
	planned.MainLayer, planned.Idle = main.rank, tx.health.idle.Load()
	for i := range tx.streams {
		s, rank := &tx.streams[i], -1
		if len(m.demands[i].Rates) > 0 {
			s.frames.Aim(m.layers[i][m.chosen[i]])
			s.frames.Cap(lowered > 0 && (tx.shared.Stated.Trusted() || s.frames.Begun())) // the ledger has booked no more, or others wait for the room
			if onlyLowered := !limits.Lowest && lowered > 0 && m.chosen[i] == len(m.demands[i].Rates)-1; !onlyLowered || !tx.fallCanWait(now, s) {
				tx.shared.Source.RequestKeyframe(s.id, s.frames.KeyframeRequest(now))
			}
			rank = s.frames.Rank()
		}
		if rank >= 0 && rank < s.rank {
			tx.repairs.budget = max(tx.repairs.budget, 0) // a thick keyframe's overdraft would take a thin layer many seconds to pay off
		}
		planned.Switched = planned.Switched || rank != s.rank
		tx.countLayer(s, rank)
	}
	if tx.demand.migrating.Load() && (tx.acks.Count > 0 || now.Sub(tx.arrival.At) > liveness.RegularWithin) {
		tx.demand.migrating.Store(false)
	}
	if tx.demand.migrating.Load() && now.Sub(tx.arrival.At) > checkedAfter && tx.demand.payload < thinRate {
		tx.demand.checked.Store(true)
	}
	if quiet := now.Sub(max(tx.progress.sent, tx.arrival.At)) >= quietAfter; quiet != tx.demand.quiet.Load() {
		tx.demand.quiet.Store(quiet)
	}
	planned.First, tx.progress.planned = tx.progress.planned == 0, now
	return planned
}

// fallCanWait reports whether a stream that the edge has lowered may stay on its layer until the next keyframe that comes unasked.
func (tx *Sender) fallCanWait(now mono.Time, s *stream) bool {
	layer := s.frames.Layer()
	return tx.shared.Decided().Unhurried && layer != nil && layer.Running(now) && s.frames.Target().Rate() < layer.Rate() && s.frames.Waited(now) < pressure.OverdueLag
}

// padding returns how much the viewer's packets may be padded to save sends.
func (tx *Sender) padding(now mono.Time) egress.Padding {
	switch d, roomy := tx.shared.Decided(), tx.link.Roomy(now); {
	case tx.shared.Tariff.Unpadded:
	case d.Pad && roomy && tx.demand.lowered() > 0:
		return egress.PadFreely
	case d.Pad:
		return egress.PadWithinBudget
	case d.Thrift > 0 && roomy:
		return egress.Padding(d.Thrift)
	}
	return egress.PadNothing
}

// choices appends the running layers up to the wanted one, or else the lowest that runs.
func (s *stream) choices(running []*cache.Track, now mono.Time, lowered int) []*cache.Track {
	p := s.frames.Publication()
	if p == nil || s.listening || s.paused {
		return running
	}
	layers := s.frames.Layers()
	current, highest := s.frames.Rank(), s.top(layers)-lowered
	for rank, layer := range layers {
		if layer.Running(now) && (len(running) == 0 || rank <= highest && (rank <= current || s.frames.CanRiseTo(now, layer))) {
			running = append(running, layer)
		}
	}
	return running
}
