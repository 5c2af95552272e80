package offer

import (
	"encoding/base64"
	"fmt"
	"strconv"
	"strings"
)

// h264Parameters is what matters of an H.264 fmtp line (RFC 6184, section 8.1).
type h264Parameters struct {
	profileLevel   uint32 // profile, constraint flags and level, a byte each; zero if not stated
	mode           packetization
	levelAsymmetry bool
	// wholeKeyframes is sps-pps-idr-in-keyframe: the browser then waits for a
	// keyframe's own parameter sets instead of decoding with the last layer's.
	wholeKeyframes bool
}

// packetization is a packetization-mode.
type packetization uint8

const (
	modeUnstated   packetization = iota // mode 0 by RFC 6184, but GStreamer, which states none, takes fragments
	singleUnits                         // mode 0: takes no fragments, which every stream has, so only a sender may use it
	nonInterleaved                      // mode 1
)

// The profile_idc values that viewers can be expected to decode.
const (
	baselineProfile = 0x42
	mainProfile     = 0x4d
	highProfile     = 0x64
	// constrainedBaseline is constraint_set1_flag in a profile-level-id.
	constrainedBaseline = 0x4000
)

// parseH264 reports false for a format that Spillway cannot carry at all.
func parseH264(list string) (p h264Parameters, ok bool) {
	switch parameter(list, "packetization-mode") {
	case "0":
		p.mode = singleUnits
	case "":
		p.mode = modeUnstated
	case "1":
		p.mode = nonInterleaved
	default:
		return p, false
	}
	if id, err := strconv.ParseUint(parameter(list, "profile-level-id"), 16, 24); err == nil {
		p.profileLevel = uint32(id)
	}
	p.levelAsymmetry = parameter(list, "level-asymmetry-allowed") == "1"
	p.wholeKeyframes = parameter(list, "sps-pps-idr-in-keyframe") == "1"
	return p, true
}

// reach ranks a profile by how many senders its decoder can play. It is zero for
// the 10-bit and 4:4:4 profiles, which hardware does not decode.
func (p h264Parameters) reach() int {
	switch profile := p.profileLevel >> 16; {
	case profile == highProfile:
		return 4
	case profile == mainProfile:
		return 3
	case profile == baselineProfile && p.profileLevel&constrainedBaseline != 0:
		return 2
	case profile == baselineProfile || profile == 0:
		return 1
	}
	return 0
}

// better reports whether a viewer is better served with p than with other.
func (p h264Parameters) better(other h264Parameters) bool {
	if p.mode != other.mode {
		return p.mode == nonInterleaved
	}
	if p.wholeKeyframes != other.wholeKeyframes {
		return p.wholeKeyframes
	}
	return p.reach() > other.reach()
}

// String returns the fmtp list for an answer, which holds nothing that was not offered. The profile is
// the viewer's even if the stream's is higher: browsers decode High whatever they offer.
func (p h264Parameters) String() string {
	list := make([]string, 0, 4)
	if p.levelAsymmetry {
		list = append(list, "level-asymmetry-allowed=1")
	}
	if p.mode != modeUnstated {
		list = append(list, "packetization-mode="+strconv.Itoa(int(p.mode-singleUnits)))
	}
	if p.profileLevel != 0 {
		list = append(list, fmt.Sprintf("profile-level-id=%06x", p.profileLevel))
	}
	if p.wholeKeyframes {
		list = append(list, "sps-pps-idr-in-keyframe=1")
	}
	return strings.Join(list, ";")
}

// parameterSets decodes those of H.264 or H.265 into NAL units.
func parameterSets(list string) ([][]byte, error) {
	var units [][]byte
	all := []string{parameter(list, "sprop-parameter-sets"), parameter(list, "sprop-vps"), parameter(list, "sprop-sps"), parameter(list, "sprop-pps")}
	for encoded := range strings.SplitSeq(strings.Join(all, ","), ",") {
		unit, err := base64.RawStdEncoding.DecodeString(strings.TrimRight(encoded, "="))
		if err != nil {
			return nil, badOffer("sprop-parameter-sets or its like is not base64: %v", err)
		}
		if len(unit) > 0 {
			units = append(units, unit)
		}
	}
	return units, nil
}
