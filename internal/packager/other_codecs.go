package packager

import (
	"sync"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
)

// otherCodecs has the sizes of the layers that the packager drops, since a token's max_layer counts those too. It is safe for concurrent use.
type otherCodecs struct {
	mu      sync.Mutex
	streams map[media.StreamID]droppedLayers
}

type droppedLayers struct {
	publication media.PublicationName
	sizes       hls.OtherSizes
}

// note takes a frame outside its stream's first ladder.
func (o *otherCodecs) note(id media.StreamID, frame *media.Frame) {
	if !frame.Key {
		return
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.streams == nil {
		o.streams = map[media.StreamID]droppedLayers{}
	}
	known := o.streams[id]
	if known.publication != frame.Publication.Name {
		known = droppedLayers{publication: frame.Publication.Name}
	}
	// Layers do not shrink at one moment, so each counts with the largest size that it has had.
	known.sizes[frame.Track] = max(known.sizes[frame.Track], int(frame.Width)*int(frame.Height))
	o.streams[id] = known
}

// of returns what is known of the publication of a frame that is packaged.
func (o *otherCodecs) of(id media.StreamID, frame *media.Frame) (sizes hls.OtherSizes) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if known := o.streams[id]; known.publication == frame.Publication.Name {
		return known.sizes
	}
	return sizes
}

func (o *otherCodecs) forget(id media.StreamID) {
	o.mu.Lock()
	defer o.mu.Unlock()
	delete(o.streams, id)
}
