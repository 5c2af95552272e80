package packager

import (
	"maps"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/catalog"
	"spillway.example/spillway/internal/cascade/feed"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
	"spillway.example/spillway/internal/packager/recording"
)

// absences sets what the tree says of the recorded streams against what the packager has had. It belongs to the packager's goroutine.
type absences struct {
	startedAt time.Time
	forgotten time.Time // the latest frame of the streams that had no longer holds
	had       map[media.StreamID]reach
	// pending has the gaps of live streams, which wait until the segments before them have been closed.
	pending map[media.StreamID][]feed.Gap
}

// reach is how far a stream is accounted for.
type reach struct {
	position media.Position
	at       time.Time
}

func (a *absences) reach(id media.StreamID, position media.Position) {
	if a.had == nil {
		a.had = map[media.StreamID]reach{}
	}
	if a.had[id] = (reach{max(a.had[id].position, position), time.Now()}); len(a.had) > 2*catalog.MaxRecords {
		byAge := slices.SortedFunc(maps.Values(a.had), func(x, y reach) int { return x.at.Compare(y.at) })
		a.forgotten = byAge[len(byAge)/2].at
		maps.DeleteFunc(a.had, func(_ media.StreamID, r reach) bool { return !r.at.After(a.forgotten) })
	}
}

func lostFrame(frame *media.Frame, ahead media.Position) recording.Lost {
	return recording.Lost{Publication: frame.Publication.Name, Rendition: hls.RenditionOfTrack(frame.Track), From: frame.Position, To: frame.Position, Ahead: ahead}
}

// lose counts a frame that no segment will have, if its stream is recorded.
func (p *Packager) lose(id media.StreamID, lost recording.Lost, why error) {
	p.held.do(func() {
		if p.records(id) {
			p.recorder.LoseFrame(id, lost, why)
		}
	})
}

// Missed implements feed.Missed.
func (p *Packager) Missed(id media.StreamID, gap feed.Gap) {
	p.post(func() {
		if gap.Kind == feed.LostEnd || gap.Kind == feed.LostStart && mono.Now().Sub(gap.At) > feed.StaleAfter {
			p.noteMissed(id)
		}
		live := p.receives(id)
		p.held.do(func() { p.noteGap(id, gap, live) })
	})
}

func (p *Packager) noteGap(id media.StreamID, gap feed.Gap, live bool) {
	if !p.records(id) {
		return
	}
	if p.absences.pending == nil {
		p.absences.pending = map[media.StreamID][]feed.Gap{}
	}
	// A start that was lost is measured at the first frame.
	gaps := slices.DeleteFunc(p.absences.pending[id], func(known feed.Gap) bool { return known.Kind == gap.Kind })
	if p.absences.pending[id] = append(gaps, gap); !live && gap.Kind != feed.LostStart {
		p.settleAbsences(id, nil)
	}
}

// settleAbsences passes a stream's gaps on to the recorder, and reports whether its end is lost. The frame, if there is one, is the first after them.
func (p *Packager) settleAbsences(id media.StreamID, frame *media.Frame) (lostEnd bool) {
	if !p.records(id) {
		return false
	}
	a := &p.absences
	gaps := a.pending[id]
	delete(a.pending, id)
	endUnseen := slices.ContainsFunc(gaps, func(gap feed.Gap) bool { return gap.Kind == feed.LostEnd })
	for _, gap := range gaps {
		// The position of a publication's end is better evidence than the way in which the tree lost it.
		isMeasured := slices.ContainsFunc(gaps, func(other feed.Gap) bool {
			return other.Kind == feed.Reached && other.Position > a.had[id].position-recording.InFlight
		})
		if gap.Kind == feed.LostEnd && !isMeasured {
			lostEnd = true
			p.recorder.NoteAbsence(id, recording.Absence{Kind: recording.LostEnd})
		} else if absence, matters := p.absenceOf(id, gap, frame, endUnseen); matters {
			p.recorder.NoteAbsence(id, absence)
		}
	}
	if frame != nil {
		a.reach(id, frame.Position)
	}
	return lostEnd
}

// absenceOf reports false for a gap that the packager has accounted for, or that lies before it had to record.
func (p *Packager) absenceOf(id media.StreamID, gap feed.Gap, frame *media.Frame, endUnseen bool) (_ recording.Absence, matters bool) {
	a, at := &p.absences, time.Now().Add(gap.At.Sub(mono.Now()))
	positionAt := func(other time.Time) media.Position { return gap.Position + media.Ticks(other.Sub(at)) }
	since, had := p.recorder.Since(), a.had[id].position
	if a.forgotten.After(since) && had == 0 {
		since = a.forgotten
	}
	if ordered := p.order(id.Broadcast).At; ordered.After(since) {
		since = ordered
	}
	absence := recording.Absence{WhileDown: at.Before(a.startedAt), Ahead: media.Ticks(hls.Time(gap.Position).Sub(at))}
	switch {
	case at.Before(since):
	case gap.Kind == feed.LostStart && frame != nil:
		absence.Kind, absence.Publication, absence.From, absence.To = recording.LostStart, frame.Publication.Name, gap.Position, frame.Position
		absence.Unseen = mono.Now().Sub(gap.At) > feed.StaleAfter
		return absence, true
	case gap.Kind == feed.Reached && (gap.Position > had+recording.InFlight || endUnseen && gap.Position > had):
		absence.Kind, absence.From, absence.To, absence.Unseen = recording.Reached, had, gap.Position, endUnseen
		// An epoch's number is the time at which its publication began.
		absence.Began = positionAt(slices.MaxFunc([]time.Time{since, time.UnixMilli(gap.Epoch.Number)}, time.Time.Compare))
		a.reach(id, gap.Position)
		return absence, true
	}
	return absence, false
}
