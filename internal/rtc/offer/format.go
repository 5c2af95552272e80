package offer

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/rtc/sdp"
)

// Format is one negotiated codec of a line. Its exported fields go to a session's backups by their position.
type Format struct {
	Codec          media.Codec
	PayloadType    uint8
	RTXPayloadType uint8 // zero if repairs are plain resends
	REDPayloadType uint8 // of redundant Opus (RFC 2198); zero unless a viewer takes it
	Feedback       Feedback
	h265           h265Parameters // these two take only padding here
	besideMain10   bool           // as in Line.Main10
	// Smooth is the most pixels that a viewer has said it decodes smoothly, or zero if it has not.
	Smooth uint32

	h264 h264Parameters
}

// h265Parameters are what an answer must repeat of a format of H.265 (RFC 7798, section 7.2.2). The zero value has the defaults.
type h265Parameters struct{ main10, highTier bool }

func (p h265Parameters) String() string {
	return "profile-id=" + map[bool]string{false: "1", true: "2"}[p.main10] + ";tier-flag=" + map[bool]string{false: "0", true: "1"}[p.highTier]
}

// Feedback is the set of RTCP feedback messages that both sides may use.
type Feedback uint8

// The feedback that Spillway negotiates.
const (
	NACK Feedback = 1 << iota
	PLI
	FIR
	TransportCC
)

// feedbackNames holds the rtcp-fb value of each bit of Feedback.
var feedbackNames = [...]string{"nack", "nack pli", "ccm fir", "transport-cc"}

// Has reports whether kind was negotiated.
func (f Feedback) Has(kind Feedback) bool { return f&kind != 0 }

func parseFeedback(name string) Feedback {
	for bit, known := range feedbackNames {
		if name == known {
			return 1 << bit
		}
	}
	return 0
}

// offered is a format with the text of its fmtp line, which points into the offer.
type offered struct {
	Format
	parameters string
	red        uint8 // the payload type of RED that carries it, or zero
}

// payloadTable is what a section's attributes say about each payload type.
type payloadTable [128]struct {
	encoding, parameters string
	feedback             Feedback
	rtx, red             uint8
}

// carried returns the formats of a section that Spillway carries, in the offerer's order of preference.
func carried(s sdp.Section) []offered {
	var table payloadTable
	everywhere := table.read(s.Payloads)
	listed := payloadTypes(make([]uint8, 0, len(table)), s.Formats)
	for _, pt := range listed {
		switch entry := &table[pt]; {
		case strings.EqualFold(entry.encoding, "rtx/90000"):
			if repaired, ok := payloadType(parameter(entry.parameters, "apt")); ok {
				table[repaired].rtx = pt
			}
		case s.Kind == audio && strings.EqualFold(entry.encoding, "red/48000/2"):
			first, _, _ := strings.Cut(entry.parameters, "/")
			if primary, ok := payloadType(first); ok && strings.HasPrefix(entry.parameters+"/", first+"/"+first+"/") {
				table[primary].red = pt
			}
		}
	}
	main10 := slices.ContainsFunc(listed, func(pt uint8) bool {
		return codecOf(s.Kind, table[pt].encoding) == media.H265 && parameter(table[pt].parameters, "profile-id") == "2"
	})
	formats := make([]offered, 0, len(listed)/2)
	for _, pt := range listed {
		entry := &table[pt]
		codec, ok := codecOf(s.Kind, entry.encoding), true
		if codec == 0 {
			continue
		}
		format := Format{Codec: codec, PayloadType: pt, RTXPayloadType: entry.rtx, Feedback: entry.feedback | everywhere}
		switch codec {
		case media.H264:
			format.h264, ok = parseH264(entry.parameters)
		case media.AV1:
			ok = cmp.Or(parameter(entry.parameters, "profile"), "0") == "0" // Main, which has 4:2:0
		case media.H265:
			format.h265, ok = parseH265(entry.parameters)
			format.besideMain10 = main10
		case media.Opus:
			format.RTXPayloadType = 0
		}
		if ok {
			formats = append(formats, offered{format, entry.parameters, entry.red})
		}
	}
	return formats
}

// parseH265 reports whether a format is Main or Main 10, in one stream and in order.
// Its profile limits what is sent only where there is another codec to send, and its level is no limit.
func parseH265(list string) (p h265Parameters, ok bool) {
	profile, tier := cmp.Or(parameter(list, "profile-id"), "1"), cmp.Or(parameter(list, "tier-flag"), "0")
	p = h265Parameters{main10: profile == "2", highTier: tier == "1"}
	inOrder := cmp.Or(parameter(list, "tx-mode"), "SRST") == "SRST" && cmp.Or(parameter(list, "sprop-max-don-diff"), "0") == "0"
	return p, inOrder && (profile == "1" || p.main10) && (tier == "0" || p.highTier)
}

// payloadTypes appends the usable numbers of the m= line in order, each once.
// Reading a long fmtp line anew for thousands of repeats would take seconds.
func payloadTypes(listed []uint8, formats string) []uint8 {
	for number := range strings.FieldsSeq(formats) {
		if pt, ok := payloadType(number); ok && !slices.Contains(listed, pt) {
			listed = append(listed, pt)
		}
	}
	return listed
}

// read fills the table, and returns the feedback that is offered for every payload type.
func (t *payloadTable) read(lines sdp.Payloads) (everywhere Feedback) {
	for line := range lines.All() {
		switch pt, ok := payloadType(line.Type); {
		case line.Type == "*":
			everywhere |= parseFeedback(line.Value)
		case !ok:
		case line.Key == "rtpmap":
			t[pt].encoding = line.Value
		case line.Key == "fmtp":
			t[pt].parameters = line.Value
		default:
			t[pt].feedback |= parseFeedback(line.Value)
		}
	}
	return everywhere
}

// payloadType reads a number that cannot be mistaken for RTCP on a shared port (RFC 5761, section 4).
func payloadType(number string) (uint8, bool) {
	pt, err := strconv.ParseUint(number, 10, 7)
	if err != nil || (64 <= pt && pt <= 95) {
		return 0, false
	}
	return uint8(pt), true
}

// codecOf returns the codec that an rtpmap names, or zero.
func codecOf(kind, encoding string) media.Codec {
	switch name, rate, _ := strings.Cut(encoding, "/"); {
	case kind == video && rate == "90000" && media.CodecNamed(name).IsVideo():
		return media.CodecNamed(name)
	case kind == audio && (strings.EqualFold(encoding, "opus/48000/2") || strings.EqualFold(encoding, "opus/48000")):
		return media.Opus
	}
	return 0
}
