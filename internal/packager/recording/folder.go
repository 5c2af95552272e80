package recording

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"os"
	"slices"
	"time"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/cmaf"
	"spillway.example/spillway/internal/packager/hls"
)

// maxRecent is how many segments a folder remembers, to count them if they vanish. They last an hour.
const maxRecent = 1800 * int(hls.Renditions)

var (
	errChanged = errors.New("another program has changed the recording's folder")
	// errUnusable says that a segment can never be stored.
	errUnusable = errors.New("a segment depends on frames that the recording lacks")
)

// folder writes one stream's recording. One goroutine uses it at a time. After any error but errUnusable, a call can be repeated.
//
// A segment's file is on disk before a journal names it, and its line there before a playlist names it.
// The operator may move, replace or restore any file at any time. So a file is added to only if it is as the folder has left it.
type folder struct {
	path   string
	sync   func(*os.File) error
	reader *reader
	wanted func() []Period  // nil if all is
	now    func() time.Time // nil if every segment is fresh

	contents    *contents   // as they were last brought into order; nil if they must be again
	journal     string      // the one that it appends to
	journalFile fs.FileInfo // as it has left that
	plain       plainFiles

	publication media.PublicationName // of its latest segment
	tracks      [hls.Renditions]trackState
	offeredTo   media.Position             // the end of the frames that it has been given of that, stored or not
	inits       [hls.Renditions]*cmaf.Init // of each rendition's latest segment
	recent      []stored
	found       findings
}

// findings are the losses that a folder has come upon by itself. The recorder counts and resets them.
type findings struct {
	vanished int      // segments
	missed   []string // the cause of each run of frames that never came
	holes    int      // that it has stored, whoever found them
}

// refresh brings the folder into order, unless it is as it was left.
func (f *folder) refresh() error {
	c, err := f.reader.current()
	if err != nil || c == f.contents {
		return err
	}
	f.contents, f.plain = c, plainFiles{}
	if err = f.mend(); err != nil {
		f.contents = nil
	}
	return err
}

// mend has the journals hold all that the folder has, and note what has gone from it. Then it derives the playlists from them.
func (f *folder) mend() error {
	c := f.contents
	if len(c.takes) > 0 && c.copies != nil { // the store alone may have had it so far
		if err := f.makeFolders(); err != nil {
			return err
		}
	}
	if len(c.takes) == 0 { // the operator has taken the recording away, and a new one begins
		f.recent = nil
	} else if err := f.syncPath(f.path); err != nil { // whoever named the last file may not have got that far
		return err
	}
	for _, t := range c.takes {
		if lines := c.unjournaled[t]; len(lines) > 0 {
			if err := f.beginJournal(t, t.last().start, lines, func() { delete(c.unjournaled, t) }); err != nil {
				return err
			}
		}
	}
	if err := f.noteVanished(); err != nil {
		return err
	}
	if err := f.derivePlaylists(); err != nil || f.reader.shelf != nil { // the writer never waits for a store
		return err
	}
	rest, err := place{folder: f.path}.remainders(onOneTimeline(c.takes))
	return cmp.Or(err, f.storeRemainders(rest))
}

