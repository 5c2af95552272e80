package sender

import (
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/repair"
	"spillway.example/spillway/internal/ops/audience"
)

const (
	// shortestFreeze is how much later than its time a frame must be shown for a browser to count a freeze (freezeCount in W3C's webrtc-stats).
	shortestFreeze = 150 * time.Millisecond
	// leastBuffer is what a player is taken to buffer at least. A browser that is asked for less keeps what its link has shown it to need.
	leastBuffer = 200 * time.Millisecond
)

// quality adds up a viewer's losses and freezes over its whole stay. Its shard writes it at each choice of layers.
type quality struct {
	lag            time.Duration // how late its player shows the picture; zero until it has caught up with its sender
	repairLateness time.Duration // the most of any repair that it needed, since the last choice
	unreported     int           // packets that have left since its latest report

	bytes int64 // that have left since the last choice

	// Other goroutines read these.
	sentBytes           atomic.Int64
	packets, lost       atomic.Int64 // lost is in thousandths of a packet
	requested           atomic.Int64 // packets of video, each once
	freezes, frozenTime atomic.Int64
}

const lostScale = 1000

// noteBytes lets other goroutines know of the bytes that have left.
func (q *quality) noteBytes() {
	q.sentBytes.Add(q.bytes)
	q.bytes = 0
}

// noteLoss weighs the latest reports by the packets that have left, since some reports go unread and others state only a share.
func (q *quality) noteLoss(share float64) {
	q.packets.Add(int64(q.unreported))
	if share > 0 {
		q.lost.Add(int64(lostScale * share * float64(q.unreported)))
	}
	q.unreported = 0
}

// noteRequest counts a packet that the viewer asks for. Requests are always read, so they show a burst of loss whose reports were not.
func (q *quality) noteRequest(s *stream, seq uint16) {
	next := s.video.Numbers().Next
	if after := next - repair.Seq(uint16(next)-seq-1); after > s.missedUpTo && s.video.FrameOf(seq) != nil {
		s.missedUpTo = after
		q.requested.Add(1)
	}
}

// provenLacked reports whether a request shows that the viewer lacks a packet. One that may have crossed the packet's last repair does not.
// The edge answers many of those too, to be safe. UnderWay is a low estimate of that time, and this needs a high one.
func (tx *Sender) provenLacked(now mono.Time, s *stream, seq uint16) bool {
	return !s.resent.Within(now, seq, tx.link.UnderWay()*7/4)
}

// notePlayback follows a player with some buffer through one interval. Its picture freezes for as long as the frames that it goes without
// would have played, and for as long as the latest frame is later than any before.
func (q *quality) notePlayback(lateness, unshown, buffer time.Duration) {
	buffer = max(buffer, leastBuffer)
	lag := max(lateness, buffer)
	if frozen := unshown + lag - max(q.lag, buffer); q.lag != 0 && frozen >= shortestFreeze {
		q.freezes.Add(1)
		q.frozenTime.Add(int64(frozen))
	}
	q.lag = lag
}

// noteUnrepaired takes a packet that the viewer lacks, and will not be sent again.
func (s *stream) noteUnrepaired(seq uint16) {
	if f := s.video.FrameOf(seq); f != nil && f.Position >= s.mendedAt && (s.brokenAt == 0 || f.Position < s.brokenAt) {
		s.brokenAt = f.Position
	}
}

// mends reports whether a frame is the keyframe after one that was given up. The picture stands until it comes, and so cannot be sliding.
func (s *stream) mends(f *media.Frame) bool {
	return f.Key && (f.Position == s.mendedAt || s.brokenAt != 0 && s.brokenAt < f.Position)
}

// takeUnshown returns how much of the picture the viewer has gone without up to the latest keyframe, since the last call.
func (s *stream) takeUnshown() time.Duration {
	unshown := s.frames.TakeSkipped()
	if s.brokenAt != 0 && s.key > s.brokenAt {
		unshown = max(unshown, (s.key - s.brokenAt).Duration())
		s.brokenAt, s.mendedAt = 0, s.key
	}
	return unshown
}

func (q *quality) load() audience.Quality {
	return audience.Quality{
		Packets: q.packets.Load(), Lost: max((q.lost.Load()+lostScale/2)/lostScale, q.requested.Load()),
		Bytes: q.sentBytes.Load(), Freezes: q.freezes.Load(), FrozenTime: time.Duration(q.frozenTime.Load()),
	}
}
