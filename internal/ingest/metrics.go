package ingest

import (
	"maps"
	"slices"
	"strconv"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/ingest/feed"
)

const metricPrefix = "spillway_ingest_"

// feedCounts are one feed's figures. Any goroutine may use them.
type feedCounts struct {
	bytes    atomic.Int64 // of audio and video
	losses   atomic.Int64 // gaps in any track
	late     atomic.Int64 // frames that were dropped for coming too late
	sessions atomic.Int64 // that its stream has open
}

// newReasonCounter counts by reason. The usual ones start at zero, since Prometheus sees no rise in a series' first sample.
func newReasonCounter(name, help string) *prometheus.CounterVec {
	counter := prometheus.NewCounterVec(prometheus.CounterOpts{Name: metricPrefix + name, Help: help}, []string{"reason"})
	for _, reason := range []signal.Reason{
		signal.BadRequest, signal.Unauthorized, signal.Forbidden, signal.Revoked, signal.UnsupportedCodec, signal.UnsupportedType,
		signal.TooLarge, signal.Full, signal.Replaced, signal.Unavailable, feed.InUse, feed.PacketLoss,
	} {
		counter.WithLabelValues(string(reason))
	}
	return counter
}

// Describe implements prometheus.Collector. It says nothing, since the series come and go with the feeds.
func (*feeds) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (f *feeds) Collect(out chan<- prometheus.Metric) {
	f.mu.Lock()
	encoders := slices.Collect(maps.Values(f.bySlot))
	f.mu.Unlock()
	var labels prometheus.Labels
	emit := func(kind prometheus.ValueType, name, help string, value float64) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc(metricPrefix+name, help, nil, labels), kind, value)
	}
	emit(prometheus.GaugeValue, "feeds", "Encoders that are connected.", float64(len(encoders)))
	emit(prometheus.GaugeValue, "max_feeds", "The most encoders that it takes.", float64(f.limit))
	for _, e := range encoders {
		labels = prometheus.Labels{"stream": e.stream.String(), "priority": strconv.Itoa(e.priority)}
		emit(prometheus.GaugeValue, "sessions", "Origins to which the feed's stream has a session open.", float64(e.counts.sessions.Load()))
		note := e.notes.sum()
		emit(prometheus.GaugeValue, "converting", "1 if the feed's video is converted.", oneIf(note.converting))
		emit(prometheus.GaugeValue, "impaired", "1 if the feed's video is smaller than it should be, or has a flaw that the gateway cannot mend.", oneIf(note.impaired))
		emit(prometheus.GaugeValue, "silence_seconds", "Time since the feed's latest audio or video.", e.silence().Seconds())
		emit(prometheus.CounterValue, "received_bytes_total", "The feed's audio and video.", float64(e.counts.bytes.Load()))
		emit(prometheus.CounterValue, "losses_total", "Gaps in the feed's tracks that were not repaired.", float64(e.counts.losses.Load()))
		emit(prometheus.CounterValue, "late_frames_total", "Audio and video frames that were dropped for coming too late.", float64(e.counts.late.Load()))
	}
}

func oneIf(holds bool) float64 {
	if holds {
		return 1
	}
	return 0
}
