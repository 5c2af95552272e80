package offer

import (
	"cmp"
	"slices"
	"strings"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
)

// A sender has layers in several codecs if its rids name their payload types, as in "a=rid:q send pt=96" (RFC 8851, section 4).

// Layer returns the input as it is for the layer in a slot.
func (in *Input) Layer(slot int) *Input {
	if in.mixed == nil {
		return in
	}
	return in.mixed[slot]
}

// With returns the input as it is for a payload type, or nil if that is neither a layer's nor that of its repairs.
func (in *Input) With(payloadType uint8) *Input {
	for slot := range max(len(in.mixed), 1) {
		if layer := in.Layer(slot); payloadType == layer.PayloadType || payloadType != 0 && payloadType == layer.RTXPayloadType {
			return layer
		}
	}
	return nil
}

// Codecs returns those of the layers, if they are several.
func (in *Input) Codecs() (codecs media.Codecs) {
	for _, layer := range in.mixed {
		codecs |= media.CodecsOf(layer.Codec)
	}
	return codecs
}

// LayersIn returns how many layers are in a codec.
func (in *Input) LayersIn(codec media.Codec) (count int) {
	for slot := range max(1, len(in.RIDs), len(in.SSRCs)) {
		if in.Layer(slot).Codec == codec {
			count++
		}
	}
	return count
}

// readCodecs gives each layer its own format if their codecs differ, and returns those formats.
// The layers are then put in the order of their codecs, since a stream's first slots have the one that the most clients play.
func (in *Input) readCodecs(s *section, usual offered) (formats []Format, err error) {
	type layer struct {
		offered
		rid    string
		source SSRCPair
	}
	var layers []layer
	var codecs media.Codecs
	for i, rid := range in.RIDs {
		l := layer{rid: rid}
		if l.offered, err = s.formatOf(rid, usual); err != nil {
			return nil, err
		}
		if i < len(in.SSRCs) {
			l.source = in.SSRCs[i]
		}
		layers, codecs = append(layers, l), codecs|media.CodecsOf(l.Codec)
	}
	if codecs.Len() <= 1 {
		return nil, nil
	}
	in.offeredRIDs, in.RIDs, in.SSRCs = in.RIDs, make([]string, len(layers)), make([]SSRCPair, min(len(in.SSRCs), 1)*len(layers))
	slices.SortStableFunc(layers, func(a, b layer) int { return cmp.Compare(a.Codec, b.Codec) })
	mixed := make([]*Input, len(layers))
	for slot, l := range layers {
		if in.RIDs[slot] = l.rid; len(in.SSRCs) > 0 {
			in.SSRCs[slot] = l.source
		}
		mixed[slot] = new(*in)
		mixed[slot].Format = l.Format
		if mixed[slot].ParameterSets, err = parameterSets(l.parameters); err != nil {
			return nil, err
		}
		if !slices.Contains(formats, l.Format) {
			formats = append(formats, l.Format)
		}
	}
	*in = *mixed[0]
	in.mixed = mixed
	return formats, nil
}

// formatOf returns the first format that a layer is restricted to, or the usual one if it has no such restriction.
func (s *section) formatOf(rid string, usual offered) (offered, error) {
	for value := range s.All("rid") {
		restrictions, ours := strings.CutPrefix(value, rid+" send ")
		types := parameter(restrictions, "pt")
		if !ours || types == "" {
			continue
		}
		for _, pt := range payloadTypes(nil, strings.ReplaceAll(types, ",", " ")) {
			if i := slices.IndexFunc(s.formats, func(f offered) bool { return f.PayloadType == pt }); i >= 0 {
				return s.formats[i], nil
			}
		}
		return usual, signal.Refuse(signal.UnsupportedCodec, "layer %.20q has none of the codecs that Spillway carries", rid)
	}
	return usual, nil
}

// checkLadders refuses more layers in one codec than a viewer can choose among.
func (in *Input) checkLadders() error {
	for slot := range max(len(in.mixed), 1) {
		if in.LayersIn(in.Layer(slot).Codec) > media.MaxLayers {
			return tooManyLayers()
		}
	}
	return nil
}

// layers answers a sender's simulcast.
func (w *writer) layers(in *Input) {
	rids := in.RIDs
	if in.mixed != nil {
		rids = in.offeredRIDs
	}
	for _, rid := range rids {
		if in.mixed == nil {
			w.line("a=rid:%s recv", rid)
		} else {
			w.line("a=rid:%s recv pt=%d", rid, in.Layer(slices.Index(in.RIDs, rid)).PayloadType)
		}
	}
	if len(rids) > 0 {
		w.line("a=simulcast:recv %s", strings.Join(rids, ";"))
	}
}
