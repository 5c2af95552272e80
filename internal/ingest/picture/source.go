// Package picture makes whole pictures of a feed's video, however the sender has cut it into RTMP messages or PES packets.
//
// Neither protocol says where a picture ends. The next picture's first slice shows it, but waiting for that costs a frame's time,
// and much longer with a still picture. So H.264 is read as it comes, and goes on once its slices cover the picture.
package picture

import (
	"slices"

	"golang.org/x/time/rate"

	"spillway.example/spillway/internal/ingest/feed"
)

// readMbit bounds how much of a feed is read, since CABAC at that rate takes half a core. Pictures beyond it wait for the next to begin.
const readMbit = 25

// Source yields a feed with one picture in each packet of video. A picture that is not whole comes without data, and with AfterLoss.
type Source struct {
	feed.Source
	budget     *rate.Limiter
	assemblers map[feed.Track]*assembler
	ready      []feed.Packet
}

// NewSource returns a source that reads another.
func NewSource(pieces feed.Source) *Source {
	return &Source{Source: pieces, budget: rate.NewLimiter(readMbit*1_000_000/8, feed.MaxFrameBytes), assemblers: map[feed.Track]*assembler{}}
}

// Read implements feed.Source.
func (s *Source) Read() (feed.Packet, error) {
	for len(s.ready) == 0 {
		piece, err := s.Source.Read()
		if err != nil {
			return feed.Packet{}, err
		}
		a := s.assemblerOf(piece.Track)
		if a == nil {
			return piece, nil
		}
		if s.ready, err = a.add(piece); err != nil {
			return feed.Packet{}, err
		}
	}
	packet := s.ready[0]
	s.ready = s.ready[1:]
	return packet, nil
}

// assemblerOf returns nil for a track that needs none.
func (s *Source) assemblerOf(id int) *assembler {
	tracks := s.Tracks()
	for track := range s.assemblers {
		if !slices.Contains(tracks, track) {
			delete(s.assemblers, track)
		}
	}
	for _, track := range tracks {
		if track.ID == id && feed.HasUnits(track.Codec) {
			if s.assemblers[track] == nil {
				s.assemblers[track] = newAssembler(track, s.budget)
			}
			return s.assemblers[track]
		}
	}
	return nil
}
