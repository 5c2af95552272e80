// Package mpegts reads a feed from an MPEG transport stream, and writes one audio track as one.
// The library astits parses the stream. This package bounds its memory, and passes on only what has arrived whole.
package mpegts

import (
	"strings"

	"github.com/asticode/go-astits"

	"spillway.example/spillway/internal/ingest/feed"
)

var (
	videoCodecs = map[astits.StreamType]feed.Codec{
		astits.StreamTypeH264Video: feed.H264, astits.StreamTypeH265Video: feed.HEVC, astits.StreamTypeMPEG2Video: feed.MPEG2Video,
		astits.StreamTypeMPEG1Video: "MPEG-1 video", astits.StreamTypeMPEG4Video: "MPEG-4 part 2", astits.StreamTypeVC1Video: "VC-1",
		0x21: "JPEG 2000", 0x32: "JPEG XS", 0x33: "VVC",
	}
	audioCodecs = map[astits.StreamType]feed.Codec{
		astits.StreamTypeAACAudio: feed.AAC, astits.StreamTypeAACLATMAudio: feed.AACLATM,
		astits.StreamTypeMPEG1Audio: feed.MPEGAudio, astits.StreamTypeMPEG2Audio: feed.MPEGAudio,
		astits.StreamTypeAC3Audio: feed.AC3, astits.StreamTypeEAC3Audio: feed.EAC3, astits.StreamTypeDTSAudio: "DTS",
	}
)

// describe returns the track of an elementary stream. Its codec is empty if it is neither audio nor video.
func describe(stream *astits.PMTElementaryStream) feed.Track {
	const (
		opusID, pcmID  = 'O'<<24 | 'p'<<16 | 'u'<<8 | 's', 'B'<<24 | 'S'<<16 | 'S'<<8 | 'D'
		av1ID          = 'A'<<24 | 'V'<<16 | '0'<<8 | '1'
		opusChannelTag = 0x80
	)
	if codec, ok := videoCodecs[stream.StreamType]; ok {
		return feed.Track{ID: int(stream.ElementaryPID), Video: true, Codec: codec}
	}
	track, surround := feed.Track{ID: int(stream.ElementaryPID), Codec: audioCodecs[stream.StreamType]}, false
	for _, d := range stream.ElementaryStreamDescriptors {
		switch {
		case d.ISO639LanguageAndAudioType != nil:
			code := d.ISO639LanguageAndAudioType.Language
			track.Language = strings.Trim(string(code[:min(len(code), 3)]), " \x00")
		case stream.StreamType != astits.StreamTypePrivateData:
		case d.AC3 != nil:
			track.Codec = feed.AC3
		case d.EnhancedAC3 != nil:
			track.Codec = feed.EAC3
		case d.Registration != nil && d.Registration.FormatIdentifier == opusID:
			track.Codec = feed.Opus
		case d.Registration != nil && d.Registration.FormatIdentifier == av1ID:
			track.Video, track.Codec = true, "AV1 in a transport stream" // which has start codes, unlike feed.AV1
		case d.Registration != nil && d.Registration.FormatIdentifier == pcmID:
			track.Codec = "SMPTE 302M PCM"
		case d.Extension != nil && d.Extension.Tag == opusChannelTag && d.Extension.Unknown != nil && len(*d.Extension.Unknown) > 0:
			surround = (*d.Extension.Unknown)[0] > 2
		}
	}
	if track.Codec == feed.Opus && surround {
		track.Codec = feed.SurroundOpus
	}
	return track
}
