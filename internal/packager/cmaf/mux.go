package cmaf

import (
	"errors"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"

	"spillway.example/spillway/internal/media"
)

// Mux returns one fragment with a video segment's pictures, and with those samples of this audio track's segments that begin while they last.
// Silence fills whatever those leave, so the audio is unbroken and ends no sooner than the video.
// The fragment goes with the Header of the video's Init and then this one.
func (i *Init) Mux(video []byte, audio ...[]byte) ([]byte, error) {
	var parts fmp4.Parts
	if err := parts.Unmarshal(video); err != nil || len(parts) == 0 || len(parts[0].Tracks) == 0 {
		return nil, errors.Join(err, errors.New("the video segment has no fragment"))
	}
	pictures := &fmp4.PartTrack{ID: 1, BaseTime: parts[0].Tracks[0].BaseTime}
	start, end := AnyVideo.position(pictures.BaseTime), AnyVideo.position(pictures.BaseTime)
	for _, part := range parts {
		for _, track := range part.Tracks {
			for _, picture := range track.Samples {
				pictures.Samples, end = append(pictures.Samples, picture), end+AnyVideo.position(uint64(picture.Duration))
			}
		}
	}
	var sound []Sample
	usual, reached := i.Silence(0, media.Second)[0], start
	for _, segment := range audio {
		samples, err := i.Samples(segment, start, end)
		if err != nil {
			return nil, err
		}
		for _, sample := range samples {
			if sample.Position-reached > usual.Length { // the segment before has the sample that reaches into this one
				sound = append(sound, i.Silence(reached, sample.Position)...)
			}
			if sample.Length = aacFrameLength; i.Codec == OpusInit.Codec { // the last one before a pause is stored as lasting through it
				sample.Length = Opus(0, sample.Data).Length
			}
			sound, reached = append(sound, sample), sample.End()
		}
	}
	for ; reached < end-MinSampleLength || len(sound) == 0; reached += usual.Length {
		usual.Position = reached
		sound = append(sound, usual)
	}
	return marshal(fmp4.Part{SequenceNumber: parts[0].SequenceNumber, Tracks: []*fmp4.PartTrack{pictures, i.partTrack(2, sound, max(reached, end+MinSampleLength/10))}}.Marshal)
}
