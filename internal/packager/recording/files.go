package recording

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/cmaf"
	"spillway.example/spillway/internal/packager/hls"
)

// A replay also lists segments that are not stored, and are made when a player asks for them. Their names say how.
const (
	cutKind     = "cut"     // a stored segment with other limits
	leadKind    = "lead"    // all frames of a stored segment, of which those before its new start take next to no time
	stillKind   = "still"   // a stored segment's last picture, with those that it depends on
	silenceKind = "silence" // of an audio rendition

	// blankName stands for the segment of a still that is black.
	blankName = "blank.m4s"
)

var madeName = regexp.MustCompile(`^(cut|lead|still|silence)-(\d{1,18})-(\d{1,18})-(\w.*)$`)

func nameOfMade(kind string, start, end media.Position, source string) string {
	return fmt.Sprintf("%s-%d-%d-%s", kind, start, end, source)
}

// nameOfBlank returns the name that a replay has for blankName.
func nameOfBlank(codec media.Codec) string {
	if codec == media.H264 {
		return blankName
	}
	return strings.ToLower(codec.String()) + "-" + blankName
}

// renditionOfFile returns the one that a file's name begins with, or hls.Renditions.
func renditionOfFile(name string) (r hls.Rendition) {
	for r < hls.Renditions && !strings.HasPrefix(name, r.String()) {
		r++
	}
	return r
}

// clockOf returns an initialisation section with a rendition's clock.
func clockOf(r hls.Rendition) *cmaf.Init {
	switch r {
	case hls.Opus:
		return cmaf.OpusInit
	case hls.AAC:
		return cmaf.AACInit
	}
	return cmaf.AnyVideo
}

// ReadFile returns a segment or an initialisation section that a stream's replay names. It waits for the disk.
func (r *Recorder) ReadFile(id media.StreamID, name string) ([]byte, error) {
	return readFile(r.placeOf(id), name, func() (*Recording, error) { return r.Read(id) })
}

// readFile reads the whole recording only for a still.
func readFile(p place, name string, read func() (*Recording, error)) ([]byte, error) {
	inits := []*cmaf.Init{cmaf.OpusInit, cmaf.AACInit} // no file need have them
	for _, blank := range cmaf.Blanks {
		inits = append(inits, blank.Init)
	}
	for _, init := range inits {
		if name == init.Name {
			return init.Data, nil
		}
	}
	if !fileName.MatchString(name) {
		return nil, os.ErrNotExist
	}
	fields := madeName.FindStringSubmatch(name)
	if fields == nil {
		return p.read(name)
	}
	first, _ := strconv.ParseInt(fields[2], 10, 64) // the pattern allows only numbers that fit
	last, _ := strconv.ParseInt(fields[3], 10, 64)
	kind, start, end, source := fields[1], media.Position(first), media.Position(last), fields[4]
	switch {
	case kind == cutKind || kind == leadKind:
		data, err := p.read(source)
		if err != nil {
			return nil, err
		} else if kind == leadKind {
			return lead(data, start, end)
		}
		return cut(clockOf(renditionOfFile(source)), data, start, end)
	case end-start < minSilence || end-start > maxEntry:
		return nil, os.ErrNotExist
	case kind == silenceKind:
		return silence(clockOf(renditionOfFile(source)), start, end), nil
	}
	for codec, blank := range cmaf.Blanks {
		if source == nameOfBlank(codec) {
			return cmaf.Still([]cmaf.Sample{blank}, start, end), nil
		}
	}
	recording, err := read()
	if err != nil {
		return nil, err
	}
	return recording.still(source, start, end)
}

func silence(track *cmaf.Init, start, end media.Position) []byte {
	return track.Fragment(track.Silence(start, end), end)
}

// cut returns a segment with those frames of another that begin between two positions.
func cut(init *cmaf.Init, segment []byte, start, end media.Position) ([]byte, error) {
	samples, err := init.Samples(segment, start-rounding, end-media.SameInstant+rounding)
	if len(samples) == 0 {
		return nil, cmp.Or(err, errors.New("it has no frame where its playlist says"))
	}
	return init.Fit(samples, start, end), nil
}

// lead returns a segment of video with all frames of another, between two positions.
func lead(segment []byte, start, end media.Position) ([]byte, error) {
	samples, err := cmaf.AnyVideo.Samples(segment, 0, never)
	if len(samples) == 0 || end <= start || end-start > maxEntry {
		return nil, cmp.Or(err, os.ErrNotExist)
	}
	return cmaf.AnyVideo.Fit(samples, start, end), nil
}

// still returns a segment that shows another's last picture from one position to another.
func (r *Recording) still(name string, start, end media.Position) ([]byte, error) {
	var samples []cmaf.Sample
	group := r.groupUntil(name)
	if stillOf(group).name != name {
		return nil, os.ErrNotExist
	}
	for _, s := range group {
		data, err := r.read(s.name)
		if err != nil {
			return nil, err
		}
		more, err := cmaf.AnyVideo.Samples(data, 0, math.MaxInt64)
		if err != nil {
			return nil, err
		}
		samples = append(samples, more...)
	}
	for i, s := range slices.Backward(samples) {
		if s.Key() {
			return cmaf.Still(samples[i:], start, end), nil
		}
	}
	return nil, os.ErrNotExist
}

// groupUntil returns the named segment of video, with those before it on which it depends.
func (r *Recording) groupUntil(name string) []stored {
	for i := range r.takes {
		for _, own := range r.takes[i].segments[:media.MaxLayers] {
			if last := slices.IndexFunc(own, func(s stored) bool { return s.name == name }); last >= 0 {
				return own[keyframeOf(own, last) : last+1]
			}
		}
	}
	return nil
}
