package recording

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/cmaf"
	"spillway.example/spillway/internal/packager/hls"
)

// Recording is what was stored of one stream when it was read, or a part of that. It never changes.
type Recording struct {
	place
	takes    []take
	absent   map[string]bool // as in contents
	expiry   expiry
	from, to time.Time // as given to Between

	withoutStills bool
	slots         map[*take][]hls.Rendition // each take's layers, lowest first; nil unless it is Ranked

	whole func() []scene   // of all that can be played
	part  func() []scene   // of that between from and to
	final func() time.Time // see findFinal
}

// scene is a span with what an export has of it.
type scene struct {
	span
	pictures []stored
	segments [hls.Renditions][]stored
}

func newRecording(p place, c *contents) *Recording {
	return recordingOf(p, onOneTimeline(c.takes), c.absent, c.expiry)
}

func recordingOf(p place, takes []take, absent map[string]bool, e expiry) *Recording {
	r := &Recording{place: p, takes: takes, absent: absent, expiry: e}
	r.whole, r.final = sync.OnceValue(r.scenes), sync.OnceValue(r.findFinal)
	r.part = r.whole
	return r
}

func (r *Recording) scenes() (scenes []scene) {
	for i := range r.takes {
		segments := r.playable(&r.takes[i])
		pictures := choosePictures(&segments, byBitrate(&segments), never)
		for _, p := range spansOf(&segments) {
			from, to := p.within(pictures)
			s := scene{span: p, pictures: pictures[from:to:to]}
			for rendition, own := range segments {
				from, to := p.within(own)
				s.segments[rendition] = own[from:to:to]
			}
			scenes = append(scenes, s)
		}
	}
	return scenes
}

// playable returns a take's segments that have not expired, and whose files and references are there.
func (r *Recording) playable(t *take) (segments [hls.Renditions][]stored) {
	kept := r.expiry.Takes[t.publication].Kept
	for rendition, own := range t.segments {
		segments[rendition] = decodable(own, func(s stored) bool { return s.start < kept[rendition] || r.absent[s.name] })
	}
	return segments
}

// segments returns all that can be played of a rendition, whatever from and to say.
func (r *Recording) segments(rendition hls.Rendition) (segments []stored) {
	for _, s := range r.whole() {
		segments = append(segments, s.segments[rendition]...)
	}
	return segments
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

// HasExpired reports whether the recording has lost its start to retention, or to a store's lifecycle rule.
func (r *Recording) HasExpired() bool { return r.expiry.Sweep > 0 }

// Empty reports whether the recording has no segment.
func (r *Recording) Empty() bool { return len(r.part()) == 0 }

// End returns the time of day at which a recording that is not empty ends.
func (r *Recording) End() time.Time {
	last := r.part()[len(r.part())-1]
	return hls.Time(last.end - last.endAhead)
}

// Length returns how long the recording plays.
func (r *Recording) Length() (length time.Duration) {
	for _, s := range r.part() {
		length += (s.end - s.start).Duration()
	}
	return length
}

// Covered returns for how much time the recording's fullest rendition has frames. Unlike Length, it leaves out all holes,
// and counts a picture that is held only for as long as one entry of a replay can.
func (r *Recording) Covered() (longest time.Duration) {
	for rendition := range hls.Renditions {
		var covered media.Position
		for _, p := range r.part() {
			for _, s := range p.segments[rendition] {
				covered += min(s.end, p.end, s.start+maxEntry) - s.start
			}
		}
		longest = max(longest, covered.Duration())
	}
	return longest
}

// Has reports whether any of the recording is stored in a rendition.
func (r *Recording) Has(rendition hls.Rendition) bool {
	return slices.ContainsFunc(r.part(), func(s scene) bool { return len(s.segments[rendition]) > 0 })
}

// Offers lists the renditions that the whole recording has. A part of it has the same, since a growing one may get them at any time.
func (r *Recording) Offers() (offers []hls.Offer, err error) {
	for rendition := range hls.Renditions {
		segments := r.offered(rendition)
		if len(segments) == 0 {
			continue
		}
		init, err := r.largestInit(segments)
		if err != nil {
			return nil, err
		}
		offers = append(offers, hls.Offer{Rendition: rendition, Init: init, Bitrate: bitrateOf(segments), FrameRate: r.frameRate(init, segments)})
	}
	return offers, nil
}

// largestInit returns the initialisation section that asks most of a player, among those of some segments' first codec.
func (r *Recording) largestInit(segments []stored) (largest *cmaf.Init, _ error) {
	seen := map[string]bool{}
	for _, s := range segments {
		if seen[s.init] || cmaf.VideoOf(s.init) != cmaf.VideoOf(segments[0].init) {
			continue
		}
		init, err := r.readInit(s)
		if seen[s.init] = true; err != nil && largest == nil {
			return nil, err
		} else if err != nil { // the segments before it still play
			continue
		}
		if largest == nil || init.Width*init.Height > largest.Width*largest.Height {
			largest = init
		}
	}
	return largest, nil
}

// frameRate returns that of a layer's first whole segment, or zero if that cannot be read.
func (r *Recording) frameRate(init *cmaf.Init, segments []stored) float64 {
	if init.Width == 0 {
		return 0
	}
	first := segments[max(slices.IndexFunc(segments, func(s stored) bool { return s.made == "" && s.end-s.start >= media.Second }), 0)]
	data, _ := os.ReadFile(filepath.Join(r.folder, first.name)) // a recording plays without its rate
	samples, _ := init.Samples(data, first.start, first.end)
	return hls.FrameRate(len(samples), first.end-first.start)
}

func bitrateOf(segments []stored) (bitrate hls.Bitrate) {
	for _, s := range segments {
		bitrate.Add(s.bytes, s.end-s.start)
	}
	return bitrate
}

func (r *Recording) readInit(s stored) (*cmaf.Init, error) {
	data, err := r.place.readInit(s.init)
	if err != nil {
		return nil, err
	}
	init, err := cmaf.ParseInit(data)
	if err != nil {
		return nil, fmt.Errorf("%s is damaged: %w", r.path(s.init), err)
	}
	return init, nil
}
