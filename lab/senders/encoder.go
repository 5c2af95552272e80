package senders

import (
	"math"
	"math/rand/v2"
	"time"

	"spillway.example/spillway/internal/client/publish"
	"spillway.example/spillway/lab/synth"
)

// encoder decides one layer's frames. Its times count from the sender's start; it reads no clock.
type encoder struct {
	config *Config
	layer  Layer
	rank   int
	video  *synth.Video
	cutter cutter
	random *rand.Rand
	coded  func(stream string, height int, units [][]byte)

	frame    uint32        // the next one's number
	keyAt    time.Duration // the first frame captured from then on is a keyframe
	period   int64         // the keyframe period in which the last frame lay
	setsSent bool
	stopped  bool
	still    bool
	inGroup  int // the next frame's place after the last keyframe
	sceneAt  time.Duration
}

const never = time.Duration(math.MaxInt64)

func newEncoder(config *Config, index, rank int, options Options) (*encoder, error) {
	e := &encoder{
		config: config, layer: config.tracks()[index], rank: rank, coded: options.Coded,
		cutter: cutter{limit: config.PacketSize - publish.Overhead, even: config.Cut == "chromium"},
		random: rand.New(rand.NewPCG(options.Seed, uint64(synth.TagOf(config.Stream))<<8|uint64(rank))),
	}
	return e, e.resize(e.layer.Height)
}

// resize begins a new sequence of pictures, with new parameter sets.
func (e *encoder) resize(height int) error {
	video, err := synth.NewVideo(synth.VideoConfig{Stream: e.config.Stream, Layer: uint8(e.rank), Height: height, Slices: e.config.Slices, Middle: e.config.Middle > 0, AV1: e.layer.av1})
	if err == nil {
		e.video, e.layer.Height = video, height
		e.restart()
	}
	return err
}

// restart makes the next frame one that a new receiver can begin with.
func (e *encoder) restart() { e.keyAt, e.setsSent = 0, false }

// captured returns when the next frame is taken, and due when it leaves.
func (e *encoder) captured() time.Duration {
	return time.Duration(math.Round(float64(e.frame) / e.config.FrameRate * float64(time.Second)))
}

func (e *encoder) due() time.Duration { return e.captured() + e.layer.Late }

// skip lets the next frame go uncoded. The one after it refers to the last reference that was coded.
func (e *encoder) skip() { e.frame++ }

// encode returns the next frame's RTP payloads, which are good until the next call.
func (e *encoder) encode(publication uint16, sent time.Time) ([][]byte, synth.Truth) {
	shot := synth.Shot{Frame: e.frame, Publication: publication, Key: e.nextIsKey(), Sent: sent}
	if shot.Key {
		e.inGroup = 0
	}
	shot.Disposable, shot.Middle = e.config.Disposable > 0 && e.inGroup%2 == 1, e.config.Middle > 0 && e.inGroup%4 == 2
	e.inGroup++
	mean := e.config.deltaBytes(e.layer, shot)
	if shot.Key {
		_, mean = e.config.frameBytes(e.layer)
	} else if e.still {
		mean = min(mean, leastFrameBytes)
	}
	if !e.still {
		e.sceneAt = e.captured()
	}
	shot.At, shot.Bytes = e.sceneAt, int(float64(mean)*e.layer.ratio*(1+sizeSpread*(e.random.Float64()-e.random.Float64())))
	e.frame++

	units, truth := e.video.Encode(shot)
	whole := units
	if truth.Key {
		whole = append(e.video.Headers(), units...)
	}
	if e.layer.av1 {
		return e.cutter.cutAV1(whole), truth
	}
	if e.coded != nil {
		e.coded(e.config.Stream, e.layer.Height, whole)
	}
	if mode := e.config.ParameterSets; mode == "every" || mode == "once" && !e.setsSent {
		units, e.setsSent = whole, true
	}
	return e.cutter.cut(units), truth
}

// nextIsKey keeps periodic keyframes on a fixed grid, so that requests do not pull the senders into phase.
func (e *encoder) nextIsKey() bool {
	k := e.config.Keyframes
	period := int64((e.captured() + k.Every - (k.Phase+e.layer.Phase)%k.Every) / k.Every)
	periodic := period != e.period && !k.OnlyAsked
	e.period = period
	if e.captured() >= e.keyAt {
		e.keyAt = never
		return true
	}
	return periodic
}
