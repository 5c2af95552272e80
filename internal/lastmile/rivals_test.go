package lastmile

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/mono"
	"spillway.example/spillway/internal/repair"
)

// rival is an estimator in the usual style: a rate that grows until a signal cuts it.
// It shares Link's parser and pacer. Having no probe packets, it may grow past what it sends.
type rival struct {
	ledger   ledger
	pacer    pacer
	rate     float64
	gradient bool // cut on rising delay too, not only on loss
	cut      bool // it has left its fast start

	window   window
	endedAt  time.Duration
	smoothed float64
	samples  [20][2]float64 // arrival and smoothed delay, in ms
	count    int
	rising   int
}

func newRival(gradient bool) *rival {
	return &rival{pacer: newPacer(mono.Start), rate: 1e6, gradient: gradient, window: window{since: mono.Start}}
}

func (r *rival) Sent(now mono.Time, first repair.Seq, packets, bytes int) {
	r.ledger.add(train{now, first, int32(packets), int32(bytes)})
	r.pacer.spend(bytes)
}

func (r *rival) ReceiverReport(mono.Time, uint8, time.Duration) {}
func (r *rival) Interval(tick time.Duration) time.Duration      { return r.pacer.interval(tick) }
func (r *rival) Budget(mono.Time) int                           { return int(layerShare * r.rate) }

func (r *rival) Allowance(now mono.Time) int {
	r.pacer.refill(now, min(max(2.5*r.rate, openingRate), maxRate), 0)
	return int(r.pacer.credit)
}

func (r *rival) TransportFeedback(_ mono.Time, packet []byte) {
	if report, ok := parseFeedback(packet); ok {
		r.ledger.settle(report, r.observe)
	}
}

func (r *rival) observe(t *fate) {
	w := &r.window
	w.packets, w.lost, w.bytes = w.packets+t.packets, w.lost+t.lost, w.bytes+t.share(t.received)
	if t.received == 0 {
		return
	}
	if r.gradient && r.trend(t) > 0.05 {
		r.rising++
	}
	if t.sentAt.Sub(w.since) < windowSpan {
		return
	}
	switch loss := float64(w.lost) / float64(w.packets); {
	case r.rising > 2:
		r.rate, r.cut = min(r.rate, 0.85*rateOf(w.bytes, max(t.latest-r.endedAt, ms))/layerShare), true
	case loss > 0.1:
		r.rate, r.cut = r.rate*(1-loss/2), true
	case loss < 0.02 && r.cut:
		r.rate *= 1.03
	case loss < 0.02:
		r.rate *= 1.5
	}
	r.rate = min(max(r.rate, 300e3), 12e6)
	*w, r.endedAt, r.rising = window{since: t.sentAt}, t.latest, 0
}

// trend returns the slope of the smoothed delay over the last 20 trains.
func (r *rival) trend(t *fate) float64 {
	delay := t.delay(t.earliest).Seconds() * 1e3
	if r.count == 0 {
		r.smoothed = delay
	}
	r.smoothed += (delay - r.smoothed) / 10
	r.samples[r.count%len(r.samples)] = [2]float64{t.earliest.Seconds() * 1e3, r.smoothed}
	if r.count++; r.count < len(r.samples) {
		return 0
	}
	var x, y, xy, xx float64
	for _, s := range r.samples {
		dx, dy := s[0]-r.samples[0][0], s[1]-r.samples[0][1]
		x, y, xy, xx = x+dx, y+dy, xy+dx*dy, xx+dx*dx
	}
	n := float64(len(r.samples))
	return (n*xy - x*y) / (n*xx - x*x)
}

var contenders = []struct {
	name string
	make func(seed uint64) estimator
}{
	{"loss", func(uint64) estimator { return newRival(false) }},
	{"gradient", func(uint64) estimator { return newRival(true) }},
	{"spread", func(seed uint64) estimator { return NewLink(mono.Start, seed, true) }},
}

func BenchmarkRivals(b *testing.B) {
	for _, t := range slices.Concat(fastTrials, noisyTrials, thinTrials, squeezedTrials[:7]) {
		for _, c := range contenders {
			b.Run(t.name+"/"+c.name, func(b *testing.B) {
				measure(b, t.trial, func(seed uint64) outcome { return t.runWith(seed, c.make(seed), false) })
			})
		}
	}
}

func BenchmarkRivalCost(b *testing.B) {
	for _, c := range contenders {
		b.Run(c.name, func(b *testing.B) { measureCost(b, c.make) })
	}
}

func BenchmarkStart(b *testing.B) {
	for _, t := range []namedTrial{fastTrials[0], fastTrials[6], thinTrials[0], otherTrials[0]} {
		for _, high := range []bool{false, true} {
			t.length = 10 * second
			b.Run(fmt.Sprintf("%s/wanted=%v", t.name, high), func(b *testing.B) {
				measure(b, t.trial, func(seed uint64) outcome { return t.runWith(seed, NewLink(mono.Start, seed, true), high) })
			})
		}
	}
}
