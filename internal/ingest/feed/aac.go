package feed

import "github.com/bluenviron/mediacommon/v2/pkg/bits"

// An element of an AAC frame begins with an ID. The one that spells out a channel layout is in ISO/IEC 14496-3, table 4.2.
const (
	AACElementIDBits = 3
	AACLayoutID      = 5
)

// AACLayout returns the channel layout that is spelled out from a bit on, as an element to go before a frame. It returns nil if that is cut short.
func AACLayout(config []byte, start int) []byte {
	pos, short := start, false
	read := func(count int) int {
		value, err := bits.ReadBits(config, &pos, count)
		short = short || err != nil
		return int(value)
	}
	read(10) // the tag, the object type and the sample rate
	speakers, others, couplings := read(4)+read(4)+read(4), read(2)+read(3), read(4)
	for _, mixdownBits := range []int{4, 4, 3} {
		if read(1) == 1 {
			read(mixdownBits)
		}
	}
	length := pos - start + 5*(speakers+couplings) + 4*others
	element, written := make([]byte, (AACElementIDBits+length+7)/8+1), 0 // the last byte says that there is no comment
	bits.WriteBitsUnsafe(element, &written, AACLayoutID, AACElementIDBits)
	pos = start
	for range length {
		bits.WriteBitsUnsafe(element, &written, uint64(read(1)), 1)
	}
	if short {
		return nil
	}
	return element
}
