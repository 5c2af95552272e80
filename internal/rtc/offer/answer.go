package offer

import (
	"fmt"
	"hash/crc32"
	"slices"
	"strings"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/rtc/sdp"
	"spillway.example/spillway/internal/rtc/transport"
)

// outline is all that is kept of an offer's shape until it is answered.
type outline struct {
	slots   []slot
	bundled bool
	lines   string // the answer's attribute sdp.Lines, if it has one

	undecodable string // the value of its attribute sdp.Undecodable
}

// slot is one m= line of the answer.
type slot struct {
	heading
	formats []Format // none if the line is rejected
	line    int      // its place among the usable lines of its kind, or unused
}

const unused = -1

// outline checks the transport of the sections that slots accept, one slot per section.
func (d *description) outline(slots []slot) (outline, transport.Remote, error) {
	var accepted []*section
	for i, s := range slots {
		if len(s.formats) > 0 {
			accepted = append(accepted, d.sections[i])
		}
	}
	remote, err := d.remote(accepted)
	return outline{slots: slots, bundled: slices.Contains(d.bundle, accepted[0].mid)}, remote, err
}

// writer builds SDP text.
type writer struct{ strings.Builder }

func (w *writer) line(format string, args ...any) {
	if len(args) == 0 {
		w.WriteString(format)
	} else {
		fmt.Fprintf(w, format, args...)
	}
	w.WriteString("\r\n")
}

// repeat writes an earlier part again if it is the same, or else has it written. It returns the part.
func (w *writer) repeat(same bool, earlier string, write func()) string {
	start := w.Len()
	if same {
		w.WriteString(earlier)
	} else {
		write()
	}
	return w.String()[start:]
}

// answer writes everything that viewers' and senders' answers share.
// describe adds the direction and the rest of each accepted line.
func (o *outline) answer(local transport.Local, describe func(*writer, slot)) string {
	const typicalSection = 1200
	w := new(writer)
	w.Grow(typicalSection * len(o.slots))
	w.line("v=0\r\no=- %d 1 IN IP4 0.0.0.0\r\ns=-\r\nt=0 0", crc32.ChecksumIEEE([]byte(local.Ufrag)))
	w.line("a=ice-lite")
	if o.bundled {
		w.WriteString("a=group:BUNDLE")
		for _, s := range o.slots {
			if len(s.formats) > 0 {
				w.WriteString(" " + s.mid)
			}
		}
		w.line("")
	}
	w.line("a=msid-semantic: WMS *")
	if o.undecodable != "" {
		w.line("a=%s:%s", sdp.Undecodable, o.undecodable)
	}
	if o.lines != "" {
		w.line("a=%s", o.lines)
	}
	var previous []Format
	var security, formats string // as written last: most sections repeat them
	for _, s := range o.slots {
		w.heading(s)
		if len(s.formats) == 0 {
			continue
		}
		first := previous == nil
		security = w.repeat(!first, security, func() {
			w.credentials(local.Credentials)
			w.security(local)
		})
		w.rtcp(s.rtcp)
		if first {
			w.candidates(local.Candidates)
		}
		formats = w.repeat(slices.Equal(s.formats, previous), formats, func() {
			for _, format := range s.formats {
				w.format(format)
			}
		})
		previous = s.formats
		describe(w, s)
	}
	return w.String()
}

func (w *writer) heading(s slot) {
	if len(s.formats) == 0 {
		w.line("m=%s 0 %s %s", s.kind, s.protocol, s.firstFormat)
	} else {
		fmt.Fprintf(w, "m=%s 9 %s", s.kind, s.protocol)
		for _, format := range s.formats {
			fmt.Fprintf(w, " %d", format.PayloadType)
			for _, companion := range [...]uint8{format.RTXPayloadType, format.REDPayloadType} {
				if companion != 0 {
					fmt.Fprintf(w, " %d", companion)
				}
			}
		}
		w.line("")
	}
	w.line("c=IN IP4 0.0.0.0")
	if s.mid != "" {
		w.line("a=mid:%s", s.mid)
	}
}

