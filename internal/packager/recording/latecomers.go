package recording

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// An operator may copy a recording into the spool at any time, so a segment can come long after its journal has been sent with a hole for it.

// latecomer is a file of the spool that no journal has yet to send.
type latecomer struct {
	name  string // of its segment
	bytes int64
}

// findLatecomers returns those that have been as they are for a round, and have not been seen to. A new segment's line has come by then.
func (f *spooled) findLatecomers(due []dueJournal) (names map[string]bool, err error) {
	files, err := os.ReadDir(f.path)
	if err != nil {
		return nil, err
	}
	named := map[string]bool{}
	for _, j := range due {
		for _, s := range j.segments {
			named[s.Name] = true
		}
	}
	found := map[latecomer]bool{}
	names = map[string]bool{}
	for _, file := range files {
		name := strings.TrimSuffix(file.Name(), damagedSuffix) // it may only have been half copied
		if filepath.Ext(name) != ".m4s" || named[name] {
			continue
		}
		if info, err := file.Info(); err == nil {
			l := latecomer{name, info.Size()}
			seenTo, known := f.latecomers[l]
			if found[l] = seenTo; known && !seenTo {
				names[name] = true
			}
		}
	}
	f.latecomers = found
	return names, nil
}

// awaitsLatecomers reports whether the folder has files that may belong in the store, and have not been looked at.
func (f *spooled) awaitsLatecomers() bool {
	return slices.Contains(slices.Collect(maps.Values(f.latecomers)), false)
}

// sendLatecomers sends those that a journal names. The recording is then announced again.
func (f *spooled) sendLatecomers(ctx context.Context, to *shelf, due []dueJournal) error {
	names, err := f.findLatecomers(due)
	if len(names) == 0 {
		return err
	}
	lacked := map[string]*segmentLine{}
	for name, j := range f.journals {
		text, _ := os.ReadFile(filepath.Join(f.path, name)) // dueJournals reports one that fails
		lines, _ := parseJournal(text)
		for _, line := range lines {
			switch s := line.Segment; {
			case s == nil || !names[s.Name]:
			case f.stored[journalOf(name)].size == 0: // it has passed for one that a rule had deleted
				j.settled = 0
			default:
				lacked[s.Name] = s
			}
		}
	}
	if err := f.fillHoles(ctx, to, lacked); err != nil {
		return err
	}
	for l := range f.latecomers {
		f.latecomers[l] = f.latecomers[l] || names[l.name]
	}
	return nil
}

// fillHoles moves the whole ones of some segments to the store.
func (f *spooled) fillHoles(ctx context.Context, to *shelf, segments map[string]*segmentLine) error {
	if err := f.sendInits(ctx, to, slices.Collect(maps.Values(segments))); err != nil {
		return err
	}
	filled := make(chan struct{}, len(segments))
	err := each(ctx, slices.Sorted(maps.Keys(segments)), func(ctx context.Context, name string) error {
		data, err := f.readSegment(segments[name])
		if data == nil {
			return err
		}
		kept, err := to.store.Has(ctx, to.prefix+name)
		if err == nil && !kept {
			filled <- struct{}{}
			if err = os.Remove(filepath.Join(f.path, announcedName)); err == nil || errors.Is(err, fs.ErrNotExist) {
				err = to.store.Put(ctx, to.prefix+name, data)
			}
		}
		if err != nil {
			return err
		}
		return os.Remove(filepath.Join(f.path, name))
	})
	if len(filled) > 0 {
		f.ripe, f.changedAt = nil, time.Now()
	}
	return err
}
