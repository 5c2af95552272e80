package senders

import (
	"log/slog"
	"slices"
	"sync"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/lab/record"
	"spillway.example/spillway/lab/synth"
)

// ledger is a sender's account of itself, over all its connections. Nothing is called
// while its lock is held, so any goroutine may use it whatever other locks it holds.
type ledger struct {
	start time.Time
	ranks []int // of the layers as they were offered
	log   *slog.Logger

	mu            sync.Mutex
	account       record.Sender
	sending, deaf bool                      // the last span of that list is still open
	counted       [media.VideoTracks]uint32 // one past each layer's latest frame, which a second camera also sends
	lag           time.Duration
	over          bool // the run has ended, so later frames do not count towards the lag
}

func newLedger(config *Config, options Options) *ledger {
	l := &ledger{
		start: options.Start, ranks: make([]int, len(config.Layers)), log: options.Log.With("stream", config.Stream),
		account: record.Sender{Stream: config.Stream, Audio: int(config.Audio)},
	}
	for rank, i := range config.byRate() {
		l.ranks[i] = rank
		l.account.Layers = append(l.account.Layers, record.Layer{Rate: int(config.Layers[i].Rate)})
		if config.AV1 > 0 {
			l.account.AV1 = append(l.account.AV1, record.Layer{Rate: int(float64(config.Layers[i].Rate) * config.AV1)})
		}
	}
	l.write(func(now record.Millis) { mark(&l.account.Deaf, &l.deaf, config.Keyframes.Deaf, now) })
	return l
}

// write runs f under the lock, with the time since the run's start.
func (l *ledger) write(f func(now record.Millis)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	f(record.ToMillis(time.Since(l.start)))
}

// requested notes a keyframe request, and reports whether the sender answers such.
func (l *ledger) requested(arrived mono.Time, layer int) (answers bool) {
	at := wallTime(arrived)
	l.write(func(record.Millis) {
		l.account.Requests = append(l.account.Requests, record.Request{At: at.Sub(l.start), Layer: l.ranks[layer%len(l.ranks)] + layer/len(l.ranks)*record.MaxLayers})
		answers = !l.deaf
	})
	return answers
}

func wallTime(at mono.Time) time.Time { return time.Now().Add(at.Sub(mono.Now())) }

func (l *ledger) NACKed(packets int) {
	l.write(func(now record.Millis) { l.account.NACKed.Add(now, int64(packets)) })
}

func (l *ledger) Sent(bytes int) {
	l.write(func(now record.Millis) { l.account.Uplink.Add(now, int64(bytes)) })
}

func (l *ledger) sentFrame(truth synth.Truth, late time.Duration) {
	l.write(func(now record.Millis) {
		mark(&l.account.Sending, &l.sending, true, now)
		if !l.over {
			l.lag = max(l.lag, late)
		}
		layer, counted := &l.account.Layers[truth.Layer], &l.counted[truth.Layer]
		if truth.AV1 && l.account.AV1 != nil {
			layer, counted = &l.account.AV1[truth.Layer], &l.counted[truth.Layer+media.MaxLayers]
		}
		if truth.Frame >= *counted {
			*counted = truth.Frame + 1
			layer.Frames.Add(now, 1)
			layer.Bytes += int64(truth.Length)
		}
		if truth.Key {
			layer.Keyframes = append(layer.Keyframes, record.ToMillis(truth.Sent.Sub(l.start)))
		}
	})
}

func (l *ledger) stoppedSending() {
	l.write(func(now record.Millis) { mark(&l.account.Sending, &l.sending, false, now) })
}

// mark notes whether a state holds now, in the list of the spans during which it has.
func mark(spans *[]record.Span, open *bool, holds bool, now record.Millis) {
	if *open {
		(*spans)[len(*spans)-1].To = now
	} else if holds {
		*spans = append(*spans, record.Span{From: now, To: now})
	}
	*open = holds
}

// snapshot returns a copy of the account, with open spans ending now.
func (l *ledger) snapshot() (s record.Sender) {
	l.write(func(now record.Millis) {
		mark(&l.account.Sending, &l.sending, l.sending, now)
		mark(&l.account.Deaf, &l.deaf, l.deaf, now)
		s = l.account
		s.Sending, s.Deaf, s.Requests = slices.Clone(s.Sending), slices.Clone(s.Deaf), slices.Clone(s.Requests)
		s.Uplink, s.NACKed, s.Layers, s.AV1 = slices.Clone(s.Uplink), slices.Clone(s.NACKed), cloneLayers(s.Layers), cloneLayers(s.AV1)
	})
	return s
}

func cloneLayers(layers []record.Layer) []record.Layer {
	layers = slices.Clone(layers)
	for i, layer := range layers {
		layers[i].Frames, layers[i].Keyframes = slices.Clone(layer.Frames), slices.Clone(layer.Keyframes)
	}
	return layers
}
