package synth

import "hash/crc32"

// The checksum is CRC-32C. A frame comes in pieces, so it is worked out from each piece's own remainder:
// the CRC without the inversions at its start and end. Remainders are polynomials, with x^0 in the top bit.
const (
	one = 1 << 31
	// maxPiece is the most bytes that have a remainder of their own. It is a multiple of the vector's size.
	maxPiece = 1536
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// shifts holds x^(8n-33) for each length n. The other 33 powers come with the multiplication.
var shifts = func() (shifts [maxPiece + 1]uint32) {
	power := uint32(one)
	for range 33 { // divide by x
		if power&one != 0 {
			power = (power^crc32.Castagnoli)<<1 | 1
		} else {
			power <<= 1
		}
	}
	for n := range shifts {
		shifts[n] = power
		power = timesX(power, 8)
	}
	return shifts
}()

func timesX(p uint32, times int) uint32 {
	for range times {
		p = p>>1 ^ crc32.Castagnoli&-(p&1)
	}
	return p
}

// extend returns a checksum carried on over a piece of the given size and remainder.
func extend(checksum uint32, size int, remainder uint32) uint32 {
	return ^(shift(^checksum, shifts[size]) ^ remainder)
}

// update is crc32.Update.
func update(checksum uint32, b []byte) uint32 {
	if len(b) > maxPiece || !vector {
		return crc32.Update(checksum, castagnoli, b)
	}
	return extend(checksum, len(b), remainder(b))
}

func plainRemainder(piece []byte) uint32 { return ^crc32.Update(^uint32(0), castagnoli, piece) }

// plainShift returns p times power times x^33.
func plainShift(p, power uint32) uint32 {
	var product uint64
	for bit := range 32 {
		product ^= uint64(p) << bit & -uint64(power>>bit&1)
	}
	var sum uint32
	for range 8 {
		sum = castagnoli[byte(sum)^byte(product)] ^ sum>>8
		product >>= 8
	}
	return sum
}
