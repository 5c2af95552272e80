package viewer

import (
	"time"

	"github.com/pion/rtcp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
)

// soundAloneAfter is how long a stream must bring no packet of a picture, in any session, before its sound says where it resumes.
// A picture that merely trails its sound would otherwise miss a keyframe that it can use.
const soundAloneAfter = 500 * time.Millisecond

// soundLead is how much of that sound an offer leaves out of its after=, if it names its last frames. A picture may have begun
// while the viewer was moving, and the next edge would otherwise pass over its keyframe. The names keep the sound from repeating.
const soundLead = media.Second

// soundClock ties a line of sound to its stream's 90 kHz clock, in which after= is given.
type soundClock struct {
	picture, sound uint32 // timestamps of one instant
	known          bool
}

// noteClock takes a sender report on a line of sound. An edge sends it right after that on the stream's picture, for the same instant.
func (t *receiveTrack) noteClock(report *rtcp.SenderReport) {
	if picture := t.session.tracks[t.stream].reported; picture.ntp == report.NTPTime && picture.timestamp != 0 {
		t.clock = soundClock{picture.timestamp, report.RTPTime, true}
	}
}

// heardAlone returns how far a delivered frame takes its stream on the 90 kHz clock, if it is sound that has no picture beside it.
func (t *receiveTrack) heardAlone(now mono.Time, timestamp uint32) cursor {
	const pictureTicks, soundTicks = 90, 48 // in a millisecond
	brings := func(s *session) bool { return s != nil && now.Sub(s.tracks[t.stream].heard) < soundAloneAfter }
	if v := t.session.viewer; !t.clock.known || brings(v.current) || brings(v.successor) {
		return cursor{}
	}
	reached := t.clock.picture + uint32(int64(int32(timestamp-t.clock.sound))*pictureTicks/soundTicks)
	if len(t.names) > 0 {
		reached -= uint32(soundLead)
	}
	return cursor{reached, true}
}
