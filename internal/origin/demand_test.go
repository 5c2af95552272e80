package origin

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

// modelSender brings work to a modelOrigin. Work is counted in sampling periods of one core.
type modelSender struct {
	demand
	total   senderUsage
	share   float64 // of the core, on average
	perByte float64
	backlog float64
	closed  bool
}

// modelOrigin is one core that is spent either on packets, which wait in one socket, or on reading, for which each sender has a queue.
type modelOrigin struct {
	capacity
	random *rand.Rand
	now    mono.Time
	reads  bool
	all    []*modelSender
	socket [][]float64 // the work of each sender in each step that is still waiting
	credit float64
}

const modelSteps, modelEventCost = 25, 1e-5

func (o *modelOrigin) add(count int, share float64) []*modelSender {
	for range count {
		o.all = append(o.all, &modelSender{demand: demand{offeredAt: o.now}, total: senderUsage{layers: 1}, share: share, perByte: 1e-7 * (1 + o.random.Float64())})
	}
	return o.all[len(o.all)-count:]
}

// step takes in a part of a sample's work, and returns how much work it did.
func (o *modelOrigin) step() (done float64) {
	work := make([]float64, len(o.all))
	for i, s := range o.all {
		if !s.closed {
			work[i] = s.share * (0.5 + o.random.Float64()) / modelSteps
		}
	}
	if o.reads {
		return o.read(work)
	}
	o.socket, o.credit = append(o.socket, work), min(o.credit, 0)+1.0/modelSteps
	for ; len(o.socket) > 0 && o.credit > 0; o.socket = o.socket[1:] {
		for i, w := range o.socket[0] {
			o.all[i].total.events += int64(w / modelEventCost)
			o.all[i].total.transit = time.Duration(len(o.socket))*loadSampleEvery/modelSteps + time.Duration(o.random.IntN(5e6))
			o.credit, done = o.credit-w, done+w
		}
	}
	return done
}

func (o *modelOrigin) read(work []float64) (done float64) {
	var waiting float64
	for i, s := range o.all {
		s.total.reading.queued += int64(work[i] / s.perByte)
		s.backlog += work[i]
		waiting += s.backlog
	}
	for _, s := range o.all {
		w := s.backlog / max(waiting*modelSteps, 1)
		s.total.reading.done += int64(w / s.perByte)
		s.total.reading.busy += time.Duration(w * float64(loadSampleEvery))
		s.backlog, done = s.backlog-w, done+w
	}
	return done
}

func (o *modelOrigin) run(span time.Duration) {
	for range span / loadSampleEvery {
		sample := loadSample{period: loadSampleEvery, cores: 1, perEvent: cost{modelEventCost, modelEventCost}}
		for range modelSteps {
			sample.load += o.step()
		}
		sample.losing = len(o.socket) > modelSteps
		sample.overflow, o.now = sample.losing, o.now.Add(loadSampleEvery)
		open := slices.DeleteFunc(slices.Clone(o.all), isClosed)
		var demands []*demand
		for _, s := range open {
			s.advance(s.total)
			demands = append(demands, &s.demand)
			sample.overflow = sample.overflow || s.backlog > 3*s.share
		}
		for _, i := range o.note(o.now, sample, demands) {
			open[i].closed = true
		}
	}
}

func isClosed(s *modelSender) bool { return s.closed }

// wantJustFull checks that the open senders fit, and that another of the given share would not.
func (o *modelOrigin) wantJustFull(t *testing.T, seed uint64, share float64) {
	t.Helper()
	var load, offered float64
	for _, s := range o.all {
		if offered += s.share; !s.closed {
			load += s.share
		}
	}
	const noise = 0.07 // of an estimate
	room := fullLoad
	if !o.reads && offered > floodLoad*(1-2*noise) {
		room = loadAfterFlood
	}
	if load >= saturatedLoad || load+share < room*(1-noise) {
		t.Errorf("seed %d: of %d senders, those that are left take %.2f, and each that was closed took %.2f", seed, len(o.all), load, share)
	}
}

func newModelOrigin(seed uint64) *modelOrigin {
	return &modelOrigin{random: rand.New(rand.NewPCG(seed, 0)), now: mono.Start, reads: seed%2 == 0}
}

func TestOfACrowdOnlyTheSendersThatDoNotFitAreClosed(t *testing.T) {
	for seed := range uint64(400) {
		o := newModelOrigin(seed)
		older := o.add(1+o.random.IntN(4), 0.02+0.16*o.random.Float64())
		o.run(time.Duration(5+o.random.IntN(70)) * time.Second)
		share := 0.03 + 0.17*o.random.Float64()
		o.add(int((1.2+1.3*o.random.Float64())/share), share)
		o.run(2 * time.Second)
		o.wantJustFull(t, seed, share)
		o.run(20 * time.Second)
		o.wantJustFull(t, seed, share)
		if slices.ContainsFunc(older, isClosed) {
			t.Errorf("seed %d: a sender from before the crowd was closed", seed)
		}
	}
}

func TestWhenSendersRaiseTheirBitratesOnlyTheNewestThatDoNotFitAreClosed(t *testing.T) {
	for seed := range uint64(100) {
		o := newModelOrigin(seed)
		older := o.add(3, 0.1)
		o.run(10 * time.Second)
		crowd, share := o.add(12, 0.02), 0.08+0.08*o.random.Float64()
		o.run(10 * time.Second)
		for _, s := range crowd {
			s.share = share
		}
		o.run(20 * time.Second)
		o.wantJustFull(t, seed, share)
		if slices.ContainsFunc(older, isClosed) || crowd[0].closed {
			t.Errorf("seed %d: one of the oldest senders was closed", seed)
		}
	}
}

// The sample in which a flood begins saturates the origin too, and its estimates are low.
func TestAFloodIsCutDownAtOnceThoughItsFirstEstimatesWereLow(t *testing.T) {
	var c capacity
	now, senders := mono.Start, make([]*demand, 16)
	for i := range senders {
		senders[i] = &demand{offeredAt: now}
	}
	var surplus []int
	for _, share := range []float64{0.06, 0.14} {
		for _, d := range senders {
			d.advance(senderUsage{events: d.usage.events + int64(share/modelEventCost)})
		}
		now = now.Add(loadSampleEvery)
		surplus = c.note(now, loadSample{load: 1, period: loadSampleEvery, cores: 1, perEvent: cost{modelEventCost, modelEventCost}}, senders)
	}
	if kept := len(senders) - len(surplus); kept != 4 {
		t.Errorf("%d senders stay, of which each takes 14%% of the processor", kept)
	}
}
