package picture

import (
	"time"

	"spillway.example/spillway/internal/ingest/feed"
)

// firstInterval is the time between pictures until two timestamps have shown it.
const firstInterval = time.Second / 30

type stamp struct {
	pts, dts time.Duration
	given    bool
}

// stamps gives each picture its time. A piece's timestamps belong to the first picture that begins in it (H.222.0, 2.4.3.7).
// A picture without any follows the one before at the latest interval.
type stamps struct {
	offered stamp // by the latest timed piece, until a picture takes it
	claimed stamp // by the leaders of the next picture
	current stamp // of the latest picture whose slices have begun

	timed    stamp // of the latest picture that had its own
	pictures int   // since that one began
	interval time.Duration
}

func (s *stamps) offer(piece feed.Packet) {
	if !piece.Untimed {
		s.offered = stamp{piece.PTS, piece.DTS, true}
	}
}

// claim notes that the next picture may have begun. Some senders stamp its leaders as the picture before, which says nothing.
func (s *stamps) claim() {
	if !s.claimed.given && s.offered != s.current {
		s.claimed, s.offered = s.offered, stamp{}
	}
}

// release notes that the latest picture has gone on after all.
func (s *stamps) release() { s.claimed = stamp{} }

// begin notes that the next picture's slices have begun.
func (s *stamps) begin() {
	next := s.claimed
	if !next.given {
		next, s.offered = s.offered, stamp{}
	}
	s.claimed = stamp{}
	if s.pictures++; !next.given {
		interval := s.interval
		if interval <= 0 || interval > time.Second { // the timestamps have jumped
			interval = firstInterval
		}
		s.current = stamp{pts: s.current.pts + interval, dts: s.current.dts + interval}
		return
	}
	if s.timed.given {
		s.interval = (next.dts - s.timed.dts) / time.Duration(s.pictures)
	}
	s.current, s.timed, s.pictures = next, next, 0
}
