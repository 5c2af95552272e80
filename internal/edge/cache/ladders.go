package cache

import (
	"cmp"
	"slices"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/codec"
)

// A stream has a ladder of layers in each of its codecs. A viewer's ladder is made of those that it decodes. See journal/several-codecs.md.

// byCost lists the video codecs by the bits that a picture takes, the cheapest first.
var byCost = [...]media.Codec{media.AV1, media.H265, media.H264, media.VP8}

// slots is a set of video layers. Bit n stands for media.TrackID n.
type slots uint8

func (s slots) has(layer *Track) bool { return s&(1<<layer.slot) != 0 }

// ladders is a publication's layers that have had a keyframe. Every list has the lowest first, and none ever changes.
type ladders struct {
	all     []*Track
	dearest []*Track
	codecs  media.Codecs // the sender's, of which some may have no layer here yet
	codecOf [media.VideoTracks]media.Codec
	deep    slots                  // the layers of over 8 bits, if there are several codecs
	within  [media.MaxLayers]slots // the layers up to each of media.Ranks
	unseen  media.Codecs           // those of which the sender has offered a layer that is not there
	sure    [media.MaxLayers]slots // likewise, without the guess that unseen layers are lower
	// merged has the ladder for every set of usable layers, so that no viewer needs a list of its own. It is nil if there is nothing to choose.
	merged *[1 << media.VideoTracks][]*Track
}

// newLadders is for the writer to call after each keyframe, which announces some codecs.
func newLadders(p *Publication, key *media.Frame) *ladders {
	l := &ladders{codecs: key.Codecs, deep: p.ladders.Load().deep &^ (1 << key.Track)}
	if key.Codecs.Len() > 1 && codec.IsDeep(key) {
		l.deep |= 1 << key.Track
	}
	for slot := range media.VideoTracks {
		if layer := &p.tracks[slot]; layer.end.Load() > 0 {
			l.all, l.codecOf[slot], l.codecs = append(l.all, layer), layer.Codec(), l.codecs|media.CodecsOf(layer.Codec())
		}
	}
	slices.SortStableFunc(l.all, func(a, b *Track) int {
		return cmp.Or(cmp.Compare(a.pixels.Load(), b.pixels.Load()), cmp.Compare(a.Rate(), b.Rate()))
	})
	l.rank()
	if l.dearest = l.all; l.codecs.Len() <= 1 && len(l.all) <= media.MaxLayers {
		return l
	}
	l.merged = new([1 << media.VideoTracks][]*Track)
	for usable := range l.merged {
		l.merged[usable] = l.merge(slots(usable))
	}
	l.dearest = l.merged[l.slotsOf(l.dearestOf(l.codecs))]
	return l
}

// offered returns how many layers the sender has in all, as far as its keyframes have told. The latest of those is given.
func (l *ladders) offered(key *media.Frame) (count int) {
	if l.codecs.Len() <= 1 {
		return int(key.Layers)
	}
	told := map[media.Codec]int{}
	for _, layer := range l.all {
		told[l.codecOf[layer.slot]] = max(layer.told, 1)
	}
	for _, layers := range told {
		count += layers
	}
	return count + l.codecs.Len() - len(told)
}

func (l *ladders) slotsOf(codecs media.Codecs) (set slots) {
	for _, layer := range l.all {
		if codecs.Has(l.codecOf[layer.slot]) {
			set |= 1 << layer.slot
		}
	}
	return set
}

// dearestOf returns the set of the one among some codecs that has layers and takes the most bits. It may be empty.
func (l *ladders) dearestOf(codecs media.Codecs) media.Codecs {
	for _, codec := range slices.Backward(byCost[:]) {
		if one := media.CodecsOf(codec) & codecs; l.slotsOf(one) != 0 {
			return one
		}
	}
	return 0
}

// cost returns the place of a layer's codec in byCost, or -1 for one that this release does not know.
func (l *ladders) cost(layer *Track) int { return slices.Index(byCost[:], l.codecOf[layer.slot]) }

// merge makes one ladder of some layers. Each takes the place of one that has its size in a dearer codec.
// If that leaves too many, the lowest and the highest stay, and between them the cheapest.
func (l *ladders) merge(usable slots) []*Track {
	ladder := slices.DeleteFunc(slices.Clone(l.all), func(layer *Track) bool { return !usable.has(layer) || l.cost(layer) < 0 })
	for _, layer := range slices.Clone(ladder) {
		for i, other := range slices.Backward(ladder) {
			if other.pixels.Load() == layer.pixels.Load() && l.cost(other) > l.cost(layer) {
				ladder = slices.Delete(ladder, i, i+1)
				break
			}
		}
	}
	for len(ladder) > media.MaxLayers {
		dearest := slices.MaxFunc(ladder[1:len(ladder)-1], func(a, b *Track) int { return cmp.Compare(l.cost(a), l.cost(b)) })
		ladder = slices.DeleteFunc(ladder, func(layer *Track) bool { return layer == dearest })
	}
	return ladder
}

// RankIn returns a layer's place in a ladder, or -1 if either is nothing. One that is not in the ladder has the place of the layer nearest below its size.
func RankIn(ladder []*Track, layer *Track) int {
	rank := slices.Index(ladder, layer)
	if rank >= 0 || layer == nil || len(ladder) == 0 {
		return rank
	}
	for rank = len(ladder) - 1; rank > 0 && ladder[rank].pixels.Load() > layer.pixels.Load(); {
		rank--
	}
	return rank
}
