package cmaf

import (
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"

	"spillway.example/spillway/internal/media"
)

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

// AppendSilence returns a segment or part of this audio track with silence up to a position, which may lie at most limit beyond its end.
// It returns what it cannot change as it is.
func (i *Init) AppendSilence(segment []byte, until, limit media.Position) []byte {
	var parts fmp4.Parts
	if err := parts.Unmarshal(segment); err != nil || len(parts) == 0 || len(parts[len(parts)-1].Tracks) != 1 {
		return segment
	}
	track := parts[len(parts)-1].Tracks[0]
	time := track.BaseTime
	for _, sample := range track.Samples {
		time += uint64(sample.Duration)
	}
	end := i.position(time)
	if until < end || until > end+limit {
		return segment
	}
	for _, sample := range i.Silence(end, until) {
		track.Samples = append(track.Samples, &fmp4.Sample{Duration: uint32(i.time(sample.Length)), Payload: sample.Data})
	}
	data, _ := marshal(parts.Marshal) // only the writer could fail, and it is memory
	return data
}
