package viewer

import (
	"slices"

	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/media"
)

// Offer is the media lines that a viewer offers: one of video for each stream, and then audio.
type Offer struct{ lines []dial.Line }

const h264 = "level-asymmetry-allowed=1;packetization-mode=1;profile-level-id="

var (
	// extensions is what Chromium offers. Only transport-cc and the playout delay are read; the rest do no harm.
	extensions = []string{
		"urn:ietf:params:rtp-hdrext:toffset",
		"http://www.webrtc.org/experiments/rtp-hdrext/abs-send-time",
		"urn:3gpp:video-orientation",
		dial.TransportCCURI,
		dial.PlayoutDelayURI,
		"http://www.webrtc.org/experiments/rtp-hdrext/video-content-type",
		"http://www.webrtc.org/experiments/rtp-hdrext/video-timing",
		"http://www.webrtc.org/experiments/rtp-hdrext/color-space",
		dial.MidURI, dial.RIDURI, dial.RepairedRIDURI,
	}
	video = dial.Line{Extensions: extensions, Formats: []dial.Format{
		{Name: "H264", PayloadType: 108, RTX: 109, Parameters: h264 + "42e01f"},
		{Name: "H264", PayloadType: 102, RTX: 103, Parameters: h264 + "42001f"},
		{Name: "H264", PayloadType: 116, RTX: 117, Parameters: h264 + "4d001f"},
		{Name: "H264", PayloadType: 118, RTX: 119, Parameters: h264 + "64001f"},
		{Name: "VP8", PayloadType: 96, RTX: 97},
	}}
	audio = dial.Line{
		Audio:      true,
		Extensions: []string{1: extensions[1], 3: dial.TransportCCURI, 8: dial.MidURI},
		Formats:    []dial.Format{{Name: "opus", PayloadType: 111, Parameters: "minptime=10;useinbandfec=1"}, {Name: "red", PayloadType: 63, Parameters: "111/111"}},
	}.Prepared()
	// undecodable brings a video line to the size of a browser's.
	undecodable = []dial.Format{
		{Name: "VP9", PayloadType: 98, RTX: 99, Parameters: "profile-id=0"},
		{Name: "VP9", PayloadType: 100, RTX: 101, Parameters: "profile-id=2"},
		{Name: "VP9", PayloadType: 35, RTX: 36, Parameters: "profile-id=1"},
		{Name: "VP9", PayloadType: 37, RTX: 38, Parameters: "profile-id=3"},
		{Name: "AV1", PayloadType: 45, RTX: 46, Parameters: "level-idx=5;profile=2;tier=0"},
		{Name: "AV1", PayloadType: 47, RTX: 48, Parameters: "level-idx=5;profile=1;tier=0"},
		{Name: "H264", PayloadType: 41, RTX: 42, Parameters: h264 + "f4001f"},
		{Name: "H264", PayloadType: 104, RTX: 107, Parameters: "packetization-mode=0;profile-level-id=42001f"},
		{Name: "H264", PayloadType: 114, RTX: 115, Parameters: "packetization-mode=0;profile-level-id=42e01f"},
		{Name: "H264", PayloadType: 39, RTX: 40, Parameters: "packetization-mode=0;profile-level-id=4d001f"},
		{Name: "H264", PayloadType: 43, RTX: 44, Parameters: "packetization-mode=0;profile-level-id=f4001f"},
	}
	browserVideo = dial.Line{Extensions: extensions, Formats: slices.Concat(video.Formats, undecodable)}.Prepared()
)

// NewOffer offers the codecs that a viewer can deliver, with sound for the first few of the streams.
func NewOffer(streams, sounds int) Offer { return offerOf(video, streams, sounds) }

// BrowserOffer is NewOffer with the other formats that a browser lists, so that it costs a server as much to read.
func BrowserOffer(streams, sounds int) Offer { return offerOf(browserVideo, streams, sounds) }

// newer has the formats that a viewer offers only if it is told to.
var newer = map[media.Codec]dial.Format{
	media.AV1:  {Name: "AV1", PayloadType: 49, RTX: 50, Parameters: "level-idx=5;profile=0;tier=0"},
	media.H265: {Name: "H265", PayloadType: 51, RTX: 52, Parameters: "level-id=180;profile-id=1;tier-flag=0;tx-mode=SRST"},
}

// With returns the offer with AV1 or H.265 first on every video line. A viewer then gets that wherever it is a stream's cheapest.
func (o Offer) With(codec media.Codec) Offer {
	lines := slices.Clone(o.lines)
	for i, line := range lines {
		if !line.Audio {
			lines[i] = dial.Line{Extensions: line.Extensions, Formats: append([]dial.Format{newer[codec]}, line.Formats...)} // without any text that was prepared
		}
	}
	return Offer{lines}
}

func offerOf(picture dial.Line, streams, sounds int) Offer {
	return Offer{append(slices.Repeat([]dial.Line{picture}, streams), slices.Repeat([]dial.Line{audio}, min(sounds, streams))...)}
}

// playable reports whether an answer has anything that a viewer can deliver.
func playable(answer *dial.Answer) bool {
	return slices.ContainsFunc(answer.Lines, func(line dial.Line) bool {
		return slices.ContainsFunc(line.Formats, func(f dial.Format) bool { return f.Codec() != 0 })
	})
}
