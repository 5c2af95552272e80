// Package dial is the calling side of WHIP and WHEP, shared by the publisher
// and the viewer: offers and answers, HTTP signalling, ICE checks as the
// controlling agent, and the DTLS handshake.
//
// A Peer is the protocol without I/O. A Conn is a Peer on real sockets.
package dial

import (
	"fmt"
	"slices"
	"strings"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/rtc/sdp"
	"spillway.example/spillway/internal/rtc/transport"
)

// The header extensions that clients act on.
const (
	MidURI          = sdp.MidURI
	RIDURI          = sdp.RIDURI
	RepairedRIDURI  = sdp.RepairedRIDURI
	TransportCCURI  = sdp.TransportCCURI
	PlayoutDelayURI = sdp.PlayoutDelayURI
)

// Format is one payload type of a media line.
type Format struct {
	Name        string // as in a=rtpmap, such as "H264"
	Parameters  string // as in a=fmtp
	PayloadType uint8
	RTX         uint8 // the payload type of its retransmissions; 0 if it has none
}

// Codec returns the format's codec, or 0 if Spillway does not carry it.
func (f Format) Codec() media.Codec { return media.CodecNamed(f.Name) }

// Source is an SSRC and the one that repairs it. Either is 0 if it is not signalled.
type Source struct{ SSRC, RTX uint32 }

// Line is one media line of an offer or an answer. Its mid in an offer is its index.
type Line struct {
	Audio   bool
	Send    bool // the side that wrote the line sends on it
	Formats []Format
	// Extensions lists header extensions by URI. An extension's id is its index
	// plus one, and unused ids are empty.
	Extensions []string
	Source     Source
	RIDs       []string // simulcast layers, in an offer to send
	RIDTypes   []uint8  // their payload types, if those differ
	Deaf       bool     // in an offer to send: the sender takes no keyframe requests

	header, codecs string // what an offer says of the fields above, if it has been written
}

// Extension returns the id of a header extension, or 0 if the line lacks it.
func (l Line) Extension(uri string) uint8 {
	for i, extension := range l.Extensions {
		if extension == uri {
			return uint8(i + 1)
		}
	}
	return 0
}

// Local is the caller's half of one session.
type Local struct {
	transport.Credentials
	Identity  *transport.Identity
	Overlaps  bool // its offer has the flags sdp.Overlap, sdp.Names, sdp.AsksAgain and sdp.Skips
	Lines     bool // and sdp.Lines
	TakesSome bool // and sdp.Undecodable
}

// NewLocal draws fresh ICE credentials. An identity may serve any number of sessions.
func NewLocal(identity *transport.Identity) Local {
	return Local{Credentials: transport.NewCredentials(), Identity: identity}
}

// Offer writes a bundled offer. It lists no candidates: a server learns the
// caller's address from its checks.
func (l Local) Offer(lines []Line) string {
	const perLine = 450 // beside what is prepared, for a receiving line
	lines, size := slices.Clone(lines), 128
	for i := range lines {
		lines[i] = lines[i].Prepared()
		size += perLine + len(lines[i].header) + len(lines[i].codecs)
	}
	var w sdpWriter
	w.Grow(size)
	w.line("v=0\r\no=- 1 1 IN IP4 127.0.0.1\r\ns=-\r\nt=0 0")
	w.WriteString("a=group:BUNDLE")
	for mid := range lines {
		fmt.Fprintf(&w, " %d", mid)
	}
	w.line("\r\na=msid-semantic: WMS")
	if l.Overlaps {
		w.line("a=" + sdp.Overlap + "\r\na=" + sdp.Names + "\r\na=" + sdp.AsksAgain + "\r\na=" + sdp.Skips)
	}
	if l.TakesSome {
		w.line("a=" + sdp.Undecodable)
	}
	if l.Lines {
		w.line("a=" + sdp.Lines)
	}
	for mid, line := range lines {
		w.WriteString(line.header)
		w.line("a=ice-ufrag:%s\r\na=ice-pwd:%s\r\na=ice-options:trickle", l.Ufrag, l.Password)
		w.line("a=fingerprint:%s\r\na=setup:actpass\r\na=mid:%d", l.Identity.Fingerprint(), mid)
		w.line("a=rtcp-mux\r\na=rtcp-rsize")
		w.WriteString(line.codecs)
		if line.Send {
			w.sending(line, l.Ufrag, mid)
		} else {
			w.line("a=recvonly")
		}
	}
	return w.String()
}

