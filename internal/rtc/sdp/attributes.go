package sdp

import (
	"iter"
	"strings"
)

// The header extensions that Spillway and its clients read or write.
const (
	MidURI          = "urn:ietf:params:rtp-hdrext:sdes:mid"
	RIDURI          = "urn:ietf:params:rtp-hdrext:sdes:rtp-stream-id"
	RepairedRIDURI  = "urn:ietf:params:rtp-hdrext:sdes:repaired-rtp-stream-id"
	TransportCCURI  = "http://www.ietf.org/id/draft-holmer-rmcat-transport-wide-cc-extensions-01"
	PlayoutDelayURI = "http://www.webrtc.org/experiments/rtp-hdrext/playout-delay"
	OrientationURI  = "urn:3gpp:video-orientation"
)

// Heartbeat is the flag, on a media line, by which a sender that takes no keyframe requests still asks for ten receiver reports a second.
const Heartbeat = "spillway-heartbeat"

// Overlap is the flag by which a viewer's offer says that, in a drain, it opens its next session before this one ends.
const Overlap = "spillway-overlap"

// AsksAgain is the flag by which it says that it asks for a new session if this one is ended. It then needs no reserved seat.
const AsksAgain = "spillway-asks-again"

// HasFlag reports whether a description has an attribute without a value. It is much cheaper than parsing the description.
func HasFlag(description, flag string) bool {
	return strings.Contains(description, "\na="+flag+"\r\n") || strings.Contains(description, "\na="+flag+"\n")
}

// Names is the flag by which it asks for the names of publications as CSRCs. Other clients take any CSRC for a drain.
const Names = "spillway-names"

// Skips is the flag by which it says that it drops a frame for which it gets empty repairs, and goes on with the next.
const Skips = "spillway-skips"

// Smooth is the attribute by which it says up to what size it decodes a codec smoothly, as in "AV1 921600" for so many pixels.
const Smooth = "spillway-smooth"

// Lines is the flag by which it asks to be told which streams are live, and to add lines later. An answer that has the attribute
// does the former. If it allows the latter too, its value is the base for LateSSRCs.
const Lines = "spillway-lines"

// Undecodable is the flag by which it says that it wants its other streams even if it lacks the codec of some.
// In the answer, the attribute lists those that it lacks the codec of, with commas.
const Undecodable = "spillway-undecodable"

// SSRCs are those of one stream's lines.
type SSRCs struct{ Video, RTX, Audio uint32 }

// LateSSRCs returns those of a stream that is added to a session, by its place among the session's streams.
// The SSRCs of the offer's streams all lie much closer to the base.
func LateSSRCs(base uint32, place int) SSRCs {
	const step = 1 << 24
	video := base + 3*step*uint32(place)
	return SSRCs{video, video + step, video + 2*step}
}

// Attribute is an a= line. A flag has no value.
type Attribute struct{ Key, Value string }

// Attributes are the a= lines of the session or of one section.
type Attributes []Attribute

// All yields the values of a key.
func (as Attributes) All(key string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, a := range as {
			if a.Key == key && !yield(a.Value) {
				return
			}
		}
	}
}

// First returns the first value of a key.
func (as Attributes) First(key string) (value string, ok bool) {
	for value := range as.All(key) {
		return value, true
	}
	return "", false
}

// Has reports whether the key appears.
func (as Attributes) Has(key string) bool {
	_, ok := as.First(key)
	return ok
}

// Direction returns the first of sendrecv, sendonly, recvonly and inactive, if there is one.
func (as Attributes) Direction(otherwise string) string {
	for _, a := range as {
		switch a.Key {
		case "sendrecv", "sendonly", "recvonly", "inactive":
			return a.Key
		}
	}
	return otherwise
}

// CountLines returns how many video and audio sections a description has, without parsing it.
func CountLines(text string) (video, audio int) {
	for found := true; found; {
		if _, text, found = strings.Cut(text, "\nm="); strings.HasPrefix(text, "video ") {
			video++
		} else if strings.HasPrefix(text, "audio ") {
			audio++
		}
	}
	return video, audio
}
