package recording

import (
	"cmp"
	"errors"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
)

// A backup that is copied into a folder overwrites the playlists, and leaves the files of newer segments. Those still belong to the recording.
// Files from before a playlist's end do not, since retention or the operator may be about to delete them.

// maxFileClockError is how far the times of files may lie from the packager's clock.
const maxFileClockError = 2 * time.Second

// finder looks for the segments that are newer than the ends of a folder's playlists.
type finder struct {
	folder string
	newest *[hls.Renditions]atomic.Pointer[string] // as in reader
	known  map[string]stored                       // entries that need not be made from their files
	found  map[string]stored                       // those of the unlisted files, playable or not
}

// complete returns the playlists with those segments added.
func (f *finder) complete(asStored [hls.Renditions]storedPlaylist) ([hls.Renditions]storedPlaylist, error) {
	playlists, count := asStored, 0
	longest := slices.MaxFunc(playlists[:], func(a, b storedPlaylist) int { return len(a.segments) - len(b.segments) })
	if len(longest.segments) == 0 {
		return playlists, nil
	}
	files, err := os.ReadDir(f.folder)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return playlists, err
	}
	for r := range hls.Renditions {
		p, reference := &playlists[r], playlists[r]
		if !f.mayBeCopy(r, *p) {
			continue
		} else if len(p.segments) == 0 {
			reference = longest
		}
		unlisted, err := f.unlisted(r, files, reference, playlists[hls.Opus].segments)
		if err != nil {
			return playlists, err
		}
		unlisted = newerThan(reference.segments, unlisted)
		if len(p.segments) == 0 {
			last := reference.segments[len(reference.segments)-1]
			unlisted = slices.DeleteFunc(unlisted, func(s stored) bool { return p.expired.segments > 0 && s.publication == last.publication })
		}
		added := f.playableAfter(p.segments, unlisted)
		p.segments, p.unlisted = append(slices.Clip(p.segments), added...), len(added)
		count += len(added)
	}
	if count == 0 || count == 1 && !longest.ended { // a packager is about to list that one, or has crashed first
		return asStored, nil
	}
	markPauses(playlists)
	completed := renumbered(playlists)
	for r, p := range playlists {
		completed[r].renumbered = !slices.Equal(p.segments, completed[r].segments)
	}
	return completed, nil
}

// mayBeCopy reports whether a playlist exists, and is not as the folder's writer has left it.
func (f *finder) mayBeCopy(r hls.Rendition, p storedPlaylist) bool {
	last, newest := "", f.newest[r].Load()
	if n := len(p.segments); n > 0 {
		last = p.segments[n-1].name
	}
	return p.size > 0 && (newest == nil || *newest != last)
}

func hasUnlisted(playlists [hls.Renditions]storedPlaylist) bool {
	return slices.ContainsFunc(playlists[:], func(p storedPlaylist) bool { return p.unlisted > 0 })
}

// unlisted describes a rendition's whole files that a playlist does not name, apart from those that retention has taken off it.
func (f *finder) unlisted(r hls.Rendition, files []fs.DirEntry, p storedPlaylist, opus []stored) (segments []stored, _ error) {
	first, last := p.segments[0], p.segments[len(p.segments)-1]
	listed, prefix, sound := make(map[string]bool, len(p.segments)), r.String()+"-", spansOf(opus)
	for _, s := range p.segments {
		listed[s.name] = true
	}
	for _, entry := range files {
		name := entry.Name()
		if !strings.HasPrefix(name, prefix) || listed[name] || hls.BeginsBefore(name, last.earliestNext()) ||
			!ownFile.MatchString(name) || !fileName.MatchString(name) || !entry.Type().IsRegular() {
			continue
		}
		s := f.known[name]
		file, err := entry.Info()
		if err == nil && p.expired != (expired{}) && file.ModTime().Before(first.timeOf(first.end)) {
			continue
		} else if err == nil && file.Size() != int64(s.bytes) {
			s, err = f.describe(r, file, sound)
			s.ahead = aheadOf(s, file.ModTime(), last)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission) { // the latter is another user's
			return nil, err
		} else if err == nil && s.publication != 0 {
			s.take, f.found[name] = first.take, s
			segments = append(segments, s)
		}
	}
	return segments, nil
}

