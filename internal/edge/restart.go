package edge

import (
	"cmp"
	"time"

	"spillway.example/spillway/internal/mono"
)

// secondOpinion is how long a restart waits for one more transport-cc report. Pion reports a packet
// as lost until the program has read it, and many programs ask for a keyframe as soon as they have.
const secondOpinion = 150 * time.Millisecond

// pictureLost answers a keyframe request. A browser never asks for packets before
// the first that it saw, so one that missed its very first is started again.
func (v *viewer) pictureLost(now mono.Time, s *stream) {
	if s == nil {
		return
	}
	v.shard.requests.Add(1)
	if v.lacksStart(s) && s.frames.CanRewind() {
		s.doubtTill = cmp.Or(s.doubtTill, now.Add(secondOpinion))
		return
	}
	v.edge.wantKeyframe(s.id, s.frames.Layer())
	if s.start.shownBy(now) {
		s.frames.Restart()
		s.video.Reopen()
	}
}

func (v *viewer) lacksStart(s *stream) bool {
	first := s.video.Opened()
	return first != 0 && v.link.Missing(first)
}

// settleDoubt starts a stream again if the viewer asked for a keyframe and still lacks its first packet.
func (v *viewer) settleDoubt(s *stream) {
	if s.doubtTill != 0 && v.lacksStart(s) && s.frames.Rewind() {
		s.start.possible = false // its requests are explained, and more may be on their way
		s.video.Reopen()
	}
	s.doubtTill = 0
}
