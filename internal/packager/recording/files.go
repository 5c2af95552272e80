package recording

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/cmaf"
	"spillway.example/spillway/internal/packager/hls"
)

// A replay also lists segments that are not stored, and are made when a player asks for them. Their names say how.
const (
	cutKind     = "cut"     // a stored segment with other limits
	stillKind   = "still"   // a stored segment's first picture, at an earlier time
	silenceKind = "silence" // of an audio rendition
)

var madeName = regexp.MustCompile(`^(cut|still|silence)-(\d{1,18})-(\d{1,18})-(\w.*)$`)

func nameOfMade(kind string, start, end media.Position, source string) string {
	return fmt.Sprintf("%s-%d-%d-%s", kind, start, end, source)
}

// trackOfFile returns an initialisation section with the clock of the rendition that a file's name begins with.
func trackOfFile(name string) *cmaf.Init {
	switch {
	case strings.HasPrefix(name, hls.Opus.String()):
		return cmaf.OpusInit
	case strings.HasPrefix(name, hls.AAC.String()):
		return cmaf.AACInit
	}
	return cmaf.AnyVideo
}

// ReadFile returns a segment or an initialisation section that a stream's replay names.
func ReadFile(dir string, id media.StreamID, name string) ([]byte, error) {
	for _, init := range []*cmaf.Init{cmaf.OpusInit, cmaf.AACInit} { // silence needs it even when all audio has expired
		if name == init.Name {
			return init.Data, nil
		}
	}
	if !fileName.MatchString(name) {
		return nil, os.ErrNotExist
	}
	fields := madeName.FindStringSubmatch(name)
	if fields == nil {
		return os.ReadFile(filepath.Join(folderOf(dir, id), name))
	}
	start, _ := strconv.ParseInt(fields[2], 10, 64) // the pattern allows only numbers that fit
	end, _ := strconv.ParseInt(fields[3], 10, 64)
	return makeSegment(fields[1], media.Position(start), media.Position(end), folderOf(dir, id), fields[4])
}

func makeSegment(kind string, start, end media.Position, folder, source string) ([]byte, error) {
	track := trackOfFile(source)
	if kind == silenceKind {
		if end-start < minSilence || end-start > hls.MaxSegmentLength {
			return nil, os.ErrNotExist
		}
		return track.Fragment(track.Silence(start, end), end), nil
	}
	data, err := os.ReadFile(filepath.Join(folder, source))
	if err != nil {
		return nil, err
	}
	if kind == cutKind {
		return cut(track, data, start, end)
	}
	samples, err := track.Samples(data, 0, math.MaxInt64)
	if len(samples) == 0 {
		return nil, errors.Join(fmt.Errorf("%s has no picture", source), err)
	}
	return track.Fit(samples[:1], start, end), nil
}
