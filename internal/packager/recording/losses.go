package recording

import (
	"cmp"
	"slices"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
)

// A folder finds the holes inside a take by itself. Only the tree can tell of those at a take's ends, and of whole publications.

// Absence is what a recorder is told of frames that may never have reached its packager.
type Absence struct {
	Kind        AbsenceKind
	Publication media.PublicationName // for LostStart, and for Reached if it may go on
	From, To    media.Position        // zero where the kind does not name them
	Began       media.Position        // for Reached: nothing was missed between the end of a take and here
	Ahead       media.Position        // as in hls.Segment
	// WhileDown says that the frames would have come before the packager started.
	WhileDown bool
	// Unseen says that the packager was running, but heard nothing as the publication began or ended.
	Unseen bool
	// AtKeyframe says that the frame at To is video, so that a running packager may have waited for it after an order.
	AtKeyframe bool
}

// AbsenceKind says what an Absence knows.
type AbsenceKind uint8

// The kinds of absence.
const (
	LostStart AbsenceKind = iota // the publication began at From, and its first frame here lies at To
	LostEnd                      // the stream has been given up without word of its end
	Reached                      // the stream's publications so far had frames up to To, and From is the last that the packager has had
)

// noteAbsence compares what the tree has said with the recording, and stores a hole if that lacks anything.
func (f *folder) noteAbsence(a Absence) error {
	if err := f.refresh(); err != nil {
		return err
	}
	h, t := hole{Cause: hls.ErrMissed.Error(), Start: a.From, End: a.To, Ahead: a.Ahead}, f.contents.lastTake()
	if a.Kind == Reached {
		t = f.contents.lastTakeBefore(a.To)
	}
	if a.WhileDown {
		h.Cause = causeDown
	}
	var last stored
	if t != nil {
		last = t.last()
	}
	// Only a packager that saw a change of sender knows that the frames which it lacks there reached nobody.
	allowed := InFlight
	if a.Unseen || a.WhileDown && a.Kind == LostStart {
		allowed = rounding
	}
	switch a.Kind {
	case LostStart:
		if known := f.contents.find(a.Publication); known != nil && known.last().name != "" || h.End-h.Start <= allowed {
			return nil
		}
		return f.noteWanted(a.Publication, h, a.AtKeyframe)
	case Reached:
		if t != nil && t.publication != f.publication && !t.ended() {
			h.Cause, allowed = causeDown, rounding
		}
		if h.Start = max(h.Start, last.framesEnd()); t == nil || t.ended() {
			h.Start = max(h.Start, a.Began)
		}
		if t != nil {
			if h.Start = max(h.Start, t.endedAt); t.publication == a.Publication { // the take would otherwise close over the hole as it goes on
				h.Rendition = last.rendition.String()
			}
		}
		for _, other := range f.contents.takes {
			for _, known := range other.holes {
				if known.Start <= h.Start+InFlight && (known.End <= h.End+InFlight || known.Rendition == "") {
					h.Start = max(h.Start, known.End)
				}
			}
		}
		if h.End-h.Start > allowed {
			if err := f.noteWanted(last.publication, h, a.AtKeyframe); err != nil {
				return err
			}
		}
		if t != nil && last.framesEnd() > a.To+InFlight { // it is the one that came after
			return nil
		}
		if err := f.noteOpenSegments(t); err != nil {
			return err
		}
		return f.endTake(t)
	}
	return f.noteLostEnd(t, h.Cause)
}

// doubtEnd stores a hole if an earlier run has left the last take without an end.
func (f *folder) doubtEnd() error {
	if err := f.refresh(); err != nil {
		return err
	}
	if t := f.contents.lastTake(); t != nil && t.publication != f.publication {
		return cmp.Or(f.noteLostEnd(t, causeUnconfirmed), f.endPlaylists())
	}
	return nil
}

