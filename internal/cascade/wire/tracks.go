package wire

import "spillway.example/spillway/internal/media"

// Protocol 5 has three video tracks, and audio as the fourth. Its nodes refuse any other number, and take all layers for one codec's.
// So a chunk outside a stream's first ladder is written as a piece of audio that begins no frame, with its real place in flags
// that those nodes skip. Their relays pass it on, and their edges and packagers drop it and serve the first ladder.
// That needs no agreement on a version, and so also holds for chunks that were cut before a node was rolled back.

// audioTrack is the number of the audio in messages.
const audioTrack media.TrackID = media.MaxLayers

// place is a chunk's track, and whether it begins a frame, as they are written.
type place struct {
	track       media.TrackID
	first       bool
	hidden      [3]bool // the bits of one more than the slot of a chunk outside the first ladder
	hiddenFirst bool
}

func placeOf(k *Chunk) place {
	switch frame := (media.Frame{Track: k.Track, Codec: k.Codec, Codecs: k.Codecs}); {
	case k.Track == media.Audio:
		return place{track: audioTrack, first: k.First}
	case frame.InFirstLadder():
		return place{track: k.Track, first: k.First}
	}
	p := place{track: audioTrack, hiddenFirst: k.First}
	for bit := range p.hidden {
		p.hidden[bit] = (k.Track+1)>>bit&1 != 0
	}
	return p
}

// apply gives a chunk its place, and reports whether that is one which a node would write.
func (p place) apply(k *Chunk) bool {
	var hidden media.TrackID
	for bit, set := range p.hidden {
		if set {
			hidden |= 1 << bit
		}
	}
	switch {
	case hidden != 0:
		k.Track, k.First = hidden-1, p.hiddenFirst
		return k.Track < media.VideoTracks && p.track == audioTrack
	case p.track == audioTrack:
		k.Track, k.First = media.Audio, p.first
	default:
		k.Track, k.First = p.track, p.first
	}
	return p.track <= audioTrack
}

// Of returns a track's key. Those of the slots that protocol 5 lacks follow the audio's.
func (keys *Keys) Of(track media.TrackID) *Key {
	switch {
	case track == media.Audio:
		return &keys[audioTrack]
	case track >= audioTrack:
		return &keys[track+1]
	}
	return &keys[track]
}
