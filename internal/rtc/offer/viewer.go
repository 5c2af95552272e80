package offer

import (
	"net/url"
	"slices"
	"strconv"
	"strings"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/rtc/sdp"
	"spillway.example/spillway/internal/rtc/transport"
)

// Viewer is a WHEP offer.
type Viewer struct {
	Remote transport.Remote
	// Video and Audio are the lines on which the viewer can receive, in the offer's order.
	Video, Audio []Line
	// Firefox is set if that browser made the offer, which it signs in the o= line.
	Firefox bool
	// Libdatachannel is likewise set for that library.
	Libdatachannel bool
	// Overlaps is set if the offer has the flag sdp.Overlap.
	Overlaps bool
	// WantsNames is set if it has the flag sdp.Names.
	WantsNames bool
	// Skips is set if it has the flag sdp.Skips.
	Skips bool
	// TakesSome is set if it has the flag sdp.Undecodable.
	TakesSome bool

	outline outline
}

// Line is one m= line on which a viewer can receive.
type Line struct {
	Formats []Format // at most one per codec. Use All
	// TransportCC and PlayoutDelay are header extension ids from 1 to 14, or zero for none.
	TransportCC, PlayoutDelay uint8
	// Newer has the formats of the codecs that came after release 0.7.1. An edge of that release would crash on them in a session that it backs up.
	Newer []Format
	// Orientation is a header extension id too.
	Orientation uint8
	// Main10 says that it offers that profile of H.265.
	Main10 bool
}

func newLine(formats []Format) (l Line) {
	for _, format := range formats {
		l.Main10 = l.Main10 || format.besideMain10
		if format.Codec.Newer() {
			l.Newer = append(l.Newer, format)
		} else {
			l.Formats = append(l.Formats, format)
		}
	}
	return l
}

// All returns the line's formats in the codecs that this release knows. An edge of a later one may have read the offer.
func (l Line) All() []Format {
	return slices.DeleteFunc(slices.Concat(l.Formats, l.Newer), func(f Format) bool { return f.Codec >= media.CodecLimit })
}

// Format returns the line's format for a codec, if the viewer decodes it.
func (l Line) Format(codec media.Codec) (Format, bool) {
	for _, formats := range [][]Format{l.Formats, l.Newer} {
		if i := indexOf(formats, codec); i >= 0 {
			return formats[i], true
		}
	}
	return Format{}, false
}

func indexOf(formats []Format, codec media.Codec) int {
	return slices.IndexFunc(formats, func(f Format) bool { return f.Codec == codec })
}

// Source is what an edge sends on one line. The zero Source leaves its line inactive.
type Source struct {
	Stream        string
	SSRC, RTXSSRC uint32 // RTXSSRC is announced only if the line has RTX
}

// ParseViewer reads a WHEP offer. Lines that cannot be served, such as data
// channels, are left out, and the answer rejects them.
func ParseViewer(text string) (*Viewer, error) {
	d, err := parse(text)
	if err != nil {
		return nil, err
	}
	v := &Viewer{Firefox: strings.HasPrefix(d.origin, "mozilla"), Overlaps: d.session.Has(sdp.Overlap), WantsNames: d.session.Has(sdp.Names)}
	v.Libdatachannel, v.Skips, v.TakesSome = strings.HasPrefix(d.origin, "rtc "), d.session.Has(sdp.Skips), d.session.Has(sdp.Undecodable)
	slots := make([]slot, len(d.sections))
	var line Line
	for i, s := range d.sections {
		formats := playable(s.formats)
		noteSmooth(formats, d.session)
		slots[i] = slot{heading: s.heading, formats: formats, line: unused}
		transportCC := settleTransportCC(d.extension(s, sdp.TransportCCURI, "sendonly"), formats)
		if i > 0 && slices.Equal(formats, slots[i-1].formats) { // as for most of a browser's streams, which then share them
			slots[i].formats, line = slots[i-1].formats, Line{Formats: line.Formats, Newer: line.Newer, Main10: line.Main10}
		} else {
			line = newLine(formats)
		}
		line.TransportCC = transportCC
		switch {
		case !s.receives || len(formats) == 0:
		case s.kind == video:
			line.PlayoutDelay, line.Orientation = d.extension(s, sdp.PlayoutDelayURI, "sendonly"), d.extension(s, sdp.OrientationURI, "sendonly")
			slots[i].line, v.Video = len(v.Video), append(v.Video, line)
		default:
			slots[i].line, v.Audio = len(v.Audio), append(v.Audio, line)
		}
	}
	if err := v.check(d); err != nil {
		return nil, err
	}
	if v.outline, v.Remote, err = d.outline(slots); err != nil {
		return nil, err
	}
	v.Remote.HeedsGoodbye, v.Remote.HasFlag = v.Overlaps, !v.Libdatachannel
	return v, nil
}

