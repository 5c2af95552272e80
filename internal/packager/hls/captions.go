package hls

import (
	"bytes"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/codec"
)

// Captions says which of the channels CC1 to CC4 a video has had.
type Captions [4]bool

// captionHeader begins the SEI payload of captions (ATSC A/53, part 4). A count and a spare byte follow, and then three bytes for each pair.
var captionHeader = []byte("\xb5\x00\x31GA94\x03")

// note looks at a frame, whose sample has the given data. A channel shows itself by a control code (CTA-608, 8.4).
func (c *Captions) note(frame *media.Frame, data []byte) {
	const valid, fieldBits, controlMask, control, secondChannel = 0x04, 0x03, 0x70, 0x10, 0x08
	carrier, carries := codec.FormatOf(frame.Codec).(codec.Carrier)
	if !carries || !bytes.Contains(data, captionHeader) {
		return
	}
	picture, _ := codec.FormatOf(frame.Codec).Unpack(nil, frame.Payloads) // it has just been unpacked for the sample
	for _, payload := range carrier.SEI(picture) {
		pairs, found := bytes.CutPrefix(payload, captionHeader)
		for pairs = pairs[min(2, len(pairs)):]; found && len(pairs) >= 3; pairs = pairs[3:] {
			if field := pairs[0] & fieldBits; pairs[0]&valid != 0 && field < 2 && pairs[1]&controlMask == control {
				c[2*field+pairs[1]&secondChannel/secondChannel] = true
			}
		}
	}
}
