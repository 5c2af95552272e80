package hls

import (
	"slices"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
)

const (
	// A rendition has stopped once it is maxTrackLag behind the others. Video as a whole gets maxVideoLag, since a still screen sends few frames.
	maxTrackLag, maxVideoLag = 3 * media.Second, 10 * media.Second
	// maxLayerWait is how far a layer may fall behind another before its players are told to change.
	maxLayerWait = 2 * maxTrackLag
	// maxStartWait is how long a stream's first rendition waits for the others before it is offered without them.
	maxStartWait = 4 * slotLength
	// maxPictureWait is how long audio waits for the first picture of a sender that has offered video. It outlasts the groups that the tree keeps.
	maxPictureWait = 15 * media.Second
	// minRestartSkip covers the default trail. A trail that this sender states says nothing of one on the other side of a split.
	minRestartSkip = 28 * media.Second / 10
)

// running returns the tracks that the latest publication's sender is sending, or was when it left.
func (s *Stream) running() (tracks []*track) {
	var video, newest media.Position
	for r := range Renditions {
		if newest = max(newest, s.tracks[r].newest); r.IsVideo() {
			video = newest
		}
	}
	for r := range Renditions {
		t := &s.tracks[r]
		keepsUp := newest-t.newest <= maxTrackLag || r.IsVideo() && video-t.newest <= maxTrackLag && newest-video <= maxVideoLag
		if keepsUp && t.newest != 0 && (t.cutter != nil || !s.Live()) {
			tracks = append(tracks, t)
		}
	}
	return tracks
}

// Offers lists the renditions for the stream's index. It lists none until all that are running can be played, since players read the index only once.
func (s *Stream) Offers() (offers []Offer) {
	running := s.running()
	waited := slices.ContainsFunc(running, func(t *track) bool { return t.window.length() >= maxStartWait })
	for _, t := range running {
		if playable, lineage := t.window.playable(), s.Lineage(t.rendition); playable && lineage != "" {
			offers = append(offers, Offer{
				Rendition: t.rendition, Init: t.window.last().Init, Bitrate: t.window.bitrate(), Lineage: lineage,
				FrameRate: t.window.frameRate(), Independent: t.window.independent(), Captions: t.captions, Changes: t.isChanging(),
			})
		} else if playable || !waited {
			return nil
		}
	}
	if len(offers) > 0 && !offers[0].Rendition.IsVideo() && (!s.AudioOnly() || s.awaitsPicture()) {
		return nil
	}
	return offers
}

// awaitsPicture reports whether the sender has offered video, and its first keyframe may still come.
func (s *Stream) awaitsPicture() bool {
	return s.Live() && s.unpicturedFrom != 0 && s.tracks[Opus].newest-s.unpicturedFrom < maxPictureWait
}

// AudioOnly reports whether the stream has no video.
func (s *Stream) AudioOnly() bool {
	return !slices.ContainsFunc(s.running(), func(t *track) bool { return t.rendition.IsVideo() })
}

// Newest returns the position of the stream's latest frame.
func (s *Stream) Newest() (newest media.Position) {
	for _, t := range s.running() {
		newest = max(newest, t.newest)
	}
	return newest
}

// RestartSkip returns how much later the current publication may place a picture than another sender's did.
// A player that has lost its lineage and starts again repeats no picture if it skips that much.
func (s *Stream) RestartSkip() media.Position {
	return max(s.publication.Lead, media.Ticks(s.lag), minRestartSkip)
}

// InStepWith reports whether another stream's Newest is close enough for a player to put the two streams together.
func (s *Stream) InStepWith(other media.Position) bool {
	lead := s.Newest() - other
	return max(lead, -lead) <= maxTrackLag
}

// Target is what a blocking reload waits for. A Part of -1 stands for the whole segment, and the zero Target is always reached.
type Target struct {
	Number int64
	Part   int
}

// Revision returns a value that changes whenever a part or a segment is added.
func (s *Stream) Revision() (newest [Renditions]Target) {
	for r := range s.tracks {
		if w := s.tracks[r].window; len(w) > 0 {
			newest[r] = Target{w.last().number, len(w.last().parts)}
		}
	}
	return newest
}

// Progress says how a playlist stands to a Target.
type Progress uint8

// The answers to a blocking reload.
const (
	Waiting Progress = iota
	Reached
	TooFar  // HLS has a server refuse to wait for more than two segments
	Foreign // the packager cannot show that its playlist continues the lineage
	Stopped // the sender goes on without the layer
)

// Progress says whether the rendition's playlist can be served in a lineage, and holds the target. One that has ended always does.
func (s *Stream) Progress(now mono.Time, r Rendition, lineage string, target Target) Progress {
	all := s.lineagesOf(r)
	held, known := all.Lineages[lineage]
	switch w := s.windowOf(r, lineage); {
	case !known:
		return Foreign
	case r.IsVideo() && s.hasStopped(r):
		return Stopped
	case held.Pending || !w.playable() || w.last().Publication != all.Change.Publication:
		return Waiting
	case s.Over(now) || w.has(target.Number, target.Part):
		return Reached
	case target.Number > w.last().number+2:
		return TooFar
	}
	return Waiting
}

// hasStopped reports whether the video has gone on without a layer for longer than its players should wait.
func (s *Stream) hasStopped(r Rendition) bool {
	for layer := range Opus {
		if s.tracks[layer].publication == s.publication.Name && s.tracks[layer].newest-max(s.tracks[r].newest, s.steadyFrom) > maxLayerWait {
			return true
		}
	}
	return false
}

// windowOf returns the segments that the packager may list in a lineage.
func (s *Stream) windowOf(r Rendition, lineage string) window {
	return s.tracks[r].window.from(s.lineagesOf(r).Lineages[lineage].From)
}

// Playlist returns that of a rendition whose Progress is Reached. Until it ends, it stays the given number of segments behind.
func (s *Stream) Playlist(now mono.Time, r Rendition, lineage string, behind int) Playlist {
	if s.Over(now) {
		behind = 0
	}
	t, listed := &s.tracks[r], s.windowOf(r, lineage).behind(behind).listed()
	p := Playlist{Entries: listed.entries(), Ended: s.Over(now), live: true, number: listed[0].number, ordinal: listed[0].ordinal}
	if last := &p.Entries[len(p.Entries)-1]; p.Ended {
		last.open, last.Length, last.parts = false, listed.last().End-last.Start, listed.last().parts
	}
	if p.Ended || behind > 0 {
		return p
	}
	if c := t.listing(); c != nil && c.listed {
		p.hint = c.nextPartName()
	}
	for _, other := range s.running() {
		if its := s.Lineage(other.rendition); other != t && other.window.playable() && its != "" {
			p.reports = append(p.reports, report{rendition: other.rendition, newest: other.newestPart(), query: "lineage=" + its})
		}
	}
	return p
}

// newestPart names that of a playable track.
func (t *track) newestPart() Target {
	for _, segment := range slices.Backward(t.window) {
		if parts := segment.firmParts(); len(parts) > 0 {
			return Target{segment.number, len(parts) - 1}
		}
	}
	return Target{}
}
