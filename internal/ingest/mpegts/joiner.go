package mpegts

import (
	"time"

	"spillway.example/spillway/internal/ingest/feed"
)

// trialPictures is how many pictures must each have come in one PES packet before the muxer is taken to do so always.
const trialPictures = 3

// piece is the content of one PES packet of video.
type piece struct {
	feed.Packet
	timed     bool // it has a PTS
	length    int  // the length that it states, or 0
	continued bool // the next piece has begun, and may be of the same picture
}

// joiner turns a video track's PES packets into pictures. Nearly every muxer puts each picture in one, which can then go on at once.
// A few cut pictures at each slice, which the first pictures show. Or they cut at a size, and then no piece is larger than a first one.
// In those cases a picture waits until the next begins.
type joiner struct {
	open    feed.Packet // the picture that may go on; it has no data if there is none
	started bool
	pts     time.Duration // of the latest picture
	lost    bool          // the next picture follows a loss

	pictures int
	cuts     bool // a picture has come in several pieces
	largest  int  // the greatest length that a piece has stated
}

// add takes the next piece, and appends the pictures that are now known to be whole.
func (j *joiner) add(pictures []feed.Packet, p piece) ([]feed.Packet, error) {
	if p.AfterLoss {
		j.open, j.lost = feed.Packet{}, true
	}
	if !p.timed || j.started && p.PTS == j.pts {
		return pictures, j.extend(p.Data)
	}
	pictures = j.finish(pictures)
	j.open, j.started, j.pts = p.Packet, true, p.PTS
	j.open.AfterLoss, j.lost = j.lost, false
	mayBeCut := p.continued || j.cuts || j.pictures < trialPictures || p.length > 0 && p.length >= j.largest
	if j.largest = max(j.largest, p.length); mayBeCut {
		return pictures, nil
	}
	return j.finish(pictures), nil
}

func (j *joiner) extend(data []byte) error {
	switch j.cuts = true; {
	case j.open.Data == nil:
		j.lost = true
	case len(j.open.Data)+len(data) > feed.MaxFrameBytes:
		return feed.ErrFrameTooLarge
	default:
		j.open.Data = append(j.open.Data, data...)
	}
	return nil
}

func (j *joiner) finish(pictures []feed.Packet) []feed.Packet {
	if j.open.Data != nil {
		pictures, j.open, j.pictures = append(pictures, j.open), feed.Packet{}, j.pictures+1
	}
	return pictures
}
