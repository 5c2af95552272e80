package calibrate

import (
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"
)

// bucket is a token bucket, which starts full. A rate of zero is no limit.
type bucket struct{ rate, depth, spent float64 }

func (b *bucket) allows(wanted, span float64) float64 {
	if b.rate == 0 {
		return wanted
	}
	return min(wanted, b.depth-b.spent+b.rate*span)
}

func (b *bucket) spend(amount, span float64) { b.spent = max(b.spent+amount-b.rate*span, 0) }

// model is a path. Its limits on bits are in large datagrams a second.
type model struct {
	bits, packets           bucket
	peak, machine, receiver float64 // zero is no limit
	loss                    float64
	lag                     float64 // the share of each sample that still shows the rate before
	stallAt                 int     // a sample in which almost nothing arrives
}

func within(value, limit float64) float64 {
	if limit == 0 {
		return value
	}
	return min(value, limit)
}

func (m *model) carry(offered float64, size int, span float64, random *rand.Rand) sample {
	weight := float64(size+wireHeaders) / (largeDatagram + wireHeaders)
	sent := within(offered, m.machine/weight) * span
	passed := min(m.packets.allows(sent, span), m.bits.allows(within(sent*weight, m.peak*span), span)/weight)
	m.packets.spend(passed, span)
	m.bits.spend(passed*weight, span)
	passed -= max(m.loss*passed+math.Sqrt(m.loss*passed)*random.NormFloat64(), 0)
	arrived := within(passed, m.receiver*span)
	return sample{arrived, sent - arrived, passed - arrived}
}

// calibrate runs a whole search, and fails the test if that takes too long or offers too much.
func (m model) calibrate(t *testing.T, hold time.Duration, ceilingMbit int, random *rand.Rand) (Result, error) {
	t.Helper()
	s, before := newSearch(hold, ceilingMbit), 0.0
	for i := 1; s.stage != Finished; i++ {
		size := s.quantity.datagramSize()
		if mbit := s.offered * 8 * float64(size+wireHeaders) / 1e6; mbit > float64(ceilingMbit)*1.001 || time.Duration(i)*sampleEvery > 2*hold+4*time.Minute {
			t.Fatalf("%+v: in sample %d it offers %.0f Mbit/s", m, i, mbit)
		}
		got := m.carry(s.offered, size, 1-m.lag, random)
		if m.lag > 0 {
			got = got.plus(m.carry(before, size, m.lag, random))
		}
		if before = s.offered; i == m.stallAt {
			got = sample{got.arrived / 20, got.lost + got.arrived*19/20, got.spilt}
		}
		if err := s.observe(got); err != nil {
			return Result{}, err
		}
	}
	return Result{Findings: s.findings, Hold: hold}, nil
}

func TestTheSearchFindsWhatAPathCarriesForGood(t *testing.T) {
	const hold = 2 * time.Minute
	lowest := 1.0
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		between := func(least, most float64) float64 { return least * math.Pow(most/least, random.Float64()) }
		maybe := func(value float64) float64 { return value * float64(random.IntN(2)) }
		rate := between(20, 50_000) / mbitOf(1)
		m := model{bits: bucket{rate: rate}, peak: rate * between(1.5, 10), loss: maybe(between(0.001, 0.02)), lag: maybe(between(0.01, 0.4)), stallAt: random.IntN(400)}
		m.bits.depth = maybe((min(m.peak, 100_000/mbitOf(1)) - rate) * between(0.01, 0.95*hold.Seconds()))
		m.packets.rate = maybe(rate * between(0.3, 3))
		if m.packets.rate > 0 { // the bits' bucket must empty at the rate that the packets allow
			m.bits.depth = min(m.bits.depth, max(m.packets.rate-rate, 0)*0.9*hold.Seconds())
			m.packets.depth = maybe(m.packets.rate * between(0.01, 10))
		}
		result, err := m.calibrate(t, hold, 100_000, random)
		flags := result.Flags()
		shares := []float64{float64(flags.Mbit) / mbitOf(within(rate, m.packets.rate))}
		if m.packets.rate > 0 || flags.Packets > 0 {
			shares = append(shares, float64(flags.Packets)/m.packets.rate)
		}
		for _, share := range shares {
			if lowest = min(lowest, share); err != nil || share > 1 || share < 0.83 {
				t.Errorf("seed %d: %+v gives %v, which is %.3f of the truth: %v", seed, m, flags, shares, err)
			}
		}
	}
	t.Logf("the lowest result was %.3f of the truth", lowest)
}

func TestTheResultSaysWhatBoundedIt(t *testing.T) {
	gigabit := 1000 / mbitOf(1)
	for _, c := range []struct {
		model       model
		ceiling     int
		flags, text string
	}{
		{model{bits: bucket{rate: gigabit * 1.001}}, 5000, "--max-mbit 970", "more than an edge uses"},
		{model{bits: bucket{rate: gigabit * 1.001, depth: 20 * gigabit}, peak: 3 * gigabit}, 5000, "--max-mbit 970", "after a burst of up to 3000.0 Mbit/s"},
		{model{packets: bucket{rate: 50_001}}, 5000, "--max-mbit 481 --max-packets 48500", "The path carries 48501 packets/s."},
		{model{}, 300, "--max-mbit 300", "Raise --ceiling-mbit"},
		{model{}, 1, "--max-mbit 1", "Raise --ceiling-mbit"},
		{model{machine: gigabit * 1.001}, 5000, "--max-mbit 970", "own link or processor"},
		{model{receiver: 50_001}, 5000, "--max-mbit 481 --max-packets 48500", "the receivers could take no more"},
	} {
		result, err := c.model.calibrate(t, 30*time.Second, c.ceiling, rand.New(rand.NewPCG(1, 1)))
		if err != nil || result.Flags().String() != c.flags || !strings.Contains(result.String(), c.text) {
			t.Errorf("%+v: %v, %v\n%v", c.model, err, result.Flags(), result)
		}
	}
}

func TestABrokenPathGivesAnErrorAndNoFlags(t *testing.T) {
	for want, m := range map[string]model{"none of the traffic": {machine: 1e-300}, "no rate passes cleanly": {loss: 0.4}} {
		if _, err := m.calibrate(t, time.Minute, 1000, rand.New(rand.NewPCG(1, 1))); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v: %v", m, err)
		}
	}
}
