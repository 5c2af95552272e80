package assemble

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/codec"
)

const (
	// stillAfter is the silence after which an untested marker is believed, so that a lone picture is shown.
	// It is longer than an encoder leaves between the slices of a picture, and keyframes are paced out more slowly.
	stillAfter, keyStillAfter = 60 * time.Millisecond, 250 * time.Millisecond
	// unmarkedInARow frames show that a sender of slices has stopped setting markers, and has not cut them all short.
	unmarkedInARow = 3
)

// Extent is what Config.Examine says of a frame that has had a marker.
type Extent uint8

const (
	// Unknown leaves the decision to what the sender's markers have shown.
	Unknown Extent = iota
	// Incomplete keeps the frame open until more of it comes, or the next begins.
	Incomplete
	// Complete ends the frame now.
	Complete
)

// End is how a frame's last packet was marked.
type End uint8

const (
	// Marked frames end with the marker.
	Marked End = iota
	// Unmarked frames come from a sender that sets none, or hold no picture.
	Unmarked
	// MarkerMissing frames lack a marker that their sender usually sets, so it has probably cut them short.
	// They are delivered only if there is a Config.Examine, whose owner must then prove them whole or drop them.
	MarkerMissing
)

// markers is what is known of a track's marker bits. Some H.264 senders set one on every slice or unit, and
// RFC 6184 (section 5.1) says not to rely on it. But without it, a frame is known to be whole only when the
// next begins. Pictures of one slice prove nothing, since the next may have more.
type markers uint8

const (
	sound    markers = iota // the codec requires that, or a slice in the middle of a picture has come without one
	untested                // it may end a picture or only a slice
	early                   // one has come before the end of a picture, in the latest keyframe or since
)

// endsBefore reports whether the frame in hand ends before p. No number is missing between them.
func (a *Assembler) endsBefore(p *packet) bool {
	f := &a.frames
	restamped := len(f.frame.Payloads) > 0 && p.timestamp != f.frame.Timestamp
	switch {
	case !a.config.Foreign || !f.pictured || a.framing == codec.ByTimestamp:
		return restamped
	case a.framing != codec.BySlices:
		// A frame is cut short only to make way for a keyframe.
		f.markerless = f.markerless || !f.marks && a.format.Begins(p.payload) && !p.beginsKey
		return restamped || a.format.Begins(p.payload)
	}
	// Some senders give each slice a timestamp of its own, and some give parameter sets that of the picture before.
	return (restamped || f.markedAt != 0) && a.format.Begins(p.payload)
}

// endsWith notes p as part of the frame in hand, and reports whether it is the last.
func (a *Assembler) endsWith(p *packet) bool {
	f := &a.frames
	if !a.config.Foreign {
		return p.last
	}
	if a.format.HasPicture(p.payload) {
		opens := len(f.frame.Payloads) == 0 && !f.afterGap
		switch {
		case a.framing != codec.BySlices:
		case f.markedAt != 0 && a.format.Plausible(p.payload):
			f.markers, f.markedTwice = early, true
		case f.markers == sound && opens && f.chained && !a.format.Begins(p.payload):
			f.markers = untested // the sender has changed its ways, or this is a bad packet
		case f.markers == untested && f.pictured && f.markedAt == 0 && a.format.BeginsLaterSlice(p.payload):
			f.markers = sound
		}
		f.pictured, f.markedAt = true, 0
	}
	if f.pictured && f.markedAt == 0 {
		f.coded += len(p.payload)
	}
	if p.last && f.pictured {
		f.markedAt, f.marks, f.markerless, f.unmarked = p.arrived, true, false, 0
	}
	return f.markedAt != 0 && f.markers == sound
}

// extent reports whether the frame in hand has reached its end, as far as that is known without the next.
func (a *Assembler) extent() Extent {
	f, extent := &a.frames, Unknown
	if f.markedAt == 0 {
		return Incomplete
	}
	if a.config.Examine != nil && (f.chained || a.format.IsKey(f.frame.Payloads)) {
		extent = a.config.Examine(f.frame.Payloads)
	}
	if extent == Unknown && f.markers == sound {
		return Complete
	}
	return extent
}

func (a *Assembler) end() End {
	switch {
	case a.lacksMarker():
		return MarkerMissing
	case a.frames.markedAt == 0:
		return Unmarked
	}
	return Marked
}

// lacksMarker reports whether the frame in hand is known to have more to come. If the next frame begins instead,
// the sender has cut it short. A browser does that to make way for a keyframe, and leaves no gap in its numbers.
func (a *Assembler) lacksMarker() bool {
	f := &a.frames
	return a.config.Foreign && f.pictured && f.markedAt == 0 && (f.marks || a.framing != codec.BySlices && !f.markerless)
}

// endedUnmarked notes that a frame has ended without a marker.
func (a *Assembler) endedUnmarked() {
	f := &a.frames
	f.unmarked++
	f.marks = f.marks && (f.unmarked < unmarkedInARow || a.framing != codec.BySlices)
}

// mayLackTail reports whether a newest packet without a marker is a sign that another has been sent after it.
func (a *Assembler) mayLackTail() bool {
	f := &a.frames
	if !a.config.Foreign || a.lacksMarker() {
		return true
	}
	markerless := f.markerless || a.framing == codec.BySlices && !f.marks && f.unmarked > 0
	return !markerless && (a.window.Next() < a.window.End() || f.markedAt == 0 && (f.pictured || f.startable))
}

// mayBeFull reports whether the slice in hand may have ended at its encoder's limit, so that more follow.
// One that is well under an earlier picture's size has not.
func (f *framer) mayBeFull() bool { return f.coded <= media.MaxFittedSlice && 4*f.coded >= 3*f.largest }

// Settle ends the frame in hand if Config.Examine now finds it complete. Where that cannot tell, it ends one
// at an untested marker after which nothing has come for a while. It returns when to call it again. Poll calls it too.
func (a *Assembler) Settle(now mono.Time) mono.Time {
	f, extent := &a.frames, a.extent()
	if extent == Complete {
		a.finish(now)
	}
	if extent != Unknown || f.markers != untested || a.window.Next() < a.window.End() || a.screen.stray != nil {
		return mono.Never
	}
	wait := stillAfter
	if a.format.IsKey(f.frame.Payloads) || f.mayBeFull() {
		wait = keyStillAfter
	}
	// An outage is silence too. If pictures have been coming steadily, only a later packet shows that none is missing.
	if steady := f.endedAt != 0 && f.markedAt.Sub(f.endedAt) < keyStillAfter; steady && f.mayBeFull() && f.heardAt.Sub(f.markedAt) < wait {
		return mono.Never
	}
	if due := f.markedAt.Add(wait); now < due {
		return due
	}
	a.finish(now)
	return mono.Never
}
