package audience

import (
	"maps"
	"time"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
)

// Figures are a broadcast's counts over the whole fleet, as nodes send them to each other.
type Figures struct {
	_struct struct{} `codec:",toarray"` //nolint:unused // the codec reads its tag

	Broadcast string
	Since     int64
	Peak      Point
	Gauges    Gauges
	Totals    Totals
	Trend     []Point
}

// Broadcast is the same as operators see it.
type Broadcast struct {
	Name          string                  `json:"name"`
	Since         time.Time               `json:"since,omitzero"` // from when its counters run
	Viewers       int                     `json:"viewers"`
	Peak          int                     `json:"peak"`
	PeakAt        time.Time               `json:"peak_at,omitzero"`
	Sessions      int64                   `json:"sessions"`
	WatchSeconds  float64                 `json:"watch_seconds"`
	FirstFrameMS  Percentiles             `json:"first_frame_ms"`
	Frozen        int                     `json:"frozen"`
	Freezes       int64                   `json:"freezes"`
	FrozenSeconds float64                 `json:"frozen_seconds"`
	Layers        [media.MaxLayers]int    `json:"layers"`
	OnBest        int                     `json:"on_best"`
	Refusals      map[signal.Reason]int64 `json:"refusals"`
	Trend         []Point                 `json:"trend,omitempty"`
}

// Percentiles of a time, in milliseconds.
type Percentiles struct {
	P50 float64 `json:"p50"`
	P99 float64 `json:"p99"`
}

// Describe returns the figures as operators see them.
func (f Figures) Describe() Broadcast {
	firstFrame := func(quantile float64) float64 { return float64(f.Totals.FirstFrameQuantile(quantile).Milliseconds()) }
	refusals := map[signal.Reason]int64{}
	maps.Copy(refusals, f.Totals.Refusals)
	return Broadcast{
		Name: f.Broadcast, Since: utc(f.Since), Viewers: f.Gauges.Viewers, Peak: int(f.Peak.Viewers), PeakAt: utc(f.Peak.At),
		Sessions: f.Totals.Sessions, WatchSeconds: f.Totals.WatchSeconds(), FirstFrameMS: Percentiles{firstFrame(0.5), firstFrame(0.99)},
		Frozen: f.Gauges.Frozen, Freezes: f.Totals.Freezes, FrozenSeconds: f.Totals.FrozenSeconds(),
		Layers: f.Gauges.Layers, OnBest: f.Gauges.OnBest, Refusals: refusals, Trend: f.Trend,
	}
}
