package recording

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"spillway.example/spillway/internal/packager/cmaf"
	"spillway.example/spillway/internal/packager/hls"
)

// No write makes the store say less, whenever it lands. Media is sent only if it matches its journal's checksum, so all
// who write a name write the same bytes. A journal's copy is replaced only by the run that began it, and only while the
// store has confirmed every write to it. A journal that has stopped growing also gets a copy that is written just once.

const (
	// journalAttempts hides a connection that was reset, as the store's client does for other objects.
	journalAttempts = 3
	// damagedSuffix takes a file of the spool out of the recording.
	damagedSuffix = ".damaged"
)

var (
	errStoreEmptied = errors.New("the store no longer has what was put there")
	copySuffix      = regexp.MustCompile(`\.(copy-[0-9a-f]{16}|sealed-\d+)\.journal$`)
)

// journalOf returns the path of the journal of which a file is a copy.
func journalOf(name string) string { return copySuffix.ReplaceAllLiteralString(name, journalSuffix) }

func isSealed(name string) bool { return strings.HasPrefix(copySuffix.FindString(name), ".sealed") }

// spooledJournal is how far a journal of the spool has been copied.
type spooledJournal struct {
	size    int64     // on disk
	grewAt  time.Time // when that last changed
	settled int64     // its size when all that it named had been sent and removed
	copy    string    // the object that may be replaced with more of it; empty if there is none
	checked bool      // the store's latest listing has been compared with it
}

// dueJournal is one of which the store may lack something.
type dueJournal struct {
	*spooledJournal
	name     string
	text     []byte
	header   *takeHeader
	closed   bool           // it is unlikely to grow
	last     *segmentLine   // nil if it names none
	segments []*segmentLine // those that were not settled
	unsure   []*segmentLine // those of them that the store's copy does not name
}

// copyFolder sends what the store lacks, and returns how many bytes of media it still does.
func (r *Recorder) copyFolder(ctx context.Context, f *spooled) (unsent int64, err error) {
	shelf := r.shelf(f.id)
	unchecked := r.checkKept(ctx, f, shelf)
	if unchecked == nil && f.stored == nil {
		f.stored, unchecked = shelf.list(ctx, f.path)
		for _, j := range f.journals {
			j.checked = false
		}
	}
	journals, damage := f.dueJournals(r.isWritten(f.id)) // a damaged one holds up no other
	err = unchecked
	for _, j := range journals {
		if err == nil {
			err = r.copyJournal(ctx, f, shelf, j)
		}
		for _, s := range j.segments {
			if !f.sent[s.Name] && !isAbsent(f.path, s.Name) {
				unsent += int64(s.Bytes)
			}
		}
	}
	if err == nil {
		err = f.sendLatecomers(ctx, shelf, journals)
	}
	return unsent, cmp.Or(err, damage)
}

// checkKept has all that the spool still holds sent again if the store has lost the folder, or its operator has deleted that.
// An initialisation section shows it, since those are sent only now and then, and no later segment plays without them.
func (r *Recorder) checkKept(ctx context.Context, f *spooled, shelf *shelf) error {
	names := slices.Sorted(maps.Keys(f.sent))
	i := slices.IndexFunc(names, isInit)
	if i < 0 || f.announced() {
		return nil
	}
	kept, err := shelf.store.Has(ctx, shelf.prefix+names[i])
	if err == nil && !kept {
		clear(f.sent)
		f.stored, f.ripe = nil, nil
		r.mu.Lock()
		defer r.mu.Unlock()
		r.countLoss(&r.stats.LostFrames, 1, f.id, errStoreEmptied)
	}
	return err
}

func isInit(name string) bool { return strings.HasPrefix(name, "init-") }

// dueJournals reads those that have grown, that are to be sealed, or that have not been compared with the store's listing.
func (f *spooled) dueJournals(written bool) (due []dueJournal, damage error) {
	sizes, sum, err := journalSizes(f.path)
	if err != nil {
		return nil, err
	}
	if sum != f.size || f.changedAt.IsZero() {
		f.size, f.changedAt = sum, time.Now()
	}
	for _, name := range slices.Sorted(maps.Keys(sizes)) {
		j := cmp.Or(f.journals[name], new(spooledJournal))
		if f.journals[name] = j; j.size != sizes[name] {
			j.size, j.grewAt = sizes[name], time.Now()
		}
		closed := !written || time.Since(j.grewAt) > hls.EndAfter
		if j.checked && j.settled == j.size && (!closed || j.copy == "") {
			continue
		}
		next := dueJournal{spooledJournal: j, name: name, closed: closed}
		if err := next.read(f); err != nil {
			damage = fmt.Errorf("%s: %w", filepath.Join(f.path, name), err)
		} else {
			due = append(due, next)
		}
	}
	return due, damage
}

