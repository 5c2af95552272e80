package recording

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"
	"strings"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/cmaf"
	"spillway.example/spillway/internal/packager/hls"
)

// plainFiles is where a folder's plain playlists go on.
type plainFiles struct {
	size    [hls.Renditions]int64 // as in plainPlaylist; zero if there is no file
	last    [hls.Renditions]plainEntry
	spans   []plainSpan // of the latest publication, or the last of an earlier one
	codec   media.Codec // of the video in them; zero while there is none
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

// plainEntries returns what the plain playlists have of a recording, and whether that has ended. A file that is cut is left out.
func (p *plainFiles) plainEntries(whole *Recording) (entries [hls.Renditions][]plainEntry, ended bool) {
	ended = true
	for i := range whole.takes {
		t := &whole.takes[i]
		playable := whole.playable(t)
		all := slices.DeleteFunc(slices.Concat(playable[:]...), func(s stored) bool { return s.made != "" })
		slices.SortStableFunc(all, func(a, b stored) int { return cmp.Compare(a.start, b.start) })
		for _, s := range all {
			e := plainEntry{s, p.spanOf(s)}
			entries[s.rendition], p.last[s.rendition], ended = append(entries[s.rendition], e), e, t.ended()
		}
	}
	return entries, ended
}

func plainText(entries []plainEntry, expired numbering) []byte {
	text, previous := plainHeader(expired), stored{}
	for _, e := range entries {
		text, previous = e.appendTo(text, previous), e.stored
	}
	return text
}

// derivePlaylists writes those plain playlists anew that do not say what the journals do. They have the takes of the latest codec.
func (f *folder) derivePlaylists() error {
	c := f.contents
	whole := newRecording(place{folder: f.path, shelf: f.reader.shelf}, c)
	if codecs := codecsOf(whole.takes); len(codecs) > 0 {
		f.plain.codec = codecs[len(codecs)-1]
	}
	if err := f.deriveOtherCodecs(whole); err != nil {
		return err
	}
	wanted, ended := f.plain.plainEntries(whole.OfCodec(f.plain.codec))
	for r := range hls.Renditions {
		found := c.playlists[r]
		if f.plain.size[r] = found.size; slices.EqualFunc(found.entries, wanted[r], func(a, b plainEntry) bool { return a.name == b.name && a.span == b.span }) {
			continue
		}
		text := plainText(wanted[r], c.expiry.Plain[r])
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

// prefixOf begins the names of the playlists that have a codec's takes, once another codec has followed.
func prefixOf(codec media.Codec) string {
	return strings.ToLower(codec.String()) + "-"
}

// deriveOtherCodecs gives each earlier codec playlists and an index of its own, and removes those that name nothing. The recording may be nil.
func (f *folder) deriveOtherCodecs(whole *Recording) (err error) {
	for codec := range cmaf.Blanks {
		texts := map[string][]byte{}
		if whole != nil && codec != f.plain.codec && slices.Contains(codecsOf(whole.takes), codec) {
			if texts, err = endedPlaylists(whole.OfCodec(codec), prefixOf(codec)); err != nil {
				return err
			}
		}
		for _, name := range playlistNames() {
			if text := texts[name]; text != nil {
				err = f.create(prefixOf(codec)+name, text)
			} else if !isAbsent(f.path, prefixOf(codec)+name) {
				err = f.remove(prefixOf(codec) + name)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// playlistNames has the index last.
func playlistNames() (names []string) {
	for r := range hls.Renditions {
		names = append(names, r.Playlist())
	}
	return append(names, indexName)
}

// endedPlaylists returns those of a recording that will not grow, by their names without the prefix.
func endedPlaylists(part *Recording, prefix string) (map[string][]byte, error) {
	offers, err := part.Offers()
	if errors.Is(err, fs.ErrNotExist) || len(offers) == 0 && err == nil { // as in writeIndex
		return nil, nil
	}
	entries, _ := new(plainFiles).plainEntries(part)
	texts := map[string][]byte{indexName: hls.Index(offers, func(o hls.Offer) string { return prefix + o.Rendition.Playlist() })}
	for _, o := range offers {
		texts[o.Rendition.Playlist()] = append(plainText(entries[o.Rendition], numbering{}), hls.EndTag...)
	}
	return texts, err
}

// listPlain adds a segment to its rendition's playlist, in place of any end tag.
func (f *folder) listPlain(s stored) error {
	r, c := s.rendition, f.contents
	e, size := plainEntry{s, f.plain.spanOf(s)}, f.plain.size[r]
	if r.IsVideo() {
		f.plain.codec = cmaf.VideoOf(s.init)
	}
	if s.init != f.plain.last[r].init { // the index may have to state another size
		f.plain.indexed = false
	}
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
	offers, err := recording.OfCodec(f.plain.codec).Offers()
	if err == nil {
		err = f.create(indexName, hls.Index(offers, func(o hls.Offer) string { return o.Rendition.Playlist() }))
	}
	if f.plain.indexed = err == nil; errors.Is(err, fs.ErrNotExist) { // the operator is removing or restoring files, and the next segment tries again
		return nil
	}
	return err
}
