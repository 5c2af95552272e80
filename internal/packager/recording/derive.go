package recording

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
)

// plainFiles is where a folder's plain playlists go on.
type plainFiles struct {
	size    [hls.Renditions]int64 // as in plainPlaylist; zero if there is no file
	last    [hls.Renditions]plainEntry
	spans   []plainSpan // of the latest publication, or the last of an earlier one
	indexed bool        // the index names every playlist
}

type plainSpan struct {
	number      int
	publication media.PublicationName
	end         media.Position
}

// spanOf returns the number of the span in which a rendition's next segment lies. In format 1, only a keyframe can begin one.
func (p *plainFiles) spanOf(s stored) int {
	var newest plainSpan
	for i := range p.spans {
		span := &p.spans[i]
		if newest = *span; span.publication == s.publication && span.number >= p.last[s.rendition].span &&
			(s.start-span.end <= maxBreak || !s.independent && i == len(p.spans)-1) {
			span.end = max(span.end, s.framesEnd())
			return span.number
		}
	}
	if newest.publication != s.publication {
		p.spans = nil
	}
	p.spans = append(p.spans, plainSpan{newest.number + 1, s.publication, s.framesEnd()})
	return newest.number + 1
}

// derivePlaylists writes those plain playlists anew that do not say what the journals do.
func (f *folder) derivePlaylists() error {
	c := f.contents
	var wanted [hls.Renditions][]plainEntry
	ended := true
	for _, t := range c.takes {
		var all []stored
		for r, segments := range t.segments {
			all = append(all, decodable(segments, func(s stored) bool { return c.absent[s.name] || s.start < c.expiry.Takes[t.publication].Kept[r] })...)
		}
		slices.SortStableFunc(all, func(a, b stored) int { return cmp.Compare(a.start, b.start) })
		for _, s := range all {
			e := plainEntry{s, f.plain.spanOf(s)}
			wanted[s.rendition], f.plain.last[s.rendition], ended = append(wanted[s.rendition], e), e, t.ended()
		}
	}
	for r := range hls.Renditions {
		found := c.playlists[r]
		if f.plain.size[r] = found.size; slices.EqualFunc(found.entries, wanted[r], func(a, b plainEntry) bool { return a.name == b.name && a.span == b.span }) {
			continue
		}
		text, previous := plainHeader(c.expiry.Plain[r]), stored{}
		for _, e := range wanted[r] {
			text, previous = e.appendTo(text, previous), e.stored
		}
		derived := plainPlaylist{wanted[r], ended || found.ended, int64(len(text))}
		if derived.ended {
			text = append(text, hls.EndTag...)
		}
		if err := f.describeAnew(r.Playlist(), text, func() { c.playlists[r] = derived }); err != nil {
			return err
		}
		f.plain.size[r] = derived.size
	}
	return f.writeIndex()
}

// listPlain adds a segment to its rendition's playlist, in place of any end tag.
func (f *folder) listPlain(s stored) error {
	r, c := s.rendition, f.contents
	e, size := plainEntry{s, f.plain.spanOf(s)}, f.plain.size[r]
	var text []byte
	if size == 0 {
		text, f.plain.indexed = plainHeader(c.expiry.Plain[r]), false
	}
	text = e.appendTo(text, f.plain.last[r].stored)
	f.plain.last[r], f.plain.size[r] = e, size+int64(len(text))
	changed := func() { c.playlists[r] = plainPlaylist{size: f.plain.size[r]} } // no copy of its entries is kept
	if size == 0 {
		return f.describeAnew(r.Playlist(), text, changed)
	}
	return f.describeMore(r.Playlist(), size, text, changed)
}

func (f *folder) endPlaylists() (err error) {
	for r := range hls.Renditions {
		if p := &f.contents.playlists[r]; f.plain.size[r] > 0 {
			err = errors.Join(err, f.describeMore(r.Playlist(), f.plain.size[r], []byte(hls.EndTag), func() { p.ended = true }))
		}
	}
	return err
}

func (f *folder) writeIndex() error {
	if f.plain.indexed && !isAbsent(f.path, indexName) {
		return nil
	}
	recording, err := f.reader.read()
	if err != nil || recording.Empty() {
		return err
	}
	offers, err := recording.Offers()
	if err == nil {
		err = f.create(indexName, hls.Index(offers, func(o hls.Offer) string { return o.Rendition.Playlist() }))
	}
	if f.plain.indexed = err == nil; errors.Is(err, fs.ErrNotExist) { // the operator is removing or restoring files, and the next segment tries again
		return nil
	}
	return err
}
