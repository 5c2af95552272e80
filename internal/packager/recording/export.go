package recording

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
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
	if err := r.checkFiles(audio); err != nil {
		return err
	}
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
	rewritten := func(i int) ([]byte, error) {
		s := segments[i]
		data, err := r.readSegment(tracks[s.track], s.stored)
		if err != nil {
			return nil, err
		}
		if data, err = tracks[s.track].Rewrite(data, s.track+1, uint32(i+1), s.at); err != nil {
			return nil, fmt.Errorf("%s is damaged: %w", r.path(s.name), err)
		}
		return data, nil
	}
	for data, err := range ahead(len(segments), rewritten) {
		if err := cmp.Or(ctx.Err(), err); err != nil {
			return err
		}
		if _, err := out.Write(data); err != nil {
			return err
		}
	}
	return nil
}

func (r *Recording) readSegment(track *cmaf.Init, s stored) ([]byte, error) {
	if s.made == silenceKind {
		return silence(track, s.start, s.end), nil
	}
	data, err := r.read(s.name)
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
		return nil, fmt.Errorf("%s is damaged: %w", r.path(s.name), err)
	}
	return data, nil
}

// checkFiles returns an error for a file that is missing in the middle of a layer, or of the given audio.
//
// A copy of a live recording may lack files at either end, since retention and the packager go on while it is made.
// If a packager has gone on from such a copy, it has stored a hole for them.
func (r *Recording) checkFiles(audio hls.Rendition) error {
	for _, rendition := range []hls.Rendition{0, 1, 2, audio} {
		var missing string
		begun := false
		for i := range r.takes {
			t := &r.takes[i]
			for _, s := range t.segments[rendition] {
				switch expiring := r.expiry.Sweep > 0 && !r.takes[len(r.takes)-1].ended(); {
				case s.start < r.expiry.Takes[t.publication].Kept[rendition]:
				case !r.absent[s.name] && missing != "":
					return fmt.Errorf("%s is missing", r.path(missing))
				case !r.absent[s.name]:
					begun = true
				case begun && !expiring && !t.explains(s) && s.timeOf(s.end).After(r.from) && !r.isAfter(s.start-s.ahead):
					missing = cmp.Or(missing, s.name)
				}
			}
		}
	}
	return nil
}

// layOut returns the file's tracks, and its segments in the order of their times.
func (r *Recording) layOut(audio hls.Rendition) (tracks []*cmaf.Init, segments []exported, err error) {
	picks := []func(scene) []stored{scene.heldPictures}
	if r.Has(audio) {
		picks = append(picks, func(p scene) []stored { return sound(audio, p.segments[audio], p.start, p.end) })
	}
	for _, pick := range picks {
		first, elapsed := len(segments), media.Position(0)
		for _, p := range r.part() {
			for _, s := range pick(p) {
				segments = append(segments, exported{s, len(tracks), max(elapsed+s.start-p.start, 0)})
			}
			elapsed += p.end - p.start
		}
		// Programs take the header's picture size for that of the whole file.
		var largest *cmaf.Init
		seen, lengths := map[string]*cmaf.Init{}, map[string]media.Position{}
		for i, s := range segments[first:] {
			if lengths[s.init] += s.end - s.start; seen[s.init] != nil {
				continue
			}
			init, err := r.readInit(s.stored)
			if err := cmp.Or(err, r.checkInit(s.init)); err != nil {
				return nil, nil, err
			}
			if largest != nil && init.Video != largest.Video {
				return nil, nil, codecChange(segments[first+i-1].stored, s.stored)
			}
			if seen[s.init] = init; largest == nil || init.Width*init.Height > largest.Width*largest.Height {
				largest = init
			}
		}
		if largest != nil {
			tracks = append(tracks, largest.Turned(usualAngle(seen, lengths)))
		}
	}
	slices.SortStableFunc(segments, func(a, b exported) int { return cmp.Compare(a.at, b.at) })
	return tracks, segments, nil
}

// usualAngle returns the angle that lasts longest, since a file has only one. Both maps go by the names of initialisation sections.
func usualAngle(inits map[string]*cmaf.Init, lengths map[string]media.Position) uint8 {
	sums := make([]media.Position, cmaf.Angles)
	for name, init := range inits {
		sums[init.Turns] += lengths[name]
	}
	return uint8(slices.Index(sums, slices.Max(sums)))
}

// codecChange says how to export a recording in which one sender's video follows another's of a different codec.
func codecChange(last, next stored) error {
	const layout = "2006-01-02T15:04:05.000Z07:00"
	return fmt.Errorf("the video changes from %v to %v, and a file has one codec; export it once with --to %s and once with --from %s", cmaf.VideoOf(last.init), cmaf.VideoOf(next.init),
		last.timeOf(max(last.framesEnd()-cmaf.LastPictureLength, last.start+cmaf.MinSampleLength)).Format(layout), next.timeOf(next.start+cmaf.MinSampleLength).Format(layout))
}

// checkInit compares an initialisation section with the hash in its name.
func (r *Recording) checkInit(name string) error {
	data, err := r.read(name)
	if err == nil && !cmaf.IsInitOf(name, data) {
		return fmt.Errorf("%s is damaged: its bytes do not match its name", r.path(name))
	}
	return err
}

// heldPictures returns the scene's video, in which each picture lasts until the next, and none beyond the scene.
func (p scene) heldPictures() []stored {
	pictures := slices.Clone(p.pictures)
	for i, s := range pictures {
		end := min(s.end, p.end)
		if i+1 < len(pictures) {
			end = pictures[i+1].start
		}
		if end != s.end {
			pictures[i] = s.cutAt(end)
		}
	}
	return pictures
}

// MissingAAC returns by how much the stored AAC is shorter than the Opus.
func (r *Recording) MissingAAC() time.Duration {
	var missing media.Position
	for _, p := range r.part() {
		for _, s := range p.segments[hls.Opus] {
			missing += s.framesEnd() - s.start
		}
		for _, s := range p.segments[hls.AAC] {
			missing -= s.framesEnd() - s.start
		}
	}
	return max(missing, 0).Duration()
}
