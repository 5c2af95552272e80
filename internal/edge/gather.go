package edge

import (
	"time"

	"spillway.example/spillway/internal/egress"
	"spillway.example/spillway/internal/mono"
)

// hungryAfter keeps every picture moving on a link that cannot carry even the lowest layers.
const hungryAfter = 500 * time.Millisecond

// gather fills the shard's batch, as far as the link allows. A hungry stream's frame goes
// before any backlog. Otherwise the main picture goes last, so that its keyframes hold up nothing else.
func (v *viewer) gather(now mono.Time) {
	batch, limit, main := &v.shard.batch, v.link.Allowance(now), v.main()
	for i := range v.streams {
		s := &v.streams[i]
		if s.sound != nil {
			s.sound.gather(batch)
		}
		if !s.opening.done {
			v.openStream(now, s, limit)
		}
	}
	if main.feedIfHungry(now, batch, limit); main.served != 0 && v.asked != 0 {
		v.edge.starts.add(now.Sub(v.asked))
		v.asked = 0
	}
	for i := range v.streams {
		v.streams[i].feedIfHungry(now, batch, limit)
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
	batch.Fill(&main.video, v.link.Filler(now, batch.Bytes()))
}

func (s *sound) gather(batch *egress.Batch) {
	for f, stamp := s.frames.Next(); f != nil; f, stamp = s.frames.Next() {
		s.line.Begin(f, stamp)
		batch.Take(&s.line, egress.Unlimited)
	}
}

// feedIfHungry gathers one frame of a stream that has had none yet, or none for a while.
func (s *stream) feedIfHungry(now mono.Time, batch *egress.Batch, limit int) {
	if now.Sub(s.served) > hungryAfter {
		s.gatherFrame(now, batch, limit)
	}
}

func (s *stream) gather(now mono.Time, batch *egress.Batch, limit int) {
	for more := true; more; {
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
	if batch.Take(&s.video, limit); s.video.Idle() {
		s.served = now
	}
	return s.video.Idle()
}
