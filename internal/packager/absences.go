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

const (
	// accountAfter is how long the tree may take to tell a packager that it feeds again of what that has missed.
	accountAfter = 10 * time.Second
	// explainWithin is how long the tree may take to name a live stream's earlier publications. A parent of release 0.8.0 never does.
	explainWithin = 20 * time.Second
)

// absences sets what the tree says of the recorded streams against what the packager has had. It belongs to the packager's goroutine.
type absences struct {
	startedAt       time.Time
	fedSince, fedAt time.Time // the first and the latest tick of the present run in which the tree has fed the packager
	forgotten       time.Time // the latest frame of the streams that had no longer holds
	had             map[media.StreamID]reach
	// pending has the gaps of live streams, which wait until the segments before them have been closed.
	pending map[media.StreamID][]feed.Gap
	// unexplained has the time before a live publication, of which the tree has said only that the stream was on air at its end.
	unexplained map[media.StreamID]unexplained
}

type unexplained struct {
	recording.Absence
	until time.Time // when all of it counts as time on air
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
	if p.recorder == nil {
		return
	}
	if p.explain(id, gap); gap.Kind == feed.Preceded {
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
	a := &p.absences
	gaps := a.pending[id]
	delete(a.pending, id)
	endUnseen := slices.ContainsFunc(gaps, func(gap feed.Gap) bool { return gap.Kind == feed.LostEnd })
	for _, gap := range gaps {
		// The position of a publication's end is better evidence than the way in which the tree lost it.
		isMeasured := slices.ContainsFunc(gaps, func(other feed.Gap) bool {
			return other.Kind == feed.Reached && other.Position > a.had[id].position-recording.InFlight
		})
		if gap.Kind != feed.LostEnd {
			p.measure(id, gap, frame, endUnseen)
		} else if !isMeasured && p.records(id) {
			lostEnd = true
			p.recorder.NoteAbsence(id, recording.Absence{Kind: recording.LostEnd})
		}
	}
	if frame != nil && p.records(id) {
		a.reach(id, frame.Position)
	}
	return lostEnd
}

// measure tells the recorder of a gap, unless the packager has accounted for that or none of it was wanted.
func (p *Packager) measure(id media.StreamID, gap feed.Gap, frame *media.Frame, endUnseen bool) {
	a, at := &p.absences, time.Now().Add(gap.At.Sub(mono.Now()))
	positionAt := func(other time.Time) media.Position { return gap.Position + media.Ticks(other.Sub(at)) }
	had := a.had[id].position
	since, isNew := p.recorder.Since()
	if a.forgotten.After(since) && had == 0 {
		since, isNew = a.forgotten, false
	}
	absence := recording.Absence{WhileDown: at.Before(a.startedAt), Ahead: media.Ticks(hls.Time(gap.Position).Sub(at))}
	var began time.Time
	switch {
	case gap.Kind == feed.LostStart && frame != nil:
		began, absence.Kind, absence.Publication, absence.To = at, recording.LostStart, frame.Publication.Name, frame.Position
		absence.Unseen = mono.Now().Sub(gap.At) > feed.StaleAfter
		absence.AtKeyframe = frame.Track != media.Audio && p.order(id.Broadcast).At.After(a.startedAt)
	case gap.Kind == feed.Reached && (gap.Position > had+recording.InFlight || endUnseen && gap.Position > had):
		// An epoch's number is the time at which its publication began.
		began, absence.Kind, absence.From, absence.To, absence.Unseen = time.UnixMilli(gap.Epoch.Number), recording.Reached, had, gap.Position, endUnseen
	default:
		return
	}
	ended := at.Add((absence.To - gap.Position).Duration())
	periods := p.wanted(id.Broadcast)
	isWanted := func(from, to time.Time) bool {
		return slices.ContainsFunc(periods, func(p recording.Period) bool { return p.Touches(from, to) })
	}
	// A new directory begins with a stream's first frame here. Only a store can show that more was meant to be there.
	if isNew && began.Before(since) && (ended.Before(since) || gap.Kind == feed.LostStart && isWanted(since, since.Add(1))) {
		if a.reach(id, absence.To); began.Unix() > 0 && isWanted(began, ended) {
			p.recorder.CheckStore(id, positionAt(began), absence.To, absence.Ahead)
		}
		return
	}
	absence.Began = positionAt(slices.MaxFunc([]time.Time{since, began}, time.Time.Compare))
	if gap.Kind == feed.LostStart {
		if absence.From = absence.Began; !p.records(id) { // no segment will follow for now
			absence.Kind, absence.From, p.streams[id].take.skipped.From = recording.Reached, had, absence.Began
		}
	}
	// An open take may have been cut short before the gap's publication began.
	if ended.Before(since) || !isWanted(since, ended) {
		return
	}
	if a.reach(id, absence.To); gap.Kind == feed.Reached && gap.Epoch.Number == 0 {
		p.awaitExplanation(id, absence)
		absence.Began = absence.To
	}
	p.recorder.NoteAbsence(id, absence)
}

func (p *Packager) awaitExplanation(id media.StreamID, absence recording.Absence) {
	a := &p.absences
	if a.unexplained == nil {
		a.unexplained = map[media.StreamID]unexplained{}
	}
	if earlier, waits := a.unexplained[id]; waits {
		absence.From, absence.Began = earlier.From, earlier.Began
	}
	a.unexplained[id] = unexplained{absence, time.Now().Add(explainWithin)}
}

// explain tells the recorder of a publication that lies in a stream's unexplained time.
func (p *Packager) explain(id media.StreamID, gap feed.Gap) {
	rest, waits := p.absences.unexplained[id]
	if !waits || gap.Epoch.Number == 0 || gap.Position <= max(rest.From, rest.Began) || gap.Position > rest.To+recording.InFlight {
		return
	}
	at, absence := time.Now().Add(gap.At.Sub(mono.Now())), rest.Absence
	absence.Began, absence.To = max(rest.Began, gap.Position+media.Ticks(time.UnixMilli(gap.Epoch.Number).Sub(at))), gap.Position
	p.recorder.NoteAbsence(id, absence)
	rest.From = gap.Position
	if p.absences.unexplained[id] = rest; rest.From >= rest.To-recording.InFlight {
		delete(p.absences.unexplained, id)
	}
}

// noteSkipped tells the recorder what was left out of a stream that is to be recorded now. The order may have been given long before it came.
func (p *Packager) noteSkipped(id media.StreamID, s *stream) {
	if t := &s.take; t.skipped.To != 0 {
		t.skipped.Ahead = s.state.Ahead()
		p.recorder.NoteAbsence(id, t.skipped)
		t.skipped = recording.Absence{}
	}
}

// account runs at each tick. The next run of the packager answers for the time after the last in which this one was fed.
func (p *Packager) account() {
	a, now := &p.absences, time.Now()
	for id, rest := range a.unexplained {
		if now.After(rest.until) {
			p.recorder.NoteAbsence(id, rest.Absence)
			delete(a.unexplained, id)
		}
	}
	if p.recorder == nil || !p.tree.Ready() || len(a.unexplained) > 0 {
		return
	}
	if now.Sub(a.fedAt) > 2*compareEvery+time.Second {
		a.fedSince = now
	}
	if a.fedAt = now; now.Sub(a.fedSince) >= accountAfter {
		p.recorder.Account()
		p.accounted.Store(true)
	}
}
