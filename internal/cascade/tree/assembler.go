package tree

import (
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/media"
)

// assembler turns an edge's gap-free chunks back into frames, and lets through
// only those whose chain is whole. Its zero value suits the point after a gap.
type assembler struct {
	frame   *media.Frame // the one now arriving
	chained [media.Tracks]bool
	intact  [media.Tracks]bool // no frame of the track has been missed since the last one that was let through
}

// newAssembler returns one for the start of a publication, or for the point after a gap.
func newAssembler(atStart bool) (a assembler) {
	for track := range a.intact {
		a.intact[track] = atStart
	}
	return a
}

// add takes the next chunk, and returns the frame that it completes if that can be decoded
// and lies after floor. Otherwise, stuck reports whether the chunk's track awaits a keyframe.
func (a *assembler) add(chunk *wire.Chunk, floor media.Position) (frame *media.Frame, stuck bool) {
	if chunk.First {
		a.frame = chunk.Frame()
	}
	if a.frame == nil {
		return nil, false
	}
	a.frame.Payloads = append(a.frame.Payloads, chunk.Payload)
	if len(a.frame.Payloads) > media.MaxFramePayloads {
		*a = assembler{}
		return nil, false
	}
	if !chunk.Last {
		return nil, false
	}
	frame, a.frame = a.frame, nil
	chained := &a.chained[frame.Track]
	*chained = (*chained || frame.Key) && frame.Position.After(floor)
	frame.AfterLoss, a.intact[frame.Track] = !a.intact[frame.Track], *chained
	if !*chained {
		return nil, true
	}
	return frame, false
}
