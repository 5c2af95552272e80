package hls

import "spillway.example/spillway/internal/media"

// MinLayerPause is the shortest time without a picture for which another layer stands in. Layers with a lower frame rate have shorter ones all the time.
const MinLayerPause = media.Second / 4

// isPause reports whether a time without a picture is a pause, for a layer whose pictures come at the given interval.
func isPause(idle, interval media.Position) bool { return idle > MinLayerPause+2*interval }

// noteInterval is called before the track takes a sample.
func (t *track) noteInterval(position media.Position) {
	if t.interval = position - t.newest; t.cutter == nil || t.interval > MinLayerPause {
		t.steadyFrom = position
	}
}

// hasPausedIn is called as a segment is closed, and gives its Paused. The layer must be back with a keyframe, and at a pace that
// makes the idle time a pause. The other layer takes over at a keyframe, so the wait for that must be shorter than the pause.
func (s *Stream) hasPausedIn(segment *Segment) bool {
	own := &s.tracks[segment.Rendition]
	if !segment.Rendition.IsVideo() || own.keyAt != segment.End || !isPause(segment.Idle, own.interval) {
		return false
	}
	for layer := range Opus {
		other := &s.tracks[layer]
		if other == own || other.newest < segment.End-MinLayerPause {
			continue
		}
		for _, standIn := range other.window {
			wait := standIn.Start - segment.Start
			if standIn.Independent && standIn.Start >= other.steadyFrom && wait >= -media.SameInstant && wait < segment.Idle-MinLayerPause {
				return true
			}
		}
	}
	return false
}