// Prepared returns a line that is quicker to offer many times. Its formats and extensions must not be changed.
func (l Line) Prepared() Line {
	if l.header == "" {
		var header, codecs sdpWriter
		header.mediaHeader(l)
		codecs.codecs(l)
		l.header, l.codecs = header.String(), codecs.String()
	}
	return l
}

type sdpWriter struct{ strings.Builder }

func (w *sdpWriter) line(format string, args ...any) {
	fmt.Fprintf(w, format, args...)
	w.WriteString("\r\n")
}

func (w *sdpWriter) mediaHeader(line Line) {
	kind := "video"
	if line.Audio {
		kind = "audio"
	}
	fmt.Fprintf(w, "m=%s 9 UDP/TLS/RTP/SAVPF", kind)
	for _, format := range line.Formats {
		fmt.Fprintf(w, " %d", format.PayloadType)
		if format.RTX != 0 {
			fmt.Fprintf(w, " %d", format.RTX)
		}
	}
	w.line("\r\nc=IN IP4 0.0.0.0")
}

func (w *sdpWriter) codecs(line Line) {
	for i, uri := range line.Extensions {
		if uri != "" {
			w.line("a=extmap:%d %s", i+1, uri)
		}
	}
	for _, format := range line.Formats {
		w.format(line, format)
	}
}

func (w *sdpWriter) format(line Line, f Format) {
	if line.Audio {
		w.line("a=rtpmap:%d %s/48000/2", f.PayloadType, f.Name)
	} else {
		w.line("a=rtpmap:%[1]d %s/90000\r\na=rtcp-fb:%[1]d nack", f.PayloadType, f.Name)
		if !line.Deaf {
			w.line("a=rtcp-fb:%[1]d ccm fir\r\na=rtcp-fb:%[1]d nack pli", f.PayloadType)
		}
	}
	if line.Extension(TransportCCURI) != 0 {
		w.line("a=rtcp-fb:%d transport-cc", f.PayloadType)
	}
	if f.Parameters != "" {
		w.line("a=fmtp:%d %s", f.PayloadType, f.Parameters)
	}
	if f.RTX != 0 {
		w.line("a=rtpmap:%[1]d rtx/90000\r\na=fmtp:%[1]d apt=%d", f.RTX, f.PayloadType)
	}
}

func (w *sdpWriter) sending(line Line, name string, mid int) {
	w.line("a=sendonly\r\na=msid:%s track%d", name, mid)
	if line.Deaf {
		w.line("a=" + sdp.Heartbeat)
	}
	if line.Source.RTX != 0 {
		w.line("a=ssrc-group:FID %d %d", line.Source.SSRC, line.Source.RTX)
	}
	for _, ssrc := range []uint32{line.Source.SSRC, line.Source.RTX} {
		if ssrc != 0 {
			w.line("a=ssrc:%[1]d cname:%[2]s\r\na=ssrc:%[1]d msid:%[2]s track%d", ssrc, name, mid)
		}
	}
	for i, rid := range line.RIDs {
		if line.RIDTypes == nil {
			w.line("a=rid:%s send", rid)
		} else {
			w.line("a=rid:%s send pt=%d", rid, line.RIDTypes[i])
		}
	}
	if len(line.RIDs) > 0 {
		w.line("a=simulcast:send %s", strings.Join(line.RIDs, ";"))
	}
}
