package hls

import (
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/cmaf"
)

// A browser's own player, which gets AAC, may start its first segments of audio and video together, whatever their timestamps say.
// So AAC begins and is cut where the video is. Opus cannot be: all packagers must cut it alike, in whatever order they get audio and video.

// AddAAC takes what an encoder has made of the current publication's audio. Two encoders give different bytes, so each needs a name of its own.
func (s *Stream) AddAAC(encoder string, sample cmaf.Sample) {
	t := &s.tracks[AAC]
	if s.unsupported != nil || t.cutter != nil && sample.Position <= t.newest {
		return
	}
	silentFrom, afterLoss := sample.Position, false
	if t.publication != s.publication.Name && s.firstPicture > t.newest {
		silentFrom = s.firstPicture
	} else if t.cutter != nil && sample.Position > t.cutter.held.End()+maxAACJitter {
		// A hole is a loss only if Opus has had one. Otherwise the sender or the encoder has paused.
		if afterLoss = s.tracks[Opus].runFrom > t.newest; !afterLoss {
			silentFrom = t.cutter.held.End()
		}
	}
	if sample.Position-silentFrom <= maxSilence && t.quiet == nil {
		for _, silence := range cmaf.AACInit.Silence(silentFrom, sample.Position) {
			t.add(s.publication, encoder, silence, false)
		}
	}
	t.add(s.publication, encoder, sample, afterLoss)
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

// MomentForAAC reports whether a player that now reads the playlists of video and AAC will find the same segments in both, because both have just begun one.
func (s *Stream) MomentForAAC() bool {
	running := s.running()
	if !s.Live() || s.AudioOnly() || running[len(running)-1].rendition != AAC {
		return true
	}
	video, audio := running[0], &s.tracks[AAC]
	// Video opens a segment only at its second picture, which in a slow stream is long after the audio has.
	justOpened, sincePicture := video.cutter != nil && video.cutter.samples == 1, audio.newest-video.newest
	const farApart = slotLength - minPartLength
	if sincePicture > farApart || justOpened && video.newest-video.cutter.segment.Start > farApart {
		return true // with pictures so far apart, no better moment will come
	}
	if len(video.window) == 0 || len(audio.window) == 0 || video.window.last().number != audio.window.last().number {
		return false
	}
	return len(audio.window.last().parts) == 0 || justOpened && sincePicture < minPartLength
}