func (j *dueJournal) read(f *spooled) (err error) {
	if j.text, err = os.ReadFile(filepath.Join(f.path, j.name)); err != nil {
		return err
	}
	lines, err := parseJournal(j.text)
	var end int64
	for i, raw := range slices.Collect(bytes.Lines(j.text))[:len(lines)] {
		j.header, j.last = lines[0].Take, cmp.Or(lines[i].Segment, j.last)
		if end += int64(len(raw)); lines[i].Segment != nil && end > j.settled {
			if j.segments = append(j.segments, lines[i].Segment); end > f.stored[journalOf(j.name)].size {
				j.unsure = append(j.unsure, lines[i].Segment)
			}
		}
	}
	return err
}

// copyJournal sends a journal's media and then the journal, and removes its segments from the spool.
func (r *Recorder) copyJournal(ctx context.Context, f *spooled, to *shelf, j dueJournal) error {
	if f.stored[journalOf(j.name)].size == 0 {
		if deleted, err := f.wasDeleted(ctx, to, j); err != nil {
			return err
		} else if deleted {
			j.settled, j.copy, j.checked = int64(len(j.text)), "", true
			return nil
		}
		// A lifecycle rule would otherwise delete the initialisation sections with a long stream's first segments.
		maps.DeleteFunc(f.sent, func(name string, _ bool) bool { return isInit(name) })
	}
	if err := f.sendInits(ctx, to, j.segments); err != nil {
		return err
	}
	lost, err := f.sendSegments(ctx, to, j)
	if err != nil {
		return err
	}
	if err := r.noteLost(ctx, f, to, j.header, lost); err != nil {
		return err
	}
	if err := f.sendJournal(ctx, to, j); err != nil {
		return err
	}
	for _, s := range j.segments {
		if !f.fileless[s.Name] { // a file of that name is a latecomer
			if err := os.Remove(filepath.Join(f.path, s.Name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
		delete(f.sent, s.Name)
		delete(f.fileless, s.Name)
	}
	j.settled, j.checked = int64(len(j.text)), true
	return nil
}

// wasDeleted reports whether a journal that the store lacks was there once, and a rule or the operator has taken it with its segments.
func (f *spooled) wasDeleted(ctx context.Context, from *shelf, j dueJournal) (bool, error) {
	file, _ := statIfAny(filepath.Join(f.path, j.name))
	mark, _ := statIfAny(filepath.Join(f.path, announcedName))
	// An earlier run may have sent it.
	isOld := file != nil && (time.Since(file.ModTime()) > rememberFor || mark != nil && mark.Size() > 0 && !file.ModTime().After(mark.ModTime()))
	if j.last == nil || j.settled < int64(len(j.text)) && !isOld || slices.ContainsFunc(j.segments, func(s *segmentLine) bool { return !isAbsent(f.path, s.Name) }) {
		return false, nil
	}
	kept, err := from.store.Has(ctx, from.prefix+j.last.Name)
	return !kept, err
}

// sendInits sends the initialisation sections of some segments. It makes one that is missing or damaged again from a keyframe.
func (f *spooled) sendInits(ctx context.Context, to *shelf, segments []*segmentLine) error {
	for _, s := range segments {
		// One that a rendition returns to is sent again, or a lifecycle rule would delete it before the segments in between.
		if rendition := renditionOfFile(s.Name); f.lastInit[rendition] != s.Init {
			f.lastInit[rendition] = s.Init
			delete(f.sent, s.Init)
		}
		if f.sent[s.Init] {
			continue
		}
		path := filepath.Join(f.path, s.Init)
		data, _ := os.ReadFile(path) // its name says whether this is right
		if !cmaf.IsInitOf(s.Init, data) {
			if data = f.initFrom(s); data == nil {
				continue
			}
			if err := cmp.Or(os.WriteFile(path+damagedSuffix, data, 0o600), os.Rename(path+damagedSuffix, path)); err != nil {
				return err
			}
		}
		if err := to.store.Put(ctx, to.prefix+s.Init, data); err != nil {
			return err
		}
		f.sent[s.Init] = true
	}
	return nil
}

// initFrom returns a segment's initialisation section, or nil if the segment does not show that.
func (f *spooled) initFrom(s *segmentLine) []byte {
	data, _ := os.ReadFile(filepath.Join(f.path, s.Name)) // the section's name says whether this is right
	outline, _ := clockOf(renditionOfFile(s.Name)).Outline(data)
	for turns := uint8(0); turns < cmaf.Angles && outline.Init != nil; turns++ {
		if init := outline.Init.Turned(turns); init.Name == s.Init {
			return init.Data
		}
	}
	return nil
}

// sendSegments sends those of a journal that are whole, and sets the damaged ones aside. It returns those that neither the spool nor the store has.
func (f *spooled) sendSegments(ctx context.Context, to *shelf, j dueJournal) (lost []*segmentLine, err error) {
	var mu sync.Mutex
	waiting := map[string]*segmentLine{}
	for _, s := range j.segments {
		if !f.sent[s.Name] {
			waiting[s.Name] = s
		}
	}
	err = each(ctx, slices.Sorted(maps.Keys(waiting)), func(ctx context.Context, name string) error {
		s, kept := waiting[name], true
		data, err := f.readSegment(s)
		switch {
		case data != nil:
			err = to.store.Put(ctx, to.prefix+name, data)
		case err == nil && slices.Contains(j.unsure, s):
			kept, err = to.store.Has(ctx, to.prefix+name)
		}
		mu.Lock()
		defer mu.Unlock()
		if f.fileless[name] = data == nil; err == nil && kept {
			f.sent[name] = true
		} else if err == nil {
			lost = append(lost, s)
		}
		return err
	})
	return lost, err
}

// readSegment returns nil and no error if the spool has no good file of it. It takes one back that has become whole since it was set aside.
func (f *spooled) readSegment(s *segmentLine) ([]byte, error) {
	path := filepath.Join(f.path, s.Name)
	isWhole := func(data []byte) bool {
		return len(data) == s.Bytes && (s.CRC32 == 0 || crc32.ChecksumIEEE(data) == s.CRC32)
	}
	data, err := os.ReadFile(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		if data, _ = os.ReadFile(path + damagedSuffix); !isWhole(data) || os.Rename(path+damagedSuffix, path) != nil {
			return nil, nil
		}
	case err != nil:
		return nil, err
	case !isWhole(data):
		return nil, os.Rename(path, path+damagedSuffix)
	}
	return data, nil
}

// noteLost gives the store a journal with holes for some segments of a take, before the journal that names them. It needs no room on the disk.
func (r *Recorder) noteLost(ctx context.Context, f *spooled, to *shelf, header *takeHeader, lost []*segmentLine) error {
	if len(lost) == 0 {
		return nil
	}
	var holes []hole
	for _, line := range lost {
		holes = append(holes, line.entry(header.Publication).asHole(causeVanished))
	}
	holes = merged(holes)
	text := appendChecked(nil, journalLine{Take: header})
	for _, h := range holes {
		text = appendChecked(text, journalLine{Hole: &h})
	}
	if err := to.store.Put(ctx, to.prefix+newJournalName(holes[0].Start-holes[0].Ahead), text); err != nil {
		return err
	}
	for _, line := range lost {
		f.sent[line.Name] = true // so that it is counted once
	}
	r.mu.Lock()
	r.countLoss(&r.stats.Dropped, len(lost), f.id, errVanished)
	r.stats.Holes += uint64(len(holes))
	r.mu.Unlock()
	_, err := to.list(ctx, f.path) // for the packager's own replays
	return err
}

// sendJournal gives the store a journal's whole lines, unless it has more of them.
func (f *spooled) sendJournal(ctx context.Context, to *shelf, j dueJournal) (err error) {
	whole, name := j.text[:bytes.LastIndexByte(j.text, '\n')+1], journalOf(j.name)
	size, stored, stem := int64(len(whole)), f.stored[name], strings.TrimSuffix(name, journalSuffix)
	if size < stored.size || size == stored.sealed || size == stored.size && !j.closed && j.copy != "" {
		if j.closed {
			j.copy = ""
		}
		return nil
	}
	if (j.closed || j.copy == "") && !f.announced() {
		if err := to.mark(ctx, f.id, true); err != nil {
			return err
		}
	}
	for range journalAttempts {
		object := cmp.Or(j.copy, fmt.Sprintf("%s.copy-%016x%s", stem, rand.Uint64(), journalSuffix))
		if j.copy = ""; j.closed {
			object = fmt.Sprintf("%s.sealed-%d%s", stem, size, journalSuffix)
		}
		if err = to.store.Put(ctx, to.prefix+object, whole); err != nil {
			continue
		}
		if stored.size = size; j.closed {
			stored.sealed = size
		} else {
			j.copy = object
		}
		f.stored[name] = stored
		break
	}
	return err
}
