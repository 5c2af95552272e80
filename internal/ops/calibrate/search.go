// Package calibrate measures the bits and packets a second that a machine's network path carries for good.
//
// The machine that is measured runs Send, and other machines of the operator run Receive. The search for the rates and the
// record of who has asked for traffic are state machines that do no I/O. journal/calibration.md gives the reasons for the method.
package calibrate

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"
)

const (
	// sampleEvery is how often the search is told what has arrived.
	sampleEvery = time.Second

	// wireHeaders is what Ethernet, IPv4 and UDP add to a datagram, in bytes.
	wireHeaders = 42
	// Bits are measured with datagrams as large as an edge's, and packets with small ones.
	largeDatagram, smallDatagram = 1200, 64
	// packetsPerLarge bounds the search for packets, as a multiple of the large datagrams that the path carries. An edge counts a datagram
	// as at least half a large one against --max-mbit, so this leaves room for as many packets again in the other direction.
	packetsPerLarge = 4

	// leastRate is where the search begins, in packets a second.
	leastRate = 100
	// Each stage offers a multiple of what has lately arrived.
	rampFactor, holdFactor, confirmFactor = 2, 1.25, 0.97
	// leastGrowth is the rise in what arrives which shows that the path was not full.
	leastGrowth = 1.3

	// A rate is confirmed over so many samples, after some in which the path's queue shortens.
	settleSamples, confirmSamples = 2, 5
	// toleratedLoss is the share of packets that a confirmed rate may lose, beyond what the path loses at any rate.
	toleratedLoss = 0.003
	// A rate that loses more is lowered to at most retreatFactor of itself, up to mostRetreats times.
	retreatFactor, mostRetreats = 0.93, 12
	// fullLoss is a share of lost packets that shows an overflow. A full path loses a fifth of what the hold offers.
	fullLoss = 0.05
)

// Quantity is what is being measured.
type Quantity int

// The quantities, in the order in which they are measured.
const (
	Bits Quantity = iota
	Packets
)

func (q Quantity) datagramSize() int { return [...]int{Bits: largeDatagram, Packets: smallDatagram}[q] }

// Stage is a state of the search for one quantity.
type Stage int

// The stages, in order.
const (
	Ramping    Stage = iota // the rate doubles until no more arrives
	Holding                 // more is offered than arrives, so that a token bucket empties
	Confirming              // a little less is offered than last arrived, and must pass without loss
	Finished
)

// Bottleneck says what kept a rate from being higher.
type Bottleneck int

// The bottlenecks.
const (
	Path      Bottleneck = iota // packets were lost on the way
	Machine                     // the sending machine's own link or processor took no more
	Receivers                   // their sockets overflowed, so the path may carry more
	Ceiling                     // nothing higher was tried
)

// sample is what the receivers got in about one sampleEvery. Each figure is in packets a second.
type sample struct {
	arrived float64
	lost    float64
	spilt   float64 // those of the lost that reached a receiver's socket, and found it full
}

func (s sample) plus(t sample) sample {
	return sample{s.arrived + t.arrived, s.lost + t.lost, s.spilt + t.spilt}
}

func (s sample) loss() float64 { return s.lost / max(s.arrived+s.lost, 1) }

// step is a rate that was offered, and what came of it.
type step struct {
	offered float64
	sample
}

// Finding is the outcome for one quantity. Rates are in packets a second, of that quantity's size.
type Finding struct {
	Rate       float64
	Bottleneck Bottleneck
	Burst      float64 // the higher rate that passed at first, or zero if there was none
}

// search finds the rates. Its owner sends what offered says, and gives it a sample every sampleEvery until it has finished.
type search struct {
	hold     time.Duration
	quantity Quantity
	stage    Stage
	offered  float64 // packets a second
	findings [2]Finding

	// These are for the present quantity.
	ceiling  float64
	steps    []step
	began    int     // the index of the step with which the stage began
	heldFrom float64 // what arrived when the hold began
	retreats int

	idleLoss float64 // the share that the path loses when it is far from full
}

func newSearch(hold time.Duration, ceilingMbit int) *search {
	return &search{hold: hold, offered: leastRate, ceiling: float64(ceilingMbit) / mbitOf(1)}
}

// mbitOf returns the Mbit/s that so many large datagrams a second take.
func mbitOf(rate float64) float64 { return rate * 8 * (largeDatagram + wireHeaders) / 1e6 }

var errNothingArrives = errors.New("the receivers answer, but none of the traffic reaches them: look for a firewall, or an MTU under 1,280")

