package synth

import (
	"math"
	"strconv"
	"time"
)

// barCount is the number of equal bars in the code along the picture's foot. White is 1:
// the frame number's 32 bits, highest first, and then the XOR of its bytes and barCheck.
const (
	barCount = 40
	barCheck = 0xa5
)

// palette colours the top of the sky, the horizon and the sea.
type palette struct{ zenith, horizon, sea tint }

var palettes = [...]palette{
	{tint{14, -6}, tint{10, 6}, tint{12, -4}},    // night
	{tint{24, -14}, tint{4, -12}, tint{10, -22}}, // noon
	{tint{18, 8}, tint{2, 26}, tint{20, -2}},     // dusk
	{tint{8, -12}, tint{-24, 8}, tint{4, -16}},   // dawn
	{tint{4, -4}, tint{-6, -6}, tint{2, -10}},    // haze
	{tint{16, 2}, tint{-22, 26}, tint{16, -12}},  // sunset
}

// scene draws the test picture: a boat at sea, under the stream's name and a frame counter.
// Lengths are in cells.
type scene struct {
	backdrop      mosaic
	tints         []tint
	unit          int // a bar's width; everything else scales with it
	bottom        int // where the visible picture ends
	horizon, foot int // where the sea and the bar code begin; tints change only between macroblocks
}

func newScene(g geometry, name string) *scene {
	s := &scene{backdrop: newMosaic(g), unit: g.width / cellPixels / barCount}
	s.bottom = (g.height + cellPixels - 1) / cellPixels
	horizonRow, footRow := g.rows*2/3, g.height*92/100/macroblockPixels
	s.horizon, s.foot = horizonRow*macroblockCells, footRow*macroblockCells

	colours := palettes[0]
	if name != "" { // by the last letter, so that cam1 and cam2 differ
		colours = palettes[int(name[len(name)-1])%len(palettes)]
	}
	s.tints = make([]tint, g.rows)
	for row := range footRow {
		s.tints[row] = colours.sea
		if row < horizonRow {
			s.tints[row] = tint{
				blend(colours.zenith.blue, colours.horizon.blue, row, horizonRow),
				blend(colours.zenith.red, colours.horizon.red, row, horizonRow),
			}
		}
	}
	s.drawBackdrop(name, strconv.Itoa(g.height)+"p")
	return s
}

// blend returns the step'th of some even steps from one value to another.
func blend(from, to int8, step, steps int) int8 {
	return from + int8(int(to-from)*step/(steps-1))
}

func (s *scene) drawBackdrop(name, size string) {
	m, unit := s.backdrop, s.unit
	for y := range s.horizon {
		m.fill(0, y, m.width, 1, blend(-10, 3, y, s.horizon))
	}
	radius := 5 * unit
	for up := range radius {
		half := int(math.Sqrt(float64(radius*radius - up*up - up)))
		m.fill(33*unit-half, s.horizon-1-up, 2*half, 1, 10)
	}
	m.fill(0, s.horizon, m.width, s.foot-s.horizon, -3)

	small := max(1, unit/2)
	m.write(2*unit, 3*unit/2, small, name, white)
	if x := m.width - unit - len(size)*glyphPitch*small; x > 2*unit+(len(name)+1)*glyphPitch*small {
		m.write(x, 3*unit/2, small, size, 2)
	}
}

// draw paints the scenery as it stands at the given time, and the frame's number.
func (s *scene) draw(m mosaic, at time.Duration, frame uint32) {
	copy(m.tones, s.backdrop.tones)
	seconds := at.Seconds()
	s.drawWave(m, 0, seconds)
	s.drawBoat(m, seconds)
	s.drawWave(m, 1, seconds)
	s.drawWave(m, 2, seconds)

	dot := max(1, 3*s.unit/4)
	m.write(2*s.unit, 3*s.unit/2+7*max(1, s.unit/2), dot, strconv.FormatUint(uint64(frame), 10), white)
	s.drawBars(m, frame)
}

// drawWave paints one of three swells; the nearer are darker, longer and faster.
func (s *scene) drawWave(m mosaic, nearness int, seconds float64) {
	depth, near := float64(s.foot-s.horizon), float64(nearness)
	for x := range m.width {
		phase := float64(x)/float64(m.width)*(5-near) + seconds*(0.15+0.1*near)
		// The third keeps the result off whole numbers, where processors round differently.
		top := s.horizon + int(1.0/3+depth*(0.25*(near+1)+(0.06+0.03*near)*math.Sin(2*math.Pi*phase)))
		m.fill(x, top, 1, s.foot-top, int8(-5-2*nearness))
	}
}

func (s *scene) drawBoat(m mosaic, seconds float64) {
	const crossing = 16 // seconds
	unit := s.unit
	mast := int(math.Mod(seconds/crossing+0.5, 1)*float64(m.width+8*unit)) - 4*unit
	deck := s.horizon + unit
	for y := range 5 * unit {
		m.fill(mast, deck-5*unit+y-unit/4, 1+y*3/5, 1, white)
	}
	for y := range 4 * unit {
		m.fill(mast-unit/4-y/2, deck-4*unit+y-unit/4, y/2, 1, 8)
	}
	for y := range unit {
		m.fill(mast-3*unit+y, deck+y, 7*unit-2*y, 1, -11)
	}
}

func (s *scene) drawBars(m mosaic, frame uint32) {
	code := uint64(frame)<<8 | uint64(byte(frame^frame>>8^frame>>16^frame>>24)^barCheck)
	for bar := range barCount {
		tone := black
		if code>>(barCount-1-bar)&1 != 0 {
			tone = white
		}
		m.fill(bar*s.unit, s.foot, s.unit, s.bottom-s.foot, tone)
	}
}
