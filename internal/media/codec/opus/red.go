package opus

import "encoding/binary"

// The headers of a RED payload (RFC 2198, section 3): four bytes for each earlier packet, and one for the primary.
const (
	redHeaderSize  = 4
	redMoreFollows = 0x80
	redLengthBits  = 10
	redMaxLength   = 1<<redLengthBits - 1
	redMaxOffset   = 1<<14 - 1
)

// Block is one Opus packet in a RED payload.
type Block struct {
	Packet []byte
	Offset uint32 // how many samples it lies before the RTP timestamp
}

// PackRED returns a RED payload of at most limit bytes. The earlier packets come oldest first, and the oldest are left out if
// they do not all fit. It returns nil if none does.
func PackRED(payloadType uint8, earlier []Block, primary []byte, limit int) []byte {
	size, first := 1+len(primary), len(earlier)
	for ; first > 0; first-- {
		b := earlier[first-1]
		if b.Offset > redMaxOffset || len(b.Packet) > min(redMaxLength, limit-size-redHeaderSize) {
			break
		}
		size += redHeaderSize + len(b.Packet)
	}
	if first == len(earlier) {
		return nil
	}
	payload := make([]byte, 0, size)
	for _, b := range earlier[first:] {
		payload = binary.BigEndian.AppendUint32(payload, uint32(redMoreFollows|payloadType)<<24|b.Offset<<redLengthBits|uint32(len(b.Packet)))
	}
	payload = append(payload, payloadType)
	for _, b := range earlier[first:] {
		payload = append(payload, b.Packet...)
	}
	return append(payload, primary...)
}

// UnpackRED appends the packets of a RED payload to blocks, the primary last. They point into the payload.
// A malformed payload adds none.
func UnpackRED(blocks []Block, payload []byte) []Block {
	end := 0
	for end < len(payload) && payload[end]&redMoreFollows != 0 {
		end += redHeaderSize
	}
	if end >= len(payload) {
		return blocks
	}
	given, data := len(blocks), payload[end+1:]
	for headers := payload[:end]; len(headers) > 0; headers = headers[redHeaderSize:] {
		header := binary.BigEndian.Uint32(headers)
		length := int(header & redMaxLength)
		if length > len(data) {
			return blocks[:given]
		}
		blocks, data = append(blocks, Block{data[:length], header >> redLengthBits & redMaxOffset}), data[length:]
	}
	return append(blocks, Block{Packet: data})
}
