package synth

import (
	"fmt"
	"slices"
	"time"
)

// Heights lists the sizes of picture that a Video can have. All are 16:9.
var Heights = []int{90, 180, 270, 360, 540, 720, 1080}

// rawBytes is what an I_PCM macroblock takes: its samples and about two bytes of header.
const rawBytes = 386

// VideoConfig describes one layer.
type VideoConfig struct {
	Stream string
	Layer  uint8
	Height int // one of Heights
	Slices int // per frame; 0 means 1
	// Middle allows frames of a middle temporal level, for which the decoder keeps two references.
	Middle bool
	// AV1 takes the place of H.264.
	AV1 bool
}

// Video writes the frames of one layer. One goroutine owns it.
type Video struct {
	config   VideoConfig
	scene    *scene
	coder    coder
	sps, pps []byte

	reference   uint32        // the number of the last frame that was not disposable
	base        uint32        // and of the last that was no middle frame either
	sceneryAt   time.Duration // the moment that the scenery shows
	owed        int           // bytes asked for and not yet written; negative after an overshoot
	mosaicBytes [4]int        // what a delta, a keyframe, a disposable and a middle frame have lately cost without their padding
	raw         []int
	units       [][]byte
}

// Shot asks for one frame.
type Shot struct {
	Frame       uint32
	Publication uint16
	Key         bool
	// Disposable asks for a frame that no other refers to. A keyframe cannot be one, and nor can two frames in a row.
	Disposable bool
	// Middle asks for one that only a disposable frame just after it refers to. The reference before it must be none itself.
	Middle bool
	// Bytes is the size to aim for. What one frame misses it by, the next ones make up.
	Bytes int
	// At is the time since the stream began; the scenery moves with it.
	At   time.Duration
	Sent time.Time
}

// NewVideo returns a layer whose first frame will be a keyframe.
func NewVideo(config VideoConfig) (*Video, error) {
	if !slices.Contains(Heights, config.Height) {
		return nil, fmt.Errorf("a picture's height must be one of %v, not %d", Heights, config.Height)
	}
	g := geometryOf(config.Height)
	if config.Slices < 0 || config.Slices > g.rows {
		return nil, fmt.Errorf("a picture %d high can have at most %d slices, not %d", g.height, g.rows, config.Slices)
	}
	config.Slices = max(config.Slices, 1)
	v := &Video{config: config, scene: newScene(g, config.Stream), sps: sequenceParameterSet(g, config.Middle), pps: pictureParameterSet()}
	cells := len(v.scene.backdrop.tones)
	v.coder = coder{
		geometry: g, tints: v.scene.tints, picture: newMosaic(g), shown: newMosaic(g), base: newMosaic(g),
		coefficients: make([]uint8, cells), modes: make([]uint8, cells),
		grain: uint64(TagOf(config.Stream))<<8 | uint64(config.Layer),
	}
	return v, nil
}

// Capacity returns the size of the largest frame that a picture of the given height can fill.
func Capacity(height int) int { return geometryOf(height).macroblocks() * rawBytes }

// ParameterSets returns the SPS and PPS, which a decoder needs before the first keyframe.
func (v *Video) ParameterSets() (sps, pps []byte) { return v.sps, v.pps }

// Headers returns those two, or AV1's sequence header.
func (v *Video) Headers() [][]byte {
	if v.config.AV1 {
		return [][]byte{AV1Sequence(v.config.Height)}
	}
	return [][]byte{v.sps, v.pps}
}

// Encode returns the frame's NAL units or OBUs, without parameter sets, and the truth that they carry.
// The units are good until the next call.
func (v *Video) Encode(shot Shot) ([][]byte, Truth) {
	truth := Truth{
		Stream: TagOf(v.config.Stream), Publication: shot.Publication, Layer: v.config.Layer, Sent: shot.Sent, AV1: v.config.AV1,
		Frame: shot.Frame, Reference: v.reference, Key: shot.Key || v.coder.keyframes == 0,
	}
	cost := &v.mosaicBytes[0]
	if truth.Key {
		truth.Reference, cost = shot.Frame, &v.mosaicBytes[1]
	}
	switch afterMiddle := v.reference != v.base; {
	case truth.Key:
		v.reference, v.base = shot.Frame, shot.Frame
	case shot.Disposable && !v.coder.disposable:
		truth.Disposable, truth.AboveMiddle, cost = true, afterMiddle, &v.mosaicBytes[2]
	case shot.Middle && v.config.Middle && !afterMiddle:
		truth.Middle, v.reference, cost = true, shot.Frame, &v.mosaicBytes[3]
	default:
		truth.Reference, v.reference, v.base = v.base, shot.Frame, shot.Frame
	}
	if v.config.AV1 {
		return v.encodeAV1(truth, shot.Bytes)
	}

	// Thin layers pay for the counter first, and move the scenery when they can afford to.
	if v.owed >= 0 || v.owed+shot.Bytes > rawBytes {
		v.sceneryAt = shot.At
	}
	v.scene.draw(v.coder.picture, v.sceneryAt, shot.Frame)
	v.owed += shot.Bytes
	v.chooseRaw((v.owed-*cost)/rawBytes, truth.Key, shot.Frame)
	v.units = v.coder.code(v.units[:0], truth, v.config.Slices, v.raw)
	spent := len(v.coder.out) - len(v.raw)*rawBytes
	if truth.Key {
		*cost = spent
	} else {
		*cost += (spent - *cost) / 8
	}
	if len(v.raw) == 0 {
		v.units = slices.Insert(v.units, 0, v.coder.truthMessage(min(v.owed-spent, 2*rawBytes)))
	}
	truth = seal(truth, v.units...)

	// A target that cannot be met must not run up a debt for ever.
	const longestDebt = 16 // frames
	v.owed = min(max(v.owed-truth.Length, -longestDebt*shot.Bytes), shot.Bytes+rawBytes)
	return v.units, truth
}

// chooseRaw spreads count raw macroblocks over the picture. The first holds the truth, whose
// bytes are not flat, so in a keyframe the second must be raw too rather than predicted from it.
func (v *Video) chooseRaw(count int, key bool, frame uint32) {
	v.raw = append(v.raw[:0], 0)
	if key {
		v.raw = append(v.raw, 1)
	}
	fixed := len(v.raw)
	if count < fixed {
		v.raw = v.raw[:0]
		return
	}
	free := v.coder.macroblocks() - fixed
	spread := min(count-fixed, free)
	for i := range spread {
		v.raw = append(v.raw, fixed+(i*free+int(frame)%free)/spread)
	}
}