// describe makes a segment's entry from its file. That has no publication if the file is not a whole segment.
func (f *finder) describe(r hls.Rendition, file fs.FileInfo, sound []stored) (stored, error) {
	data, err := os.ReadFile(filepath.Join(f.folder, file.Name()))
	outline, whole := trackOfFile(file.Name()).Outline(data)
	if err != nil || !whole {
		return stored{}, err
	}
	s := stored{name: file.Name(), start: outline.Start, end: outline.End, idle: outline.Idle, bytes: len(data), independent: outline.Init != nil}
	if s.checksum = crc32.ChecksumIEEE(data); s.independent {
		s.init = outline.Init.Name
	}
	if r == hls.AAC { // its name is that of its encoder
		s.publication = publicationAt(sound, s)
	} else if name, err := strconv.ParseUint(strings.Split(s.name, "-")[1], 16, 32); err == nil {
		s.publication = media.PublicationName(name)
	}
	return s, nil
}

// aheadOf estimates a segment's ahead from the time of its file, or returns zero. A file that is younger than
// its frames may have been copied, and one that is older than the last listed segment is dated by another clock.
func aheadOf(s stored, writtenAt time.Time, lastListed stored) media.Position {
	ahead := hls.Time(s.framesEnd()).Sub(writtenAt)
	if ahead <= maxFileClockError || writtenAt.Before(lastListed.timeOf(lastListed.start)) {
		return 0
	}
	return media.Ticks(ahead.Round(time.Second))
}

// spansOf joins the consecutive segments of each publication.
func spansOf(segments []stored) (spans []stored) {
	for _, s := range segments {
		if n := len(spans); n > 0 && spans[n-1].publication == s.publication {
			spans[n-1].end = s.end
		} else {
			spans = append(spans, s)
		}
	}
	return spans
}

// publicationAt returns that of the last span which overlaps a segment most, or zero.
func publicationAt(spans []stored, s stored) (publication media.PublicationName) {
	most := media.Position(1)
	for _, span := range spans {
		if shared := min(span.end, s.end) - max(span.start, s.start); shared >= most {
			publication, most = span.publication, shared
		}
	}
	return publication
}

// earliestNext returns the least position of a later segment. A publication continues the timeline, or begins a new one at the time of day.
func (s stored) earliestNext() media.Position { return s.start - max(s.ahead, 0) }

// newerThan returns the segments that were recorded after the listed ones, in their order.
func newerThan(listed, segments []stored) []stored {
	slices.SortStableFunc(segments, func(a, b stored) int { return cmp.Or(cmp.Compare(a.start, b.start), cmp.Compare(b.end, a.end)) })
	last, firsts := listed[len(listed)-1], map[media.PublicationName]stored{}
	for _, s := range slices.Backward(segments) {
		firsts[s.publication] = s
	}
	for _, s := range spansOf(listed) {
		delete(firsts, s.publication)
	}
	segments = slices.DeleteFunc(segments, func(s stored) bool {
		return s.publication != last.publication && firsts[s.publication].start < last.earliestNext()
	})
	slices.SortStableFunc(segments, func(a, b stored) int {
		a, b = firsts[a.publication], firsts[b.publication]
		return cmp.Or(cmp.Compare(a.start-a.ahead, b.start-b.ahead), cmp.Compare(a.publication, b.publication))
	})
	return segments
}

// playableAfter leaves out the segments that overlap others, or depend on one that is missing.
func (f *finder) playableAfter(listed, segments []stored) (playable []stored) {
	var last stored
	lacking := 0
	if len(listed) > 0 && len(segments) > 0 {
		for last = listed[len(listed)-1]; lacking < len(listed) && isAbsent(f.folder, listed[len(listed)-1-lacking].name); {
			lacking++
		}
	}
	for _, s := range segments {
		if s.publication == last.publication {
			if s.start < last.end-rounding || s.end <= last.end {
				continue
			} else if s.start <= last.end+rounding {
				s.start = last.end
			}
			if s.ahead == 0 || (s.ahead-last.ahead).Duration().Abs() <= maxFileClockError {
				s.ahead = last.ahead
			}
		}
		if s.init == "" { // it begins without a keyframe
			s.init = last.init
		}
		if (s.independent || s.follows(last) && lacking == 0) && (s.init == last.init || !isAbsent(f.folder, s.init)) {
			s.lacked, lacking = lacking, 0
			playable, last = append(playable, s), s
		}
	}
	return playable
}

// markPauses does for the unlisted segments what folder.comesLate does for a new one.
func markPauses(playlists [hls.Renditions]storedPlaylist) {
	layers := playlists[:media.MaxLayers]
	for _, p := range layers {
		for i := len(p.segments) - p.unlisted; i < len(p.segments); i++ {
			s := &p.segments[i]
			s.late = s.late || s.end-s.start > hls.MaxSegmentLength && slices.ContainsFunc(layers, func(layer storedPlaylist) bool {
				return slices.ContainsFunc(layer.segments, func(other stored) bool {
					return other.publication == s.publication && other.start < s.end-hls.MinLayerPause && other.framesEnd() > s.framesEnd()+hls.MinLayerPause
				})
			})
		}
	}
}
