// Package meter measures a track as its frames reach an edge: its bitrate, a rise of that, and its delay.
package meter

import (
	"cmp"
	"sync/atomic"

	"spillway.example/spillway/internal/media"
)

const (
	// rateMemory spans two usual groups, so that a keyframe moves the rate by only a few percent.
	rateMemory = 4 * media.Second
	// pauseAfter is the longest gap that counts in full, unless the one before was long too.
	pauseAfter = media.Second / 4
	// keyframeSwing is the share by which its second keyframe may move the rate of a new track. Later ones move it less.
	keyframeSwing = 0.2
)

// Traffic measures what a track carries. One goroutine adds frames, and any may read the figures. The zero value is ready.
type Traffic struct {
	keyframe           atomic.Int64
	rate, packetRate   atomic.Int64
	disposable, middle share
	rise               riseMeter
	group              groupMeter

	interval            media.Position // between the last two frames, as counted
	bits, packets, span float64        // decaying sums; span is in seconds
}

// share is the part of a track's rate that some of its frames take.
type share struct {
	bits float64 // a decaying sum
	rate atomic.Int64
}

func (s *share) add(bits float64, counts bool, keep, span float64) {
	if s.bits *= keep; counts {
		s.bits += bits
	}
	s.rate.Store(int64(s.bits / span))
}

// UpperRates returns the parts of Rate that disposable frames take, and those of the middle temporal level.
func (t *Traffic) UpperRates() (disposable, middle int) {
	return int(t.disposable.rate.Load()), int(t.middle.rate.Load())
}

// Rate returns the recent payload rate in bit/s.
func (t *Traffic) Rate() int { return int(t.rate.Load()) }

// SteadyRate is Rate without the swing that each keyframe gives it. It is the rate of the last whole group, for as long as Rate stays near that.
func (t *Traffic) SteadyRate() int {
	rate, whole := t.rate.Load(), t.group.rate.Load()
	if max(rate-whole, whole-rate) <= int64(keyframeSwing*float64(whole)) {
		return int(whole)
	}
	return int(rate)
}

// PacketRate returns the recent packets a second.
func (t *Traffic) PacketRate() int { return int(t.packetRate.Load()) }

// Rise returns the bit/s by which Rate lags behind a sender that has just raised its bitrate, or zero.
func (t *Traffic) Rise() int { return int(t.rise.rise.Load()) }

// Keyframe returns the bytes of the last few keyframes, on average.
func (t *Traffic) Keyframe() int { return int(t.keyframe.Load()) }

// Drift returns the bit/s that make Rate that of the last half second, as if keyframes were spread evenly. It is noisy.
func (t *Traffic) Drift() int { return int(t.rise.drift.Load()) }

// Measure takes a frame, and its distance from the one before. That is zero for the first.
func (t *Traffic) Measure(f *media.Frame, gap media.Position) {
	// A pause is not a lower rate: taken for one, it would lure narrow links to the top layer.
	t.interval = min(gap, rateMemory/2, max(4*t.interval, pauseAfter))
	if f.Key {
		t.keyframe.Store(int64(2*cmp.Or(t.Keyframe(), f.Size())+f.Size()) / 3)
	} else {
		t.rise.add(f.Size(), t.interval, t.Rate())
	}
	t.group.add(f, t.interval)
	keep := 1 - float64(t.interval)/float64(rateMemory)
	t.bits = t.bits*keep + float64(8*f.Size())
	t.packets = t.packets*keep + float64(len(f.Payloads))
	t.span = t.span*keep + t.interval.Duration().Seconds()
	const shortest = 0.25 // seconds; a lone keyframe then stands for about its layer's rate
	t.rate.Store(int64(t.bits / max(t.span, shortest)))
	t.disposable.add(float64(8*f.Size()), f.Disposable, keep, max(t.span, shortest))
	t.middle.add(float64(8*f.Size()), f.Middle, keep, max(t.span, shortest))
	t.packetRate.Store(int64(t.packets/max(t.span, shortest) + 0.5))
}
