package offer

import (
	"cmp"
	"slices"
	"strings"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/rtc/sdp"
	"spillway.example/spillway/internal/rtc/transport"
)

// Sender is a WHIP offer.
type Sender struct {
	Remote transport.Remote
	Video  *Input // nil if the sender has only sound
	Audio  *Input // nil if the sender has no sound
	// OtherVideo is the video line as it is with the offer's second codec, or nil. Both are answered,
	// since Pion lists every codec that it knows, whatever its track holds. The packets tell which is sent.
	OtherVideo *Input
	// MayTurn has the answer take pictures that are to be shown turned. Otherwise the sender must turn them itself.
	MayTurn bool

	outline outline
}

// Input is one m= line on which a sender sends.
type Input struct {
	Format
	Extensions Extensions
	// RIDs names the simulcast layers by slot, which says nothing of their quality.
	RIDs []string
	// SSRCs holds the sources that the offer announces. With RIDs there may be none.
	SSRCs []SSRCPair
	// ParameterSets holds the NAL units of sprop-parameter-sets and its like.
	ParameterSets [][]byte
	// ReducedSize says that the sender takes feedback without a report before it (RFC 5506).
	ReducedSize bool
	// Heartbeat is set if the line has the flag sdp.Heartbeat.
	Heartbeat bool

	mixed       []*Input // by slot, if the layers are in several codecs. The fields above are then the first's
	offeredRIDs []string // in the offer's order, likewise
}

// Extensions holds header extension ids from 1 to 14, or zero for none.
type Extensions struct {
	MID, RID, RepairedRID, TransportCC, Orientation uint8
}

// ParseSender reads a WHIP offer: a video line, an audio line or both.
// Media that cannot be carried refuses the whole offer (RFC 9725, section 4.4.3).
func ParseSender(text string) (*Sender, error) {
	d, err := parse(text)
	if err != nil {
		return nil, err
	}
	sender := new(Sender)
	slots := make([]slot, len(d.sections))
	for i, s := range d.sections {
		if slots[i], err = sender.take(d, s); err != nil {
			return nil, err
		}
	}
	if sender.Video == nil && sender.Audio == nil {
		return nil, badOffer("the offer sends no video or sound: it needs a sendonly m=video or m=audio line over UDP/TLS/RTP/SAVPF")
	}
	if sender.outline, sender.Remote, err = d.outline(slots); err != nil {
		return nil, err
	}
	sender.Remote.Brittle = strings.HasPrefix(d.origin, "FFmpeg ")
	if sender.Audio != nil && len(sender.Audio.SSRCs) == 0 {
		for _, input := range []*Input{sender.Video, sender.OtherVideo} {
			if kind := sender.Audio.PayloadType; input != nil && input.With(kind) != nil {
				return nil, badOffer("the offer gives video and sound the same payload type, %d, and names no SSRC for the sound; give it another", kind)
			}
		}
	}
	return sender, nil
}

// take makes s one of the sender's inputs if it sends, and returns its place in the answer.
func (sender *Sender) take(d *description, s *section) (slot, error) {
	result := slot{heading: s.heading, line: unused}
	formats := slices.Clone(s.formats)
	chosen, carried := preferred(formats)
	other, hasOther := preferred(slices.DeleteFunc(formats, func(f offered) bool { return f.Codec == chosen.Codec || f.Codec.Newer() }))
	var transportCC uint8
	if carried {
		result.formats = []Format{chosen.Format}
		if hasOther {
			result.formats = append(result.formats, other.Format)
		}
		transportCC = settleTransportCC(d.extension(s, sdp.TransportCCURI, "recvonly"), result.formats)
	}
	if !s.open || !s.sends {
		return result, nil
	}
	place, codecs := &sender.Video, "H264, VP8, AV1 or H265, and the last two in a Main profile"
	if s.kind == audio {
		place, codecs = &sender.Audio, "Opus"
	}
	if *place != nil {
		return result, badOffer("the offer sends two %s tracks; a stream has one, so publish the other as its own stream", s.kind)
	}
	if !carried {
		return result, signal.Refuse(signal.UnsupportedCodec, "the offer's %s must be %s", s.kind, codecs)
	}
	input := &Input{
		Format:     result.formats[0],
		Extensions: Extensions{MID: d.extension(s, sdp.MidURI, "recvonly"), TransportCC: transportCC, Orientation: d.extension(s, sdp.OrientationURI, "recvonly")},
	}
	_, input.ReducedSize = s.First("rtcp-rsize")
	_, input.Heartbeat = s.First(sdp.Heartbeat)
	*place, result.line = input, 0
	var err error
	if input.ParameterSets, err = parameterSets(chosen.parameters); err != nil {
		return result, err
	}
	if err = input.readLayers(d, s); err != nil {
		return result, err
	}
	mixed, err := input.readCodecs(s, chosen)
	if mixed != nil {
		result.formats = mixed
		settleTransportCC(transportCC, mixed)
	}
	if err = cmp.Or(err, input.checkLadders()); err != nil || mixed != nil || !hasOther {
		return result, err
	}
	sender.OtherVideo = new(*input)
	sender.OtherVideo.Format = result.formats[1]
	sender.OtherVideo.ParameterSets, err = parameterSets(other.parameters)
	return result, err
}

// preferred returns the sender's first format. H.264 that cannot be fragmented, or that few
// viewers decode, is taken only for want of anything else. So are the newer codecs, which many viewers lack.
func preferred(carried []offered) (offered, bool) {
	if len(carried) == 0 {
		return offered{}, false
	}
	usual := slices.IndexFunc(carried, func(c offered) bool {
		return !c.Codec.Newer() && (c.Codec != media.H264 || c.h264.mode != singleUnits && c.h264.reach() > 0)
	})
	if usual < 0 {
		usual = slices.IndexFunc(carried, func(c offered) bool { return !c.Codec.Newer() })
	}
	if usual < 0 {
		usual = slices.IndexFunc(carried, func(c offered) bool { return c.h265 == h265Parameters{} })
	}
	return carried[max(usual, 0)], true
}

// Answer returns the answer that receives the sender's inputs.
func (sender *Sender) Answer(local transport.Local) string {
	return sender.outline.answer(local, func(w *writer, s slot) {
		if s.line == unused {
			w.line("a=inactive")
			return
		}
		input := sender.Video
		if s.kind == audio {
			input = sender.Audio
		}
		w.line("a=recvonly")
		w.extension(input.Extensions.MID, sdp.MidURI)
		w.extension(input.Extensions.RID, sdp.RIDURI)
		w.extension(input.Extensions.RepairedRID, sdp.RepairedRIDURI)
		w.extension(input.Extensions.TransportCC, sdp.TransportCCURI)
		if sender.MayTurn {
			w.extension(input.Extensions.Orientation, sdp.OrientationURI)
		}
		w.layers(input)
	})
}
