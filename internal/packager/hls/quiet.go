package hls

import (
	"cmp"
	"fmt"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/cmaf"
)

// A stock player waits for ever for an audio playlist that stands still. So while the video goes on without audio, the live
// playlists of audio go on with silence. That is a run of its own, which is never recorded. Its names say where it begins, and so
// stand for the same bytes at every packager. Where it begins and ends follows from the frames' positions, not from their order.

// quietLag is how far the silence stays behind the video, so that it does not take the place of audio that is on its way.
const quietLag = slotLength + slotLength/4

// keepQuiet takes the position of the next frame of any track, before the frame itself.
func (s *Stream) keepQuiet(position media.Position) {
	opus := &s.tracks[Opus]
	if opus.quiet == nil && position-s.silentFrom(opus) > maxSilence {
		s.beginQuiet(opus, cmaf.OpusInit)
		s.beginQuiet(&s.tracks[AAC], cmaf.AACInit)
	}
	for r := Opus; r < Renditions; r++ {
		if quiet := s.tracks[r].quiet; quiet != nil {
			if s.steadyFrom > quiet.held.End()+quietLag+slotLength { // the whole stream has paused
				quiet.add(quiet.held.Init.Silence(s.steadyFrom, s.steadyFrom+quiet.held.Length)[0])
			}
			quiet.addSilence(position - quietLag)
		}
	}
}

// silentFrom returns since when the stream has gone on without a track.
func (s *Stream) silentFrom(t *track) media.Position {
	if t.cutter != nil {
		return max(t.cutter.held.End(), s.steadyFrom)
	}
	return max(t.newest, t.quietTo, s.steadyFrom)
}

func (s *Stream) beginQuiet(t *track, init *cmaf.Init) {
	if len(t.window) == 0 || t.quiet != nil { // in the first case no player has its playlist
		return
	}
	from, previous := s.silentFrom(t), max(t.newest, t.quietTo)
	t.finish()
	slot := slotOf(from)
	if last := t.window.last(); last.Publication == s.publication.Name {
		slot = max(slot, last.number-last.ordinal+1)
	}
	t.quiet = &cutter{
		rendition: t.rendition, publication: s.publication, prefix: fmt.Sprintf("%v-%s-quiet%d", t.rendition, s.source, from), init: init,
		opened: func(segment *Segment) { t.open(segment, previous) }, closed: func(*Segment) {},
		held: init.Silence(from, from+slotLength)[0],
	}
	t.quiet.openSegment(t.quiet.held, slot, true)
}

func (c *cutter) addSilence(until media.Position) {
	for _, sample := range c.init.Silence(c.held.End(), until) {
		c.add(sample)
	}
}

// endQuiet leads the silence up to a track's next sample. It reports whether that sample cannot begin its slot's segment:
// either silence has, or the hole has turned out so short that other packagers have simply filled it.
func (t *track) endQuiet(publication media.Publication, position media.Position) (slotTaken bool) {
	quiet, slot := t.quiet, slotOf(position)
	slotTaken = quiet.slot >= slot || t.rendition == Opus && t.publication == publication.Name && position-t.newest <= maxSilence
	if slotTaken {
		slot++
	}
	end := max(position, media.Position(slot)*slotLength)
	if end-quiet.held.End() <= quietLag+maxSilence { // or else the whole stream has paused
		quiet.addSilence(media.Position(slot) * slotLength)
		quiet.mayCut = func(media.Position) bool { return false }
		quiet.addSilence(min(end, quiet.segment.Start+targetDuration) - quiet.held.Length/2)
	}
	t.finish()
	return slotTaken
}

// listing returns the cutter whose segments the live playlist is getting, or nil.
func (t *track) listing() *cutter {
	return cmp.Or(t.quiet, t.cutter)
}
