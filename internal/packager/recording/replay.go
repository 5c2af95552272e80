package recording

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/cmaf"
	"spillway.example/spillway/internal/packager/hls"
)

// Recording is what was stored of one stream when it was read. It never changes.
type Recording struct {
	folder    string
	playlists [hls.Renditions]storedPlaylist // as they are stored; a clip has none
	// absent names the segments at the end of a run whose files are missing. A copy of a live folder lacks those that came after it listed the files.
	// They stay in the stored playlists, since they may be on their way back.
	absent map[string]bool
	takes  []take // of all other segments
}

// take is a stretch of one publication, with no long break.
type take struct {
	number        int
	publication   media.PublicationName
	start, end    media.Position
	ahead         media.Position // of the time of day, at its start
	endedAt       time.Time
	trimmed       bool                           // retention may have taken its start
	startsEarlier bool                           // a segment from before its start has yet to be stored
	listedFrom    [hls.Renditions]media.Position // as in expired
	onlyGaps      [hls.Renditions]bool           // likewise
	segments      [hls.Renditions][]stored
}

// set gives the take a rendition's segments, which it may share with others.
func (t *take) set(r hls.Rendition, segments []stored) {
	t.segments[r] = slices.Clip(segments)
	for i := range segments {
		s := &segments[i]
		if t.end == 0 || s.start < t.start {
			t.start, t.ahead = s.start, s.ahead
		}
		if end := s.framesEnd(); end > t.end {
			t.end, t.endedAt = end, s.timeOf(end)
		}
	}
}

// Read reads a stream's stored playlists. A packager may be writing them meanwhile.
func Read(dir string, id media.StreamID) (*Recording, error) {
	return (&reader{folder: folderOf(dir, id)}).read()
}

func newRecording(folder string, playlists [hls.Renditions]storedPlaylist, absent map[string]bool) *Recording {
	var segments [hls.Renditions][]stored
	trimmed, firstTake := false, 0
	for r, playlist := range playlists {
		if segments[r] = playlist.segments; len(absent) > 0 {
			segments[r] = slices.DeleteFunc(slices.Clone(segments[r]), func(s stored) bool { return absent[s.name] })
		}
		trimmed, firstTake = trimmed || playlist.expired != expired{}, max(firstTake, playlist.expired.take)
	}
	takes := takesOf(segments)
	for len(takes) > 1 && takes[0].number < firstTake {
		takes = takes[1:]
	}
	if len(takes) > 0 {
		takes[0].trimmed = trimmed
		for r, playlist := range playlists {
			if playlist.expired.take == takes[0].number {
				takes[0].listedFrom[r], takes[0].onlyGaps[r] = playlist.expired.from, playlist.expired.gaps
			}
		}
	}
	return &Recording{folder, playlists, absent, takes}
}

func takesOf(segments [hls.Renditions][]stored) (ordered []take) {
	takes := map[int]*take{}
	for r := range hls.Renditions {
		for rest := segments[r]; len(rest) > 0; {
			number, n := rest[0].take, 1
			for n < len(rest) && rest[n].take <= number {
				n++
			}
			if takes[number] == nil {
				takes[number] = &take{number: number, publication: rest[0].publication}
			}
			takes[number].set(r, rest[:n])
			rest = rest[n:]
		}
	}
	for _, number := range slices.Sorted(maps.Keys(takes)) {
		ordered = append(ordered, *takes[number])
	}
	return ordered
}

func (r *Recording) segments(rendition hls.Rendition) (segments []stored) {
	for _, t := range r.takes {
		segments = append(segments, t.segments[rendition]...)
	}
	return segments
}

// fromKeyframe returns the segments from an index on, with those before it on which it depends. For the index -1 it returns none.
func fromKeyframe(segments []stored, first int) []stored {
	if first < 0 {
		return nil
	}
	for first > 0 && !segments[first].independent {
		first--
	}
	return segments[first:]
}

// Streams lists a broadcast's recorded streams. Those with video and audio come first, and those without video last.
func Streams(dir, broadcast string) ([]string, error) {
	folders, err := os.ReadDir(filepath.Join(dir, broadcast))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var withBoth, withoutAudio, withoutVideo []string
	for _, folder := range folders {
		has := func(name string) bool {
			_, err := os.Stat(filepath.Join(dir, broadcast, folder.Name(), name))
			return err == nil
		}
		switch {
		case !has(indexName):
		case !has(hls.Rendition(0).Playlist()):
			withoutVideo = append(withoutVideo, folder.Name())
		case !has(hls.Opus.Playlist()):
			withoutAudio = append(withoutAudio, folder.Name())
		default:
			withBoth = append(withBoth, folder.Name())
		}
	}
	return slices.Concat(withBoth, withoutAudio, withoutVideo), nil
}

// Empty reports whether the recording has no segment.
func (r *Recording) Empty() bool { return len(r.takes) == 0 }

// End returns the time of day at which a recording that is not empty ends.
func (r *Recording) End() time.Time { return r.takes[len(r.takes)-1].endedAt }

// Length returns how long the recording plays.
func (r *Recording) Length() (length time.Duration) {
	for _, t := range r.takes {
		length += (t.end - t.start).Duration()
	}
	return length
}

// Covered returns for how much time the recording's fullest rendition has frames. Unlike Length, it leaves out all holes,
// and counts a picture that is held only for as long as a replay lists it.
func (r *Recording) Covered() (longest time.Duration) {
	for rendition := range hls.Renditions {
		var covered time.Duration
		for _, t := range r.takes {
			for _, s := range t.segments[rendition] {
				covered += (min(s.end, t.end, s.start+hls.MaxSegmentLength) - s.start).Duration()
			}
		}
		longest = max(longest, covered)
	}
	return longest
}

// Offers lists the renditions that the recording has.
func (r *Recording) Offers() (offers []hls.Offer, err error) {
	for rendition := range hls.Renditions {
		segments := r.segments(rendition)
		if len(segments) == 0 {
			continue
		}
		init, err := r.readInit(segments[0])
		if err != nil {
			return nil, err
		}
		offers = append(offers, hls.Offer{Rendition: rendition, Init: init, Bitrate: bitrateOf(segments)})
	}
	return offers, nil
}

func bitrateOf(segments []stored) (bitrate hls.Bitrate) {
	for _, s := range segments {
		bitrate.Add(s.bytes, s.end-s.start)
	}
	return bitrate
}

func (r *Recording) readInit(s stored) (*cmaf.Init, error) {
	path := filepath.Join(r.folder, s.init)
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	init, err := cmaf.ParseInit(data)
	if err != nil {
		return nil, fmt.Errorf("%s is damaged: %w", path, err)
	}
	return init, nil
}
