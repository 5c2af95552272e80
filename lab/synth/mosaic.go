package synth

import "unicode"

const (
	cellPixels       = 4
	macroblockCells  = 4
	macroblockPixels = cellPixels * macroblockCells
)

// geometry is a 16:9 picture's size: in pixels as shown, and in macroblocks as coded.
type geometry struct{ width, height, columns, rows int }

func geometryOf(height int) geometry {
	width := height * 16 / 9
	return geometry{width, height, width / macroblockPixels, (height + macroblockPixels - 1) / macroblockPixels}
}

func (g geometry) macroblocks() int { return g.columns * g.rows }

// level returns an H.264 level that allows the size: the one that browsers offer, if it can be.
func (g geometry) level() int {
	if g.height <= 720 {
		return 31
	}
	return 42
}

// mosaic is a picture of flat cells. A tone is a cell's luma, in toneSteps from mid-grey.
type mosaic struct {
	width int
	tones []int8
}

const black, white int8 = -14, 13

// tint is a colour, in tintSteps from grey.
type tint struct{ blue, red int8 }

func newMosaic(g geometry) mosaic {
	return mosaic{g.columns * macroblockCells, make([]int8, g.macroblocks()*macroblockCells*macroblockCells)}
}

func (m mosaic) index(x, y int) int { return y*m.width + x }

func (m mosaic) sameMacroblock(other mosaic, x, y int) bool {
	for row := range macroblockCells {
		at := m.index(x, y+row)
		if [macroblockCells]int8(m.tones[at:]) != [macroblockCells]int8(other.tones[at:]) {
			return false
		}
	}
	return true
}

// fill paints a rectangle, as much of it as lies in the picture.
func (m mosaic) fill(x, y, width, height int, tone int8) {
	left, right := max(x, 0), min(x+width, m.width)
	for row := max(y, 0); row < min(y+height, len(m.tones)/m.width); row++ {
		for at := m.index(left, row); at < m.index(right, row); at++ {
			m.tones[at] = tone
		}
	}
}

// A glyph is 3 dots by 5, and the next begins a dot further on.
const glyphWidth, glyphHeight, glyphPitch = 3, 5, 4

// glyphs holds an octal digit for each row of dots, from the top.
var glyphs = map[rune]uint16{
	'0': 0o75557, '1': 0o26227, '2': 0o71747, '3': 0o71717, '4': 0o55711, '5': 0o74717, '6': 0o74757,
	'7': 0o71111, '8': 0o75757, '9': 0o75717, 'A': 0o25755, 'B': 0o65656, 'C': 0o34443, 'D': 0o65556,
	'E': 0o74647, 'F': 0o74644, 'G': 0o34553, 'H': 0o55755, 'I': 0o72227, 'J': 0o11152, 'K': 0o55655,
	'L': 0o44447, 'M': 0o57755, 'N': 0o65555, 'O': 0o25552, 'P': 0o65644, 'Q': 0o25563, 'R': 0o65655,
	'S': 0o34216, 'T': 0o72222, 'U': 0o55557, 'V': 0o55552, 'W': 0o55775, 'X': 0o55255, 'Y': 0o55222,
	'Z': 0o71247, '-': 0o00700, '_': 0o00007, '.': 0o00002,
}

// write paints text with dots of the given size. What has no glyph is left blank.
func (m mosaic) write(x, y, dot int, text string, tone int8) {
	for _, letter := range text {
		glyph := glyphs[unicode.ToUpper(letter)]
		for i := range glyphWidth * glyphHeight {
			if glyph>>(glyphWidth*glyphHeight-1-i)&1 != 0 {
				m.fill(x+i%glyphWidth*dot, y+i/glyphWidth*dot, dot, dot, tone)
			}
		}
		x += glyphPitch * dot
	}
}