// noteVanished stores holes for the segments that a restored copy lacks at the end of a take, and for the recent ones that it does not even name.
func (f *folder) noteVanished() error {
	c, named := f.contents, map[string]bool{}
	var gone []stored
	for _, t := range c.takes {
		for _, segments := range t.segments {
			for _, s := range segments {
				named[s.name] = true
			}
		}
	}
	for _, s := range f.recent {
		if !named[s.name] && s.start >= c.expiry.Takes[s.publication].Kept[s.rendition] && !c.isReplaced(s) {
			gone = append(gone, s)
		}
	}
	for _, t := range c.takes { // a sender may have changed while the copy was made
		for _, segments := range t.segments {
			for i := len(segments) - 1; i >= 0 && c.absent[segments[i].name] && !t.explains(segments[i]); i-- {
				gone = append(gone, segments[i])
			}
		}
	}
	f.recent = slices.DeleteFunc(slices.Clone(f.recent), func(s stored) bool { return !named[s.name] })
	f.reader.recent.Store(new(f.recent))
	f.found.vanished += len(gone)
	holes := map[media.PublicationName][]hole{}
	for _, s := range gone {
		holes[s.publication] = append(holes[s.publication], s.asHole(causeVanished))
		if s.publication == f.publication { // its next segment will not continue the last that is left
			f.tracks[s.rendition].cause = causeVanished
		}
	}
	for _, publication := range slices.Sorted(maps.Keys(holes)) {
		for _, h := range merged(holes[publication]) {
			if err := f.noteHole(publication, h); err != nil {
				return err
			}
		}
	}
	return nil
}

// isReplaced reports whether a segment has given way to one that overlaps it, as those of another packager do.
func (c *contents) isReplaced(s stored) bool {
	t := c.find(s.publication)
	return t != nil && slices.ContainsFunc(t.segments[s.rendition], func(other stored) bool { return other.start < s.end-rounding && s.start+rounding < other.end })
}

// lastTake returns the latest that has segments, or nil.
func (c *contents) lastTake() *take { return c.lastTakeBefore(never) }

// lastTakeBefore returns the latest that has a segment before a position, or nil.
func (c *contents) lastTakeBefore(position media.Position) *take {
	for _, t := range slices.Backward(c.takes) {
		if t.start() < position {
			return t
		}
	}
	return nil
}

// store adds to the recording what it lacks of a segment.
func (f *folder) store(segment *hls.Segment) error {
	if err := f.refresh(); err != nil {
		return err
	}
	if segment.Publication != f.publication {
		if err := f.changePublication(segment.Publication); err != nil {
			return err
		}
	}
	if err := f.noteRewind(segment); err != nil {
		return err
	}
	if err := f.noteResumption(segment); err != nil {
		return err
	}
	if err := f.noteOtherSizes(segment); err != nil {
		return err
	}
	r, track := segment.Rendition, &f.tracks[segment.Rendition]
	if r != hls.AAC {
		f.offeredTo = max(f.offeredTo, segment.End)
	}
	for {
		var last stored
		var settled media.Position
		if t := f.contents.find(f.publication); t != nil {
			last, settled = lastOf(t.segments[r]), t.settled
		}
		isNext := last.name != "" && (segment.Start <= last.end+rounding || segment.Start == track.givenTo && last.name == track.givenIn)
		resumes := !isNext && f.hasPause(last.end, segment.Start, segment.Ahead)
		if resumes {
			if segment = fromKeyframe(segment); segment == nil {
				return nil
			}
		}
		p, more := track.nextPiece(segment, last, settled)
		if p == nil {
			break
		}
		if !p.entry.independent && (!p.entry.follows(last) || f.contents.absent[last.name]) {
			return errUnusable
		}
		if err := f.noteGap(&p.entry, last, resumes); err != nil {
			return err
		}
		line := lineOf(p.entry)
		if last.name == "" {
			line.Lead = segment.Lead
		}
		if !more {
			line.Settled = segment.Settled
		}
		if err := f.storePiece(p, segment.Init, line); err != nil {
			return err
		}
		if track.interval, track.awaitsKeyframe, track.cause = p.interval, p.awaitsKeyframe, ""; !more {
			break
		}
	}
	t := f.contents.find(f.publication)
	if t == nil {
		return nil
	}
	if track.givenTo, track.givenIn = segment.End, lastOf(t.segments[r]).name; segment.Settled > t.settled {
		if err := f.write(f.publication, segment.Settled-segment.Ahead, journalLine{Settled: segment.Settled}); err != nil {
			return err
		}
	}
	return f.writeIndex()
}