func (w *writer) credentials(c transport.Credentials) {
	w.line("a=ice-ufrag:%s\r\na=ice-pwd:%s", c.Ufrag, c.Password)
}

func (w *writer) security(local transport.Local) {
	setup := "passive"
	if local.Active {
		setup = "active"
	}
	w.line("a=fingerprint:%s\r\na=setup:%s", local.Fingerprint, setup)
}

func (w *writer) rtcp(offered rtcpOptions) {
	for i, name := range rtcpOptionNames {
		if offered[i] || name == "rtcp-mux-only" && offered[0] { // WHIP and WHEP require it beside rtcp-mux, offered or not
			w.line("a=%s", name)
		}
	}
}

// The priorities of the first UDP and TCP candidates (RFC 8445, section 5.1.2.1; RFC 6544, section 4.2).
const (
	udpPriority  = 126<<24 | 0xefff<<8 | 255 // leaves room above it for backup edges
	tcpPriority  = 90<<24 | 0x9fff<<8 | 255
	priorityStep = 1 << 8
)

// candidates puts UDP first, because ffmpeg tries only the first candidate.
func (w *writer) candidates(candidates []transport.Candidate) {
	for _, tcp := range [...]bool{false, true} {
		protocol, priority, suffix := "udp", udpPriority, ""
		if tcp {
			protocol, priority, suffix = "tcp", tcpPriority, " tcptype passive"
		}
		for i, c := range candidates {
			if c.TCP == tcp {
				w.line("a=candidate:%d 1 %s %d %s %d typ host%s",
					i+1, protocol, priority-i*priorityStep, c.Addr.Addr().Unmap().WithZone(""), c.Addr.Port(), suffix)
			}
		}
	}
	w.line("a=end-of-candidates")
}

func (w *writer) format(f Format) {
	if f.Codec == media.Opus {
		w.line("a=rtpmap:%d opus/48000/2", f.PayloadType)
		// These are not negotiated: each side states its own (RFC 7587, section 7.1).
		w.line("a=fmtp:%d minptime=10;useinbandfec=1;stereo=1;sprop-stereo=1", f.PayloadType)
	} else {
		w.line("a=rtpmap:%d %s/90000", f.PayloadType, f.Codec)
	}
	if f.Codec == media.H264 && f.h264 != (h264Parameters{}) {
		w.line("a=fmtp:%d %s", f.PayloadType, f.h264)
	}
	if f.h265 != (h265Parameters{}) {
		w.line("a=fmtp:%d %s", f.PayloadType, f.h265)
	}
	for bit, name := range feedbackNames {
		if f.Feedback.Has(1 << bit) {
			w.line("a=rtcp-fb:%d %s", f.PayloadType, name)
		}
	}
	if f.RTXPayloadType != 0 {
		w.line("a=rtpmap:%d rtx/90000\r\na=fmtp:%[1]d apt=%d", f.RTXPayloadType, f.PayloadType)
	}
	if f.REDPayloadType != 0 {
		w.line("a=rtpmap:%d red/48000/2\r\na=fmtp:%[1]d %d/%[2]d", f.REDPayloadType, f.PayloadType)
	}
}

func (w *writer) extension(id uint8, uri string) {
	if id != 0 {
		w.line("a=extmap:%d %s", id, uri)
	}
}

// settleTransportCC keeps transport-cc only if both its halves were offered: the
// header extension and the feedback. It returns the extension's id, or zero.
func settleTransportCC(id uint8, formats []Format) uint8 {
	if id != 0 && slices.ContainsFunc(formats, func(f Format) bool { return f.Feedback.Has(TransportCC) }) {
		return id
	}
	for i := range formats {
		formats[i].Feedback &^= TransportCC
	}
	return 0
}
