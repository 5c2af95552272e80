package cache

import (
	"slices"

	"spillway.example/spillway/internal/media"
)

// A token may limit its viewer's layers. The limit is applied before a codec is chosen, to the ladder from which every layer is then picked.

const allSlots slots = 1<<media.VideoTracks - 1

// rank fills in within and whole, after a keyframe.
func (l *ladders) rank(key *media.Frame) {
	l.whole = len(l.all) >= l.offered(key)
	rungs := make([]media.Rung, len(l.all))
	for i, layer := range l.all {
		rungs[i] = media.Rung{Codec: l.codecOf[layer.slot], Pixels: int(layer.pixels.Load()), Rate: layer.Rate(), Offered: layer.told}
	}
	for i, rank := range media.Ranks(rungs) {
		for ; rank < media.MaxLayers; rank++ {
			l.within[rank] |= 1 << l.all[i].slot
		}
	}
}

// permitted returns the layers that a viewer may have. While none that it decodes is running, the lowest that is stands in.
// But a viewer that decodes none of them gets nothing while others run, or it could pass its limit by offering only the top layer's codec.
func (l *ladders) permitted(c *chooser) slots {
	if c.decoder.Layers == 0 {
		return allSlots
	}
	allowed, own := l.within[c.decoder.Layers-1], l.slotsOf(c.decoder.Codecs)
	if allowed&own&^c.stopped != 0 || allowed&own == 0 && allowed&^c.stopped != 0 && l.whole {
		return allowed
	}
	if lowest := slices.IndexFunc(l.all, (own &^ c.stopped).has); lowest >= 0 {
		allowed |= 1 << l.all[lowest].slot
	}
	return allowed
}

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
