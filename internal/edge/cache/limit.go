package cache

import (
	"math/bits"
	"slices"

	"spillway.example/spillway/internal/media"
)

// A token may limit its viewer's layers. The limit is applied before a codec is chosen, to the ladder from which every layer is then picked.

const allSlots slots = 1<<media.VideoTracks - 1

// rank fills in within, sure and unseen.
func (l *ladders) rank() {
	l.unseen = l.codecs &^ l.codecsOf(allSlots)
	rungs := make([]media.Rung, len(l.all))
	for i, layer := range l.all {
		rungs[i] = media.Rung{Codec: l.codecOf[layer.slot], Pixels: int(layer.pixels.Load()), Rate: layer.Rate()}
	}
	l.sure = l.slotsUpTo(media.Ranks(rungs))
	for i, layer := range l.all {
		codec := media.CodecsOf(rungs[i].Codec)
		if rungs[i].Offered = layer.told; layer.told > bits.OnesCount8(uint8(l.slotsOf(codec))) {
			l.unseen |= codec
		}
	}
	l.within = l.slotsUpTo(media.Ranks(rungs))
}

func (l *ladders) slotsUpTo(ranks []int) (sets [media.MaxLayers]slots) {
	for i, rank := range ranks {
		for ; rank < media.MaxLayers; rank++ {
			sets[rank] |= 1 << l.all[i].slot
		}
	}
	return sets
}

// permitted returns the layers that a viewer may have. While none that it decodes is running, the lowest that is stands in.
// But a viewer that decodes none of them gets nothing while others run, or it could pass its limit by offering only the top layer's codec.
func (l *ladders) permitted(c *chooser) slots {
	if c.decoder.Layers == 0 {
		return allSlots
	}
	allowed, sure, own := l.within[c.decoder.Layers-1], l.sure[c.decoder.Layers-1], l.slotsOf(c.decoder.Codecs)
	if allowed&own&^c.stopped != 0 || sure&own == 0 && sure&^c.stopped != 0 {
		return allowed
	}
	if lowest := slices.IndexFunc(l.all, (own &^ c.stopped).has); lowest >= 0 {
		allowed |= 1 << l.all[lowest].slot
	}
	return allowed
}

// bars reports whether a viewer's limit leaves it nothing that it decodes, although all that it decodes has been seen.
func (l *ladders) bars(c *chooser) bool {
	return c.decoder.Layers > 0 && len(l.all) > 0 && l.unseen&c.decoder.Codecs == 0 && len(l.choose(c)) == 0
}

// Bars is the same for a new viewer.
func (p *Publication) Bars(d Decoder) bool { return p.ladders.Load().bars(&chooser{decoder: d}) }

// codecsOf returns those of some layers.
func (l *ladders) codecsOf(set slots) (codecs media.Codecs) {
	for _, layer := range l.all {
		if set.has(layer) {
			codecs |= media.CodecsOf(l.codecOf[layer.slot])
		}
	}
	return codecs
}

// Limit holds the viewer to so many of the publication's lowest layers, or to none in particular for zero. A layer changes at its next keyframe.
func (c *Cursor) Limit(layers int) { c.decoder.Layers = uint8(min(layers, media.MaxLayers)) }

// permitted returns those of some layers that the viewer may have.
func (c *Cursor) permitted(layers []*Track) []*Track {
	if c.decoder.Layers == 0 {
		return layers
	}
	set := c.publication.ladders.Load().permitted(&c.chooser)
	return slices.DeleteFunc(slices.Clone(layers), func(layer *Track) bool { return !set.has(layer) })
}

// awaitsAllowedLayer reports whether the viewer's ladder has only a stand-in for the layers that it is allowed.
func (c *Cursor) awaitsAllowedLayer() bool {
	l := c.publication.ladders.Load()
	return c.decoder.Layers > 0 && l.within[c.decoder.Layers-1]&l.slotsOf(c.decoder.Codecs) == 0
}
