package hls

import (
	"math"
	"time"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/cmaf"
)

// A browser's own player, which gets AAC, starts its first segments of audio and video together, whatever their timestamps say.
// So AAC begins and is cut where the video is. Opus cannot be: all packagers must cut it alike, in whatever order they get audio and video.

// nativeStart is how many whole segments before a live playlist's end Chromium's own player begins, with or without a keyframe.
const nativeStart = 3

// AddAAC takes what an encoder has made of the current publication's audio. Two encoders give different bytes, so each needs a name of its own.
func (s *Stream) AddAAC(encoder string, sample cmaf.Sample) {
	t := &s.tracks[AAC]
	if s.unsupported != nil || t.cutter != nil && sample.Position <= t.newest {
		return
	}
	if t.publication != s.publication.Name && s.firstPicture > t.newest && sample.Position-s.firstPicture <= maxSilence {
		for _, silence := range cmaf.AACInit.Silence(s.firstPicture, sample.Position) {
			t.add(s.publication, encoder, silence, false)
		}
		t.add(s.publication, encoder, sample, false)
		return
	}
	t.add(s.publication, encoder, sample, t.cutter != nil && sample.Position > t.cutter.held.End()+maxAACJitter)
}

// videoHasBegunSlot reports whether the lowest layer that runs has begun a slot's segment by a position. Without video it has.
func (s *Stream) videoHasBegunSlot(position media.Position) bool {
	for layer := range Opus {
		if t := &s.tracks[layer]; t.cutter != nil && position-t.newest < slotLength {
			start := t.keyAt // its segment is opened only at the next picture
			if open := t.cutter.segment; open != nil && slotOf(open.Start) == slotOf(position) {
				start = open.Start
			}
			return slotOf(start) > slotOf(position) || slotOf(start) == slotOf(position) && start <= position
		}
	}
	return true
}

// BestMomentForAAC reports whether a browser's own player that joins now has its sound in step, and gains no keyframe by waiting for up to the given time.
func (s *Stream) BestMomentForAAC(within time.Duration) bool {
	inStep, untilKeyframe := s.MomentForAAC()
	return inStep && (untilKeyframe == 0 || untilKeyframe > within)
}

// MomentForAAC reports whether a player that now reads the playlists of video and AAC will find the same segments in both, because both have just begun one.
// If so, it also returns how long it will be at most until such a player begins at a keyframe.
func (s *Stream) MomentForAAC() (inStep bool, untilKeyframe time.Duration) {
	running := s.running()
	if !s.Live() || s.AudioOnly() || running[len(running)-1].rendition != AAC {
		return true, 0
	}
	video, audio := running[0], &s.tracks[AAC]
	// Video opens a segment only at its second picture, which in a slow stream is long after the audio has.
	justOpened, sincePicture := video.cutter != nil && video.cutter.samples == 1, audio.newest-video.newest
	const farApart = slotLength - minPartLength
	if sincePicture > farApart || justOpened && video.newest-video.cutter.segment.Start > farApart {
		return true, 0 // with pictures so far apart, no better moment will come
	}
	if len(video.window) == 0 || len(audio.window) == 0 || video.window.last().number != audio.window.last().number {
		return false, 0
	}
	return len(audio.window.last().parts) == 0 || justOpened && sincePicture < minPartLength, video.window.untilNativeKeyframe(audio.newest)
}

// untilNativeKeyframe returns how long after a position a keyframe's segment will be at nativeStart. There is no bound if that keyframe has yet to come.
func (w window) untilNativeKeyframe(now media.Position) time.Duration {
	first := len(w) - 1 - nativeStart
	if first < 0 || w[first].Independent || w[first].isGap() {
		return 0
	}
	for _, segment := range w[first+1:] {
		if segment.Independent {
			return (media.Position(slotOf(segment.Start)+nativeStart+1)*slotLength - now).Duration()
		}
	}
	return math.MaxInt64
}