func (f *folder) storePiece(p *piece, init *cmaf.Init, line journalLine) error {
	s := p.entry
	if err := f.makeFolders(); err != nil {
		return err
	}
	f.inits[s.rendition] = init
	for r, init := range f.inits {
		// The removal of an earlier recording may have taken one that this recording shares.
		if init != nil && (isAbsent(f.path, init.Name) || init.Name != f.plain.last[r].init) {
			if err := f.create(init.Name, init.Data); err != nil {
				return err
			}
		}
	}
	if err := f.create(s.name, p.data); err != nil {
		return err
	}
	if f.recent = append(f.recent, s); len(f.recent) > maxRecent {
		f.recent = f.recent[1:]
	}
	f.reader.recent.Store(new(f.recent))
	f.tracks[s.rendition].wrote = true
	if isAbsent(f.path, s.init) || isAbsent(f.path, s.name) { // they have gone into a folder that has since been replaced
		return errChanged
	}
	err := f.write(s.publication, s.start-s.ahead, line)
	if codec := cmaf.VideoOf(s.init); err == nil && s.rendition.IsVideo() && cmp.Or(f.plain.codec, codec) != codec {
		f.reader.forget()
		err = f.refresh()
	} else if err == nil {
		err = f.listPlain(s)
	}
	if err != nil {
		f.contents = nil
	}
	return err
}

// write adds a line to a publication's take, and waits for the disk. The time of day is as a position.
func (f *folder) write(publication media.PublicationName, timeOfDay media.Position, line journalLine) (err error) {
	c := f.contents
	j := c.journals[f.journal]
	if j.take != nil && j.take.publication == publication && j.end-j.start < f.journalLength() && isUnchanged(f.journalFile, c.files[f.journal]) {
		err = f.describeMore(f.journal, f.journalFile.Size(), appendChecked(nil, line), func() { c.apply(f.journal, line) })
	} else {
		t := c.find(publication)
		if t == nil {
			if t = (&take{publication: publication, order: timeOfDay, placed: true}); len(c.takes) > 0 {
				t.order = max(timeOfDay, c.takes[len(c.takes)-1].order+1)
			}
		}
		err = f.beginJournal(t, timeOfDay, []journalLine{line}, func() { t.apply(line) })
	}
	if f.journalFile = c.files[f.journal]; err != nil { // nothing may follow a line that the disk may not have
		f.journalFile = nil
	}
	return err
}

func (f *folder) journalLength() media.Position {
	if f.reader.shelf != nil {
		return spooledJournalLength
	}
	return journalLength
}

// beginJournal writes a new journal of a take, which may be new too.
func (f *folder) beginJournal(t *take, timeOfDay media.Position, lines []journalLine, changed func()) error {
	if err := f.makeFolders(); err != nil {
		return err
	}
	c, extent := f.contents, journalExtent{take: t}
	text := appendChecked(nil, journalLine{Take: &takeHeader{Version, t.publication, t.order, t.placed}, Others: t.others})
	for _, line := range lines {
		text = appendChecked(text, line)
		extent.add(line)
	}
	f.journal, f.journalFile = newJournalName(timeOfDay), nil
	return f.describeAnew(f.journal, text, func() {
		if c.journals[f.journal] = extent; !slices.Contains(c.takes, t) {
			c.takes = append(c.takes, t)
		}
		changed()
	})
}

// finish says that no segment will follow for now, so that a player which reads the folder stops there. If the sender has left, the take has ended too.
func (f *folder) finish(senderLeft bool) error {
	if err := f.refresh(); err != nil {
		return err
	}
	if senderLeft {
		if err := f.endTake(f.contents.find(f.publication)); err != nil {
			return err
		}
	}
	return f.endPlaylists()
}

// endTake notes that a take, which may be nil, lacks nothing at its end that its holes do not name.
func (f *folder) endTake(t *take) error {
	if t == nil || t.ended() {
		return nil
	}
	last := t.last()
	return f.write(t.publication, last.framesEnd()-last.ahead, journalLine{Ended: last.framesEnd()})
}
