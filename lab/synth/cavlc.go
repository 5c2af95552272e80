package synth

// The values of coded_block_pattern, in the order of their codes (table 9-4).
var (
	intraPatterns = [48]uint8{
		47, 31, 15, 0, 23, 27, 29, 30, 7, 11, 13, 14, 39, 43, 45, 46, 16, 3, 5, 10, 12, 19, 21, 26,
		28, 35, 37, 42, 44, 1, 2, 4, 8, 17, 18, 20, 24, 6, 9, 22, 25, 32, 33, 34, 36, 40, 38, 41,
	}
	interPatterns = [48]uint8{
		0, 16, 1, 2, 4, 8, 32, 3, 5, 10, 12, 15, 47, 7, 11, 13, 14, 6, 9, 31, 35, 37, 42, 44,
		33, 34, 36, 40, 39, 43, 45, 46, 17, 18, 20, 24, 19, 21, 26, 28, 23, 27, 29, 30, 22, 25, 38, 41,
	}
)

type code struct{ bits, width int }

// tokens holds the coeff_token codes (table 9-5) of a block with no coefficient,
// with one that is 1 or -1, and with one that is larger.
type tokens struct{ empty, unit, larger code }

var (
	sparseTokens = tokens{code{0b1, 1}, code{0b01, 2}, code{0b000101, 6}}          // 0 <= nC < 2
	denseTokens  = tokens{code{0b000011, 6}, code{0b000001, 6}, code{0b000000, 6}} // 8 <= nC
	chromaTokens = tokens{code{0b01, 2}, code{0b1, 1}, code{0b000111, 6}}
)

// tokensAt chooses a cell's table by its neighbours (9.2.1). A coded cell has at most
// one coefficient and a raw one counts as 16, so the tables between never apply.
func (c *coder) tokensAt(x, y int) *tokens {
	at := c.picture.index(x, y)
	if x > 0 && c.coefficients[at-1] > 1 || y > c.sliceTop && c.coefficients[at-c.picture.width] > 1 {
		return &denseTokens
	}
	return &sparseTokens
}

// block writes a residual block whose only coefficient, if any, is its first (9.2).
func (w *bitWriter) block(t *tokens, level int8) {
	magnitude, sign := int(level), 0
	if level < 0 {
		magnitude, sign = -magnitude, 1
	}
	switch magnitude {
	case 0:
		w.put(t.empty.bits, t.empty.width)
		return
	case 1:
		w.put(t.unit.bits<<1|sign, t.unit.width+1)
	default:
		w.put(t.larger.bits, t.larger.width)
		w.level(2*(magnitude-2) + sign)
	}
	w.put(1, 1) // no zeros before it
}

// level writes a level code: in unary, or after one of two escapes (9.2.2.1).
func (w *bitWriter) level(value int) {
	switch {
	case value < 14:
		w.put(1, value+1)
	case value < 30:
		w.put(1<<4|(value-14), 15+4)
	default:
		w.put(1<<12|(value-30), 16+12)
	}
}
