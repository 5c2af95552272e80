// Package offer reads the SDP offers of viewers and senders and writes their answers.
//
// It does no I/O. Every error is a *signal.Refusal that names the cause. What
// it returns shares no memory with the offer, which may be tens of kilobytes,
// and an answer repeats only those parts of an offer that are plain tokens.
package offer

import (
	"slices"
	"strings"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/rtc/sdp"
)

const (
	// MaxSize is the longest offer in bytes. A browser needs 6 to 8 kB per stream.
	MaxSize = 128 << 10
	// maxSections leaves room for video and audio of every stream, and as many unusable lines.
	maxSections = 4 * signal.MaxStreams
	// maxToken bounds the names that an answer repeats.
	maxToken = 64
)

// description is an offer whose outline has been checked.
type description struct {
	origin   string
	session  sdp.Attributes
	sections []*section
	bundle   []string // the mids of the BUNDLE group; nil without one
}

// section is one m= line of an offer, with its attributes.
type section struct {
	heading
	sdp.Attributes
	formats         []offered // those that Spillway carries, in the offerer's order of preference; sections may share them
	open            bool      // a secure RTP line that is not switched off
	sends, receives bool      // from the offerer's side
}

// heading is what an answer must repeat of a section, even of one that it rejects.
type heading struct {
	kind, protocol, firstFormat, mid string
	rtcp                             rtcpOptions
}

// rtcpOptions says which of rtcpOptionNames a section offers. We take them all.
type rtcpOptions [len(rtcpOptionNames)]bool

var rtcpOptionNames = [...]string{"rtcp-mux", "rtcp-mux-only", "rtcp-rsize"}

const (
	video = "video"
	audio = "audio"
)

// The registered kinds of media, and the parts of registered protocols (RFC 8866, section 8.2).
var (
	kinds         = []string{audio, video, "text", "application", "message"}
	protocolWords = strings.Fields("UDP TLS RTP SAVPF SAVP AVPF AVP TCP DTLS SCTP MSRP BFCP UDT IX MRCPv2 FEC")
)

func badOffer(format string, args ...any) error {
	return signal.Refuse(signal.BadOffer, format, args...)
}

func parse(text string) (*description, error) {
	text, err := tidy(text)
	if err != nil {
		return nil, err
	}
	if !strings.HasPrefix(text, "v=0") {
		return nil, badOffer("the body is not SDP: it must begin with v=0, not %.20q", text)
	}
	if !strings.Contains(text, "\n") {
		return nil, badOffer("the SDP is one line; its lines must end in CRLF or LF")
	}
	parsed, err := sdp.Parse(text)
	if err != nil {
		return nil, badOffer("%v", err)
	}
	if count := len(parsed.Sections); count > maxSections {
		return nil, badOffer("the offer has %d m= lines; at most %d are allowed", count, maxSections)
	}
	d := &description{origin: parsed.Origin, session: parsed.Attributes, sections: make([]*section, 0, len(parsed.Sections))}
	for group := range d.session.All("group") {
		if mids, ok := strings.CutPrefix(group, "BUNDLE "); ok && d.bundle == nil {
			d.bundle = strings.Fields(mids)
		}
	}
	for i, m := range parsed.Sections {
		s, err := d.add(m)
		if err != nil {
			return nil, err
		}
		// A browser lists the same formats for every stream.
		switch twin := slices.IndexFunc(parsed.Sections[:i], func(other sdp.Section) bool {
			return other.Kind == m.Kind && other.Formats == m.Formats && other.Payloads == m.Payloads
		}); {
		case !s.open:
		case twin >= 0 && d.sections[twin].open:
			s.formats = d.sections[twin].formats
		default:
			s.formats = carriedLately(m)
		}
	}
	return d, nil
}

// tidy bounds a body and undoes what editors and shells do to its ends.
func tidy(text string) (string, error) {
	if len(text) > MaxSize {
		return "", signal.Refuse(signal.TooLarge, "the SDP has %d bytes; at most %d are allowed", len(text), MaxSize)
	}
	return strings.TrimRight(strings.TrimLeft(text, "\ufeff \t\r\n"), " \t\r\n"), nil
}

// headingOf returns a copy of what an answer repeats of an m= line, if that is safe.
func headingOf(m sdp.Section) (h heading, ok bool) {
	format, _ := sdp.Field(m.Formats)
	for word := range strings.SplitSeq(m.Protocol, "/") {
		if !slices.Contains(protocolWords, word) {
			return h, false
		}
	}
	if !slices.Contains(kinds, m.Kind) || !isToken(format) || len(m.Protocol) > maxToken {
		return h, false
	}
	return heading{kind: strings.Clone(m.Kind), protocol: strings.Clone(m.Protocol), firstFormat: strings.Clone(format)}, true
}

func (d *description) add(m sdp.Section) (*section, error) {
	h, ok := headingOf(m)
	if !ok {
		return nil, badOffer("m=%.20q has a malformed kind, protocol or format", m.Kind)
	}
	s := &section{heading: h, Attributes: m.Attributes}
	mid, named := s.First("mid")
	if named && !isToken(mid) {
		return nil, badOffer("a=mid:%.20q is not a token of at most %d characters", mid, maxToken)
	}
	if named && slices.ContainsFunc(d.sections, func(other *section) bool { return other.mid == mid }) {
		return nil, badOffer("a=mid:%s appears twice", mid)
	}
	s.mid = strings.Clone(mid)
	for i, name := range rtcpOptionNames {
		s.rtcp[i] = s.Has(name)
	}
	// A bundled section may leave it to the first to say so (RFC 9143, section 7.1.3).
	s.rtcp[0] = s.rtcp[0] || len(d.sections) > 0 && d.sections[0].rtcp[0]
	s.open = (s.kind == video || s.kind == audio) && strings.Contains(s.protocol, "RTP/SAVP") &&
		(m.Port != 0 || s.Has("bundle-only"))
	direction := s.Direction(d.session.Direction("sendrecv"))
	s.sends = direction == "sendrecv" || direction == "sendonly"
	s.receives = direction == "sendrecv" || direction == "recvonly"
	d.sections = append(d.sections, s)
	return s, nil
}

// isToken reports whether s is a short token (RFC 8866, section 9), and so safe to repeat.
func isToken(s string) bool {
	return s != "" && len(s) <= maxToken && !strings.ContainsFunc(s, func(r rune) bool {
		return r <= ' ' || r > '~' || strings.ContainsRune(`"(),/:;<=>?@[\]`, r)
	})
}
