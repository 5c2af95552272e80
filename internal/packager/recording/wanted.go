package recording

import (
	"slices"
	"time"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
)

// A hole is time that was on air and wanted, less the time stored. Every gap that a folder finds or is told of is cut by wantedParts.

const (
	// clockSlack is how far a position's time of day may be off. See hls.Stream.NoteTime.
	clockSlack = 2 * media.Second
	// startTakes is how long after its order a recording may begin. In a fleet with many streams, the packager must first subscribe.
	startTakes = clockSlack + media.Second
)

// Period is a time in which a broadcast's recording was wanted. A zero time sets no limit, and any other is that of an order.
type Period struct{ From, To time.Time }

// Touches reports whether the period has any of the time between two others.
func (p Period) Touches(from, to time.Time) bool {
	return p.From.Before(to) && (p.To.IsZero() || p.To.After(from))
}

// Follow tells the recorder how to learn a broadcast's periods, oldest first. It is called before anything is added. Without it, all is wanted.
func (r *Recorder) Follow(wanted func(broadcast string) []Period) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.wanted = wanted
}

// periods returns the times in which the folder's stream was wanted, on a timeline that is so far ahead.
func (f *folder) periods(ahead media.Position) (all []stretch) {
	if f.wanted == nil {
		return []stretch{{end: never}}
	}
	for _, p := range f.wanted() {
		s := stretch{end: never}
		if !p.From.IsZero() {
			s.start = PositionAt(p.From) + ahead
		}
		if !p.To.IsZero() {
			s.end = PositionAt(p.To) + ahead
		}
		all = append(all, s)
	}
	return all
}

// PositionAt returns the position of a time of day, on a timeline that is not ahead.
func PositionAt(at time.Time) media.Position {
	return media.Position(at.UnixMilli()) * (media.Second / 1000)
}

// wantedParts returns those of a gap. A recording starts at a keyframe, so a gap that only video can have ended may be a group longer.
func (f *folder) wantedParts(gap hole, endsAtKeyframe bool) (parts []hole) {
	for _, p := range f.periods(gap.Ahead) {
		part, allowed := gap, media.Position(0)
		if p.end < gap.End {
			part.End, allowed = p.end, InFlight
		}
		if p.start > gap.Start {
			if part.Start, allowed = p.start, startTakes; endsAtKeyframe {
				allowed += maxBreak
			}
		}
		if part.End-part.Start > allowed {
			parts = append(parts, part)
		}
	}
	return parts
}

// noteWanted stores and counts the wanted parts of a gap.
func (f *folder) noteWanted(publication media.PublicationName, gap hole, endsAtKeyframe bool) error {
	for _, part := range f.wantedParts(gap, endsAtKeyframe) {
		if err := f.noteMissed(publication, part); err != nil {
			return err
		}
	}
	return nil
}

// hasPause reports whether an order may have left out anything between two positions.
func (f *folder) hasPause(from, to, ahead media.Position) bool {
	return !slices.ContainsFunc(f.periods(ahead), func(p stretch) bool { return p.start <= max(from-clockSlack, 0) && p.end >= to+clockSlack })
}

// noteResumption stores what a take lacks around a pause. The first segment after that decides for all renditions, since a sender may have stopped some meanwhile.
func (f *folder) noteResumption(segment *hls.Segment) error {
	t := f.contents.find(f.publication)
	if t == nil || t.last().name == "" {
		return nil // the tree tells of its start
	}
	gap := hole{hls.ErrMissed.Error(), max(t.last().framesEnd(), t.endedAt, f.offeredTo), segment.Start, segment.Ahead, t.last().rendition.String()}
	if f.offeredTo == 0 {
		gap.Cause = causeDown
	}
	if gap.End-gap.Start <= InFlight || segment.AfterPause || segment.Rendition == hls.AAC || !f.hasPause(gap.Start, gap.End, gap.Ahead) {
		return nil
	}
	return f.noteWanted(f.publication, gap, f.offeredTo != 0 && len(t.segments[hls.Opus]) == 0)
}

// Stop ends a stream's take for an order. The packager has had all that was on air up to a position, unless that is zero.
func (r *Recorder) Stop(id media.StreamID, at media.Position) {
	r.end(id, func(f *folder) error {
		if err := f.finish(true); err != nil {
			return err
		}
		if t := f.contents.find(f.publication); t != nil && at > t.endedAt+InFlight { // its sender had paused
			return f.write(t.publication, at-t.last().ahead, journalLine{Ended: at})
		}
		return nil
	})
}
