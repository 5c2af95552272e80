package cache

import (
	"cmp"
	"slices"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
)

// Decoder is what a viewer can play.
type Decoder struct {
	Codecs media.Codecs
	// Switches says that it follows a change of codec at any keyframe. Others keep to one codec for as long as the sender has it,
	// since many programs choose their decoder once.
	Switches bool
	// Smooth has, by codec, the most pixels that it decodes smoothly, or zero for any number. It gets more only if it has no dearer codec.
	Smooth [media.CodecLimit]uint32
	// Shallow has the codecs in which it may decode only 8 bits. Likewise, it gets more only if it has no dearer codec.
	Shallow media.Codecs
	// Layers is how many of a publication's lowest layers its token allows, or zero for all.
	Layers uint8
}

// chooser is what a cursor knows for the choice of its viewer's ladder.
type chooser struct {
	decoder Decoder
	codec   media.Codec  // of the last keyframe that the viewer was sent, by any edge
	stopped slots        // the layers that were not running at the last review
	silent  media.Codecs // and the codecs that had no other
}

// SetDecoder says what the viewer can play. Until then, the cursor takes only the layers of a stream with one codec.
func (c *Cursor) SetDecoder(d Decoder) { c.decoder = d }

// Decoder returns that.
func (c *Cursor) Decoder() Decoder { return c.decoder }

// Layers returns the viewer's ladder, lowest first. It has at most media.MaxLayers. The caller must not change it.
func (c *Cursor) Layers() []*Track {
	if c.publication == nil {
		return nil
	}
	return c.publication.ladders.Load().choose(&c.chooser)
}

// LacksCodec reports whether the sender has video, and the viewer can play none of the layers that it may have.
func (c *Cursor) LacksCodec() bool {
	if c.publication == nil || c.publication.Codecs() == 0 {
		return false
	}
	return c.publication.Codecs()&c.decoder.Codecs == 0 || c.publication.ladders.Load().bars(&c.chooser)
}

// ReviewLadder has the layers of other codecs stand in for those that have stopped. Call it before choosing among Layers.
func (c *Cursor) ReviewLadder(now mono.Time) {
	if c.publication == nil || c.publication.Codecs().Len() <= 1 && c.decoder.Layers == 0 {
		return
	}
	l := c.publication.ladders.Load()
	c.stopped, c.silent = 0, 0
	for _, layer := range l.all {
		if !layer.Running(now) {
			c.stopped |= 1 << layer.slot
		}
	}
	overdue := now.Sub(mono.Time(c.publication.began.Load())) > answerWithin.Duration()
	for _, codec := range byCost {
		if own := l.slotsOf(media.CodecsOf(codec)); own&^c.stopped == 0 && (own != 0 || overdue) {
			c.silent |= media.CodecsOf(codec)
		}
	}
}

// decodable returns every layer that some edge might send the viewer.
func (c *Cursor) decodable() []*Track {
	l := c.publication.ladders.Load()
	if l.merged == nil || l.codecs&^c.decoder.Codecs == 0 {
		return l.all
	}
	own := l.slotsOf(c.decoder.Codecs)
	return slices.DeleteFunc(slices.Clone(l.all), func(layer *Track) bool { return !own.has(layer) })
}

// choosesForGood reports whether the viewer's next keyframe will settle which of several codecs it keeps to.
func (c *Cursor) choosesForGood() bool {
	codecs := c.publication.Codecs() & c.decoder.Codecs
	return !c.decoder.Switches && codecs.Len() > 1 && !codecs.Has(c.codec)
}

// choose returns a viewer's ladder.
func (l *ladders) choose(c *chooser) []*Track {
	permitted := l.permitted(c)
	if l.merged == nil {
		ladder := l.all
		for len(ladder) > 0 && !permitted.has(ladder[len(ladder)-1]) {
			ladder = ladder[:len(ladder)-1]
		}
		return ladder
	}
	codecs := l.codecs & c.decoder.Codecs
	// A viewer that does not switch would show nothing of another codec, so it waits even for layers that have stopped.
	if own := l.slotsOf(media.CodecsOf(c.codec)); !c.decoder.Switches && codecs.Has(c.codec) && (own == 0 || own&permitted != 0) {
		return l.merged[own&permitted]
	}
	if permitted != allSlots {
		codecs &= l.codecsOf(cmp.Or(permitted&^c.stopped&l.slotsOf(codecs), permitted))
	}
	if codecs&^c.silent != 0 {
		codecs &^= c.silent
	}
	// The dearest codec's layers are always there, so that a layer which stops in every codec moves no other's rank.
	usable := l.slotsOf(l.dearestOf(codecs))
	for _, layer := range l.all {
		if codec := l.codecOf[layer.slot]; codecs.Has(codec) && !c.stopped.has(layer) && c.decoder.playsWell(codec, layer, l.deep.has(layer)) {
			usable |= 1 << layer.slot
		}
	}
	ladder := l.merged[usable&permitted]
	if c.decoder.Switches || len(ladder) == 0 {
		return ladder
	}
	return l.merged[l.slotsOf(media.CodecsOf(l.codecOf[ladder[len(ladder)-1].slot]))&permitted] // the cheapest of those with the largest picture
}

func (d *Decoder) playsWell(codec media.Codec, layer *Track, deep bool) bool {
	return (d.Smooth[codec] == 0 || layer.pixels.Load() <= int64(d.Smooth[codec])) && (!deep || !d.Shallow.Has(codec))
}