// noteLostEnd stores a hole of unknown length at the end of a take, which may be nil, unless that end is accounted for.
func (f *folder) noteLostEnd(t *take, cause string) error {
	if t == nil || t.ended() {
		return nil
	}
	if err := f.noteOpenSegments(t); err != nil {
		return err
	}
	last := t.last()
	if len(f.wantedParts(hole{Start: last.framesEnd(), End: never, Ahead: last.ahead}, false)) == 0 { // an order has ended it
		return f.endTake(t)
	}
	if slices.ContainsFunc(t.holes, func(h hole) bool { return h.End == 0 && h.Start == last.framesEnd() }) {
		return nil
	}
	return f.noteMissed(t.publication, hole{Cause: cause, Start: last.framesEnd(), Ahead: last.ahead})
}

// noteOpenSegments stores what some renditions lack before the end of a take, which may be nil, because an earlier run was killed while they had a segment open.
func (f *folder) noteOpenSegments(t *take) error {
	if t == nil || t.ended() || t.publication == f.publication {
		return nil
	}
	end := t.last().framesEnd()
	for _, segments := range t.segments[:hls.AAC] {
		// Only the next frame closes a segment that is not cut short.
		if s := lastOf(segments); s.name != "" && !hls.IsCutShort(s.name) && end-s.end > minPause {
			if err := f.noteMissed(t.publication, hole{causeDown, s.end, end, s.ahead, s.rendition.String()}); err != nil {
				return err
			}
		}
	}
	return nil
}

// changePublication closes the take before the one that a segment begins or continues.
func (f *folder) changePublication(next media.PublicationName) (err error) {
	switch t := f.contents.lastTake(); {
	case t == nil || t.publication == next:
	case t.publication == f.publication:
		err = f.endTake(t) // the packager has seen the change
	default:
		err = f.noteLostEnd(t, causeUnconfirmed)
	}
	if err != nil {
		return err
	}
	f.publication, f.tracks, f.offeredTo = next, [hls.Renditions]trackState{}, 0
	if t := f.contents.find(next); t != nil {
		for r, segments := range t.segments {
			f.tracks[r].stoppedBefore = lastOf(segments).end < t.settled-minPause
		}
	}
	return nil
}

// noteGap stores a hole if a segment does not continue the last of its rendition. What AAC lacks, only the packager can tell.
func (f *folder) noteGap(s *stored, last stored, resumes bool) error {
	track := &f.tracks[s.rendition]
	if last.name == "" || s.follows(last) || s.rendition == hls.AAC {
		return nil
	}
	h := s.holeAfter(last, cmp.Or(track.cause, hls.ErrMissed.Error()))
	switch {
	case resumes: // see noteResumption
		s.after = last.end
		return nil
	case track.wrote:
		return f.noteHole(s.publication, h) // it has been counted
	case track.stoppedBefore: // the tracks that ran show what was lost meanwhile
		s.after = last.end
		return nil
	}
	h.Cause = causeDown
	return f.noteMissed(s.publication, h)
}

// noteMissed is noteHole for a loss that nobody has counted.
func (f *folder) noteMissed(publication media.PublicationName, h hole) error {
	t := f.contents.find(publication)
	isNew := t == nil || !slices.ContainsFunc(t.holes, func(known hole) bool { return known.joins(h) || known.End == 0 && known.Start == h.Start })
	err := f.noteHole(publication, h)
	if err == nil && isNew {
		f.found.missed = append(f.found.missed, h.Cause)
	}
	return err
}

// noteHole stores a hole.
func (f *folder) noteHole(publication media.PublicationName, h hole) error {
	var known []hole
	if t := f.contents.find(publication); t != nil {
		known = t.holes
	}
	if slices.Contains(known, h) {
		return nil
	}
	if err := f.write(publication, h.Start-h.Ahead, journalLine{Hole: &h}); err != nil {
		return err
	}
	if !slices.ContainsFunc(known, h.joins) {
		f.found.holes++
	}
	return nil
}

// noteLosses stores the holes that the packager has counted already. Their cause is also that of the gaps which they leave.
func (f *folder) noteLosses(losses []loss) error {
	if len(losses) == 0 {
		return nil
	}
	if err := f.refresh(); err != nil {
		return err
	}
	for _, l := range losses {
		if err := f.noteHole(l.publication, l.hole); err != nil {
			return err
		}
		for r := range f.tracks {
			if l.Rendition != hls.AAC.String() {
				f.tracks[r].cause = l.Cause
			}
		}
	}
	return nil
}
