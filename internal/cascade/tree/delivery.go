package tree

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/trail"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/origin/keyframe"
)

const (
	// PictureWait is how long sound waits for its sender's picture, or for any other sender, before it goes on air without.
	PictureWait = 1500 * time.Millisecond
	// After a soundBreak the whole encoder has paused, and its picture has that wait anew.
	soundBreak = time.Second
	// LongestLag bounds the age of a frame, unless it is known to have been held up for longer. It is then stale, and no guide to the next.
	LongestLag = 2500 * time.Millisecond
	// longestGroup is the longest that a keyframe is kept, or waited for.
	longestGroup = 12 * time.Second
)

// Sending is what an origin knows of a sender, beyond its frames.
type Sending struct {
	HeardAt mono.Time // of its latest packet of video
	Behind  bool      // its frames are too old to go on air, as an answer would be, so it makes no bid
	Late    bool      // they will stay over LongestLag old, which is better than nothing and worse than any other sender's
	Askable bool      // it may answer a keyframe request
	Retry   bool      // it has left one unanswered, which may have been lost, and is due another
}

// SendingOf describes a sender by its gate, and by whether it has offered to take requests.
func SendingOf(now mono.Time, gate *keyframe.Gate, takesRequests bool) Sending {
	return Sending{
		HeardAt: gate.VideoAt(), Askable: takesRequests && gate.Answers() != keyframe.Ignores, Retry: takesRequests && gate.WorthRetrying(now),
	}
}

// delivery follows how a sender's frames come, whether or not they go on air.
type delivery struct {
	lead     media.TrackID // the track of the first frame that counts
	frameAt  mono.Time     // of the latest frame that counts; zero before the first
	gap      time.Duration
	leaseEnd mono.Time
	since    mono.Time // it has been sending without a break; zero while it is not

	soundAt, soundBackAt mono.Time // of its latest sound, and of the first after a break

	keyAt            mono.Time     // of the latest keyframe that counts
	frameLag, keyLag time.Duration // from capture, as far as that can be known, of the latest frame and keyframe
	trail            time.Duration // how much later it may be than the sender on air, beyond that
	sampler          trail.Sampler
	meter            trail.Meter
}

// lag returns how long its next keyframe is likely to take from capture.
func (d *delivery) lag() time.Duration { return max(d.frameLag, d.keyLag) + d.trail }

// counts reports whether a frame is of the kind that makes a stream live: any video, or the sound of one that has none.
func (d *delivery) counts(frame *media.Frame) bool {
	return frame.Track != media.Audio || d.lead == media.Audio
}

func (d *delivery) note(now mono.Time, e *Election, frame *media.Frame, captured mono.Time) {
	if d.frameAt == 0 && (frame.Track != media.Audio || frame.Alone) {
		d.lead, d.frameAt = frame.Track, now
	}
	if !d.counts(frame) {
		if d.soundAt != 0 && now.Sub(d.soundAt) > soundBreak {
			d.soundBackAt = now
		}
		d.soundAt = now
		return
	}
	// The layers of one picture come together, and say nothing of the frame rate.
	if gap := now.Sub(d.frameAt); gap > e.Lease/2 || frame.Track == d.lead && gap > 0 {
		d.leaseEnd, d.gap = max(d.leaseEnd, now.Add(min(min(gap, d.gap)*3/2, e.LongestLease))), gap
	}
	d.frameAt, d.frameLag, d.leaseEnd = now, min(now.Sub(captured), LongestLag), max(d.leaseEnd, now.Add(e.Lease))
	if frame.Key {
		d.keyAt, d.keyLag = now, d.frameLag
	}
}

// sendingFor returns how long the sender has been fit to go on air, or false if it is not. One
// that can be asked for a keyframe is fit even though its chain is broken, as a standby's will be.
func (d *delivery) sendingFor(now mono.Time, e *Election, s Sending) (time.Duration, bool) {
	if now >= d.leaseEnd && (!s.Askable && !s.Retry || now.Sub(s.HeardAt) >= e.Lease) {
		d.since = 0
		return 0, false
	}
	if d.since == 0 {
		d.since = now
	}
	return now.Sub(d.since), true
}
