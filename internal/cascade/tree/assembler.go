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
}

// add takes the next chunk, and returns the frame that it begins if that can be decoded
// and lies after floor. Otherwise, stuck reports whether the chunk's track awaits a keyframe.
func (a *assembler) add(chunk *wire.Chunk, floor media.Position) (frame *media.Frame, stuck bool) {
	if chunk.First {
		a.frame = chunk.Frame()
		a.frame.Growth = &media.Growth{}
		a.frame.Growth.Run.Store(&media.Run{})
	}
	if frame = a.frame; frame == nil {
		return nil, false
	}
	run := media.Run{Payloads: append(frame.Run().Payloads, chunk.Payload), Whole: chunk.Last}
	if len(run.Payloads) > media.MaxFramePayloads {
		*a = assembler{}
		return nil, false
	}
	if frame.Growth.Run.Store(&run); chunk.Last {
		a.frame = nil
	}
	if !chunk.First {
		return nil, false
	}
	chained := &a.chained[frame.Track]
	*chained = (*chained || frame.Key) && frame.Position.After(floor)
	if !*chained {
		return nil, true
	}
	return frame, false
}
