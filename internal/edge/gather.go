package edge

import (
	"spillway.example/spillway/internal/egress"
	"spillway.example/spillway/internal/mono"
)

// gather fills the shard's batch, as far as the link allows. First pictures go before
// any backlog. After that the main picture goes last, so that its keyframes hold up nothing else.
func (v *viewer) gather(now mono.Time) {
	batch, limit, main := &v.shard.batch, v.link.Allowance(now), v.main()
	for i := range v.streams {
		s := &v.streams[i]
		if now >= s.doubtTill { // before any video is gathered, or that would count as the new start
			v.settleDoubt(s)
		}
		if s.sound != nil {
			s.sound.gather(batch)
		}
	}
	if main.open(now, batch, limit); main.opened && v.asked != 0 {
		v.edge.starts.add(now.Sub(v.asked))
		v.asked = 0
	}
	for i := range v.streams {
		v.streams[i].open(now, batch, limit)
	}
	for i := range v.streams {
		if s := &v.streams[i]; s != main {
			s.gather(now, batch, limit)
		}
	}
	main.gather(now, batch, limit)
	for i := range v.streams {
		v.probeTail(now, &v.streams[i])
	}
}

func (s *sound) gather(batch *egress.Batch) {
	for f := s.frames.Next(); f != nil; f = s.frames.Next() {
		s.line.Begin(f, f.Position)
		batch.Take(&s.line, egress.Unlimited)
	}
}

// open gathers the stream's first frame, unless that is done.
func (s *stream) open(now mono.Time, batch *egress.Batch, limit int) {
	s.opened = s.opened || s.gatherFrame(now, batch, limit)
}

func (s *stream) gather(now mono.Time, batch *egress.Batch, limit int) {
	for more := s.opened; more; {
		more = s.gatherFrame(now, batch, limit)
	}
}

// gatherFrame gathers the frame in hand or the next, and reports whether it got to the end of one.
func (s *stream) gatherFrame(now mono.Time, batch *egress.Batch, limit int) bool {
	if batch.Bytes() >= limit {
		return false
	}
	if s.video.Idle() {
		f, stamp := s.frames.Next(now)
		if f == nil {
			return false
		}
		if f.Key {
			s.start.sentKeyframe(now)
		}
		s.video.Begin(f, stamp)
		s.probeAt = now.Add(tailWait)
	}
	batch.Take(&s.video, limit)
	return s.video.Idle()
}
