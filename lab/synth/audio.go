package synth

import "time"

// AudioFrame is the length of sound in one Opus packet.
const AudioFrame = 20 * time.Millisecond

// opusSilence is a CELT frame with its silence flag set (RFC 6716 section 4.3).
var opusSilence = []byte{0xff, 0xfe}

// AppendAudio appends to b one Opus packet of silence, padded to size bytes if the truth
// leaves room. Of the truth, the caller gives Stream, Publication, Frame and Sent.
func AppendAudio(b []byte, t Truth, size int) []byte {
	// RFC 6716 section 3.2.5: fullband stereo CELT of 20 ms; one frame, with padding.
	const contents, oneFramePadded, longestRun = 0xff, 0x41, 254
	start := len(b)
	b = append(b, contents, oneFramePadded)

	// A run of padding costs a byte to announce. The first byte of the padding stays
	// zero, which tells decoders that look for extensions there that none follow.
	left := max(size-len(b[start:])-len(opusSilence), 2+truthBytes)
	padding := 0
	for ; left > longestRun+1; left -= longestRun + 1 {
		b, padding = append(b, longestRun+1), padding+longestRun
	}
	b, padding = append(b, byte(left-1)), padding+left-1
	b = append(b, opusSilence...)
	b = append(b, make([]byte, padding)...)
	copy(b[len(b)-padding+1:], blankTruth)

	t.Audio, t.Reference = true, t.Frame
	seal(t, b[start:])
	return b
}
