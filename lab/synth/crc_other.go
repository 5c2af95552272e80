//go:build !amd64 || purego

package synth

const vector = false

func remainder(piece []byte) uint32 { return plainRemainder(piece) }

func shift(p, power uint32) uint32 { return plainShift(p, power) }
