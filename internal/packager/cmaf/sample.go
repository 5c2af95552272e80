package cmaf

import (
	"math"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"

	"spillway.example/spillway/internal/ingest/feed"
	"spillway.example/spillway/internal/media"
)

const (
	// LastPictureLength is how long a picture lasts if none follows it.
	LastPictureLength = media.Second / 30
	// MinSampleLength is how close together Fit may move two samples.
	MinSampleLength = media.Second / 1000
	aacFrameLength  = mpeg4audio.SamplesPerAccessUnit * media.Second / audioRate
)

// Sample is one picture or one audio packet, as MP4 stores it.
type Sample struct {
	Position media.Position
	Length   media.Position // how long it lasts if no sample follows it
	Init     *Init          // set if, and only if, a decoder can start here
	Data     []byte
}

// Key reports whether a decoder can start at the sample.
func (s Sample) Key() bool { return s.Init != nil }

// End returns where the sample ends if none follows it.
func (s Sample) End() media.Position { return s.Position + s.Length }

// Opus converts one packet.
func Opus(position media.Position, packet []byte) Sample {
	return Sample{Position: position, Length: media.Ticks(feed.OpusDuration(packet)), Init: OpusInit, Data: packet}
}

// AAC converts consecutive ADTS frames of stereo AAC-LC at 48 kHz.
func AAC(position media.Position, frames []byte) (samples []Sample, err error) {
	var packets mpeg4audio.ADTSPackets
	if err := packets.Unmarshal(frames); err != nil {
		return nil, err
	}
	for _, packet := range packets {
		samples = append(samples, Sample{Position: position, Length: aacFrameLength, Init: AACInit, Data: packet.AU})
		position += aacFrameLength
	}
	return samples, nil
}

// Fragment returns one moof and mdat. Each sample lasts until the next, and the last one until end.
func (i *Init) Fragment(samples []Sample, end media.Position) []byte {
	// Sequence numbers only have to rise. A count would depend on when the packager started.
	part := fmp4.Part{SequenceNumber: uint32(samples[0].Position / (media.Second / 100)), Tracks: []*fmp4.PartTrack{i.partTrack(1, samples, end)}}
	data, _ := marshal(part.Marshal) // only the writer could fail, and it is memory
	return data
}

func (i *Init) partTrack(id int, samples []Sample, end media.Position) *fmp4.PartTrack {
	track := &fmp4.PartTrack{ID: id, BaseTime: i.time(samples[0].Position), Samples: make([]*fmp4.Sample, len(samples))}
	for n, sample := range slices.Backward(samples) {
		track.Samples[n] = &fmp4.Sample{Duration: uint32(i.time(end) - i.time(sample.Position)), IsNonSyncSample: !sample.Key(), Payload: sample.Data}
		end = sample.Position
	}
	return track
}

// HoldLastPicture returns a video segment or part whose last picture lasts just past a position, so that no rounding leaves a hole before it.
// It never shortens a picture, and returns what it cannot change as it is.
func HoldLastPicture(segment []byte, until media.Position) []byte {
	var parts fmp4.Parts
	if err := parts.Unmarshal(segment); err != nil || len(parts) == 0 {
		return segment
	}
	for _, track := range parts[len(parts)-1].Tracks {
		left := int64(AnyVideo.time(until+videoTimeStep) - track.BaseTime)
		for n, sample := range track.Samples {
			if n == len(track.Samples)-1 && left > int64(sample.Duration) && left <= math.MaxUint32 {
				sample.Duration = uint32(left)
			}
			left -= int64(sample.Duration)
		}
	}
	data, _ := marshal(parts.Marshal) // only the writer could fail, and it is memory
	return data
}

// Rewrite turns a segment of this track into one fragment of another file. There it has the given track ID, sequence number and start.
func (i *Init) Rewrite(segment []byte, id int, sequence uint32, start media.Position) ([]byte, error) {
	var parts fmp4.Parts
	if err := parts.Unmarshal(segment); err != nil {
		return nil, err
	}
	joined := &fmp4.PartTrack{ID: id, BaseTime: i.time(start)}
	for _, part := range parts {
		for _, track := range part.Tracks {
			joined.Samples = append(joined.Samples, track.Samples...)
		}
	}
	return marshal(fmp4.Part{SequenceNumber: sequence, Tracks: []*fmp4.PartTrack{joined}}.Marshal)
}

// Samples returns those of a segment of this track that begin between two positions.
func (i *Init) Samples(segment []byte, from, to media.Position) (samples []Sample, err error) {
	var parts fmp4.Parts
	if err := parts.Unmarshal(segment); err != nil {
		return nil, err
	}
	for _, part := range parts {
		for _, track := range part.Tracks {
			at := track.BaseTime
			for _, stored := range track.Samples {
				sample := Sample{Position: i.position(at), Length: i.position(uint64(stored.Duration)), Data: stored.Payload}
				if at += uint64(stored.Duration); !stored.IsNonSyncSample {
					sample.Init = i
				}
				if sample.Position >= from && sample.Position < to {
					samples = append(samples, sample)
				}
			}
		}
	}
	return samples, nil
}

// Outline is what a segment's bytes say of it.
type Outline struct {
	Start, End media.Position
	Idle       media.Position // how much longer than usual its last sample lasts
	Init       *Init          // nil unless it begins with a keyframe
}

// Outline describes a segment that has this track's clock, and reports whether it could be read.
func (i *Init) Outline(segment []byte) (_ Outline, ok bool) {
	samples, _ := i.Samples(segment, 0, math.MaxInt64)
	if len(samples) == 0 {
		return Outline{}, false
	}
	first, last, usual := samples[0], samples[len(samples)-1], aacFrameLength
	if i.Codec == OpusInit.Codec {
		usual = Opus(last.Position, last.Data).Length
	} else if i.codec.IsVideo() {
		if usual = LastPictureLength; first.Key() {
			if first.Init = initOfStored(first.Data); first.Init == nil {
				return Outline{}, false
			}
		}
	}
	return Outline{first.Position, last.End(), max(last.Length-usual, 0), first.Init}, last.End() > first.Position
}

// Fit returns a fragment that lasts from start to end. It moves the first sample to the start, and others only as far as their order needs.
func (i *Init) Fit(samples []Sample, start, end media.Position) []byte {
	samples = slices.Clone(samples)
	samples[0].Position = start
	for n := 1; n < len(samples); n++ {
		samples[n].Position = min(max(samples[n].Position, samples[n-1].Position+MinSampleLength), end)
	}
	return i.Fragment(samples, end)
}
