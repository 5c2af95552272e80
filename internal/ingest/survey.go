package ingest

import (
	"cmp"
	"time"

	"spillway.example/spillway/internal/ingest/feed"
)

const (
	// longInterval is the longest time between keyframes that the origins take without a warning.
	longInterval = 3 * time.Second
	// rateWindow is how much video its frame rate is measured over.
	rateWindow = 2 * time.Second
	// Until a video has shown otherwise, it is taken for 1080p at 30 frames a second.
	usualWidth, usualHeight, usualRate = 1920, 1080, 30
)

// survey follows what a video's treatment depends on: its shape, its frame rate and the time since its keyframe. It does no I/O.
type survey struct {
	shape feed.Shape
	rate  float64

	started   bool
	latest    time.Duration // a DTS
	counted   int           // pictures since countFrom
	countFrom time.Duration

	sinceKey, longestStep time.Duration
}

// add takes the next picture, and reports whether it has another shape than the one before.
func (s *survey) add(codec feed.Codec, picture feed.Packet) (reshaped bool) {
	if !s.started {
		s.started, s.latest, s.countFrom = true, picture.DTS, picture.DTS
	} else if s.counted++; picture.DTS-s.countFrom >= rateWindow {
		s.rate, s.counted, s.countFrom = float64(s.counted)/(picture.DTS-s.countFrom).Seconds(), 0, picture.DTS
	}
	step := picture.DTS - s.latest
	s.latest, s.sinceKey, s.longestStep = picture.DTS, s.sinceKey+step, max(s.longestStep, step)
	if picture.AfterLoss { // which may have been a keyframe
		s.noteKeyframe()
	}
	if !feed.IsEntryPoint(codec, picture.Data) {
		return false
	}
	before := s.shape
	s.shape = cmp.Or(feed.ShapeOf(codec, picture.Data), before)
	return s.shape != before
}

func (s *survey) noteKeyframe() { s.sinceKey, s.longestStep = 0, 0 }

// keyframeOverdue leaves the longest step out, since a pause of the feed says nothing of its encoder's settings.
func (s *survey) keyframeOverdue() bool { return s.sinceKey-s.longestStep > longInterval }

func (s *survey) height() int { return cmp.Or(s.shape.Height, usualHeight) }

// pixels returns the size of the video's picture when it is scaled to so many lines.
func (s *survey) pixels(lines int) float64 {
	return float64(lines) * float64(lines) * float64(cmp.Or(s.shape.Width, usualWidth)) / float64(s.height())
}

// cost estimates the cores that it takes to convert the video to so many lines.
func (s *survey) cost(lines int) float64 {
	const decodedPerCore, encodedPerCore = 250e6, 50e6 // pixels a second (journal/converting-on-need.md)
	return cmp.Or(s.rate, usualRate) * (s.pixels(s.height())/decodedPerCore + s.pixels(lines)/encodedPerCore)
}
