package recording

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"slices"
	"sort"
	"strings"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
)

// Where one packager has stopped in the middle of a segment, another's segment overlaps that one in part. Its other
// frames become a file of their own, so that plain playlists and earlier releases have them too.

// remainder is what a segment that has given way to another has beyond that one.
type remainder struct {
	entry stored
	data  []byte
	take  int // the index of the one that it was found in
}

// remainders reads the overlapping segments that have frames which the recording lacks. It waits for the disk and the store.
func (p place) remainders(takes []take) (all []remainder, _ error) {
	for i := range takes {
		kept := takes[i].segments
		for _, s := range takes[i].overlapping {
			own := kept[s.rendition]
			next := sort.Search(len(own), func(i int) bool { return own[i].start > s.start })
			for next > 0 && next < len(own) && own[next].follows(own[next-1]) && own[next].start < s.end {
				next++
			}
			end := s.end
			if next < len(own) {
				end = min(end, own[next].start)
			}
			if next == 0 || end-own[next-1].end <= rounding || own[next-1].end < s.start {
				continue
			}
			data, err := p.read(s.name)
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				return nil, err
			}
			if rest, found := remainderOf(s, data, own[next-1], end); found {
				rest.take = i
				all, kept[s.rendition] = append(all, rest), slices.Insert(slices.Clone(own), next, rest.entry)
			}
		}
	}
	return all, nil
}

// remainderOf returns a segment's frames from the end of another until a position.
func remainderOf(s stored, data []byte, before stored, end media.Position) (_ remainder, found bool) {
	clock := clockOf(s.rendition)
	samples, _ := clock.Samples(data, before.storedThrough(), end-rounding) // one that is damaged has none
	if len(samples) == 0 || s.checksum != 0 && crc32.ChecksumIEEE(data) != s.checksum {
		return remainder{}, false
	}
	e := s
	e.start, e.end, e.after, e.independent, e.lastFrame = samples[0].Position, end, 0, samples[0].Key() || !s.rendition.IsVideo(), samples[len(samples)-1].Position
	if e.start-before.end < minSilence {
		e.start = before.end
	} else {
		e.after = before.end
	}
	e.name = fmt.Sprint(strings.TrimSuffix(s.name, ".m4s"), "-from", before.end)
	if end != s.end {
		e.name, e.idle, e.paused = fmt.Sprint(e.name, "-until", end), 0, false
	}
	data = clock.Fit(samples, e.start, e.end)
	e.name, e.idle, e.bytes, e.checksum = e.name+".m4s", min(e.idle, e.end-e.start-1), len(data), crc32.ChecksumIEEE(data)
	return remainder{entry: e, data: data}, e.isValid()
}

// storeRemainders gives each its file and its line, unless the recording has got those frames meanwhile.
func (f *folder) storeRemainders(all []remainder) error {
	for _, rest := range all {
		s := rest.entry
		if t := f.contents.find(s.publication); t == nil || f.contents.isReplaced(s) {
			continue
		}
		if err := f.create(s.name, rest.data); err != nil {
			return err
		}
		if err := f.write(s.publication, s.start-s.ahead, lineOf(s)); err != nil {
			return err
		}
	}
	if len(all) > 0 { // the lines are not in the order of their times
		f.reader.forget()
		f.contents = nil
		return f.refresh()
	}
	return nil
}

// withRemainders returns the recording with the frames that no packager has given a file yet, for an export.
func (r *Recording) withRemainders() (*Recording, error) {
	all, err := r.remainders(r.takes)
	if len(all) == 0 {
		return r, err
	}
	takes := slices.Clone(r.takes)
	for _, rest := range all {
		s, t := rest.entry, &takes[rest.take]
		own := t.segments[s.rendition]
		t.segments[s.rendition] = slices.Insert(slices.Clone(own), sort.Search(len(own), func(i int) bool { return own[i].start > s.start }), s)
	}
	p := r.place
	p.unstored = map[string][]byte{}
	for _, rest := range all {
		p.unstored[rest.entry.name] = rest.data
	}
	return recordingOf(p, takes, r.absent, r.expiry), nil
}

// withoutOverlaps returns a rendition's segments in order. Of those that overlap, it keeps the first and longest whose file is there.
// It also returns the others that reach further.
func withoutOverlaps(segments []stored, isMissing func(stored) bool) (kept, overlapping []stored) {
	var missing []stored
	var reached media.Position
	for _, s := range segments {
		switch {
		case isMissing(s):
			missing = append(missing, s)
		case s.start >= reached-rounding:
			kept, reached = append(kept, s), s.end
		case s.end > reached+rounding && s.rendition != hls.AAC: // each packager's AAC is its own
			overlapping = append(overlapping, s)
		}
	}
	for _, s := range missing {
		i := sort.Search(len(kept), func(i int) bool { return kept[i].start > s.start })
		if (i == 0 || kept[i-1].end <= s.start+rounding) && (i == len(kept) || s.end <= kept[i].start+rounding) {
			kept = slices.Insert(kept, i, s)
		}
	}
	return kept, overlapping
}
