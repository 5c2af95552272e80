package feed

import (
	"cmp"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/catalog"
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/media"
)

// pictureWait is longer than a sender takes to answer a keyframe request, even if it has just had one.
const pictureWait = 3 * time.Second

// Sink takes what an edge receives.
type Sink interface {
	// Begin announces a new publication of the stream: the old one's tracks are over.
	Begin(id media.StreamID)
	// Frame delivers frames in the origin's order. A delta always follows its predecessor
	// on its track, and every frame lies after all frames of earlier publications.
	Frame(now mono.Time, id media.StreamID, frame *media.Frame)
	// End says that the sender has left, or that its origin has long been out of reach.
	End(id media.StreamID)
}

// Lender is a Sink that has memory for the video frames that it is about to be given.
type Lender interface {
	// Lend returns at least so many bytes, or nil.
	Lend(size int) *media.Loan
}

// framer is the side of a feed that faces an edge's sink.
type framer struct {
	assembler  assembler
	floor      media.Position    // the pictures up to it may have been shown
	described  media.Publication // as its frames describe it
	hasVideo   bool              // a chunk of video has come
	audioSince mono.Time         // when the first frame of audio did
}

// assemble takes an edge's next chunk, and gives the sink the frame that it completes.
func (s *Set) assemble(now mono.Time, f *Feed, chunk *wire.Chunk) {
	frame, needsKeyframe := f.frames.assembler.add(chunk, f.frames.floor)
	f.frames.hasVideo = f.frames.hasVideo || chunk.Track != media.Audio
	if needsKeyframe && chunk.Track != media.Audio {
		s.mergeRequest(now, f, chunk.Track, f.next, renewedRequestLife)
	}
	if frame == nil {
		return
	}
	f.frames.assembler.fill(frame, s.sink)
	// A still picture has no deltas to show that its keyframe is missing.
	if frame.Track == media.Audio && !frame.Alone && !slices.Contains(f.frames.assembler.chained[:media.VideoTracks], true) {
		for layer := range media.TrackID(media.VideoTracks) {
			s.mergeRequest(now, f, layer, f.next, renewedRequestLife)
		}
		// If that brings none, the camera has gone. Viewers then get the audio, as of a sender whose picture has yet to begin.
		if f.frames.audioSince = cmp.Or(f.frames.audioSince, now); !f.frames.hasVideo && now.Sub(f.frames.audioSince) > pictureWait {
			frame.Alone, frame.Layers = true, 1
		}
	}
	frame.Age = max(now.Sub(f.Record.Carried.FrameAt)+(f.intake.offered-frame.Position).Duration(), 0)
	// A frame that no beat has told of was sent at some time after the latest beat.
	if frame.Doubt = f.doubt; frame.Position > f.intake.offered {
		frame.Doubt += max(now.Sub(f.vouchedAt)-frame.Age, 0)
	}
	frame.Publication = f.frames.described
	frame.Publication.Lag, frame.Publication.Split = f.Lag+f.Source.LongestTrail(), s.Split
	frame.Publication.SavesRequests = s.OriginsSave
	s.streams.Of(f.Record).shown.Note(frame.Position, f.ID, f.Source, now.Add(-max(frame.Age-f.doubt, 0)))
	s.sink.Frame(now, f.Record.Stream, frame)
}

// keep leaves an ended publication with the sink while another sender is about to continue the stream. New viewers get its last picture meanwhile.
func (s *Set) keep(now mono.Time, r *catalog.Record) {
	s.streams.Of(r).keptSince = now
	r.Pin()
	s.endUnlessAwaited(now, r)
}

func (s *Set) endUnlessAwaited(now mono.Time, r *catalog.Record) {
	if since := s.streams.Of(r).keptSince; since != 0 && (!r.Awaited(now) || now.Sub(since) > LongestGroup) {
		s.stopKeeping(r)
		s.sink.End(r.Stream)
	}
}

func (s *Set) stopKeeping(r *catalog.Record) {
	if st := s.streams.Of(r); st.keptSince != 0 {
		st.keptSince = 0
		r.Unpin()
	}
}

// assembler turns gap-free chunks back into frames, and lets through only those
// whose chain is whole. Its zero value suits the point after a gap.
type assembler struct {
	frame   *media.Frame // the one now arriving
	bytes   []byte       // its payloads so far, since a chunk's may not last
	ends    []int        // where each of them ends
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

// add takes the next chunk, and returns the frame that it completes, if that can be decoded and lies after floor. It has no payloads until fill.
func (a *assembler) add(chunk *wire.Chunk, floor media.Position) (frame *media.Frame, needsKeyframe bool) {
	if chunk.First {
		a.frame, a.bytes, a.ends = chunk.Frame(), a.bytes[:0], a.ends[:0]
	}
	if a.frame == nil {
		return nil, false
	}
	a.bytes = append(a.bytes, chunk.Payload...)
	if a.ends = append(a.ends, len(a.bytes)); len(a.ends) > media.MaxFramePayloads {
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

// fill gives the frame that has just been completed its payloads, in one piece of memory.
func (a *assembler) fill(frame *media.Frame, sink Sink) {
	if lender, lends := sink.(Lender); lends && frame.Track != media.Audio {
		frame.Loan = lender.Lend(len(a.bytes))
	}
	var memory []byte
	if frame.Loan != nil {
		memory = *frame.Loan.Memory
	}
	memory, frame.Payloads = append(memory[:0], a.bytes...), make([][]byte, len(a.ends))
	start := 0
	for i, end := range a.ends {
		frame.Payloads[i], start = memory[start:end:end], end
	}
}
