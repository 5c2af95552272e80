package hlstest

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/codec"
	"spillway.example/spillway/lab/synth"
)

// Sender describes a publication of one video layer and audio.
type Sender struct {
	Publication  media.Publication
	FrameRate    int
	Group        time.Duration
	Height       int
	PictureBytes int // zero for 100
	// Dropped, if set, has the camera miss one picture in ten.
	Dropped *rand.Rand
	// Faults, if set, makes the sender pause, lose audio and answer keyframe requests.
	Faults *rand.Rand
}

// Frames returns what an origin sends of the publication between two positions. A picture's number is its position in milliseconds, less a multiple of 2³².
func (s Sender) Frames(from, to media.Position) (frames []*media.Frame) {
	video := testkit.Must(synth.NewVideo(synth.VideoConfig{Stream: "game", Height: s.Height}))
	befalls := func(oneIn int) bool { return s.Faults != nil && s.Faults.IntN(oneIn) == 0 }
	for at, audioAt, keyAt := from, from, from; at < to; at += media.Second / media.Position(s.FrameRate) {
		if befalls(20 * s.FrameRate) {
			at += media.Position(s.Faults.Int64N(int64(6 * media.Second)))
			audioAt = max(audioAt, at)
		}
		for ; audioAt < at; audioAt += media.Ticks(synth.AudioFrame) {
			if packet := synth.AppendAudio(nil, synth.Truth{Frame: uint32(audioAt / 90)}, 40); !befalls(50) {
				frames = append(frames, &media.Frame{Track: media.Audio, Codec: media.Opus, Position: audioAt, Key: true, Publication: s.Publication, Payloads: [][]byte{packet}})
			}
		}
		if s.Dropped != nil && at < keyAt && s.Dropped.IntN(10) == 0 {
			continue
		}
		key := at >= keyAt || befalls(10*s.FrameRate)
		units, _ := video.Encode(synth.Shot{Frame: uint32(at / 90), Key: key, Bytes: cmp.Or(s.PictureBytes, 100), At: (at - from).Duration()})
		if sps, pps := video.ParameterSets(); key {
			units, keyAt = append([][]byte{sps, pps}, units...), at+media.Ticks(s.Group)
		}
		payloads := codec.FormatOf(media.H264).Pack(bytes.Join(append([][]byte{nil}, units...), []byte{0, 0, 0, 1}), media.MaxPayload)
		frames = append(frames, &media.Frame{Codec: media.H264, Position: at, Key: key, Publication: s.Publication, Payloads: payloads})
	}
	return frames
}

// Leaf passes frames on as the tree does after it has skipped some. Its zero value has had everything so far.
type Leaf struct {
	missed [media.Tracks]media.PublicationName
}

// Miss notes a frame that does not reach the leaf.
func (l *Leaf) Miss(frame *media.Frame) { l.missed[frame.Track] = frame.Publication.Name }

// Take returns the frame as the sink gets it, or nil if its chain is broken.
func (l *Leaf) Take(frame *media.Frame) *media.Frame {
	taken := *frame
	if taken.AfterLoss = frame.AfterLoss || l.missed[frame.Track] == frame.Publication.Name; taken.AfterLoss && !frame.Key {
		return nil
	}
	l.missed[frame.Track] = 0
	return &taken
}
