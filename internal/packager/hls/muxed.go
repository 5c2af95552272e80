package hls

import (
	"slices"
	"strings"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/packager/cmaf"
)

// Chromium's own player counts each playlist's time from its first sample, and goes back to where it joined if a sample of one lies
// exactly at the end of what it has of another. So it gets one playlist, whose segments have both video and audio.
// Their names list the files that they are made of, so nothing more is stored. journal/chromiums-own-player.md has the measurements.

// joint separates the files in the name of a muxed one. They are the video's file, the audio's initialisation section, and any segments of audio.
const joint = "+"

// NoAudio stands for the audio of a stream that has none, or has nothing else.
const NoAudio = Renditions

// Muxed is a view of one video layer together with one audio rendition. It lasts as long as the stream does not change.
type Muxed struct {
	stream *Stream
	video  window // its last segment is the first that is not whole in both
	audio  window
}

// Muxed returns the view of a layer in a lineage.
func (s *Stream) Muxed(layer Rendition, lineage string, audio Rendition) Muxed {
	return s.muxed(s.windowOf(layer, lineage), audio)
}

func (s *Stream) muxed(video window, audio Rendition) Muxed {
	m := Muxed{stream: s, video: video}
	if audio == NoAudio {
		return m
	}
	if m.audio = s.tracks[audio].window; len(m.audio) == 0 { // a player that has had audio fails on segments without it
		return Muxed{stream: s}
	}
	audioEnd := m.audio.last().Start
	if m.audio.last().Data != nil {
		audioEnd = m.audio.last().End
	}
	for s.Live() && len(m.video) > 1 && m.video[len(m.video)-2].End > audioEnd {
		m.video = m.video[:len(m.video)-1]
	}
	for len(m.video) > 0 && m.video[0].Start < m.audio[0].Start-minPartLength {
		m.video = m.video[1:]
	}
	return m
}

// NewestMuxed returns a number that rises with each whole segment of a muxed playlist.
func (s *Stream) NewestMuxed(layer, audio Rendition) int64 {
	if video := s.muxed(s.tracks[layer].window, audio).video; len(video) > 0 {
		return video.last().number
	}
	return 0
}

// Playable reports whether Playlist would have a segment.
func (m Muxed) Playable() bool { return m.video.playable() }

// Playlist returns the whole segments, without parts. Until it ends, it stays the given number of segments behind.
func (m Muxed) Playlist(now mono.Time, behind int) Playlist {
	p := Playlist{Ended: m.stream.Over(now), slides: true}
	if p.Ended {
		behind = 0
	}
	listed := m.video.behind(behind).listed()
	p.Entries, p.number, p.ordinal = listed.entries(), listed[0].number, listed[0].ordinal
	if last := &p.Entries[len(p.Entries)-1]; p.Ended {
		last.open, last.Length = false, listed.last().End-last.Start
	}
	for i, segment := range listed {
		entry := &p.Entries[i]
		if entry.parts = nil; segment.isGap() || len(m.audio) == 0 {
			continue
		}
		audioInit := joint + m.audio.last().Init.Name
		entry.Init, entry.Name = entry.Init+audioInit, entry.Name+audioInit
		for _, audio := range m.audio {
			if audio.Data != nil && audio.Start < segment.End && audio.End > segment.Start {
				entry.Name += joint + audio.Name
			}
		}
	}
	return p
}

// MuxedIndex writes a multivariant playlist whose video layers each have the audio, which is among the offers.
func MuxedIndex(offers []Offer, address func(Offer) string) []byte {
	offers = slices.Clone(offers)
	for i := range offers {
		offers[i].Captions = Captions{} // which that player does not show
	}
	if audio := offers[len(offers)-1]; len(offers) > 1 && !audio.Rendition.IsVideo() {
		offers = offers[:len(offers)-1]
		for i := range offers {
			offers[i].muxed = &audio
		}
	}
	return Index(offers, address)
}

// MuxedFile makes the file of a name from those that it lists. Most names list only themselves.
func MuxedFile(name string, find func(name string) ([]byte, error)) (_ []byte, err error) {
	names := strings.Split(name, joint)
	files := make([][]byte, len(names))
	for i, name := range names {
		if files[i], err = find(name); err != nil {
			return nil, err
		}
	}
	if len(files) == 1 {
		return files[0], nil
	}
	audio, err := cmaf.ParseInit(files[1])
	if err != nil {
		return nil, err
	}
	if !strings.HasSuffix(names[0], ".mp4") {
		return audio.Mux(files[0], files[2:]...)
	}
	video, err := cmaf.ParseInit(files[0])
	if err != nil {
		return nil, err
	}
	return cmaf.Header(video, audio)
}
