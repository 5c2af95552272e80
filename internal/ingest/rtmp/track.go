package rtmp

import (
	"slices"

	"github.com/abema/go-mp4"
	"github.com/bluenviron/gortmplib/pkg/message"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"

	"spillway.example/spillway/internal/ingest/feed"
	"spillway.example/spillway/internal/media/codec/av1"
)

// These name every codec that the library lets through.
var (
	legacyVideo = map[uint8]feed.Codec{message.CodecH264: feed.H264, message.CodecH265: feed.HEVC}
	legacyAudio = map[uint8]feed.Codec{
		message.CodecMPEG4Audio: feed.AAC, message.CodecMPEG1Audio: feed.MPEGAudio,
		message.CodecLPCM: "PCM", message.CodecPCMA: "G.711", message.CodecPCMU: "G.711",
	}
	enhanced = map[message.FourCC]feed.Codec{
		message.FourCCAVC: feed.H264, message.FourCCHEVC: feed.HEVC, message.FourCCAV1: feed.AV1, message.FourCCVP9: feed.VP9,
		message.FourCCOpus: feed.Opus, message.FourCCMP4A: feed.AAC, message.FourCCMP3: feed.MPEGAudio, message.FourCCAC3: feed.AC3,
		message.FourCCFLAC: "FLAC",
	}
)

var startCode = []byte{0, 0, 0, 1}

// track holds what a sequence header says, and puts that back into the track's frames so that each can stand alone.
type track struct {
	feed.Track
	sentAs      feed.Codec    // what its messages name, which is not the Track's codec if the gateway cannot take this form of it
	sets        parameterSets // those in the video replace those of the sequence header
	header      []byte        // the sets, to go before each keyframe; or AAC's channel layout, to go before each frame
	lengthBytes int           // the size of the length before each NAL unit
	aac         *mpeg4audio.AudioSpecificConfig
	lost        bool // a message has been aborted since the last frame
}

// configureVideo takes a sequence header, which has at most one of the three.
func (t *track) configureVideo(avc *mp4.AVCDecoderConfiguration, hevc *mp4.HvcC, av1C *mp4.Av1C) error {
	t.header, t.sets = nil, nil
	switch {
	case avc != nil:
		t.lengthBytes = int(avc.LengthSizeMinusOne) + 1
		for _, set := range slices.Concat(avc.SequenceParameterSets, avc.PictureParameterSets) {
			t.sets.configure(feed.H264, set.NALUnit)
		}
	case hevc != nil:
		t.lengthBytes = int(hevc.LengthSizeMinusOne) + 1
		for _, array := range hevc.NaluArrays {
			for _, set := range array.Nalus {
				t.sets.configure(feed.HEVC, set.NALUnit)
			}
		}
	}
	if t.header = t.sets.annexB(); av1C != nil {
		t.header = av1C.ConfigOBUs
	}
	return t.checkHeader()
}

// takeSets brings the header up to date with the parameter sets in a picture.
func (t *track) takeSets(picture []byte) error {
	if t.sets.update(t.Codec, picture) {
		t.header = t.sets.annexB()
	}
	return t.checkHeader()
}

func (t *track) checkHeader() error {
	if len(t.header) > maxControlBytes {
		return malformed("the video's sequence header is over %d kB", maxControlBytes>>10)
	}
	return nil
}

// unwrap returns a packet that lacks only its times.
func (t *track) unwrap(payload []byte) (packet feed.Packet, err error) {
	packet, t.lost = feed.Packet{Track: t.ID, Data: payload, AfterLoss: t.lost}, false
	switch t.Codec {
	case feed.H264, feed.HEVC:
		if packet.Data, err = t.annexB(payload); err == nil {
			err = t.takeSets(packet.Data)
		}
	case feed.AV1: // a keyframe's own sequence header is newer than the track's
		if av1.SequenceHeader(payload) == nil {
			if led := slices.Concat(t.header, payload); av1.IsKey(led) {
				packet.Data = led
			}
		}
		return packet, nil
	case feed.AAC:
		packet.Data, err = t.adts(slices.Concat(t.header, payload))
	}
	if t.Video && feed.IsEntryPoint(t.Codec, packet.Data) && !feed.ContinuesPicture(t.Codec, packet.Data) {
		packet.Data = slices.Concat(t.header, packet.Data)
	}
	return packet, err
}

// annexB replaces the length before each NAL unit with a start code.
// mediacommon's conversion takes only lengths of four bytes and 50 units, and one picture may have more slices.
func (t *track) annexB(payload []byte) ([]byte, error) {
	out := make([]byte, 0, len(payload))
	for len(payload) > 0 {
		length := 0
		for _, b := range payload[:min(t.lengthBytes, len(payload))] {
			length = length<<8 | int(b)
		}
		end := t.lengthBytes + length
		if end > len(payload) {
			return nil, malformed("an RTMP frame of %s ends inside a NAL unit", t.Codec)
		}
		if length > 0 {
			out = append(append(out, startCode...), payload[t.lengthBytes:end]...)
		}
		payload = payload[end:]
	}
	return out, nil
}

func (t *track) adts(payload []byte) ([]byte, error) {
	const maxPayload = 1<<13 - 1 - 7 // the length has 13 bits, and counts the header
	if t.aac == nil || len(payload) > maxPayload {
		return nil, malformed("an AAC frame comes before its sequence header, or is over %d bytes", maxPayload)
	}
	frame, err := mpeg4audio.ADTSPackets{{Type: t.aac.Type, SampleRate: t.aac.SampleRate, ChannelConfig: t.aac.ChannelConfig, AU: payload}}.Marshal()
	if err != nil {
		return nil, malformed("the AAC cannot be converted (%v): set the encoder to AAC-LC at 48 kHz", err)
	}
	return frame, nil
}
