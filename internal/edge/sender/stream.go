package sender

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/cache"
	"spillway.example/spillway/internal/edge/egress"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/repair"
)

// stream is one of the streams that a viewer watches.
type stream struct {
	id          media.StreamID
	wanted      int           // the highest layer
	height      int           // as in signal.Subscription
	rank        int           // of the layer being sent, as counted in the statistics; -1 if none
	place       uint8         // in the statistics: 1 on the best layer, 2 on the next, or 0 for none
	served      mono.Time     // when a frame last left whole; zero until the first has
	probeAt     mono.Time     // when to see whether its last packet has arrived
	arrived     mono.Time     // when the frame in hand began to wait
	lateness    time.Duration // the most that a frame has left behind its sender since the last plan
	turn        turn
	asked       repair.Queue
	protection  protection
	skipped     []skip
	drift       drift
	frames      cache.Cursor
	opening     opening
	video       egress.DownTrack
	resent      *repair.Resent // apart, so that a tick need not fetch it
	key         media.Position // the latest keyframe that has begun to leave
	keyLeft     mono.Time      // when all of it had left; Never until then
	repairedKey media.Position // the latest keyframe that was asked for
	missedUpTo  repair.Seq     // one past the newest packet that the viewer has asked for
	brokenAt    media.Position // the first frame whose repair has been given up, until a keyframe has followed it; else zero
	mendedAt    media.Position // that keyframe
	sound       *sound         // nil if the offer has no audio line for it
	listening   bool           // the offer has no video line for it
	muted       bool           // the viewer has asked not to be sent its audio for now
	hidden      bool           // or its video
	dropped     bool           // or anything of it
	hold        hold           // why the edge has yet to open it
	withheld    bool           // see Sender.Withhold
	paused      bool           // its video is not sent, because it is hidden, held or withheld
	late        bool           // the offer did not name it
	videoJumps  uint8          // as backup.Stream has them
	videoRests  bool           // see jumps.go

	backedUp       media.PublicationName // the latest of which the viewer's backup has been told
	carried        int                   // as backup.Stream has it from the last edge
	showsRTX       bool                  // its next batch is to have an empty packet on the RTX SSRC
	inherited      cache.Recent          // the last frames that another edge sent, until this one has found those
	jumpUnreported bool                  // a migration has made its numbers jump, and no receiver report has covered that yet
	jumped         bool                  // a migration has made its numbers jump, and the viewer has yet to ask for a keyframe because of that

	beforeFrame func(mono.Time) // if set, it is called between taking a picture and sending it
}

// soundOnly reports whether the viewer has no picture of the stream to wait for.
func (s *stream) soundOnly() bool {
	p := s.frames.Publication()
	return s.listening || s.suspended() || p != nil && p.SoundOnly()
}

// leading returns the track that stands for the stream in heartbeats, and its timestamp at a position.
func (s *stream) leading(at media.Position) (*egress.DownTrack, uint32) {
	if s.listening {
		return &s.sound.track, at.Timestamp(media.Opus)
	}
	return &s.video, uint32(at)
}
