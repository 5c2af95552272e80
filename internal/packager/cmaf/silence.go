package cmaf

import "spillway.example/spillway/internal/media"

// OpusSilence is a silent packet of 20 ms.
var OpusSilence = []byte{0xf8, 0xff, 0xfe}

var aacSilence = []byte{0x21, 0x10, 0x04, 0x60, 0x8c, 0x1c}

// Silence returns as many silent samples of this audio track as best fill the time between two positions.
func (i *Init) Silence(start, end media.Position) (samples []Sample) {
	sample := Opus(start, OpusSilence)
	if i.Codec == AACInit.Codec {
		sample = Sample{Position: start, Length: aacFrameLength, Init: AACInit, Data: aacSilence}
	}
	for ; sample.Position+sample.Length/2 <= end; sample.Position = sample.End() {
		samples = append(samples, sample)
	}
	return samples
}
