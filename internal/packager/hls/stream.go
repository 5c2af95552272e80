package hls

import (
	"errors"
	"fmt"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/cmaf"
)

const (
	// EndAfter is how long after its sender has left a stream's playlists end. Players stop for good at that, so a sender gets time to come back.
	EndAfter = 20 * time.Second
	// forgetAfter leaves players time to fetch the last segments.
	forgetAfter = time.Minute
	// keyframeDue is the age at which a layer needs a new keyframe. An encoder that makes one every 2 s is never asked.
	keyframeDue = slotLength + media.Second/20
	// maxSilence is the longest hole in the audio that is filled. A longer one covers a whole slot. See quiet.go.
	maxSilence = 2 * slotLength
	// maxAACJitter is how far an AAC frame may lie from the end of the one before. More means that the encoder has started again.
	maxAACJitter = media.Second / 100
	// maxSlotBytes bounds a stream's memory, whatever its timestamps do. It is 134 Mbit/s.
	maxSlotBytes = 32 << 20
	// maxClockError is how far a recording's times may lie from the clock. It is more than a path's jitter, so that the times run evenly.
	maxClockError = 2 * time.Second
)

var errTooLarge = fmt.Errorf("the sender has sent over %d MB for 2 s of its timestamps", maxSlotBytes>>20)

// Stream holds the newest segments of one stream. It is not safe for concurrent use, except that readers may share it.
type Stream struct {
	// Lost is called for each frame of a supported stream that no segment will have, and once for each run of frames that the stream has missed.
	Lost func(why error)

	tracks       [Renditions]track
	settling     settling
	publication  media.Publication
	lag          time.Duration        // as the latest frame states it
	source       string               // the publication's name, as file names have it
	layers       int                  // how many the publication has, as its latest keyframe says
	others       OtherSizes           // of the publication
	slot         int64                // the latest that a frame has reached
	firstPicture media.Position       // of the publication; zero if it has had none
	steadyFrom   media.Position       // every slot since has had a frame of the publication
	slotBytes    int                  // that have come since
	unsupported  error                // why the publication's video cannot be packaged
	unreadable   error                // of the publication's latest picture that could not be read
	ahead        time.Duration        // as in Segment
	endedAt      mono.Time            // zero while it has a sender
	missed       bool                 // NoteMissed has been called since the latest frame
	heardAt      map[string]mono.Time // the other packagers that have lately spoken of it

	unpicturedFrom media.Position // the publication's first audio that came without the video which its sender offered; zero if none has
}

// NewStream returns a stream that passes each segment to closed once it is whole.
func NewStream(closed func(*Segment)) *Stream {
	s := &Stream{Lost: func(error) {}, heardAt: map[string]mono.Time{}}
	stamp := func(segment *Segment) {
		segment.Ahead, segment.Lead = s.Ahead(), max(s.publication.Lead, media.Ticks(s.lag))
		segment.Others = s.others
		closed(segment)
	}
	for r := range Renditions {
		s.tracks[r] = track{rendition: r, closed: stamp, lost: func(why error) { s.Lost(why) }}
	}
	s.tracks[AAC].mayCut = s.videoHasBegunSlot
	return s
}

// Add takes the next frame, as the tree delivers it to an edge.
func (s *Stream) Add(frame *media.Frame) {
	if s.endedAt, s.missed = 0, false; frame.Publication.Name != s.publication.Name {
		s.begin(frame)
	}
	s.lag = frame.Publication.Lag
	if slot := slotOf(frame.Position); slot > s.slot {
		if slot > s.slot+1 {
			s.steadyFrom = frame.Position
		}
		s.slot, s.slotBytes = slot, 0
	}
	if s.unsupported == nil {
		s.keepQuiet(frame.Position)
	}
	switch s.slotBytes += frame.Size(); {
	case s.slotBytes > maxSlotBytes || errors.Is(s.unsupported, errTooLarge):
		s.unsupported = errTooLarge
		s.Lost(errTooLarge)
	case s.unsupported != nil:
	case frame.Codec == media.Opus:
		s.addOpus(frame)
	case !cmaf.Carries(frame.Codec):
		s.unsupported = fmt.Errorf("HLS carries only H.264, H.265 and AV1 video, and the sender's is %v", frame.Codec)
		if frame.Codecs.Len() > 1 {
			s.unsupported = fmt.Errorf("of a stream in %v, a packager gets only the %v, which HLS does not carry: send H.264 in its place", frame.Codecs, frame.Codec)
		}
	default:
		s.addPicture(frame)
	}
}

