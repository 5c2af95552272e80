package rtmp

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/bluenviron/gortmplib/pkg/message"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"

	"spillway.example/spillway/internal/ingest/feed"
)

const (
	// RTMP has no list of tracks. The first packets wait this long, on the feed's clock, for audio or video that has yet to show itself.
	trackWait = 500 * time.Millisecond
	// maxWaiting bounds those packets if the feed's clock stands still.
	maxWaiting = 128

	// firstAudioID puts the ids of audio tracks above those of video tracks. RTMP numbers each kind from 0 to 255.
	firstAudioID = 256
)

// source implements feed.Source on a connection's messages.
type source struct {
	next   func() (message.Message, error)
	guard  *guard
	tracks map[int]*track
	list   []feed.Track

	awaitsVideo, awaitsAudio bool
	waiting                  []feed.Packet
	waitingBytes             int
	videoKbit                int // by the metadata
}

// unreadableAudio stands for a message of one of several audio tracks, which the library cannot read.
type unreadableAudio struct {
	message.Message
	fourCC message.FourCC
	number uint8
}

func newSource(next func() (message.Message, error), guard *guard) *source {
	return &source{next: next, guard: guard, tracks: map[int]*track{}, awaitsVideo: true, awaitsAudio: true}
}

func (s *source) Tracks() []feed.Track { return s.list }

func (s *source) Read() (feed.Packet, error) {
	for len(s.waiting) == 0 || s.awaitsVideo || s.awaitsAudio {
		msg, err := s.next()
		if err == nil {
			err = s.take(0, msg)
		} else if errors.Is(err, io.EOF) {
			err = feed.ErrNoGoodbye
		}
		if err == nil && len(s.tracks) > feed.MaxTracks {
			err = feed.ErrTooManyTracks
		}
		if err != nil {
			return feed.Packet{}, err
		}
	}
	packet := s.waiting[0]
	s.waiting, s.waitingBytes = slices.Delete(s.waiting, 0, 1), s.waitingBytes-len(packet.Data)
	return packet, nil
}

// take acts on a message for the audio or video track of the given number.
func (s *source) take(number uint8, msg message.Message) error {
	video, audio := int(number), firstAudioID+int(number)
	switch m := msg.(type) {
	case *message.VideoExMultitrack:
		return s.take(m.TrackID, m.Wrapped)
	case *message.AudioExMultitrack:
		return s.take(m.TrackID, m.Wrapped)

	case *message.Video:
		switch t := s.track(video, legacyVideo[m.Codec]); m.Type {
		case message.VideoTypeConfig:
			return t.configureVideo(m.AVCConfig, m.HEVCConfig, nil)
		case message.VideoTypeAU:
			return s.add(t, m.DTS, m.PTSDelta, m.AU)
		}
	case *message.VideoExSequenceStart:
		return s.track(video, enhanced[m.FourCC]).configureVideo(m.AVCConfig, m.HEVCConfig, m.AV1Config)
	case *message.VideoExCodedFrames:
		return s.add(s.track(video, enhanced[m.FourCC]), m.DTS, m.PTSDelta, m.Payload)
	case *message.VideoExFramesX:
		return s.add(s.track(video, enhanced[m.FourCC]), m.DTS, 0, m.Payload)

	case *message.Audio:
		t := s.track(audio, legacyAudio[m.Codec])
		if m.AACConfig != nil {
			s.configureAAC(t, m.AACConfig)
		}
		if m.AU != nil {
			return s.add(t, m.DTS, 0, m.AU)
		}
	case *message.AudioExSequenceStart:
		t := s.track(audio, enhanced[m.FourCC])
		if s.configureAAC(t, m.AACConfig); m.OpusConfig != nil && m.OpusConfig.ChannelCount > 2 {
			s.listAs(t, feed.SurroundOpus)
		} else {
			s.listAs(t, t.sentAs)
		}
	case *unreadableAudio:
		s.listAs(s.track(firstAudioID+int(m.number), enhanced[m.fourCC]), feed.Codec(fmt.Sprintf("a form of %q that cannot be read", binary.BigEndian.AppendUint32(nil, uint32(m.fourCC)))))
	case *message.AudioExCodedFrames:
		return s.add(s.track(audio, enhanced[m.FourCC]), m.DTS, 0, m.Payload)

	case *message.AbortMessage:
		for _, t := range s.tracks {
			t.lost = true
		}
	case *message.DataAMF0:
		s.readMetadata(m.Payload)
	case *message.CommandAMF0:
		if m.Name == "deleteStream" || m.Name == "closeStream" {
			return io.EOF
		}
	}
	return nil
}

// track returns the track with an id. It begins a new one if there is none, or if the codec has changed.
func (s *source) track(id int, codec feed.Codec) *track {
	if t := s.tracks[id]; t != nil && t.sentAs == codec {
		return t
	}
	t := &track{Track: feed.Track{ID: id, Video: id < firstAudioID}, sentAs: codec, lengthBytes: 4}
	if s.tracks[id] = t; id == 0 {
		t.Kbit = s.videoKbit
	}
	s.listAs(t, codec)
	s.awaitsVideo, s.awaitsAudio = s.awaitsVideo && !t.Video, s.awaitsAudio && t.Video
	return t
}

// listAs sets the codec under which a track is listed. One that the gateway cannot take is refused later, and need not end the feed.
func (s *source) listAs(t *track, codec feed.Codec) {
	t.Codec, s.list = codec, nil
	for _, id := range slices.Sorted(maps.Keys(s.tracks)) {
		s.list = append(s.list, s.tracks[id].Track)
	}
}

// configureAAC takes the sequence header that has just been read. The library drops its channel layout.
func (s *source) configureAAC(t *track, config *mpeg4audio.AudioSpecificConfig) {
	_, raw := s.guard.latest.splitAudio()
	t.aac, t.header = config, programConfig(raw)
}

func (s *source) add(t *track, dts, ptsOffset time.Duration, payload []byte) error {
	packet, err := t.unwrap(payload)
	if err != nil {
		return err
	}
	packet.DTS, packet.PTS = dts, dts+ptsOffset
	s.waiting, s.waitingBytes = append(s.waiting, packet), s.waitingBytes+len(packet.Data)
	if dts-s.waiting[0].DTS >= trackWait || len(s.waiting) >= maxWaiting || s.waitingBytes >= feed.MaxFrameBytes {
		s.awaitsVideo, s.awaitsAudio = false, false
	}
	return nil
}

// readMetadata ends the wait for audio if onMetaData names only a video codec, and the reverse. It also notes the bitrate.
func (s *source) readMetadata(values amf0.Data) {
	for _, value := range values {
		properties, _ := value.(amf0.Object)
		if array, ok := value.(amf0.ECMAArray); ok {
			properties = amf0.Object(array)
		}
		if kbit, _ := properties.GetFloat64("videodatarate"); kbit > 0 && kbit <= feed.MaxMbit*1000 {
			s.videoKbit = int(kbit)
		}
		_, video := properties.Get("videocodecid")
		if _, audio := properties.Get("audiocodecid"); video || audio {
			s.awaitsVideo, s.awaitsAudio = s.awaitsVideo && video, s.awaitsAudio && audio
		}
	}
}