// observe takes the next sample.
func (s *search) observe(latest sample) error {
	s.steps = append(s.steps, step{s.offered, latest})
	if len(s.steps) >= confirmSamples && sum(s.last(confirmSamples)).arrived < 1 {
		return errNothingArrives
	}
	switch s.stage {
	case Ramping:
		s.ramp(latest)
	case Holding:
		s.keepFull()
	case Confirming:
		return s.confirm()
	case Finished:
	}
	return nil
}

func (s *search) ramp(latest sample) {
	if count := len(s.steps); count == 1 || latest.arrived > leastGrowth*s.steps[count-2].arrived {
		s.offer(rampFactor * latest.arrived)
		return
	}
	s.enter(Holding)
	s.keepFull()
}

func (s *search) keepFull() {
	usual, best := s.lately()
	if usual > leastGrowth*s.heldFrom { // the path was not full before, so that time has emptied no bucket
		s.enter(Holding)
		s.heldFrom = usual
	}
	if s.left() > 0 {
		s.offer(holdFactor * best)
		return
	}
	finding := &s.findings[s.quantity]
	if finding.Bottleneck = s.bottleneck(); finding.Bottleneck != Ceiling {
		s.offer(confirmFactor * usual)
	}
	s.enter(Confirming)
}

func (s *search) confirm() error {
	if s.left() > 0 {
		return nil
	}
	if s.quantity == Bits { // the search for packets begins at a rate that may already be too high
		s.idleLoss = s.lossBelow(s.offered / 2)
	}
	// The worst sample is left out, since a machine that stalls once says nothing of the path.
	judged := slices.SortedFunc(slices.Values(s.last(confirmSamples)), func(a, b step) int { return cmp.Compare(b.loss(), a.loss()) })[1:]
	total := sum(judged)
	if total.loss() <= toleratedLoss+2*s.idleLoss {
		s.conclude(min(s.offered, total.arrived/float64(len(judged))))
		return nil
	}
	if s.retreats++; s.retreats > mostRetreats || s.offered <= leastRate {
		return fmt.Errorf("no rate passes cleanly: the path still loses %.1f%% of %.0f packets a second", 100*total.loss(), s.offered)
	}
	if finding := &s.findings[s.quantity]; 2*total.spilt > total.lost {
		finding.Bottleneck = Receivers
	} else {
		finding.Bottleneck = Path
	}
	usual, _ := s.lately()
	s.offer(min(retreatFactor*s.offered, confirmFactor*usual))
	s.enter(Confirming)
	return nil
}

func (s *search) conclude(rate float64) {
	finding := &s.findings[s.quantity]
	finding.Rate = rate
	for _, step := range s.steps {
		if step.arrived > leastGrowth*rate {
			finding.Burst = max(finding.Burst, step.arrived)
		}
	}
	if s.quantity == Packets {
		s.stage, s.offered = Finished, 0
		return
	}
	s.quantity, s.ceiling, s.steps, s.heldFrom, s.retreats = Packets, packetsPerLarge*rate, nil, 0, 0
	s.enter(Ramping)
}

func (s *search) enter(stage Stage) { s.stage, s.began = stage, len(s.steps) }

func (s *search) offer(rate float64) { s.offered = min(max(rate, leastRate), s.ceiling) }

// left returns how much longer the stage will take, or zero if that is not known.
func (s *search) left() time.Duration {
	length := [...]time.Duration{Holding: s.hold, Confirming: (settleSamples + confirmSamples) * sampleEvery, Finished: 0}[s.stage]
	return max(length-time.Duration(len(s.steps)-s.began)*sampleEvery, 0)
}

// bottleneck judges the end of the hold.
func (s *search) bottleneck() Bottleneck {
	usual, _ := s.lately()
	switch total := sum(s.last(confirmSamples)); {
	case s.offered == s.ceiling && usual > (1-fullLoss)*s.ceiling:
		return Ceiling
	case total.loss() > toleratedLoss && 2*total.spilt > total.lost:
		return Receivers
	case total.loss() < fullLoss:
		return Machine
	}
	return Path
}

// lately returns the median and the most that arrived in the last three samples, so that one stalled second changes nothing.
func (s *search) lately() (usual, best float64) {
	var arrived []float64
	for _, step := range s.last(3) {
		arrived = append(arrived, step.arrived)
	}
	slices.Sort(arrived)
	return arrived[len(arrived)/2], arrived[len(arrived)-1]
}

func (s *search) last(count int) []step { return s.steps[max(len(s.steps)-count, 0):] }

func sum(steps []step) (total sample) {
	for _, step := range steps {
		total = total.plus(step.sample)
	}
	return total
}

// lossBelow returns the share that was lost before the ramp passed a rate.
func (s *search) lossBelow(rate float64) float64 {
	var total sample
	for _, step := range s.steps {
		if step.offered > rate {
			break
		}
		total = total.plus(step.sample)
	}
	return total.loss()
}
