package cache

import "spillway.example/spillway/internal/media"

// A sender may publish again within milliseconds. A slow layer then opens with pictures that a fast one has
// already shown, at positions that look new. These bound how far past a viewer's last frame they can lie.
const (
	// leastOverlap is the margin by which an origin starts a timeline late, and the time that a keyframe takes to reach it.
	leastOverlap = 250 * media.Second / 1000
	// usualOverlap allows for layers a second apart, where the edge has not seen them further apart.
	usualOverlap = leastOverlap + media.Second
)

// former is what a cursor knows of the publication that its viewer last watched. A mover's is zero.
type former struct {
	key    *Frame         // the latest keyframe of the layer that was being sent
	spread media.Position // how far the slowest layer trailed
}

// successor returns the layer that carries on the one that was being sent, or nil.
// Another sender may have put a bigger picture in its slot, which the viewer has not asked for.
func (f former) successor(layers []*Track) *Track {
	for _, layer := range layers {
		if key := layer.key.Load(); f.key != nil && key != nil && key.Track == f.key.Track && key.Height <= f.key.Height {
			return layer
		}
	}
	return nil
}

// seenUpTo returns how far into a publication a viewer may have seen, whose last frame was at the given position.
//
// Each layer is in order by itself. So all is new from the opening of the layer that the viewer
// was watching; and if that is not known, from the last opening of all that the sender offered.
func (f former) seenUpTo(last media.Position, p *Publication, layers []*Track) media.Position {
	if last == beginning {
		return last
	}
	earliest, latest := forever, beginning
	for _, layer := range layers {
		earliest, latest = min(earliest, layer.opening), max(latest, layer.opening)
	}
	overlap := usualOverlap
	if f.key != nil {
		overlap = min(overlap, leastOverlap+2*f.spread)
	}
	news := min(last, earliest) + max(overlap, leastOverlap+p.apart)
	if successor := f.successor(layers); successor != nil {
		news = min(news, successor.opening)
	} else if len(layers) >= p.offered() {
		news = min(news, latest)
	}
	return max(last, news-2*media.SameInstant-1) // so that the same picture on another layer counts as after it
}