// addPicture takes a frame. One that cannot be read costs the rest of its group, on its own layer.
func (s *Stream) addPicture(frame *media.Frame) {
	if frame.Key {
		s.layers = int(frame.Layers)
	}
	t := &s.tracks[frame.Track]
	sample, err := cmaf.Picture(frame)
	if err != nil {
		t.skip(frame.Position, frame.Key)
		s.unreadable = err
		s.Lost(err)
		return
	}
	if s.firstPicture == 0 && sample.Key() {
		s.firstPicture = sample.Position
	}
	t.captions.note(frame, sample.Data)
	t.add(s.publication, s.source, sample, frame.AfterLoss)
}

func (s *Stream) begin(first *media.Frame) {
	s.finishTracks()
	s.publication, s.source, s.unsupported = first.Publication, fmt.Sprintf("%08x", first.Publication.Name), nil
	s.slot, s.slotBytes, s.unreadable, s.firstPicture, s.ahead = 0, 0, nil, 0, 0
	s.others, s.unpicturedFrom = OtherSizes{}, 0
	for r := range s.tracks {
		s.tracks[r].skippedTo = 0
	}
}

// NoteTime says at what time of day the origin had the frame that was added last. A sender that is
// faster or slower than real time moves the timeline away from the clock, also for the senders after it.
func (s *Stream) NoteTime(position media.Position, at time.Time) {
	if ahead := Time(position).Sub(at); ahead.Abs() < maxClockError/2 {
		s.ahead = 0
	} else if (ahead - s.ahead).Abs() > maxClockError {
		s.ahead = ahead
	}
}

// Ahead returns how far the timeline is ahead of the time of day, as in Segment.
func (s *Stream) Ahead() media.Position {
	return media.Position(s.ahead.Milliseconds()) * (media.Second / 1000)
}

// SecondsAhead returns how far the timeline is ahead of the time of day. It is zero while the two are close.
func (s *Stream) SecondsAhead() int { return int(s.ahead.Round(time.Second) / time.Second) }

// addOpus fills holes with silence. In a player that plays audio samples back to back, the audio would otherwise run ahead of the video.
func (s *Stream) addOpus(frame *media.Frame) {
	if frame.Alone && frame.Layers > 0 && s.unpicturedFrom == 0 {
		s.unpicturedFrom = frame.Position
	}
	t := &s.tracks[Opus]
	if t.cutter != nil && !frame.AfterLoss && frame.Position-t.newest <= maxSilence {
		for _, silence := range cmaf.OpusInit.Silence(max(t.cutter.held.End(), t.newest+1), frame.Position) {
			t.add(s.publication, s.source, silence, false)
		}
	}
	t.add(s.publication, s.source, cmaf.Opus(frame.Position, frame.Payloads[0]), frame.AfterLoss)
}

// NoteMissed says that the publication may have frames beyond the latest, even if the stream now ends.
func (s *Stream) NoteMissed() { s.missed = true }

// End notes that the sender has left. Another may still follow.
func (s *Stream) End(now mono.Time) {
	s.finishTracks()
	if s.endedAt = now; !s.missed {
		for r := range s.tracks {
			s.tracks[r].ended = s.publication.Name
		}
	}
}

func (s *Stream) finishTracks() {
	for r := range s.tracks {
		s.tracks[r].finish()
	}
}

// Live reports whether the stream has a sender.
func (s *Stream) Live() bool { return s.endedAt == 0 }

// Over reports whether the stream's playlists have ended.
func (s *Stream) Over(now mono.Time) bool { return !s.Live() && now.Sub(s.endedAt) >= EndAfter }

// Expired reports whether no player needs the stream any more.
func (s *Stream) Expired(now mono.Time) bool { return !s.Live() && now.Sub(s.endedAt) >= forgetAfter }

// Unsupported returns why the stream cannot be packaged, or nil if it can.
func (s *Stream) Unsupported() error {
	if s.unsupported == nil && s.firstPicture == 0 {
		return s.unreadable
	}
	return s.unsupported
}

// NeedsKeyframe reports whether a layer's group has become too long for a segment. It depends on the frames alone, never on viewers.
func (s *Stream) NeedsKeyframe(layer media.TrackID) bool {
	t := &s.tracks[layer]
	return (t.cutter != nil || t.skippedTo != 0) && s.unsupported == nil && max(t.newest, t.skippedTo)-t.keyAt >= keyframeDue
}

// File returns an initialisation section, a segment or a part. If there is none of that name, coming says whether it is the next part.
func (s *Stream) File(name string) (data []byte, coming bool) {
	for r := range s.tracks {
		t := &s.tracks[r]
		if data := t.window.file(name); data != nil {
			return data, false
		}
		coming = coming || t.listing() != nil && t.listing().nextPartName() == name
	}
	return nil, coming
}
