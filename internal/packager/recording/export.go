package recording

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/cmaf"
	"spillway.example/spillway/internal/packager/hls"
)

// exported is a segment with its place in an exported file.
type exported struct {
	stored
	track int // an index of the file's tracks
	at    media.Position
}

// Export writes the recording as one fragmented MP4, with the best video layer that has each picture and the given audio rendition.
// No frame is changed. The time between takes is left out. Silence fills the holes in the audio, which players would otherwise close up.
func (r *Recording) Export(ctx context.Context, out io.Writer, audio hls.Rendition) error {
	tracks, segments, err := r.layOut(audio)
	if err != nil {
		return err
	}
	header, err := cmaf.Header(tracks...)
	if err != nil {
		return err
	}
	if _, err := out.Write(header); err != nil {
		return err
	}
	for i, s := range segments {
		data, err := r.readSegment(tracks[s.track], s.stored)
		if err := cmp.Or(ctx.Err(), err); err != nil {
			return err
		}
		if data, err = tracks[s.track].Rewrite(data, s.track+1, uint32(i+1), s.at); err != nil {
			return fmt.Errorf("%s is damaged: %w", filepath.Join(r.folder, s.name), err)
		}
		if _, err := out.Write(data); err != nil {
			return err
		}
	}
	return nil
}

func (r *Recording) readSegment(track *cmaf.Init, s stored) ([]byte, error) {
	if s.made == silenceKind {
		return makeSegment(s.made, s.start, s.end, r.folder, s.name)
	}
	path := filepath.Join(r.folder, s.name)
	data, err := os.ReadFile(path)
	switch {
	case err != nil:
		return nil, err
	case len(data) != s.bytes:
		err = fmt.Errorf("it has %d bytes, and was stored with %d", len(data), s.bytes)
	case s.checksum != 0 && crc32.ChecksumIEEE(data) != s.checksum:
		err = errors.New("its checksum is not the one that it was stored with")
	case s.made == cutKind:
		data, err = cut(track, data, s.start, s.end)
	}
	if err != nil {
		return nil, fmt.Errorf("%s is damaged: %w", path, err)
	}
	return data, nil
}

// CheckPlaylists returns an error if the folder's index names a playlist that is missing.
func (r *Recording) CheckPlaylists() error {
	index, err := os.ReadFile(filepath.Join(r.folder, indexName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for rendition := range hls.Renditions {
		if name := rendition.Playlist(); bytes.Contains(index, []byte(name)) && isAbsent(r.folder, name) {
			return fmt.Errorf("%s is missing: restore it, or remove %s there to export the rest", filepath.Join(r.folder, name), indexName)
		}
	}
	return err
}

// OnDisk leaves out the segments whose files a copy of a live recording lacks, and those that depend on them. It returns the paths of all these.
//
// Such a copy's playlists may be newer than its list of files, and retention may have deleted files before they were copied.
// A file that is missing anywhere else is damage, and stays in the recording for Export to report.
func (r *Recording) OnDisk() (rest *Recording, missing []string) {
	absent := func(name string) bool { return isAbsent(r.folder, name) }
	var kept [hls.Renditions][]stored
	for rendition, playlist := range r.playlists {
		segments := playlist.segments
		gone := make([]bool, len(segments))
		live, expiring := !playlist.ended, playlist.expired.segments > 0
		mayLack := len(segments) // at the end, and where a packager has gone on from such a copy
		for i, s := range slices.Backward(segments) {
			if gone[i] = r.absent[s.name] && (live || mayLack > 0); !gone[i] {
				mayLack = 0
			}
			mayLack = max(mayLack-1, s.lacked)
		}
		if !live && !slices.Contains(gone, false) {
			kept[rendition] = segments
			continue
		}
		for i, s := range segments {
			// Files are copied in any order, so a copy may have some that expired, and lack later ones. The last initialisation section never expires.
			atStart := len(kept[rendition]) == 0
			hasExpired := (atStart && (live || expiring) || live && expiring) && absent(s.name) ||
				live && expiring && s.init != segments[len(segments)-1].init && absent(s.init)
			if gone[i] = gone[i] || hasExpired || i > 0 && gone[i-1] && !s.independent; gone[i] {
				missing = append(missing, filepath.Join(r.folder, s.name))
			} else {
				kept[rendition] = append(kept[rendition], s)
			}
		}
	}
	return &Recording{folder: r.folder, takes: takesOf(kept)}, missing
}

// layOut returns the file's tracks, and its segments in the order of their times.
func (r *Recording) layOut(audio hls.Rendition) (tracks []*cmaf.Init, segments []exported, err error) {
	var last stored // of the video so far
	picks := []func(take) []stored{func(t take) []stored {
		for layer, segments := range t.segments[:media.MaxLayers] {
			t.segments[layer] = decodableAfter(last, segments)
		}
		pictures := t.bestPictures()
		if len(pictures) > 0 {
			last = pictures[len(pictures)-1]
		}
		return cutAt(slices.Clone(pictures), t.end)
	}}
	if r.Has(audio) {
		picks = append(picks, func(t take) []stored {
			t.trimmed, t.listedFrom[audio] = false, 0 // a file has no numbers to keep
			return t.sound(audio, false)
		})
	}
	for _, pick := range picks {
		first, elapsed := len(segments), media.Position(0)
		for _, t := range r.takes {
			for _, s := range pick(t) {
				segments = append(segments, exported{s, len(tracks), elapsed + s.start - t.start})
			}
			elapsed += t.end - t.start
		}
		// Programs take the header's picture size for that of the whole file.
		var largest *cmaf.Init
		seen := map[string]bool{}
		for _, s := range segments[first:] {
			if seen[s.init] {
				continue
			}
			init, err := r.readInit(s.stored)
			if err := cmp.Or(err, r.checkInit(s.init)); err != nil {
				return nil, nil, err
			}
			if seen[s.init] = true; largest == nil || init.Width*init.Height > largest.Width*largest.Height {
				largest = init
			}
		}
		if largest != nil {
			tracks = append(tracks, largest)
		}
	}
	slices.SortStableFunc(segments, func(a, b exported) int { return cmp.Compare(a.at, b.at) })
	return tracks, segments, nil
}

// checkInit compares an initialisation section with the hash in its name.
func (r *Recording) checkInit(name string) error {
	path := filepath.Join(r.folder, name)
	data, err := os.ReadFile(path)
	if err == nil && cmaf.NameOfInit(data) != name {
		return fmt.Errorf("%s is damaged: its bytes do not match its name", path)
	}
	return err
}

// decodableAfter leaves out a layer's pictures before its first keyframe in a take, unless the last segment before the break has their references.
func decodableAfter(last stored, pictures []stored) []stored {
	layer, _, _ := strings.Cut(last.name, "-")
	if len(pictures) > 0 && pictures[0].follows(last) && strings.HasPrefix(pictures[0].name, layer) {
		return pictures
	}
	return fromFirstKeyframe(pictures)
}

// MissingAAC returns by how much the stored AAC is shorter than the Opus.
func (r *Recording) MissingAAC() time.Duration {
	length := func(rendition hls.Rendition) (sum media.Position) {
		for _, s := range r.segments(rendition) {
			sum += s.framesEnd() - s.start
		}
		return sum
	}
	return max(length(hls.Opus)-length(hls.AAC), 0).Duration()
}

// Has reports whether any of the recording is stored in a rendition.
func (r *Recording) Has(rendition hls.Rendition) bool {
	return slices.ContainsFunc(r.takes, func(t take) bool { return len(t.segments[rendition]) > 0 })
}