// CountLines returns how many video and audio lines a request's offer has. The request keeps that, since counting reads the whole text.
func CountLines(request *signal.WatchRequest) (video, audio int) {
	if request.VideoLines+request.AudioLines == 0 {
		request.VideoLines, request.AudioLines = sdp.CountLines(request.Offer)
	}
	return request.VideoLines, request.AudioLines
}

// check says why, if the viewer would get no picture although it wants one, or nothing at all.
func (v *Viewer) check(d *description) error {
	wants := func(kind string) bool {
		return slices.ContainsFunc(d.sections, func(s *section) bool { return s.open && s.receives && s.kind == kind })
	}
	switch {
	case len(v.Video) == 0 && wants(video):
		return signal.Refuse(signal.UnsupportedCodec, "the offer has neither VP8 nor H264 with packetization-mode=1, nor AV1 or H265")
	case len(v.Video)+len(v.Audio) > 0:
		return nil
	case wants(audio):
		return signal.Refuse(signal.UnsupportedCodec, "the offer has no video, and its audio is not Opus")
	}
	return badOffer("the offer receives nothing: it needs a recvonly m=video line over UDP/TLS/RTP/SAVPF")
}

// playable keeps the best format of each codec.
func playable(carried []offered) []Format {
	var formats []Format
	for _, c := range carried {
		c.REDPayloadType = c.red
		switch i := indexOf(formats, c.Codec); {
		case c.Codec == media.H264 && c.h264.mode == singleUnits:
		case i < 0:
			formats = append(formats, c.Format)
		case c.h264.better(formats[i].h264), c.h265 == h265Parameters{} && formats[i].h265 != c.h265:
			formats[i] = c.Format
		}
	}
	return formats
}

// GrantLines has the answer say that the viewer will be told which streams are live. Unless the base is zero, it may also add lines.
func (v *Viewer) GrantLines(base uint32) {
	if v.outline.lines = sdp.Lines; base != 0 {
		v.outline.lines += ":" + strconv.FormatUint(uint64(base), 10)
	}
}

// NameUndecodable has the answer say that the viewer lacks the codec of some streams.
func (v *Viewer) NameUndecodable(streams []string) {
	v.outline.undecodable = strings.Join(streams, ",")
}

// Answer returns the answer that sends the given sources on v.Video and v.Audio,
// in order. Lines beyond the sources are inactive.
func (v *Viewer) Answer(local transport.Local, videos, audios []Source) string {
	return v.outline.answer(local, func(w *writer, s slot) {
		lines, sources := v.Video, videos
		if s.kind == audio {
			lines, sources = v.Audio, audios
		}
		if s.line == unused || s.line >= len(sources) || sources[s.line] == (Source{}) {
			w.line("a=inactive")
			return
		}
		w.line("a=sendonly")
		w.extension(lines[s.line].TransportCC, sdp.TransportCCURI)
		w.extension(lines[s.line].PlayoutDelay, sdp.PlayoutDelayURI)
		w.extension(lines[s.line].Orientation, sdp.OrientationURI)
		w.source(s, sources[s.line])
	})
}

// source names a line's SSRCs. A stream's video and audio share its name as their
// MediaStream and CNAME, which makes a browser keep them in step.
func (w *writer) source(s slot, source Source) {
	stream := url.QueryEscape(source.Stream)
	msid := stream + " " + s.kind + "-" + s.mid
	w.line("a=msid:%s", msid)
	ssrcs := []uint32{source.SSRC}
	if source.RTXSSRC != 0 && slices.ContainsFunc(s.formats, func(f Format) bool { return f.RTXPayloadType != 0 }) {
		w.line("a=ssrc-group:FID %d %d", source.SSRC, source.RTXSSRC)
		ssrcs = append(ssrcs, source.RTXSSRC)
	}
	for _, ssrc := range ssrcs {
		w.line("a=ssrc:%d cname:%s\r\na=ssrc:%[1]d msid:%[3]s", ssrc, stream, msid)
	}
}
