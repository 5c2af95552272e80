//go:build !purego

package synth

import "golang.org/x/sys/cpu"

var (
	carryless = cpu.X86.HasPCLMULQDQ && cpu.X86.HasSSE42 && cpu.X86.HasAVX
	vector    = carryless && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VPCLMULQDQ && cpu.X86.HasBMI2
)

// wordShifts holds the shift of each 8-byte word in a piece of the largest size.
var wordShifts = func() (words [maxPiece / 8]uint64) {
	for i := range words {
		words[i] = uint64(shifts[maxPiece-8*(i+1)])
	}
	return words
}()

// remainder takes a piece of maxPiece bytes at most.
func remainder(piece []byte) uint32 {
	if !vector || len(piece) == 0 {
		return plainRemainder(piece)
	}
	return vectorRemainder(piece, &wordShifts[(maxPiece-len(piece))/64*8])
}

func shift(p, power uint32) uint32 {
	if !carryless {
		return plainShift(p, power)
	}
	return carrylessShift(p, power)
}

//go:noescape
func vectorRemainder(piece []byte, shifts *uint64) uint32

func carrylessShift(p, power uint32) uint32
