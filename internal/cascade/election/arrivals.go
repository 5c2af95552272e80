package election

import (
	"time"

	"spillway.example/spillway/internal/base/hold"
	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/origin/keyframe"
)

const (
	// PictureWait is how long audio waits for its sender's video, or for any other sender, before it goes on air alone.
	PictureWait = 1500 * time.Millisecond
	// audioBreak is the gap in audio which means that the whole encoder has paused. Its video then gets PictureWait again.
	audioBreak = time.Second
	// LongestLag bounds the age of a frame, unless it is known to have been held up for longer. It is then stale, and no guide to the next.
	LongestLag = 2500 * time.Millisecond
)

// Sending is what an origin knows of a sender, beyond its frames.
type Sending struct {
	HeardAt mono.Time // of its latest packet of video
	Behind  bool      // its frames are too old to go on air, as an answer would be, so it makes no bid
	Late    bool      // they will stay over LongestLag old, which is better than nothing and worse than any other sender's
	Askable bool      // it may answer a keyframe request
	Retry   bool      // it has left one unanswered, which may have been lost, and is due another
	Choice  Choice    // an operator's, for its stream
}

// SendingOf describes a sender by its gate, and by whether it has offered to take requests.
func SendingOf(now mono.Time, gate *keyframe.Gate, takesRequests bool) Sending {
	return Sending{
		HeardAt: gate.VideoAt(), Askable: takesRequests && gate.Answers() != keyframe.Ignores, Retry: takesRequests && gate.WorthRetrying(now),
	}
}

// arrivals follows how a sender's frames come, whether or not they go on air.
// Its main frames are those that make a stream live: any video, or the audio of a sender that has no video.
type arrivals struct {
	mainTrack   media.TrackID // of the first main frame
	frameAt     mono.Time     // of the latest main frame; zero before the first
	keyAt       mono.Time     // of the latest main keyframe
	gap         time.Duration // between the last two pictures
	leaseEnd    mono.Time     // until then it counts as delivering
	steadySince mono.Time     // since when it has been fit to go on air, or zero
	wholeSince  mono.Time     // since when it has been delivering, or zero

	audioAt, audioBackAt mono.Time     // of the latest audio beside video, and of the first after a break
	frameLag, keyLag     time.Duration // from capture, as far as that can be known, of the latest main frame and keyframe
}

func (a *arrivals) audioOnly() bool { return a.mainTrack == media.Audio }

func (a *arrivals) isMain(frame *media.Frame) bool {
	return frame.Track != media.Audio || a.audioOnly()
}

func (a *arrivals) note(now mono.Time, timing *Timing, frame *media.Frame, captured mono.Time) {
	if a.frameAt == 0 && (frame.Track != media.Audio || frame.Alone) {
		a.mainTrack, a.frameAt = frame.Track, now
	}
	if !a.isMain(frame) {
		if a.audioAt != 0 && now.Sub(a.audioAt) > audioBreak {
			a.audioBackAt = now
		}
		a.audioAt = now
		return
	}
	// The layers of one picture come together, and say nothing of the frame rate.
	if gap := now.Sub(a.frameAt); gap > timing.Lease/2 || frame.Track == a.mainTrack && gap > 0 {
		a.leaseEnd, a.gap = max(a.leaseEnd, now.Add(min(min(gap, a.gap)*3/2, timing.LongestLease))), gap
	}
	a.frameAt, a.frameLag, a.leaseEnd = now, min(now.Sub(captured), LongestLag), max(a.leaseEnd, now.Add(timing.Lease))
	if frame.Key {
		a.keyAt, a.keyLag = now, a.frameLag
	}
}

// review updates steadySince and wholeSince. A sender that can be asked for a keyframe is fit even if its chain is broken, as a standby's will be.
func (a *arrivals) review(now mono.Time, timing *Timing, sending Sending) {
	hold.While(&a.wholeSince, now < a.leaseEnd, now)
	hold.While(&a.steadySince, now < a.leaseEnd || (sending.Askable || sending.Retry) && now.Sub(sending.HeardAt) < timing.Lease, now)
}
