package cmaf

import (
	"bytes"
	"encoding/base64"
	"errors"
	"strings"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
)

// An avc3 track's decoder takes the parameter sets from each keyframe (ISO/IEC 14496-15, 5.4.2), so one initialisation section
// serves it whatever its size becomes. The name of such a section holds all that it is made of, so any packager can serve it at any time.

const (
	inBandPrefix = "inband-"
	// maxInBandName is several times what parameter sets need.
	maxInBandName = 512
)

var errInBandName = errors.New("that is not the name of an initialisation section")

// InBandName returns the name of the avc3 form of an Init. It is empty unless that is H.264.
func (i *Init) InBandName() string {
	sets, ok := i.codec.(*codecs.H264)
	if !ok {
		return ""
	}
	name := inBandPrefix + turnTag(i.Turns) + base64.RawURLEncoding.EncodeToString(sets.SPS) + "." + base64.RawURLEncoding.EncodeToString(sets.PPS) + ".mp4"
	if len(name) > maxInBandName {
		return ""
	}
	return name
}

// InBandAtAngleOf returns a name from InBandName, with the angle of the Init of H.264 that has another name.
func InBandAtAngleOf(name, other string) string {
	_, sets := cutTurnTag(name, inBandPrefix)
	turns, _ := cutTurnTag(other, initPrefix)
	return inBandPrefix + turnTag(turns) + sets
}

// IsInBand reports whether a name claims to be from InBandName.
func IsInBand(name string) bool { return strings.HasPrefix(name, inBandPrefix) }

// InBand returns the Init that has a name from InBandName.
func InBand(name string) (*Init, error) {
	turns, sets := cutTurnTag(name, inBandPrefix)
	fields := strings.Split(sets, ".")
	if len(name) > maxInBandName || len(fields) != 3 {
		return nil, errInBandName
	}
	sps, _ := base64.RawURLEncoding.DecodeString(fields[0]) // the name is checked below
	pps, _ := base64.RawURLEncoding.DecodeString(fields[1])
	init, err := newInit(&codecs.H264{SPS: sps, PPS: pps}, turns)
	if err != nil || init.InBandName() != name {
		return nil, errInBandName
	}
	// The library writes only avc1, whose sample entry has the same fields.
	entry := bytes.Index(init.Data, []byte("stsd"))
	copy(init.Data[entry+bytes.Index(init.Data[entry:], []byte("avc1")):], "avc3")
	init.Name, init.Codec = name, strings.Replace(init.Codec, "avc1", "avc3", 1)
	return init, nil
}
