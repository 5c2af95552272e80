package rtmp

import "github.com/bluenviron/mediacommon/v2/pkg/bits"

// programConfig returns the channel layout that an AudioSpecificConfig of AAC-LC spells out, as an element to go before each frame.
// It returns nil if the layout has a number, which is all that an ADTS header can hold. See ISO/IEC 14496-3, table 4.2.
func programConfig(config []byte) []byte {
	const lowComplexity, explicitRate, elementID, idBits = 2, 15, 5, 3
	pos, short := 0, false
	read := func(count int) int {
		value, err := bits.ReadBits(config, &pos, count)
		short = short || err != nil
		return int(value)
	}
	if read(5) != lowComplexity || read(4) == explicitRate || read(4) != 0 || read(3) != 0 {
		return nil
	}
	start := pos
	read(10) // the tag, the object type and the sample rate
	speakers, others, couplings := read(4)+read(4)+read(4), read(2)+read(3), read(4)
	for _, mixdownBits := range []int{4, 4, 3} {
		if read(1) == 1 {
			read(mixdownBits)
		}
	}
	length := pos - start + 5*(speakers+couplings) + 4*others
	element, written := make([]byte, (idBits+length+7)/8+1), 0 // the last byte says that there is no comment
	bits.WriteBitsUnsafe(element, &written, elementID, idBits)
	pos = start
	for range length {
		bits.WriteBitsUnsafe(element, &written, uint64(read(1)), 1)
	}
	if short {
		return nil
	}
	return element
}
